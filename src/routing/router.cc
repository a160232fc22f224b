#include "routing/router.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <map>

#include "routing/integer_packing.h"
#include "routing/layer_pricer.h"
#include "routing/layer_round.h"
#include "routing/link_prices.h"
#include "routing/own_link_limits.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A layer's first step starts at its full pace if it takes at least this long, since feedback then
// makes up for its first routes; up to twice as long if its mean link is nearly the busiest. A step
// of half that time starts at a quarter of its pace.
constexpr double kMinUnslowedSeconds = 0.7;
// Sources classify a step by the root's estimate for its layer, so that they agree: reports of only
// the unpaced ones would bias the prices. An own estimate of this many times that shows new demand.
constexpr double kMaxOwnEstimateError = 2;
// The root may find that a step is short if a source estimates at most this time.
constexpr double kMaxShortEstimateSeconds = 3 * kMinGuidedSeconds;
// A step is alone if its layer's prices are for over this many times its sources.
constexpr int kMinAloneRatio = 4;
// Small batches whose mean link has the bytes of fewer terms are mostly noise, and prices harm
// them.
constexpr float kMinPricedTermCount = 30;
// Price updates are worth their bytes only if a link can carry this many messages within
// kControlShare.
constexpr int kMinMessageCount = 3;
// Short steps accumulate that budget if their mean link carries the bytes of this many messages.
constexpr int kMinStepMessageCount = 10;
// Short steps get price updates, which update their layer's prices, after this time without any.
constexpr Duration kRefreshInterval = 200ms;
// A source's mean batch size covers this many batches, or this many of each layer.
constexpr int kMinAveragedBatchCount = 8;
constexpr int kAveragedPassCount = 4;
// A longer run of calls without tokens counts as this many.
constexpr std::uint64_t kMaxAveragedCallCount = 4;

// A holder loses its rank only if its path costs this many times the best one, with and without
// prices. The backups themselves raise their path's price up to eightfold, and a change of holder
// outdates the layer's prices.
constexpr int kMaxPricedHolderRatio = 12;
constexpr int kMaxUnpricedHolderRatio = 2;

// A layer's prices are worse than none once more than this share of its experts has other hosts;
// journal/rebalancing.md.
constexpr double kMaxMovedShare = 0.25;

double ComputeMovedShare(const Placement& previous, const Placement& next, int layer) {
  double moved_count = 0;
  for (int expert = 0; expert < next.GetExpertCount(); ++expert) {
    if (!std::ranges::equal(previous.GetHosts(layer, expert), next.GetHosts(layer, expert)))
      ++moved_count;
  }
  return moved_count / next.GetExpertCount();
}

class TreeRouter final : public Router {
 public:
  TreeRouter(const ClusterConfig& config, MachineId machine, const RoutingOptions& options,
             int plane_index)
      : context_(config, machine, options, plane_index),
        layers_(config.layer_count),
        pricer_(context_) {}

  void BeginEpoch(const NetworkView& view, const TreePosition& position) override {
    position_ = position;
    messages_.clear();
    context_.graph.reset();
    pricer_.HandleEpoch(!position.parent_port);
    SetView(view);
    for (auto& [layer, round] : rounds_) {
      round.controller.reset();
      round.state.Restart();
    }
  }

  void SetView(const NetworkView& view) override {
    // A new graph outdates the prices of all layers, which a brief suspicion must not do.
    NetworkView priced_view = view;
    unresponsive_links_ = std::exchange(priced_view.unresponsive_links, {});
    retry_graph_.reset();
    if (context_.graph && context_.graph->GetView() == priced_view) return;
    context_.graph = LinkGraph::MakeShared(context_.config.topology, priced_view);
    pricer_.HandleGraphChange();
  }

  void SetPlacement(std::shared_ptr<const Placement> placement) override {
    const auto previous = std::exchange(context_.placement, std::move(placement));
    for (int layer = 0; previous && layer < std::ssize(layers_); ++layer) {
      const double moved_share = ComputeMovedShare(*previous, *context_.placement, layer);
      if (moved_share == 0) {
        pricer_.HandleUnmovedExperts(layer, previous);
        continue;
      }
      pricer_.HandleMovedExperts(layer, moved_share > kMaxMovedShare);
      if (moved_share <= kMaxMovedShare) continue;
      layers_[layer] = {};
      context_.is_latest_step_skewed = true;
      if (const auto round = rounds_.find(layer); round != rounds_.end())
        round->second.has_old_placement = round->second.state.IsActive();
    }
  }

  void HandleMessage(Port port, ByteView content, Time now) override {
    const auto type = Reader(content).Take<MessageType>();
    const bool is_downward = type == MessageType::kPriceUpdate || type == MessageType::kLayerPrices;
    Require<CorruptData>(
        type <= MessageType::kLayerPrices && is_downward == (port == position_.parent_port),
        "unexpected routing message of type={} on port={}", static_cast<int>(type), port);
    content = content.subspan(sizeof(type));
    if (type == MessageType::kRequest) {
      HandleRequest(DecodeMessage<Request>(content), now);
    } else if (type == MessageType::kReport) {
      HandleReport(port, DecodeMessage<Report>(content), now);
    } else if (type == MessageType::kPriceUpdate) {
      const auto price_update = DecodeMessage<PriceUpdate>(content);
      ValidatePackedIntegers(price_update.link_penalties, context_.GetLinkIdCount());
      HandlePriceUpdate(price_update, now);
    } else {
      const auto prices = DecodeMessage<LayerPrices>(content);
      ValidatePackedIntegers(prices.link_penalties, context_.GetLinkIdCount());
      HandleLayerPrices(prices);
    }
  }

  Time Poll(Time now, const std::array<LinkUsage, kPortCount>& links) override {
    Time deadline = kNever;
    bool is_solving = false;
    for (auto entry = rounds_.begin(); entry != rounds_.end();) {
      Round& round = entry->second;
      if (std::optional<Request> request = round.state.TakeRequest()) PassRequest(*request, now);
      if (const Time report_time = round.state.GetReportTime(now); report_time > now) {
        deadline = std::min(deadline, report_time);
      } else {
        SendReports(entry->first, round, now, links);
      }
      if (round.controller) {
        if (const std::optional<PriceUpdate> price_update = round.controller->Poll(now)) {
          PublishPriceUpdate(round, *price_update, now);
          deadline = now;
        }
      }
      if (round.controller) {
        deadline = std::min(deadline, round.controller->GetNextDeadline());
        is_solving |= round.controller->IsSolving();
      }
      const bool is_needed = round.controller || round.state.IsNeeded(now);
      entry = is_needed ? std::next(entry) : rounds_.erase(entry);
    }
    if (is_solving) return deadline;
    if (const std::optional<LayerPrices> prices = pricer_.Poll(now)) HandleLayerPrices(*prices);
    return std::min(deadline, std::max(now, pricer_.GetNextDeadline()));
  }

  std::vector<RouterMessage> TakeMessages() override { return std::exchange(messages_, {}); }

  StepTraffic& GetTraffic() override { return traffic_; }

  std::unique_ptr<BatchRouter> BeginBatch(const RoutingStepId& id, const BatchRequest& request,
                                          bool is_two_call, Time now) override {
    ValidateRequest(request);
    const RoutingStepId previous = std::exchange(begun_step_, id);
    auto batch = std::make_unique<PacedBatch>(context_, unpriced_costs_, request, now);
    const std::size_t token_count = batch->GetUnsentCount();
    if (token_count == 0) return batch;
    Layer& layer = layers_[request.layer];
    if (std::exchange(layer.begun_step, id) != id || mean_token_count_ == 0) {
      layer.begun_token_count = token_count;
      AverageBatch(token_count, previous.job == id.job && previous.index < id.index
                                    ? id.index - previous.index
                                    : 1);
    }
    const bool limits_link_load = IsAdaptive() && context_.config.link_bytes_per_second > 0;
    if ((batch->IsSmall() && !limits_link_load) || context_.graph->GetMemberCount() == 1)
      return batch;

    context_.sizes.Update(traffic_);
    // Until the root knows better, the sources of all running jobs are assumed to be like this one.
    const int member_count = context_.graph->GetMemberCount();
    const int job_source_count = request.source_count > 0 ? request.source_count : member_count;
    const int source_count = std::max(
        job_source_count, std::min(member_count, job_source_count + request.other_source_count));
    const DemandEstimate demand = EstimateDemand(request, source_count);
    const double rank_ratio =
        1 + static_cast<double>(request.other_token_count) / static_cast<double>(token_count);
    if (batch->IsSmall() && rank_ratio * demand.GetMeanBytes(false) <
                                kMinPricedTermCount * context_.sizes.GetTermBytes()) {
      return batch;
    }
    const bool has_prices = AcceptPrices(request.layer, demand, source_count);
    if (has_prices) {
      batch->SetLinkPenalties(layer.link_penalties);
    } else if (IsAdaptive() && !batch->IsSmall()) {
      batch->SetLinkPenalties(std::make_shared<const Bytes>(
          EncodeLinkPenalties(demand.ComputeLinkPenalties(), *context_.graph)));
    }

    // Other jobs may be in other layers, and then do not count for the pace.
    const int paced_source_count =
        std::clamp(layer.concurrent_source_count, job_source_count, source_count);
    const DemandEstimate paced_demand =
        paced_source_count == source_count ? demand : EstimateDemand(request, paced_source_count);
    const double peak_bytes = paced_demand.GetPeakBytes(is_two_call);
    const Duration expected_duration = ConvertToDuration(context_.ConvertToLinkSeconds(peak_bytes));
    batch->SetBusiestLinkTime(expected_duration);
    // The peak of a small batch is mostly noise.
    const double mean_bytes = paced_demand.GetMeanBytes(is_two_call);
    const double own_seconds =
        context_.ConvertToLinkSeconds(batch->IsSmall() ? mean_bytes : peak_bytes);
    const double layer_seconds = layer.seconds_per_token * static_cast<double>(token_count) *
                                 paced_source_count /
                                 std::max(paced_source_count, layer.source_count);
    const bool is_optional =
        (own_seconds > kMaxOwnEstimateError * layer_seconds ? own_seconds : layer_seconds) <
        kMinGuidedSeconds;
    const double control_bytes = kControlShare * demand.GetPeakBytes(is_two_call);
    control_budget_bytes_ += control_bytes;
    const double min_control_bytes = kMinMessageCount * context_.GetLinkIdCount();
    // Whatever this source concludes, it takes part in the price updates for which another one
    // asks.
    const bool is_paced = !is_optional && control_bytes >= min_control_bytes;
    const bool allows_price_updates =
        control_bytes >= min_control_bytes ||
        demand.GetMeanBytes(is_two_call) >= kMinStepMessageCount * context_.GetLinkIdCount();
    // A short step gets no feedback, so a new layer waits once for its prices if the load promise
    // depends on them. Pipelined steps do not, since the root would run all their solvers at once.
    const bool is_held = limits_link_load && latest_step_needs_prices_ && !is_paced &&
                         allows_price_updates && !layer.link_penalties &&
                         !HasActiveRound(request.layer) && !std::exchange(layer.was_held, true);
    const bool is_alone = has_prices && kMinAloneRatio * paced_source_count < layer.source_count;
    const bool may_be_short =
        !is_paced || ConvertToSeconds(expected_duration) < kMaxShortEstimateSeconds;
    if (limits_link_load && !batch->IsSmall() && (may_be_short || has_prices)) {
      if (may_be_short) batch->StrengthenRoundRobin();
      const float call_token_count = mean_token_count_ / mean_call_count_;
      batch->LimitOwnLinks(ComputeOwnLinkLimits(
          context_, demand,
          {static_cast<float>(token_count), call_token_count, has_prices, is_alone}));
    }

    Request round_request{static_cast<std::uint16_t>(request.layer),
                          is_two_call,
                          !is_paced && !is_held,
                          layer.lacks_prices,
                          static_cast<std::uint16_t>(source_count),
                          {id}};
    // A token of the sample has about one byte per slot, and the root has several links. In a
    // short step, no feedback moves tokens off those links.
    const double sample_size = std::min<double>(
        context_.options.sample_size, (is_paced ? 8 : 3) * control_bytes / context_.config.top_k);
    const auto sample_quota = static_cast<std::size_t>(
        std::max(1.0, std::ceil(sample_size / (is_paced ? paced_source_count : source_count))));
    std::vector<SampleGroup> short_samples = std::exchange(layer.short_samples, {});
    if (is_paced) {
      round_request.short_sample_groups = std::move(short_samples);
    } else if (IsAdaptive()) {
      layer.short_samples.push_back(batch->MakeSample(sample_quota, mean_token_count_));
    }
    GetRound(request.layer)
        .state.AddBatch(
            {batch.get(), round_request, sample_quota, layer.begun_token_count, mean_token_count_,
             ConvertToSeconds(expected_duration) * job_source_count / paced_source_count},
            now);
    if (!round_request.is_optional) {
      // The mean link gives a rate that is rather too high. That fills the queues early, which pays
      // only if the layer has prices.
      const double unpriced_bytes = IsAdaptive() ? kUnpricedPeakRatio * mean_bytes : 0;
      const double bytes =
          has_prices && !is_alone ? mean_bytes : std::max(peak_bytes, unpriced_bytes);
      const double seconds = context_.ConvertToLinkSeconds(bytes);
      double start_seconds = layer.start_seconds;
      if (is_paced && IsAdaptive() && !has_prices && context_.is_latest_step_skewed) {
        const double full_pace_seconds =
            kMinUnslowedSeconds * std::max(1.0, 2 * mean_bytes / peak_bytes);
        start_seconds = full_pace_seconds * full_pace_seconds / seconds;
      }
      const bool awaits_price_update = is_held || start_seconds >= kMaxHoldSeconds;
      batch->SetSchedule(
          now, {.timeout_seconds = static_cast<float>(awaits_price_update ? kMaxHoldSeconds : 0),
                .remaining_seconds =
                    static_cast<float>(std::max(seconds, awaits_price_update ? 0 : start_seconds)),
                .expected_seconds = static_cast<float>(ConvertToSeconds(expected_duration))});
    } else if (IsAdaptive() && allows_price_updates && control_budget_bytes_ >= min_control_bytes) {
      HandleRequest(round_request, now);
    }
    return batch;
  }

  void RouteToken(const BatchRequest& request, TokenRoute& route) override {
    ValidateRequest(request);
    if (!retry_graph_) retry_graph_ = MakeRetryGraph();
    context_.graph.swap(retry_graph_);
    PacedBatch(context_, retry_costs_, request, Time{}).RouteNextToken(Time{}, route);
    context_.graph.swap(retry_graph_);
  }

  void SortBackupHolders(int layer, std::span<MachineId> candidates) override {
    if (!IsAdaptive()) return;  // Static weights are tuned for the default holders.
    const std::shared_ptr<const Bytes>& link_penalties = layers_[layer].link_penalties;
    HolderOrder& order = layers_[layer].holder_order;
    if (order.graph != context_.graph || order.link_penalties != link_penalties ||
        !std::ranges::equal(order.candidates, candidates)) {
      order = {context_.graph, link_penalties, {candidates.begin(), candidates.end()}};
      order.sorted = order.candidates;
      if (link_penalties)
        SortHolders(CostCache().GetCosts(context_, layer, link_penalties), kMaxPricedHolderRatio,
                    order.sorted);
      SortHolders(unpriced_costs_.GetCosts(context_, layer, nullptr), kMaxUnpricedHolderRatio,
                  order.sorted);
    }
    std::ranges::copy(order.sorted, candidates.begin());
  }

  [[nodiscard]] std::vector<float> GetLinkWeights() const override {
    std::vector<float> weights(context_.GetLinkIdCount());
    if (!context_.graph) return weights;
    CostCache cache;
    const std::span<const Cost> costs =
        cache.GetCosts(context_, latest_layer_, layers_[latest_layer_].link_penalties);
    for (LinkId link = 0; link < weights.size(); ++link) {
      if (context_.graph->IsUsable(link))
        weights[link] = static_cast<float>(costs[link]) / kHopCost;
    }
    return weights;
  }

 private:
  // The latest result of SortBackupHolders, after its inputs.
  struct HolderOrder {
    std::shared_ptr<const LinkGraph> graph;
    std::shared_ptr<const Bytes> link_penalties;
    std::vector<MachineId> candidates;
    std::vector<MachineId> sorted;
  };
  struct Layer {
    HolderOrder holder_order;
    // From the latest LayerPrices.
    std::shared_ptr<const Bytes> link_penalties;
    float seconds_per_token = 0;
    int source_count = 0;
    bool includes_this_source = false;

    float start_seconds = 0;                 // As in StartPace.
    RoutingStepId begun_step;                // Of this source's latest batch.
    std::size_t begun_token_count = 0;       // Of that step's first batch.
    int concurrent_source_count = INT_MAX;   // As in PriceUpdate.
    std::vector<SampleGroup> short_samples;  // Of its latest batch, if that was short.
    bool was_held = false;
    std::vector<MachineId> busy_machines;  // In this source's latest batch, like the next.
    bool had_unpriced_host = false;
    bool lacks_prices = true;             // The root has not learned of this source's demand.
    Time message_time = Time::min() / 2;  // Of the latest request or price update.
  };
  struct Round {
    explicit Round(const RoutingContext& context) : state(context) {}

    LayerRound state;
    bool has_old_placement = false;              // Its prices do not suit the layer's later steps.
    std::unique_ptr<StepController> controller;  // At the root.
  };

  [[nodiscard]] std::shared_ptr<const LinkGraph> MakeRetryGraph() const {
    if (unresponsive_links_.empty()) return context_.graph;
    NetworkView view = context_.graph->GetView();
    view.unresponsive_links = unresponsive_links_;
    return LinkGraph::MakeShared(context_.config.topology, view);
  }

  [[nodiscard]] bool IsAdaptive() const { return context_.config.policy == Policy::kAdaptive; }

  [[nodiscard]] bool HasActiveRound(std::optional<int> ignored_layer = {}) const {
    return std::ranges::any_of(rounds_, [&](const auto& entry) {
      return entry.first != ignored_layer &&
             (entry.second.controller || entry.second.state.IsActive());
    });
  }

  // `call_count` includes the calls without tokens since the previous batch.
  void AverageBatch(std::size_t token_count, std::uint64_t call_count) {
    averaged_batch_count_ = std::min(
        averaged_batch_count_ + 1,
        std::max(kMinAveragedBatchCount, kAveragedPassCount * context_.config.layer_count));
    const float weight = 1 / static_cast<float>(averaged_batch_count_);
    mean_token_count_ = std::lerp(mean_token_count_, static_cast<float>(token_count), weight);
    mean_call_count_ = std::lerp(
        mean_call_count_, static_cast<float>(std::min(call_count, kMaxAveragedCallCount)), weight);
  }

  // Returns the demand of `source_count` sources with batches like that of `request`.
  [[nodiscard]] DemandEstimate EstimateDemand(const BatchRequest& request, int source_count) const {
    DemandEstimate demand(context_);
    demand.AddTokens(request, context_.machine, request.expert_ids.size() / context_.config.top_k,
                     static_cast<float>(source_count), 1);
    return demand;
  }

  // Returns true if the layer's prices suit the batch that has given `demand`.
  bool AcceptPrices(int layer_index, const DemandEstimate& demand, int source_count) {
    Layer& layer = layers_[layer_index];
    const std::vector earlier_machines =
        std::exchange(layer.busy_machines, demand.ListBusyMachines());
    if (!layer.link_penalties) return false;
    const bool has_unpriced_host =
        !std::ranges::binary_search(earlier_machines, demand.FindBusiestMachine()) &&
        demand.HasUnpricedHost(
            DecodeLinkPenalties(*layer.link_penalties, *context_.graph, nullptr, layer_index));
    // A source that finds such a host in each batch has a demand of its own.
    const bool has_shifted =
        !std::exchange(layer.had_unpriced_host, has_unpriced_host) && has_unpriced_host;
    const bool are_for_few_others =
        !layer.includes_this_source && 2 * layer.source_count < source_count;
    layer.lacks_prices |= has_shifted || are_for_few_others;
    return !has_shifted && !are_for_few_others;
  }

  void SortHolders(std::span<const Cost> link_costs, int max_ratio, std::span<MachineId> holders) {
    std::map<MachineId, int> costs;
    int least_cost = INT_MAX;
    std::vector<Port> path;
    for (const MachineId holder : holders) {
      costs[holder] = context_.builder.FindBackupPath(*context_.graph, link_costs, context_.machine,
                                                      holder, path);
      least_cost = std::min(least_cost, costs[holder]);
    }
    std::ranges::stable_sort(holders, {}, [&](MachineId holder) {
      return std::max(costs[holder], max_ratio * least_cost);
    });
  }

  template <typename Message>
  [[nodiscard]] Message DecodeMessage(ByteView content) const {
    auto message = Decode<Message>(content);
    Require<CorruptData>(message.layer < context_.config.layer_count,
                         "routing message has layer={} with layer_count={}", message.layer,
                         context_.config.layer_count);
    return message;
  }

  void ValidateRequest(const BatchRequest& request) const {
    const std::size_t slot_count = request.expert_ids.size();
    HULMESH_CHECK(
        context_.graph && request.placement && slot_count % context_.config.top_k == 0 &&
            (request.pinned_hosts.empty() || request.pinned_hosts.size() == slot_count) &&
            (request.excluded_hosts.empty() || request.excluded_hosts.size() == slot_count) &&
            request.backup_holders.size() < kMaxCopyCount,
        "invalid batch: {} expert ids, {} pinned hosts, {} sets of excluded hosts, {} backup "
        "holders",
        slot_count, request.pinned_hosts.size(), request.excluded_hosts.size(),
        request.backup_holders.size());
  }

  Round& GetRound(int layer) { return rounds_.try_emplace(layer, context_).first->second; }

  template <typename Message>
  void SendMessage(Port port, MessageType type, const Message& message) {
    messages_.push_back({port, Encode(type, message)});
    if (const auto round = rounds_.find(message.layer); round != rounds_.end())
      round->second.state.GetRelay().AddControlBytes(port, messages_.back().content.size());
  }

  void HandleRequest(Request request, Time now) {
    Round& round = GetRound(request.layer);
    if (request.is_optional) {
      const Time message_time =
          request.lacks_prices ? layers_[request.layer].message_time : message_time_;
      const bool is_busy =
          request.lacks_prices ? round.controller || round.state.IsActive() : HasActiveRound();
      if (!is_busy && now - message_time >= kRefreshInterval) PassRequest(request, now);
    } else if (position_.parent_port) {
      round.state.AddRequest(std::move(request));
    } else {
      PassRequest(request, now);  // The root decodes samples where the caller expects CorruptData.
    }
  }

  // Sends `request` to the parent, or at the root gives it to the layer's controller.
  void PassRequest(const Request& request, Time now) {
    message_time_ = layers_[request.layer].message_time = now;
    if (position_.parent_port)
      return SendMessage(*position_.parent_port, MessageType::kRequest, request);
    Round& round = GetRound(request.layer);
    if (round.controller && !round.controller->CanMerge(request))
      PublishPriceUpdate(round, round.controller->Finish(now), now);
    if (!round.controller) round.controller = pricer_.BeginRound(request, now);
    round.controller->MergeRequest(request);
    PassSamples(request.layer, round, request.sample_groups, now);
    pricer_.AddShortSamples(request.layer, request.short_sample_groups);
  }

  // At the root. Throws CorruptData.
  void PassSamples(int layer, const Round& round, std::span<const SampleGroup> groups, Time now) {
    if (!round.controller) return;
    round.controller->AddSamples(groups, now);
    pricer_.AddSamples(layer, groups);
  }

  void HandleReport(Port port, Report report, Time now) {
    const auto found = rounds_.find(report.layer);
    if (found == rounds_.end()) return;
    LayerRound& state = found->second.state;
    if (!state.GetRelay().HandleReport(port, report.price_update, std::move(report.counters)) ||
        report.sample_groups.empty()) {
      return;
    }
    if (position_.parent_port) return state.AddSamples(std::move(report.sample_groups));
    PassSamples(report.layer, found->second, report.sample_groups, now);
  }

  void PublishPriceUpdate(Round& round, PriceUpdate price_update, Time now) {
    if (price_update.is_last) {
      const std::unique_ptr<StepController> controller = std::move(round.controller);
      if (const auto prices = pricer_.EndRound(*controller, !round.has_old_placement, price_update))
        HandleLayerPrices(*prices);
    }
    HandlePriceUpdate(price_update, now);
  }

  void HandlePriceUpdate(const PriceUpdate& price_update, Time now) {
    Layer& layer = layers_[price_update.layer];
    message_time_ = layer.message_time = now;
    layer.lacks_prices = false;
    control_budget_bytes_ = 0;
    context_.sizes.Update(traffic_);
    Round& round = GetRound(price_update.layer);
    round.state.HandlePriceUpdate(price_update, now);
    for (const Port port : position_.child_ports)
      SendMessage(port, MessageType::kPriceUpdate, price_update);
    if (price_update.start_pace) {
      layer.start_seconds = price_update.start_pace->min_seconds;
      context_.is_latest_step_skewed = price_update.start_pace->is_skewed;
      latest_step_needs_prices_ = price_update.start_pace->needs_prices;
    }
    if (!price_update.is_last) return;
    layer.concurrent_source_count = price_update.concurrent_source_count;
    round.has_old_placement = false;
  }

  void HandleLayerPrices(const LayerPrices& prices) {
    for (const Port port : position_.child_ports)
      SendMessage(port, MessageType::kLayerPrices, prices);
    Layer& layer = layers_[prices.layer];
    layer.link_penalties = ShareValue(prices.link_penalties);
    layer.seconds_per_token = prices.seconds_per_token;
    layer.source_count = prices.sources.ToSet().GetCount();
    layer.includes_this_source = prices.sources.Contains(context_.machine);
    latest_layer_ = prices.layer;
    if (const auto round = rounds_.find(prices.layer);
        round != rounds_.end() && layer.includes_this_source)
      round->second.state.SetLinkPenalties(layer.link_penalties);
  }

  void SendReports(int layer, Round& round, Time now,
                   const std::array<LinkUsage, kPortCount>& links) {
    StepRelay& relay = round.state.GetRelay();
    while (relay.IsReportComplete(position_.child_ports)) {
      thread_local std::vector<std::int32_t> counters;
      const std::uint32_t price_update = relay.TakeReport(now, links, counters);
      if (round.state.HasBegun(begun_step_)) ++counters[CounterLayout::kSourceCountIndex];
      std::vector<SampleGroup> groups = round.state.TakeSamples();
      if (position_.parent_port) {
        SendMessage(*position_.parent_port, MessageType::kReport,
                    Report{static_cast<std::uint16_t>(layer), price_update, PackIntegers(counters),
                           std::move(groups)});
      } else if (round.controller) {
        if (!groups.empty()) PassSamples(layer, round, groups, now);
        round.controller->HandleReport(counters, now);
      }
    }
  }

  RoutingContext context_;
  TreePosition position_;
  StepTraffic traffic_;
  CostCache unpriced_costs_;
  std::vector<LinkId> unresponsive_links_;
  std::shared_ptr<const LinkGraph> retry_graph_;  // With those links; computed on first use.
  CostCache retry_costs_;
  std::vector<Layer> layers_;
  int latest_layer_ = 0;
  bool latest_step_needs_prices_ = true;  // As in StartPace. A new layer is assumed to be alike.
  std::map<int, Round> rounds_;           // By layer.
  LayerPricer pricer_;
  RoutingStepId begun_step_;    // Of the latest batch, however small.
  float mean_token_count_ = 0;  // As in SourceSample.
  float mean_call_count_ = 1;   // For each of those batches.
  int averaged_batch_count_ = 0;
  Time message_time_ = Time::min() / 2;  // Of the latest request or price update.
  // kControlShare of the busiest link since the latest price update.
  double control_budget_bytes_ = 0;
  std::vector<RouterMessage> messages_;
};

}  // namespace

std::unique_ptr<Router> MakeRouter(const ClusterConfig& config, MachineId machine,
                                   const RoutingOptions& options, int plane_index) {
  return std::make_unique<TreeRouter>(config, machine, options, plane_index);
}

}  // namespace hulmesh
