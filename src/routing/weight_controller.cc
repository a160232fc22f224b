#include "routing/weight_controller.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "routing/guidance.h"
#include "routing/link_prices.h"
#include "routing/load_model.h"
#include "routing/price_feedback.h"

namespace hulmesh {
namespace {

// A round must put about this many records on a link at the reference load; with fewer, its
// measurement is mostly noise.
constexpr float kMinRoundRecordCount = 40;
// With this many tokens per source and round, a round's distance table costs less than its trees.
constexpr float kAmortizedRoundTokenCount = 36;
// Progress is (round / round count)^kRoundGrowth, so the first corrections come early.
constexpr float kRoundGrowth = 1.2F;
// Sources balance a hot machine's ports over the whole batch, so one round makes up for a price
// change on all earlier rounds. These gains apply to the differences among those ports.
constexpr float kRoundPortGain = 0.2F;
constexpr float kStepPortGain = 1.4F;
// A layer's prices are reused unless a machine's demand changes by this share of the reference.
constexpr float kMaxDemandChange = 0.3F;
// A layer needs only one round after this many steps in a row in which no link exceeded the busiest
// port's own load by more than kConvergedLoadRatio.
constexpr int kConvergenceStepCount = 2;
constexpr float kConvergedLoadRatio = 1.08F;
// Below this ratio of the mean link to the busiest port, larger trees do not lengthen a step.
constexpr float kPortLimitedRatio = 0.7F;
constexpr float kMinRestartReplicaCount = 1.3F;

// What the root has learned about one layer. The vectors are empty before its first priced step.
struct LayerState {
  std::vector<float> levels;               // Per LinkId.
  std::vector<float> feed_forward_levels;  // The part of `levels` that the expert counts gave.
  std::vector<float> port_loads;           // The demand for which `levels` were learned.
  int converged_step_count = 0;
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

// For the policies other than Policy::kAdaptive it only collects the expert counts.
class PriceStepController final : public StepController {
 public:
  PriceStepController(ControllerState& state, int layer)
      : state_(state), options_(state.options), layer_index_(layer), layer_(state.layers[layer]) {}

  Bytes ComputeGuidance(std::span<const std::uint32_t> summed_report) override {
    std::vector<std::uint32_t> report(summed_report.begin(), summed_report.end());
    report.resize(kReportHeaderSize + (round_index_ == 0 ? state_.config.expert_count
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

  [[nodiscard]] bool NeedsTelemetry() const override { return !levels_.empty(); }

  void ApplyTelemetry(std::span<const LinkTelemetry> telemetry) override {
    if (!NeedsTelemetry()) return;
    HULMESH_CHECK(telemetry.size() == levels_.size(), "telemetry has {} entries for {} links",
                  telemetry.size(), levels_.size());
    const float bytes_per_unit = GetBytesPerLoadUnit(state_.config);
    std::vector<float> loads = MeasureLoads([&](LinkId link) {
      return (options_.dispatch_weight * static_cast<float>(telemetry[link].dispatch_bytes) +
              static_cast<float>(telemetry[link].combine_bytes)) /
             bytes_per_unit;
    });
    const bool is_converged = std::ranges::max(loads) < kConvergedLoadRatio * demand_.max_port_load;
    layer_.converged_step_count = is_converged ? layer_.converged_step_count + 1 : 0;
    for (LinkId link = 0; link < loads.size(); ++link) {
      if (!state_.graph->IsUsable(link)) continue;
      loads[link] += options_.queue_weight * static_cast<float>(telemetry[link].peak_queue_bytes) /
                     (bytes_per_unit * state_.graph->GetCapacity(link));
    }
    UpdateLevels(*state_.graph, options_, ComputeErrors(loads, layer_.levels, kStepPortGain),
                 options_.step_gain, layer_.levels);
  }

  [[nodiscard]] std::vector<std::uint32_t> GetExpertCounts() const override {
    return expert_counts_;
  }

 private:
  // Sets the step's first prices and its number of rounds.
  void BeginPricing(std::uint32_t token_count, std::span<const std::uint32_t> expert_counts) {
    const ClusterConfig& config = state_.config;
    expert_counts_.assign(expert_counts.begin(), expert_counts.end());
    token_count_ = static_cast<float>(token_count);
    const float batch_size = token_count_ / static_cast<float>(config.GetMachineCount());
    if (config.policy != Policy::kAdaptive || batch_size <= kSmallBatchTokenCount) return;
    demand_ = EstimateDemand(config, options_, *state_.graph, *state_.placement, layer_index_,
                             token_count, expert_counts);
    const float record_count = GetReferenceLoad(demand_, options_) /
                               static_cast<float>(kTermLoad + GetDispatchLoad(config, options_));
    if (record_count < kMinRoundRecordCount) return;

    hot_machines_ = SelectHotMachines(demand_, options_);
    InitializeLevels();
    backlogs_.resize(levels_.size());
    if (layer_.converged_step_count >= kConvergenceStepCount) return;
    // If volume is the limit, each percent of imbalance on any link lengthens the step.
    const float base_round_count = (IsPortLimited() ? 1 : 1.5F) * options_.round_count;
    const float max_round_count = std::clamp(batch_size / kAmortizedRoundTokenCount,
                                             base_round_count, 3 * options_.round_count);
    round_count_ = static_cast<int>(std::min(record_count / kMinRoundRecordCount, max_round_count));
  }

  // Starts from the feed-forward prices, plus the layer's learned part if its demand is similar.
  void InitializeLevels() {
    std::vector<float> feed_forward_levels =
        ComputeFeedForwardPrices(*state_.graph, demand_, hot_machines_, options_);
    std::ranges::transform(feed_forward_levels, feed_forward_levels.begin(), ConvertPriceToLevel);
    levels_ = feed_forward_levels;
    is_warm_ =
        !layer_.levels.empty() && MeasureDemandChange(layer_.port_loads, demand_.port_loads) <
                                      kMaxDemandChange * GetReferenceLoad(demand_, options_);
    if (is_warm_) {
      for (std::size_t link = 0; link < levels_.size(); ++link) {
        const float learned_level = layer_.levels[link] - layer_.feed_forward_levels[link];
        levels_[link] = std::clamp(levels_[link] + learned_level, 0.0F, kMaxPriceLevel);
      }
    }
    layer_ = {levels_, std::move(feed_forward_levels), demand_.port_loads,
              is_warm_ ? layer_.converged_step_count : 0};
  }

  void ApplyRoundLoads(std::uint32_t token_count, std::span<const std::uint32_t> round_loads) {
    if (token_count == 0 || levels_.empty()) return;
    const float share = static_cast<float>(token_count) / token_count_;
    const std::vector<float> loads =
        MeasureLoads([&](LinkId link) { return static_cast<float>(round_loads[link]) / share; });
    const std::vector<float> errors = ComputeErrors(loads, levels_, kRoundPortGain);
    for (std::size_t link = 0; link < errors.size(); ++link)
      backlogs_[link] += share * errors[link];
    const float gain = is_warm_ ? options_.warm_round_gain : options_.cold_round_gain;
    UpdateLevels(*state_.graph, options_, errors,
                 gain / std::sqrt(static_cast<float>(round_index_)), levels_);
    layer_.levels = levels_;
  }

  // Returns get_load(link) / capacity for each LinkId, and replaces the estimate of the mean.
  template <typename Function>
  std::vector<float> MeasureLoads(Function get_load) {
    const LinkGraph& graph = *state_.graph;
    std::vector<float> loads(graph.GetLinkIdCount());
    demand_.mean_link_load = 0;
    for (LinkId link = 0; link < loads.size(); ++link) {
      if (!graph.IsUsable(link)) continue;
      const float load = get_load(link);
      loads[link] = load / graph.GetCapacity(link);
      demand_.mean_link_load += load / graph.GetTotalCapacity();
    }
    return loads;
  }

  [[nodiscard]] std::vector<float> ComputeErrors(std::span<const float> loads,
                                                 std::span<const float> levels,
                                                 float port_gain) const {
    return ComputeLoadErrors(*state_.graph, options_, demand_, hot_machines_, loads, levels,
                             port_gain);
  }

  [[nodiscard]] bool IsPortLimited() const {
    return demand_.mean_link_load < kPortLimitedRatio * demand_.max_port_load;
  }

  [[nodiscard]] Guidance MakeGuidance() const {
    if (levels_.empty()) return {};
    const bool is_port_limited = IsPortLimited();
    Guidance guidance{
        .prefers_small_trees = !is_port_limited,
        .restarts_trees = !is_port_limited && demand_.mean_replica_count > kMinRestartReplicaCount,
        .reference_load = GetReferenceLoad(demand_, options_),
        .hot_machines = hot_machines_};
    if (round_index_ < round_count_) {
      const float round_share = static_cast<float>(round_index_) / static_cast<float>(round_count_);
      const float progress =
          std::lerp(options_.early_fraction, 1.0F, std::pow(round_share, kRoundGrowth));
      guidance.progress = static_cast<std::uint16_t>(progress * Guidance::kFullProgress);
    }
    for (std::size_t link = 0; link < levels_.size(); ++link) {
      guidance.link_prices.push_back(
          EncodePriceLevel(levels_[link] + options_.backlog_gain * backlogs_[link]));
    }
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
  std::vector<std::uint32_t> expert_counts_;
  DemandEstimate demand_;
  MachineSet hot_machines_;
  std::vector<float> levels_;    // Per LinkId; empty if the step is not priced.
  std::vector<float> backlogs_;  // Per LinkId: the rounds' errors, weighted by their token shares.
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
    for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
      if (previous->GetCapacity(link) == view.link_capacities[link]) continue;
      // What was learned about the sender's ports does not hold for the new capacity.
      const LinkId first = MakeLinkId(GetSender(link), 0);
      for (LayerState& layer : state_.layers) {
        if (layer.levels.empty()) continue;
        std::copy_n(&layer.feed_forward_levels[first], kPortCount, &layer.levels[first]);
        layer.converged_step_count = 0;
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
    std::vector<float> prices = state_.layers[layer].levels;
    std::ranges::transform(prices, prices.begin(), ConvertLevelToPrice);
    const std::vector<Cost> costs =
        state_.config.policy == Policy::kAdaptive
            ? ComputeEdgeCosts(state_.config, state_.options, graph, prices)
            : MakeHopCosts(graph);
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
