#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "routing/priced_demand.h"
#include "routing/step_controller.h"

namespace hulmesh {

// The root's owner of each layer's prices. They are always those of the layer's whole demand: the
// result of a round counts only if the round was typical of that. Otherwise a solver computes them
// in the background, for one layer at a time.
class LayerPricer {
 public:
  // `context` must outlive the pricer.
  explicit LayerPricer(RoutingContext& context);

  // Returns the controller of a new round, which has not yet merged `request`.
  [[nodiscard]] std::unique_ptr<StepController> BeginRound(const Request& request, Time now);
  // Takes samples that the round's controller has accepted.
  void AddSamples(int layer, std::span<const SampleGroup> groups);
  // Takes Request::short_sample_groups after that request's other samples. Throws CorruptData.
  void AddShortSamples(int layer, std::span<const SampleGroup> groups);
  // Takes a controller with its last price update, and completes that. Returns the layer's new
  // prices, if it has any. Without `is_result_valid`, they are not those of the round.
  [[nodiscard]] std::optional<LayerPrices> EndRound(const StepController& controller,
                                                    bool is_result_valid, PriceUpdate& last_update);

  // Call these after each change of the context's members, graph or placement.
  void HandleEpoch(bool is_root);
  void HandleGraphChange();
  // `is_void` says that the layer's prices are now worse than none.
  void HandleMovedExperts(int layer, bool is_void);
  void HandleUnmovedExperts(int layer, const std::shared_ptr<const Placement>& previous);

  // Does a bounded amount of work, and returns the prices that it has finished, if any.
  [[nodiscard]] std::optional<LayerPrices> Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Layer {
    LayerLevels levels;
    PricedDemand demand;
    // Of the latest round with prices.
    std::set<RoutingStepId> steps;
    std::shared_ptr<const LinkGraph> round_graph;
    bool is_two_call = false;
    bool has_short_steps = false;
    // The sources of the last two rounds with prices.
    std::array<std::uint16_t, 2> source_counts{UINT16_MAX, UINT16_MAX};
  };
  // The solver's work on one layer.
  struct Solution {
    Solution(RoutingContext& context, int layer_index)
        : layer(layer_index), placement(context.placement), demand(context), solver(context) {}

    const int layer;
    const std::shared_ptr<const Placement> placement;
    DemandEstimate demand;
    PriceSolver solver;
    std::optional<StepObjectives> objectives;
    MachineSet sources;
  };

  void QueueLayer(int layer);
  void CancelSolution(int layer);
  [[nodiscard]] std::unique_ptr<Solution> MakeSolution(
      int layer, std::span<const PricedDemand::Part> parts) const;
  // True if the round that has learned `levels` had about the demand of `parts`.
  [[nodiscard]] bool IsRoundTypical(int layer, std::span<const PricedDemand::Part> parts,
                                    const LayerLevels& levels) const;
  // Sets `solution_`, unless the prices of `layer` already suit its demand.
  void BeginSolution(int layer, Time now);
  [[nodiscard]] LayerPrices EndSolution();
  [[nodiscard]] LayerPrices MakePrices(int layer, const MachineSet& sources,
                                       double seconds_per_token) const;

  RoutingContext& context_;
  std::map<int, Layer> layers_;
  std::deque<int> queued_layers_;
  std::unique_ptr<Solution> solution_;
  std::uint32_t next_first_price_update_ = 0;
};

}  // namespace hulmesh
