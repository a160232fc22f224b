#include "routing/weight_controller.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "routing/guidance.h"
#include "routing/link_prices.h"
#include "routing/load_model.h"

namespace hulmesh {
namespace {

// A round must put about this many records on a link at the reference load; with fewer, its
// measurement is mostly noise.
constexpr float kMinRoundRecordCount = 40;
// Steps with the same demand after which a layer's prices count as converged.
constexpr int kConvergenceStepCount = 2;

// What the root has learned about one layer.
struct LayerState {
  std::vector<float> prices;               // Per LinkId; empty before the first large step.
  std::vector<float> feed_forward_prices;  // The part of `prices` that the expert counts gave.
  std::vector<float> port_loads;           // The demand for which `prices` were learned.
  int stable_step_count = 0;
};

struct ControllerState {
  const ClusterConfig& config;
  RoutingOptions options;
  std::unique_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
  std::vector<LayerState> layers;
};

// Returns the largest change of a machine's load, with both demands scaled to the same total, as a
// share of the reference load.
float MeasureDemandChange(std::span<const float> previous_loads, const DemandEstimate& demand,
                          float reference) {
  const float scale = std::reduce(demand.port_loads.begin(), demand.port_loads.end()) /
                      std::reduce(previous_loads.begin(), previous_loads.end());
  float change = 0;
  for (std::size_t machine = 0; machine < previous_loads.size(); ++machine) {
    if (demand.port_loads[machine] == 0) continue;  // A dead host invalidates no other price.
    change =
        std::max(change, std::abs(demand.port_loads[machine] - scale * previous_loads[machine]));
  }
  return change / reference;
}

class PriceStepController final : public StepController {
 public:
  PriceStepController(ControllerState& state, int layer)
      : state_(state), options_(state.options), layer_(layer) {}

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

  [[nodiscard]] bool NeedsTelemetry() const override { return !prices_.empty(); }

  void ApplyTelemetry(std::span<const LinkTelemetry> telemetry) override {
    if (!NeedsTelemetry()) return;
    HULMESH_CHECK(telemetry.size() == prices_.size(), "telemetry has {} entries for {} links",
                  telemetry.size(), prices_.size());
    std::vector<float> loads(telemetry.size());
    const float bytes_per_unit = GetBytesPerLoadUnit(state_.config);
    std::ranges::transform(telemetry, loads.begin(), [&](const LinkTelemetry& link) {
      return (static_cast<float>(link.dispatch_bytes + link.combine_bytes) +
              options_.queue_weight * static_cast<float>(link.peak_queue_bytes)) /
             bytes_per_unit;
    });
    LayerState& layer = state_.layers[layer_];
    const std::vector<float> errors = ComputeErrors(loads, layer.prices, options_.step_port_gain);
    UpdatePrices(errors, options_.step_gain, layer.prices);
    const bool is_balanced = peak_load_ < 1.08F * demand_.max_port_load;
    layer.stable_step_count = is_balanced ? layer.stable_step_count + 1 : 0;
  }

  [[nodiscard]] std::vector<std::uint32_t> GetExpertCounts() const override {
    return expert_counts_;
  }

 private:
  // Sets the step's first prices and its number of rounds.
  void BeginPricing(std::uint32_t token_count, std::span<const std::uint32_t> expert_counts) {
    expert_counts_.assign(expert_counts.begin(), expert_counts.end());
    token_count_ = static_cast<float>(token_count);
    if (state_.config.policy != Policy::kAdaptive) return;
    demand_ = EstimateDemand(state_.config, *state_.graph, *state_.placement, layer_, token_count,
                             expert_counts);
    const bool is_small = token_count <= kSmallBatchTokenCount * state_.config.GetMachineCount();
    if (is_small || demand_.max_port_load == 0) return;

    const float reference = GetReferenceLoad(demand_, options_);
    hot_machines_ = SelectHotMachines(demand_, options_);
    std::vector<float> feed_forward_prices = ComputeFeedForwardPrices(demand_, options_);
    for (float& p : feed_forward_prices) p = ConvertPriceToLevel(p);
    prices_ = feed_forward_prices;
    LayerState& layer = state_.layers[layer_];
    if (!layer.prices.empty() && MeasureDemandChange(layer.port_loads, demand_, reference) < 0.3F) {
      for (std::size_t link = 0; link < prices_.size(); ++link) {
        prices_[link] =
            std::clamp(prices_[link] + layer.prices[link] - layer.feed_forward_prices[link], 0.0F,
                       kMaxPriceLevel);
      }
      is_warm_ = true;
    } else {
      layer.stable_step_count = 0;
    }
    layer.prices = prices_;
    layer.feed_forward_prices = std::move(feed_forward_prices);
    layer.port_loads = demand_.port_loads;

    if (layer.stable_step_count >= kConvergenceStepCount) return;
    const float record_count =
        reference / static_cast<float>(kTermLoad + GetDispatchLoad(state_.config));
    round_count_ = static_cast<int>(std::clamp(
        record_count / kMinRoundRecordCount, 1.0F,
        std::clamp(token_count_ / static_cast<float>(state_.config.GetMachineCount()) / 36,
                   options_.max_round_count, 3 * options_.max_round_count)));
    backlogs_.resize(prices_.size());
  }

  void ApplyRoundLoads(std::uint32_t token_count, std::span<const std::uint32_t> round_loads) {
    if (token_count == 0 || backlogs_.empty()) return;
    const float share = static_cast<float>(token_count) / token_count_;
    std::vector<float> loads(round_loads.size());
    std::ranges::transform(round_loads, loads.begin(),
                           [&](std::uint32_t load) { return static_cast<float>(load) / share; });
    std::vector<float> errors = ComputeErrors(loads, prices_, options_.round_port_gain);
    for (std::size_t link = 0; link < errors.size(); ++link)
      backlogs_[link] += share * errors[link];
    UpdatePrices(errors,
                 (is_warm_ ? options_.warm_round_gain : options_.round_gain) *
                     std::pow(static_cast<float>(round_index_), -options_.gain_decay),
                 prices_);
    // The layer keeps a moving average, which is free of the last round's noise.
    std::vector<float>& average = state_.layers[layer_].prices;
    for (std::size_t link = 0; link < average.size(); ++link) {
      average[link] += options_.average_weight * (prices_[link] - average[link]);
    }
  }

  // Returns, per LinkId, the overload that the link's price level does not account for, given the
  // `loads` of a whole step. Differences among a hot machine's ports are scaled by `port_gain`.
  [[nodiscard]] std::vector<float> ComputeErrors(std::vector<float> loads,
                                                 std::span<const float> levels, float port_gain) {
    const LinkGraph& graph = *state_.graph;
    demand_.mean_link_load = std::reduce(loads.begin(), loads.end()) / graph.GetTotalCapacity();
    float weighted_sum = 0;
    float weight_sum = 0;
    for (LinkId link = 0; link < loads.size(); ++link) {
      loads[link] = graph.IsUsable(link) ? loads[link] / graph.GetCapacity(link) : 0;
      const float weight =
          std::pow(ConvertLevelToPrice(levels[link]), 2.0F) * graph.GetCapacity(link);
      weighted_sum += weight * loads[link];
      weight_sum += weight;
    }
    peak_load_ = std::ranges::max(loads);
    const float reference = std::max(GetReferenceLoad(demand_, options_),
                                     options_.peak_fraction * weighted_sum / (weight_sum + 1));
    const float slope = options_.peak_level /
                        std::max(demand_.max_port_load / GetReferenceLoad(demand_, options_) - 1,
                                 options_.peak_level / options_.price_slope);
    std::vector<float> errors(loads.size());
    for (LinkId link = 0; link < loads.size(); ++link) {
      const float link_reference =
          hot_machines_.Contains(GetSender(link))
              ? std::min(reference, options_.hot_reference_fraction * demand_.max_port_load)
              : reference;
      errors[link] = std::min(loads[link] / link_reference - 1 - levels[link] / slope, 1.0F);
    }
    for (const MachineId machine : hot_machines_.ToVector()) {
      std::vector<LinkId> links;
      float error_sum = 0;
      for (int port = 0; port < kPortCount; ++port) {
        const LinkId link = MakeLinkId(machine, port);
        if (hot_machines_.Contains(graph.GetReceiver(link))) continue;
        links.push_back(link);
        error_sum += errors[link];
      }
      for (const LinkId link : links) {
        errors[link] =
            std::lerp(error_sum / static_cast<float>(links.size()), errors[link], port_gain);
      }
    }
    return errors;
  }

  void UpdatePrices(std::span<const float> errors, float gain, std::vector<float>& levels) const {
    for (std::size_t link = 0; link < levels.size(); ++link) {
      levels[link] = std::clamp(
          levels[link] + gain * errors[link] / (1 + options_.level_damping * levels[link]), 0.0F,
          kMaxPriceLevel);
    }
  }

  [[nodiscard]] Guidance MakeGuidance() const {
    Guidance guidance{.hot_machines = hot_machines_};
    if (prices_.empty()) return guidance;
    guidance.reference_load = GetReferenceLoad(demand_, options_);
    if (demand_.mean_replica_count > 1.3F && demand_.mean_link_load > 0.7F * demand_.max_port_load)
      guidance.restart_count = options_.restart_count;
    if (round_index_ < round_count_) {
      const float progress =
          std::lerp(options_.early_fraction, 1.0F,
                    std::pow(static_cast<float>(round_index_) / static_cast<float>(round_count_),
                             options_.round_growth));
      guidance.progress = static_cast<std::uint16_t>(progress * Guidance::kFullProgress);
    }
    for (std::size_t link = 0; link < prices_.size(); ++link) {
      const float price =
          prices_[link] + (backlogs_.empty() ? 0 : options_.backlog_gain * backlogs_[link]);
      guidance.link_prices.push_back(EncodePriceLevel(price));
    }
    return guidance;
  }

  ControllerState& state_;
  const RoutingOptions& options_;
  int layer_;
  int round_index_ = 0;
  int round_count_ = 1;
  float token_count_ = 0;
  float peak_load_ = 0;
  bool is_warm_ = false;

  std::vector<std::uint32_t> expert_counts_;
  DemandEstimate demand_;
  MachineSet hot_machines_;
  std::vector<float> prices_;    // Per LinkId; empty if the step is not priced.
  std::vector<float> backlogs_;  // Per LinkId: overload so far, in shares of the step.
};

class PriceController final : public WeightController {
 public:
  PriceController(const ClusterConfig& config, const RoutingOptions& options)
      : state_{.config = config, .options = options} {
    state_.layers.resize(config.layer_count);
  }

  void SetView(const NetworkView& view) override {
    state_.graph = std::make_unique<LinkGraph>(state_.config.topology, view);
    for (LayerState& layer : state_.layers) layer.stable_step_count = 0;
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
    std::vector<float> prices = state_.layers[layer].prices;
    for (float& p : prices) p = ConvertLevelToPrice(p);
    const std::vector<Cost> costs = state_.config.policy == Policy::kAdaptive
                                        ? ComputeEdgeCosts(state_.config, graph, prices)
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
