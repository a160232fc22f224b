#include "routing/paced_batch.h"

#include <cmath>
#include <numbers>

#include "routing/integer_packing.h"
#include "routing/link_prices.h"

namespace hulmesh {
namespace {

// Close to 1, which gives each expert the fewest hops, but far enough below it that a shared link
// outweighs the noise.
constexpr float kShallowDepthWeight = 0.75F;

// The tokens of a block take the same link into a busy host, which adds to the noise of its loads.
// So a short batch with prices has smaller blocks, as far as it needs for this many.
constexpr std::size_t kMinBlockCount = 16;

// A host is hot if each edge into it costs at least this much.
constexpr int kMinHotEdgeCost = 4 * kHopCost;
// Each position in the rotation of its ports adds the cost of its cheapest edge over this.
constexpr int kRotationDivisor = 5;

// Without feedback, a stronger round robin damps the errors of the prices.
constexpr int kOpenLoopTurnFactor = 3;
// Batches below this size then rotate over a hot host's ports too.
constexpr std::size_t kOpenLoopRotatedTokenCount = 64;

// Returns the weight of a tree's depth against its size: 1 if a token's round trip takes all of the
// step's time, and 0 if it takes under an eighth.
float ComputeDepthWeight(const RoutingContext& context, bool is_small, Duration busiest_link_time) {
  const ClusterConfig& config = context.config;
  if (is_small) return PacedBatch::GetShallowDepthWeight(config);
  const double trip_seconds =
      2 * context.graph->GetMeanDistance() * ConvertToSeconds(config.link_latency);
  if (trip_seconds == 0) return 0;
  const double share = trip_seconds / (trip_seconds + ConvertToSeconds(busiest_link_time));
  return static_cast<float>(std::round(4 * share) / 4);
}

}  // namespace

std::span<const Cost> CostCache::GetCosts(const RoutingContext& context, int layer,
                                          const std::shared_ptr<const Bytes>& link_penalties) {
  if (graph_ != context.graph || link_penalties_ != link_penalties) {
    graph_ = context.graph;
    link_penalties_ = link_penalties;
    costs_ = ComputeLinkCosts(context.config, *graph_,
                              link_penalties ? DecodeLinkPenalties(*link_penalties, *graph_,
                                                                   context.placement.get(), layer)
                                             : std::vector<float>());
  }
  return costs_;
}

float PacedBatch::GetShallowDepthWeight(const ClusterConfig& config) {
  const bool has_latency = config.link_latency > Duration{} || !config.GetFailureDomains().empty();
  return has_latency ? 1 : kShallowDepthWeight;
}

PacedBatch::PacedBatch(RoutingContext& context, CostCache& unpriced_costs, BatchRequest request,
                       Time now)
    : context_(context),
      unpriced_costs_(unpriced_costs),
      request_(std::move(request)),
      phase_(context.random.DrawIndex(1024) / 1024.0) {
  const std::size_t top_k = context.config.top_k;
  std::size_t first_count = 0;
  for (std::uint32_t token = 0; token < request_.expert_ids.size() / top_k; ++token) {
    if (IsPaddingToken(request_.expert_ids.subspan(token * top_k, top_k))) {
      padding_tokens_.push_back(token);
    } else {
      tokens_.push_back(token);
      const std::span part =
          std::span(tokens_).subspan(token < request_.first_token_count ? 0 : first_count);
      std::swap(part.back(), part[context.random.DrawIndex(part.size())]);
      first_count += token < request_.first_token_count ? 1 : 0;
    }
  }
  SetBusiestLinkTime({});
  due_points_.fill({now, static_cast<double>(tokens_.size())});
}

PacedBatch::~PacedBatch() {
  if (const std::function<void()> callback = std::exchange(on_destruction_, {})) callback();
}

SampleGroup PacedBatch::MakeSample(std::size_t quota, float mean_token_count) const {
  const std::size_t top_k = context_.config.top_k;
  std::vector<std::int32_t> expert_ids;
  for (const std::size_t token : std::span(tokens_).last(std::min(quota, GetUnsentCount()))) {
    std::ranges::copy(request_.expert_ids.subspan(token * top_k, top_k),
                      std::back_inserter(expert_ids));
  }
  return {request_.model_hash,
          MachineRanges(request_.avoided_hosts),
          {{.source = context_.machine,
            .batch_token_count = static_cast<std::uint32_t>(GetUnsentCount()),
            .backup_holders{request_.backup_holders.begin(), request_.backup_holders.end()},
            .token_count = static_cast<std::uint16_t>(expert_ids.size() / top_k),
            .expert_ids = PackIntegers(expert_ids),
            .is_small = IsSmall(),
            .mean_token_count = mean_token_count}}};
}

void PacedBatch::SetBusiestLinkTime(Duration time) {
  depth_weight_ = ComputeDepthWeight(context_, IsSmall(), time);
}

void PacedBatch::SetSchedule(Time now, const SendSchedule& schedule) {
  const double due_count =
      expected_duration_ == Duration{} ? static_cast<double>(sent_count_) : GetDueCount(now);
  const auto get_count = [&](float share) {
    return std::lerp(due_count, static_cast<double>(tokens_.size()), share < 1 ? share : 1.0);
  };
  const Time timeout = now + ConvertToDuration(schedule.timeout_seconds);
  due_points_ = {{{now, get_count(schedule.released_share)},
                  {timeout, get_count(schedule.released_share)},
                  {timeout + ConvertToDuration(schedule.remaining_seconds), get_count(1)}}};
  expected_duration_ = ConvertToDuration(schedule.expected_seconds);
  // Flat trees have more links, and gain little in a step that its pace makes long.
  if (schedule.expected_seconds < kMinGuidedSeconds) return;
  depth_weight_ =
      std::min(depth_weight_, ComputeDepthWeight(context_, IsSmall(), due_points_[2].time - now));
}

double PacedBatch::GetDueCount(Time time) const {
  for (std::size_t index = 1; index < due_points_.size(); ++index) {
    const DuePoint& start = due_points_[index - 1];
    const DuePoint& end = due_points_[index];
    if (time >= end.time) continue;
    return std::lerp(start.count, end.count,
                     ConvertToSeconds(time - start.time) / ConvertToSeconds(end.time - start.time));
  }
  return due_points_.back().count;
}

bool PacedBatch::RotatesPorts() const {
  return (initial_penalties_ || HasRoundPrices()) && context_.config.link_bytes_per_second > 0 &&
         tokens_.size() < (turn_factor_ > 1 && !HasRoundPrices() ? kOpenLoopRotatedTokenCount
                                                                 : 2 * kMinBlockCount);
}

std::size_t PacedBatch::GetNextBlockSize() const {
  std::size_t size = RotatesPorts() ? 1 : context_.builder.GetBlockSize();
  if (initial_penalties_) size = std::clamp<std::size_t>(tokens_.size() / kMinBlockCount, 1, size);
  return std::min(size, GetUnsentCount());
}

Time PacedBatch::GetNextSendTime() const {
  if (padding_tokens_.empty() && GetUnsentCount() == 0) return kNever;
  const auto block_size = GetNextBlockSize();
  const double count = static_cast<double>(sent_count_) + phase_ * static_cast<double>(block_size);
  if (!padding_tokens_.empty() || sent_count_ < block_start_ + block_.size() ||
      count <= due_points_[0].count) {
    return due_points_[0].time;
  }
  const std::size_t index = count <= due_points_[1].count ? 1 : 2;
  const DuePoint& start = due_points_[index - 1];
  const DuePoint& end = due_points_[index];
  return start.time +
         std::chrono::duration_cast<Duration>((count - start.count) / (end.count - start.count) *
                                              (end.time - start.time));
}

void PacedBatch::RouteNextToken(Time /*now*/, TokenRoute& route) {
  if (!padding_tokens_.empty()) {
    route = {.token_index = padding_tokens_.back()};
    padding_tokens_.pop_back();
    return;
  }
  HULMESH_CHECK(GetUnsentCount() > 0, "all {} tokens of the batch are routed", tokens_.size());
  if (sent_count_ == block_start_ + block_.size() || block_graph_ != context_.graph) RouteBlock();
  std::swap(route, block_[sent_count_++ - block_start_]);
  if (IsSmall() && !relay_) return;
  VisitTreeLinks(context_.config.topology, context_.machine, route,
                 [&](LinkId edge, const Subtree& subtree) {
                   context_.builder.TakeTurn(edge, HasRoundPrices() ? 1 : turn_factor_);
                   if (!use_counts_.empty()) ++use_counts_[edge];
                   if (relay_) relay_->AddEdge(edge, subtree.slots);
                 });
  if (!use_counts_.empty()) {
    VisitBackupLinks(context_.config.topology, context_.machine, route,
                     [&](LinkId link) { ++use_counts_[context_.graph->GetReverseLink(link)]; });
  }
  if (relay_) relay_->AddToken(route);
}

void PacedBatch::RouteBlock() {
  std::array<RouteQuery, DistanceTable::kColumnCount> queries;
  block_start_ = sent_count_;
  block_graph_ = context_.graph;
  block_.resize(GetNextBlockSize());
  for (std::size_t index = 0; index < block_.size(); ++index) {
    queries[index] = {&request_, context_.machine, tokens_[block_start_ + index]};
  }
  const std::shared_ptr<const Bytes>& link_penalties =
      HasRoundPrices() ? relay_->GetLinkPenalties() : initial_penalties_;
  const std::span<const Cost> costs = (link_penalties ? costs_ : unpriced_costs_)
                                          .GetCosts(context_, request_.layer, link_penalties);
  const bool rotates_ports = RotatesPorts();
  const bool limits_own_links = own_link_limits_ && !HasRoundPrices();
  std::vector<Cost> own_costs;
  if (rotates_ports || limits_own_links) {
    own_costs.assign(costs.begin(), costs.end());
    use_counts_.resize(costs.size());
    if (rotates_ports) RotateHostPorts(costs, own_costs);
    if (own_link_limits_ && limits_own_links) PriceOwnLinks(*own_link_limits_, own_costs);
  }
  context_.builder.RouteBlock(*context_.graph, own_costs.empty() ? costs : own_costs, depth_weight_,
                              std::span(queries).first(block_.size()), block_);
}

void PacedBatch::StrengthenRoundRobin() { turn_factor_ = kOpenLoopTurnFactor; }

void PacedBatch::LimitOwnLinks(const OwnLinkLimits& limits) {
  const float share =
      std::min(limits.tree_share, request_.backup_holders.empty() ? 1 : limits.backup_share);
  if ((1 - share) * static_cast<float>(tokens_.size()) * limits.record_cost >= kHopCost)
    own_link_limits_ = limits;
}

void PacedBatch::PriceOwnLinks(const OwnLinkLimits& limits, std::span<Cost> costs) const {
  const auto add_price = [&](LinkId edge, float share) {
    const float excess_count =
        static_cast<float>(use_counts_[edge]) - share * static_cast<float>(sent_count_);
    costs[edge] = static_cast<Cost>(std::min<float>(
        kMaxLinkCost,
        static_cast<float>(costs[edge]) + limits.record_cost * std::max(0.0F, excess_count)));
  };
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(context_.machine, port);
    add_price(link, limits.tree_share);
    add_price(context_.graph->GetReverseLink(link), limits.backup_share);
  }
}

void PacedBatch::RotateHostPorts(std::span<const Cost> link_costs, std::span<Cost> costs) const {
  const LinkGraph& graph = *context_.graph;
  const std::size_t top_k = context_.config.top_k;
  CandidateHosts candidates(graph, request_);
  for (const ExpertId expert : request_.expert_ids.subspan(tokens_[sent_count_] * top_k, top_k)) {
    if (expert == kNoExpert) continue;
    const std::span<const MachineId> hosts = candidates.ListHosts(expert);
    // Equal shares suit only equal links, and the added costs would bias the choice of a replica.
    if (hosts.size() != 1 || graph.GetPortCapacity(hosts[0]) < kPortCount) continue;
    const auto get_edge = [&](int port) {
      return graph.GetReverseLink(MakeLinkId(hosts[0], port));
    };
    int min_cost = kMaxLinkCost;
    for (int port = 0; port < kPortCount; ++port)
      min_cost = std::min<int>(min_cost, link_costs[get_edge(port)]);
    if (min_cost < kMinHotEdgeCost) continue;
    const double offset = context_.seed * std::numbers::phi + hosts[0] * std::numbers::sqrt2;
    const auto shift = static_cast<int>(kPortCount * std::fmod(offset, 1));
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId edge = get_edge(port);
      const int position = (port + shift) % kPortCount + kPortCount * use_counts_[edge];
      costs[edge] = static_cast<Cost>(
          std::min(kMaxLinkCost, link_costs[edge] + position * min_cost / kRotationDivisor));
    }
  }
}

}  // namespace hulmesh
