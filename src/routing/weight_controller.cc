#include "routing/weight_controller.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "routing/guidance.h"
#include "routing/link_costs.h"
#include "routing/link_prices.h"
#include "routing/load_model.h"
#include "routing/price_feedback.h"

namespace hulmesh {
namespace {

// A round must put about this many records on a link at the reference load; with fewer, its
// measurement is mostly noise.
constexpr float kMinRoundRecordCount = 40;
// With this many tokens per source and round, a round's distance table costs less than its trees.
constexpr float kAmortizedRoundTokenCount = 150;
constexpr float kMaxRoundCount = 24;
// With more rounds, the phase gain grows in proportion, since all gains decay from round to round.
constexpr float kPhaseGainRoundCount = 8;
constexpr float kMinRemainingShare = 0.15F;
// A layer's prices are reused unless a machine's demand changes by this share of the reference.
constexpr float kMaxDemandChange = 0.3F;
// A layer needs only one round after this many steps in a row in which no link exceeded the busiest
// port's own load by more than kConvergedLoadRatio.
constexpr int kConvergenceStepCount = 2;
constexpr float kConvergedLoadRatio = 1.08F;
// Below this ratio of the mean link to the busiest port, larger trees do not lengthen a step.
constexpr float kPortLimitedRatio = 0.78F;
constexpr float kMinRestartReplicaCount = 1.3F;

// What the root has learned about one layer. The vectors are empty before its first priced step.
struct LayerState {
  LimitValues levels;
  std::vector<float>
      feed_forward_levels;        // The part of `levels.total` that the expert counts gave.
  std::vector<float> port_loads;  // The demand for which `levels` were learned.
  MachineSet hot_machines;
  int converged_step_count = 0;
  // Since the start of the last step, some link has changed its capacity, or a hot machine's has.
  bool has_changed_link = false;
  bool has_changed_hot_link = false;
};

struct ControllerState {
  const ClusterConfig& config;
  RoutingOptions options;
  std::unique_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
  std::vector<LayerState> layers;
};

// Returns the largest change of a machine's load, with both demands scaled to the same total.
float MeasureDemandChange(std::span<const float> previous_loads, std::span<const float> loads) {
  const float scale = std::reduce(loads.begin(), loads.end()) /
                      std::reduce(previous_loads.begin(), previous_loads.end());
  float change = 0;
  for (std::size_t machine = 0; machine < loads.size(); ++machine) {
    if (loads[machine] == 0) continue;  // A dead host invalidates no other price.
    change = std::max(change, std::abs(loads[machine] - scale * previous_loads[machine]));
  }
  return change;
}

Bytes EncodeLevels(const ControllerState& state, const LimitValues& levels) {
  std::vector<float> dispatch_prices(levels.total.size());
  std::vector<float> combine_prices(levels.total.size());
  for (std::size_t link = 0; link < levels.total.size(); ++link) {
    dispatch_prices[link] = ConvertLevelToPrice(levels.total[link]);
    combine_prices[link] = levels.phase[link] == 0
                               ? dispatch_prices[link]
                               : ConvertLevelToPrice(levels.total[link] + levels.phase[link]);
  }
  return EncodeEdgePrices(state.config, *state.graph, dispatch_prices, combine_prices);
}

// For the policies other than Policy::kAdaptive it only collects the expert counts.
class PriceStepController final : public StepController {
 public:
  PriceStepController(ControllerState& state, int layer)
      : state_(state), options_(state.options), layer_index_(layer), layer_(state.layers[layer]) {}

  Bytes ComputeGuidance(std::span<const std::uint32_t> summed_report) override {
    std::vector<std::uint32_t> report(summed_report.begin(), summed_report.end());
    report.resize(kReportHeaderSize + 2 * (round_index_ == 0 ? state_.config.expert_count
                                                             : state_.graph->GetLinkIdCount()));
    const auto values = std::span(report).subspan(kReportHeaderSize);
    if (round_index_ == 0) {
      BeginPricing(report[0], values);
    } else {
      ApplyRoundLoads(report[0], values);
    }
    ++round_index_;
    return Encode(MakeGuidance());
  }

  [[nodiscard]] bool NeedsTelemetry() const override { return IsPriced(); }

  void ApplyTelemetry(std::span<const LinkTelemetry> telemetry) override {
    // Loads from before a change of capacity say nothing about the prices after it.
    if (!IsPriced() || layer_.has_changed_link) return;
    HULMESH_CHECK(telemetry.size() == levels_.total.size(), "telemetry has {} entries for {} links",
                  telemetry.size(), levels_.total.size());
    const float bytes_per_unit = GetBytesPerLoadUnit(state_.config);
    LimitValues loads = MeasureLoads(
        [&](LinkId link) {
          return static_cast<float>(telemetry[link].dispatch_bytes) / bytes_per_unit;
        },
        [&](LinkId link) {
          return static_cast<float>(telemetry[link].combine_bytes) / bytes_per_unit;
        });
    const bool is_converged =
        std::ranges::max(loads.total) < kConvergedLoadRatio * demand_.max_port_load;
    layer_.converged_step_count = is_converged ? layer_.converged_step_count + 1 : 0;
    for (LinkId link = 0; link < telemetry.size(); ++link) {
      if (!state_.graph->IsUsable(link)) continue;
      loads.total[link] += options_.queue_weight *
                           static_cast<float>(telemetry[link].peak_queue_bytes) /
                           (bytes_per_unit * state_.graph->GetCapacity(link));
    }
    UpdateLevels(GetInputs(), ComputeLoadErrors(GetInputs(), loads, layer_.levels),
                 GetFeedback().step_gain, GetFeedback().step_port_gain, layer_.levels);
  }

  [[nodiscard]] std::vector<std::uint32_t> GetExpertCounts() const override {
    return expert_counts_;
  }

 private:
  // Sets the step's first prices and its number of rounds.
  void BeginPricing(std::uint32_t token_count, std::span<const std::uint32_t> counts) {
    const ClusterConfig& config = state_.config;
    expert_counts_.assign(counts.begin(), counts.begin() + config.expert_count);
    token_count_ = static_cast<float>(token_count);
    const float batch_size = token_count_ / static_cast<float>(config.GetMachineCount());
    if (config.policy != Policy::kAdaptive || batch_size <= kSmallBatchTokenCount) return;
    demand_ =
        EstimateDemand(config, *state_.graph, *state_.placement, layer_index_, token_count, counts);
    const float record_count =
        GetReferenceLoad(demand_, options_) / (kTermLoad + GetDispatchLoad(config));
    if (record_count < kMinRoundRecordCount) return;

    hot_machines_ = SelectHotMachines(demand_, options_);
    is_port_limited_ = demand_.mean_link_load < kPortLimitedRatio * demand_.max_port_load;
    InitializeLevels();
    // Large batches keep their rounds, which cost them little, since their sizes can vary widely.
    if (layer_.converged_step_count >= kConvergenceStepCount &&
        batch_size < GetFeedback().cold_round_count * kAmortizedRoundTokenCount) {
      return;
    }
    const float min_round_count =
        is_warm_ ? GetFeedback().warm_round_count : GetFeedback().cold_round_count;
    const float max_round_count =
        std::clamp(batch_size / kAmortizedRoundTokenCount, min_round_count, kMaxRoundCount);
    round_count_ = static_cast<int>(std::min(record_count / kMinRoundRecordCount, max_round_count));
  }

  // Starts from the feed-forward prices, plus the layer's learned part if its demand is similar.
  void InitializeLevels() {
    std::vector<float> feed_forward_levels =
        ComputeFeedForwardPrices(*state_.graph, demand_, hot_machines_, options_);
    const float base_price = ConvertLevelToPrice(GetFeedback().base_level);
    for (float& value : feed_forward_levels) value = ConvertPriceToLevel(base_price + value);
    levels_ = {feed_forward_levels, std::vector<float>(feed_forward_levels.size())};
    const bool keeps_levels = !layer_.port_loads.empty() && !layer_.has_changed_hot_link &&
                              MeasureDemandChange(layer_.port_loads, demand_.port_loads) <
                                  kMaxDemandChange * GetReferenceLoad(demand_, options_);
    is_warm_ = keeps_levels && !layer_.has_changed_link;
    if (keeps_levels) {
      for (std::size_t link = 0; link < levels_.total.size(); ++link) {
        const float learned_level = layer_.levels.total[link] - layer_.feed_forward_levels[link];
        levels_.total[link] = std::clamp(levels_.total[link] + learned_level, 0.0F, kMaxPriceLevel);
      }
      levels_.phase = layer_.levels.phase;
    }
    layer_ = {levels_, std::move(feed_forward_levels), demand_.port_loads, hot_machines_,
              is_warm_ ? layer_.converged_step_count : 0};
  }

  void ApplyRoundLoads(std::uint32_t token_count, std::span<const std::uint32_t> counters) {
    if (token_count == 0 || !IsPriced()) return;
    const LinkGraph& graph = *state_.graph;
    const float share = static_cast<float>(token_count) / token_count_;
    const float dispatch_load = GetDispatchLoad(state_.config);
    const auto extra_loads = counters.subspan(graph.GetLinkIdCount());
    const LimitValues loads = MeasureLoads(
        [&](LinkId link) { return dispatch_load * static_cast<float>(counters[link]) / share; },
        [&](LinkId link) {
          return (kTermLoad * static_cast<float>(counters[graph.GetReverseLink(link)]) +
                  kExtraLoadUnit * static_cast<float>(extra_loads[link])) /
                 share;
        });
    const FeedbackOptions& feedback = GetFeedback();
    const LimitValues errors = ComputeLoadErrors(GetInputs(), loads, levels_);
    // The part of the errors that makes up for earlier rounds is intended.
    LimitValues unintended_errors = errors;
    AddScaledValues(backlogs_, feedback.backlog_response / GetRemainingShare(), unintended_errors);
    AddScaledValues(errors, share, backlogs_);
    reported_share_ += share;
    const float gain = (is_warm_ ? feedback.warm_round_gain : feedback.cold_round_gain) /
                       std::pow(static_cast<float>(round_index_), feedback.gain_decay);
    UpdateLevels(GetInputs(), std::move(unintended_errors), gain, feedback.round_port_gain,
                 levels_);
    layer_.levels = levels_;
  }

  // Takes the load of each phase by LinkId, and replaces the estimate of the mean.
  template <typename DispatchFunction, typename CombineFunction>
  LimitValues MeasureLoads(DispatchFunction get_dispatch_load, CombineFunction get_combine_load) {
    const LinkGraph& graph = *state_.graph;
    // Each phase is compared with a switch that carries that phase's payload.
    const float dispatch_scale = static_cast<float>(state_.config.GetResultRowBytes()) /
                                 static_cast<float>(state_.config.GetDispatchRowBytes());
    LimitValues loads{std::vector<float>(graph.GetLinkIdCount()),
                      std::vector<float>(graph.GetLinkIdCount())};
    for (LinkId link = 0; link < loads.total.size(); ++link) {
      if (!graph.IsUsable(link)) continue;
      const LinkId reverse = graph.GetReverseLink(link);
      const bool counts_detours = is_port_limited_ && (hot_machines_.Contains(GetSender(link)) ||
                                                       hot_machines_.Contains(GetSender(reverse)));
      const auto get_capacity = [&](LinkId direction) {
        return counts_detours ? graph.GetDetouredCapacity(direction) : graph.GetCapacity(direction);
      };
      const float capacity = get_capacity(link);
      const float combine_load = get_combine_load(link) / capacity;
      loads.total[link] = combine_load + get_dispatch_load(link) / capacity;
      loads.phase[link] = std::max(
          combine_load, dispatch_scale * get_dispatch_load(reverse) / get_capacity(reverse));
    }
    demand_.mean_link_load = ComputeMeanLoad(graph, loads.total);
    return loads;
  }

  [[nodiscard]] const FeedbackOptions& GetFeedback() const {
    return is_port_limited_ ? options_.port : options_.volume;
  }

  [[nodiscard]] FeedbackInputs GetInputs() const {
    const float phase_gain = options_.phase_gain * std::max(1.0F, static_cast<float>(round_count_) /
                                                                      kPhaseGainRoundCount);
    return {*state_.graph, options_, GetFeedback(), demand_, hot_machines_, phase_gain};
  }

  [[nodiscard]] float GetRemainingShare() const {
    return std::max(1 - reported_share_, kMinRemainingShare);
  }

  [[nodiscard]] bool IsPriced() const { return !levels_.total.empty(); }

  [[nodiscard]] Guidance MakeGuidance() const {
    if (!IsPriced()) return {};
    const FeedbackOptions& feedback = GetFeedback();
    Guidance guidance{
        .prefers_small_trees = !is_port_limited_,
        .restarts_trees = !is_port_limited_ && demand_.mean_replica_count > kMinRestartReplicaCount,
        .reference_load = GetReferenceLoad(demand_, options_),
        .hot_machines = hot_machines_};
    if (round_index_ < round_count_) {
      const float round_share = static_cast<float>(round_index_) / static_cast<float>(round_count_);
      const float progress =
          std::lerp(options_.early_fraction, 1.0F,
                    std::pow(round_share,
                             is_warm_ ? feedback.warm_round_growth : feedback.cold_round_growth));
      guidance.progress = static_cast<std::uint16_t>(progress * Guidance::kFullProgress);
    }
    // The remaining tokens make up for the errors of the earlier rounds.
    LimitValues levels = levels_;
    if (reported_share_ > 0) {
      UpdateLevels(GetInputs(), backlogs_, feedback.backlog_gain / GetRemainingShare(),
                   feedback.round_port_gain, levels);
    }
    guidance.link_prices = EncodeLevels(state_, levels);
    return guidance;
  }

  ControllerState& state_;
  const RoutingOptions& options_;
  int layer_index_;
  LayerState& layer_;
  int round_index_ = 0;
  int round_count_ = 1;
  float token_count_ = 0;
  bool is_warm_ = false;
  bool is_port_limited_ = false;
  std::vector<std::uint32_t> expert_counts_;
  DemandEstimate demand_;
  MachineSet hot_machines_;
  float reported_share_ = 0;
  LimitValues levels_;    // Empty if the step is not priced.
  LimitValues backlogs_;  // The rounds' errors, weighted by their token shares.
};

class PriceController final : public WeightController {
 public:
  PriceController(const ClusterConfig& config, const RoutingOptions& options)
      : state_{.config = config, .options = options} {
    state_.layers.resize(config.layer_count);
  }

  void SetView(const NetworkView& view) override {
    const auto previous =
        std::exchange(state_.graph, std::make_unique<LinkGraph>(state_.config.topology, view));
    if (!previous) return;
    const LinkGraph& graph = *state_.graph;
    for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
      if (previous->GetCapacity(link) == graph.GetCapacity(link)) continue;
      // What was learned about the sender's ports does not hold for the new capacity.
      const LinkId first = MakeLinkId(GetSender(link), 0);
      for (LayerState& layer : state_.layers) {
        if (layer.port_loads.empty()) continue;
        std::copy_n(&layer.feed_forward_levels[first], kPortCount, &layer.levels.total[first]);
        std::fill_n(&layer.levels.phase[first], kPortCount, 0);
        layer.has_changed_link = true;
        layer.has_changed_hot_link |= layer.hot_machines.Contains(GetSender(link)) ||
                                      layer.hot_machines.Contains(graph.GetReceiver(link));
      }
    }
  }

  void SetPlacement(std::shared_ptr<const Placement> placement) override {
    state_.placement = std::move(placement);
  }

  std::unique_ptr<StepController> BeginStep(int layer) override {
    HULMESH_CHECK(state_.graph && state_.placement, "controller has no view or no placement");
    HULMESH_CHECK(layer >= 0 && layer < state_.config.layer_count,
                  "layer={} is outside [0, layer_count={})", layer, state_.config.layer_count);
    return std::make_unique<PriceStepController>(state_, layer);
  }

  [[nodiscard]] std::vector<float> GetLinkWeights(int layer) const override {
    if (!state_.graph) return {};
    const LinkGraph& graph = *state_.graph;
    const LimitValues& levels = state_.layers[layer].levels;
    const std::vector<Cost> costs =
        AddPrices(graph, ComputeUnpricedCosts(state_.config, graph, 0).edge_costs,
                  levels.total.empty() ? Bytes{} : EncodeLevels(state_, levels))
            .edge_costs;
    std::vector<float> weights(costs.size());
    for (LinkId link = 0; link < costs.size(); ++link) {
      if (graph.IsUsable(link)) weights[link] = static_cast<float>(costs[link]) / kHopCost;
    }
    return weights;
  }

 private:
  ControllerState state_;
};

}  // namespace

std::unique_ptr<WeightController> MakeWeightController(const ClusterConfig& config,
                                                       const RoutingOptions& options) {
  return std::make_unique<PriceController>(config, options);
}

}  // namespace hulmesh
