#include "routing/router.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <map>

#include "routing/integer_packing.h"
#include "routing/link_prices.h"
#include "routing/paced_batch.h"
#include "routing/step_controller.h"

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
// A source keeps the counts of a short step for that long, in case another source has asked.
constexpr Duration kShortStepLifetime = 500ms;

// A report waits this long for the caller to send the tokens that its price update has released.
constexpr Duration kMaxReportDelay = 2ms;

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
  TreeRouter(const ClusterConfig& config, MachineId machine, const RoutingOptions& options)
      : context_(config, machine, options), layers_(config.layer_count) {}

  void BeginEpoch(const NetworkView& view, const TreePosition& position) override {
    position_ = position;
    messages_.clear();
    context_.graph.reset();
    SetView(view);
    for (auto& [id, step] : steps_) {
      step.controller.reset();
      step.relay->Reset();
      step.samples.clear();
      if (step.batch == nullptr || step.batch->GetUnsentCount() == 0) continue;
      AnnounceBatch(step);
    }
  }

  void SetView(const NetworkView& view) override {
    // A new graph outdates the prices of all layers, which a brief suspicion must not do.
    NetworkView priced_view = view;
    unresponsive_links_ = std::exchange(priced_view.unresponsive_links, {});
    retry_graph_.reset();
    if (!context_.graph || context_.graph->GetView() != priced_view)
      context_.graph = LinkGraph::MakeShared(context_.config.topology, priced_view);
  }

  void SetPlacement(std::shared_ptr<const Placement> placement) override {
    const auto previous = std::exchange(context_.placement, std::move(placement));
    for (int layer = 0; previous && layer < std::ssize(layers_); ++layer) {
      const double moved_share = ComputeMovedShare(*previous, *context_.placement, layer);
      LayerLevels& levels = layers_[layer].levels;
      if (moved_share == 0 && levels.placement == previous) levels.placement = context_.placement;
      if (moved_share <= kMaxMovedShare) continue;
      layers_[layer] = {};
      context_.is_latest_step_skewed = true;
      for (auto& [id, step] : steps_) step.has_old_placement |= step.request.layer == layer;
    }
  }

  void HandleMessage(Port port, ByteView content, Time now) override {
    const auto type = Reader(content).Take<MessageType>();
    const bool is_from_parent = port == position_.parent_port;
    Require<CorruptData>(
        type <= MessageType::kReport && (type == MessageType::kPriceUpdate) == is_from_parent,
        "unexpected routing message of type={} on port={}", static_cast<int>(type), port);
    content = content.subspan(sizeof(type));
    if (type == MessageType::kRequest) {
      auto request = Decode<Request>(content);
      RequireLayer(request.layer);
      HandleRequest(std::move(request), now);
    } else if (type == MessageType::kPriceUpdate) {
      const auto price_update = Decode<PriceUpdate>(content);
      RequireLayer(price_update.layer);
      ValidatePackedIntegers(price_update.link_penalties, context_.GetLinkIdCount());
      ValidatePackedIntegers(price_update.layer_penalties, context_.GetLinkIdCount());
      HandlePriceUpdate(price_update, now);
    } else {
      auto report = Decode<Report>(content);
      const auto step = steps_.find(report.step);
      if (step == steps_.end()) return;
      step->second.relay->HandleReport(port, std::move(report));
    }
  }

  Time Poll(Time now, const std::array<LinkUsage, kPortCount>& links) override {
    Time deadline = kNever;
    for (auto entry = steps_.begin(); entry != steps_.end();) {
      Step& step = entry->second;
      if (step.is_urgent) SendSamples(step, now);
      if (step.batch != nullptr && step.batch->GetNextSendTime() <= now &&
          now < step.price_update_time + kMaxReportDelay) {
        deadline = std::min(deadline, step.price_update_time + kMaxReportDelay);
      } else {
        SendReports(step, now, links);
      }
      if (step.controller) {
        if (const std::optional<PriceUpdate> price_update = step.controller->Poll(now)) {
          if (price_update->is_last) step.controller.reset();
          HandlePriceUpdate(*price_update, now);
          deadline = now;
        }
      }
      if (step.controller) deadline = std::min(deadline, step.controller->GetNextDeadline());
      const bool is_needed =
          step.batch != nullptr || step.relay->IsActive() || now < step.expiry_time;
      entry = is_needed ? std::next(entry) : steps_.erase(entry);
    }
    return deadline;
  }

  std::vector<RouterMessage> TakeMessages() override { return std::exchange(messages_, {}); }

  StepTraffic& GetTraffic() override { return traffic_; }

  std::unique_ptr<BatchRouter> BeginBatch(const RoutingStepId& id, const BatchRequest& request,
                                          bool is_two_call, Time now) override {
    ValidateRequest(request);
    begun_step_ = id;
    auto batch = std::make_unique<PacedBatch>(context_, unpriced_costs_, request, now);
    Layer& layer = layers_[request.layer];
    if (std::exchange(layer.begun_step, id) != id)
      layer.begun_token_count = batch->GetUnsentCount();
    const bool limits_link_load = IsAdaptive() && context_.config.link_bytes_per_second > 0;
    if (batch->GetUnsentCount() == 0 || (batch->IsSmall() && !limits_link_load) ||
        context_.graph->GetMemberCount() == 1) {
      return batch;
    }

    context_.sizes.Update(traffic_);
    // Until the root knows better, all sources are assumed to be like this one.
    const int source_count =
        request.source_count > 0 ? request.source_count : context_.graph->GetMemberCount();
    DemandEstimate demand(context_);
    demand.AddTokens(request, context_.machine, request.expert_ids.size() / context_.config.top_k,
                     static_cast<float>(source_count), 1);
    if (batch->IsSmall() &&
        demand.GetMeanBytes(false) < kMinPricedTermCount * context_.sizes.GetTermBytes()) {
      return batch;
    }
    const std::shared_ptr<const Bytes>& link_penalties = layer.link_penalties;
    const std::vector earlier_machines =
        std::exchange(layer.busy_machines, demand.ListBusyMachines());
    const bool has_unpriced_host =
        link_penalties &&
        !std::ranges::binary_search(earlier_machines, demand.FindBusiestMachine()) &&
        demand.HasUnpricedHost(
            DecodeLinkPenalties(*link_penalties, *context_.graph, nullptr, request.layer));
    // A source that finds such a host in each batch has a demand of its own.
    const bool has_shifted =
        !std::exchange(layer.had_unpriced_host, has_unpriced_host) && has_unpriced_host;
    const bool has_prices = link_penalties && !has_shifted;
    if (has_prices) {
      batch->SetLinkPenalties(link_penalties);
    } else if (IsAdaptive() && !batch->IsSmall()) {
      batch->SetLinkPenalties(std::make_shared<const Bytes>(
          EncodeLinkPenalties(demand.ComputeLinkPenalties(), *context_.graph)));
    }
    const double peak_bytes = demand.GetPeakBytes(is_two_call);
    const Duration expected_duration = ConvertToDuration(context_.ConvertToLinkSeconds(peak_bytes));
    batch->SetBusiestLinkTime(expected_duration);
    // The peak of a small batch is mostly noise.
    const double mean_bytes = demand.GetMeanBytes(is_two_call);
    const double own_seconds =
        context_.ConvertToLinkSeconds(batch->IsSmall() ? mean_bytes : peak_bytes);
    const double layer_seconds =
        layer.seconds_per_token * static_cast<double>(batch->GetUnsentCount());
    const bool is_optional =
        (own_seconds > kMaxOwnEstimateError * layer_seconds ? own_seconds : layer_seconds) <
        kMinGuidedSeconds;
    const double control_bytes = kControlShare * peak_bytes;
    control_budget_bytes_ += control_bytes;
    const double min_control_bytes = kMinMessageCount * context_.GetLinkIdCount();
    // Whatever this source concludes, it takes part in the price updates for which another one
    // asks.
    const bool is_paced = !is_optional && control_bytes >= min_control_bytes;
    const bool allows_price_updates =
        control_bytes >= min_control_bytes ||
        mean_bytes >= kMinStepMessageCount * context_.GetLinkIdCount();
    // A short step gets no feedback, so a new layer waits once for its prices. Pipelined steps do
    // not, since the root would run all their solvers at once.
    const bool is_held = limits_link_load && !is_paced && allows_price_updates && !link_penalties &&
                         !HasOtherActiveStep(id) && !std::exchange(layer.was_held, true);

    Step& step = GetStep(id);
    if (step.batch != nullptr) WithdrawBatch(step);
    step.request = {id, static_cast<std::uint16_t>(request.layer), is_two_call,
                    !is_paced && !is_held, static_cast<std::uint16_t>(source_count)};
    step.expiry_time = step.request.is_optional ? now + kShortStepLifetime : now;
    // A token of the sample has about one byte per slot, and the root has several links. In a
    // short step, no feedback moves tokens off those links.
    const double sample_size = std::min<double>(
        context_.options.sample_size, (is_paced ? 8 : 3) * control_bytes / context_.config.top_k);
    step.sample_quota =
        std::max<std::size_t>(1, static_cast<std::size_t>(std::ceil(sample_size / source_count)));
    step.batch = batch.get();
    step.first_token_count = layer.begun_token_count;
    batch->Attach(step.relay, [this, id, own_batch = batch.get()] {
      const auto found = steps_.find(id);
      if (found != steps_.end() && found->second.batch == own_batch) WithdrawBatch(found->second);
    });
    AnnounceBatch(step);
    if (!step.request.is_optional) {
      // The mean link gives a rate that is rather too high. That fills the queues early, which pays
      // only if the layer has prices.
      const double unpriced_bytes = IsAdaptive() ? kUnpricedPeakRatio * mean_bytes : 0;
      const double bytes = has_prices ? mean_bytes : std::max(peak_bytes, unpriced_bytes);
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
    }
    if (step.request.is_optional && IsAdaptive() && allows_price_updates &&
        control_budget_bytes_ >= min_control_bytes)
      HandleRequest(step.request, now);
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
    std::shared_ptr<const Bytes> link_penalties;  // Of its latest final price update.
    LayerLevels levels;                           // At the root.
    float start_seconds = 0;                      // As in PriceUpdate, like the next.
    float seconds_per_token = 0;
    RoutingStepId begun_step;           // Of this source's latest batch.
    std::size_t begun_token_count = 0;  // Of that step's first batch.
    bool was_held = false;
    std::vector<MachineId> busy_machines;  // In this source's latest batch, like the next.
    bool had_unpriced_host = false;
  };
  struct Step {
    std::shared_ptr<StepRelay> relay;
    Request request;
    PacedBatch* batch = nullptr;
    std::size_t first_token_count = 0;  // Of this source's first batch.
    std::size_t sample_quota = 0;
    Time expiry_time{};
    std::vector<SourceSample> samples;  // Of the subtree, and not yet passed on.
    bool is_urgent = false;             // A source waits for the root to get them.
    bool has_old_placement = false;     // Its prices do not suit the layer's later steps.
    Time price_update_time{};
    std::unique_ptr<StepController> controller;  // At the root.

    // True if it has price updates, or a batch that waits for them.
    [[nodiscard]] bool IsActive() const {
      return relay->IsActive() || controller ||
             (batch != nullptr && !request.is_optional && batch->GetUnsentCount() > 0);
    }
  };

  [[nodiscard]] std::shared_ptr<const LinkGraph> MakeRetryGraph() const {
    if (unresponsive_links_.empty()) return context_.graph;
    NetworkView view = context_.graph->GetView();
    view.unresponsive_links = unresponsive_links_;
    return LinkGraph::MakeShared(context_.config.topology, view);
  }

  [[nodiscard]] bool IsAdaptive() const { return context_.config.policy == Policy::kAdaptive; }

  [[nodiscard]] bool HasOtherActiveStep(const RoutingStepId& id) const {
    return std::ranges::any_of(
        steps_, [&](const auto& entry) { return entry.first != id && entry.second.IsActive(); });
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

  void RequireLayer(int layer) const {
    Require<CorruptData>(layer < context_.config.layer_count,
                         "routing message has layer={} with layer_count={}", layer,
                         context_.config.layer_count);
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

  Step& GetStep(const RoutingStepId& id) {
    Step& step = steps_[id];
    if (!step.relay) step.relay = std::make_shared<StepRelay>(context_);
    return step;
  }

  static void AnnounceBatch(Step& step) {
    step.samples.push_back(step.batch->MakeSample(step.sample_quota));
    step.samples.back().is_remainder = 2 * step.batch->GetUnsentCount() < step.first_token_count;
    step.is_urgent |= !step.request.is_optional;
  }

  void WithdrawBatch(Step& step) const {
    const std::size_t count = step.batch->GetUnsentCount();
    const bool is_unannounced =
        std::erase_if(step.samples, [&](const SourceSample& sample) {
          return sample.source == context_.machine && sample.batch_token_count == count;
        }) > 0;
    if (!is_unannounced) step.relay->WithdrawTokens(static_cast<std::int32_t>(count));
    step.batch = nullptr;
  }

  template <typename Message>
  void SendMessage(Step& step, Port port, MessageType type, const Message& message) {
    messages_.push_back({port, Encode(type, message)});
    step.relay->AddControlBytes(port, messages_.back().content.size());
  }

  void HandleRequest(Request request, Time now) {
    if (!request.samples.empty()) {
      Step& step = GetStep(request.step);
      std::ranges::move(std::exchange(request.samples, {}), std::back_inserter(step.samples));
      step.is_urgent |= !request.is_optional;
      if (step.batch == nullptr && step.is_urgent) step.request = request;
      if (position_.parent_port) return;
      // The root decodes them here, where the caller expects CorruptData.
      if (step.is_urgent || step.controller) SendSamples(step, now);
      step.samples.clear();
      return;
    }
    const bool is_busy =
        std::ranges::any_of(steps_, [](const auto& entry) { return entry.second.IsActive(); });
    if (is_busy || now - message_time_ < kRefreshInterval) return;
    PassRequest(GetStep(request.step), request, now);
  }

  void SendSamples(Step& step, Time now) {
    if (step.samples.empty()) return;
    Request request = step.request;
    request.is_optional = !std::exchange(step.is_urgent, false);
    request.samples = std::exchange(step.samples, {});
    PassRequest(step, std::move(request), now);
  }

  // Sends `request` to the parent, or at the root gives it to the step's controller.
  void PassRequest(Step& step, Request request, Time now) {
    message_time_ = now;
    if (position_.parent_port)
      return SendMessage(step, *position_.parent_port, MessageType::kRequest, request);
    const std::vector<SourceSample> samples = std::exchange(request.samples, {});
    if (!step.controller) {
      next_first_price_update_ += kPriceUpdateNumbersPerStep;
      step.controller = std::make_unique<StepController>(
          context_, request, layers_[request.layer].levels, next_first_price_update_, now);
    }
    step.controller->MergeRequest(request);
    step.controller->AddSamples(samples, now);
  }

  void HandlePriceUpdate(const PriceUpdate& price_update, Time now) {
    message_time_ = now;
    control_budget_bytes_ = 0;
    context_.sizes.Update(traffic_);
    Step& step = GetStep(price_update.step);
    Layer& layer = layers_[price_update.layer];
    step.request.step = price_update.step;
    step.request.layer = price_update.layer;
    step.price_update_time = now;
    step.relay->HandlePriceUpdate(price_update);
    for (const Port port : position_.child_ports)
      SendMessage(step, port, MessageType::kPriceUpdate, price_update);
    if (step.batch != nullptr && !step.request.is_optional && price_update.schedule) {
      step.batch->SetSchedule(now, *price_update.schedule);
    }
    if (step.has_old_placement) {
      if (price_update.is_last) layer.levels = {};
    } else if (!price_update.layer_penalties.empty()) {
      layer.link_penalties = ShareValue(price_update.layer_penalties);
      layer.start_seconds = price_update.start_seconds;
      layer.seconds_per_token = price_update.seconds_per_token;
      context_.is_latest_step_skewed = price_update.is_skewed;
      if (step.batch != nullptr) step.batch->SetLinkPenalties(layer.link_penalties);
      latest_layer_ = price_update.layer;
    }
  }

  void SendReports(Step& step, Time now, const std::array<LinkUsage, kPortCount>& links) {
    StepRelay& relay = *step.relay;
    while (relay.IsReportComplete(position_.child_ports)) {
      thread_local std::vector<std::int32_t> counters;
      SendSamples(step, now);
      const std::uint32_t price_update = relay.TakeReport(now, links, counters);
      const RoutingStepId& id = step.request.step;
      if (step.batch != nullptr || (begun_step_.job == id.job && begun_step_.index >= id.index))
        ++counters[CounterLayout::kSourceCountIndex];
      if (position_.parent_port) {
        SendMessage(step, *position_.parent_port, MessageType::kReport,
                    Report{id, price_update, PackIntegers(counters)});
      } else if (step.controller) {
        step.controller->HandleReport(counters, now);
      }
    }
  }

  static constexpr std::uint32_t kPriceUpdateNumbersPerStep = 1U << 16U;

  RoutingContext context_;
  TreePosition position_;
  StepTraffic traffic_;
  CostCache unpriced_costs_;
  std::vector<LinkId> unresponsive_links_;
  std::shared_ptr<const LinkGraph> retry_graph_;  // With those links; computed on first use.
  CostCache retry_costs_;
  std::vector<Layer> layers_;
  int latest_layer_ = 0;
  std::map<RoutingStepId, Step> steps_;
  RoutingStepId begun_step_;  // Of the latest batch, however small.
  std::uint32_t next_first_price_update_ = 0;
  Time message_time_ = Time::min() / 2;  // Of the latest request or price update.
  // kControlShare of the busiest link since the latest price update.
  double control_budget_bytes_ = 0;
  std::vector<RouterMessage> messages_;
};

}  // namespace

std::unique_ptr<Router> MakeRouter(const ClusterConfig& config, MachineId machine,
                                   const RoutingOptions& options) {
  return std::make_unique<TreeRouter>(config, machine, options);
}

}  // namespace hulmesh
