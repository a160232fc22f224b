#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "routing/link_graph.h"
#include "routing/load_model.h"
#include "routing/routing_options.h"

// The update rule of the price levels: a leaky integrator whose fixed point is
//
//   level = base level + slope * (load / capacity / reference load - 1)
//
// so that a link's price is exponential in its load. All vectors have one entry per LinkId.
namespace hulmesh {

// One value per link for each of the two limits of a step.
struct LimitValues {
  // Both phases together, which set the step time.
  std::vector<float> total;
  // The link's combine or its reverse's dispatch, whichever is larger, which set the load ratio.
  // This level adds to the total level in the price of combine.
  std::vector<float> phase;
};

// What the errors of a step depend on, besides loads and levels.
struct FeedbackInputs {
  const LinkGraph& graph;
  const RoutingOptions& options;
  const FeedbackOptions& feedback;
  const DemandEstimate& demand;
  const MachineSet& hot_machines;
  float phase_gain = options.phase_gain;
};

// Returns the mean of `loads`, weighted by capacity.
[[nodiscard]] float ComputeMeanLoad(const LinkGraph& graph, std::span<const float> loads);

// Returns the overload of each link that its levels do not account for. `loads` are those of a
// whole step, divided by capacity.
[[nodiscard]] LimitValues ComputeLoadErrors(const FeedbackInputs& inputs, const LimitValues& loads,
                                            const LimitValues& levels);

// Moves `levels` by `gain` against `errors`. Differences among the ports of a hot machine are
// multiplied by `port_gain`.
void UpdateLevels(const FeedbackInputs& inputs, LimitValues errors, float gain, float port_gain,
                  LimitValues& levels);

// Adds `factor * addend` to `sum`, which is resized to it.
void AddScaledValues(const LimitValues& addend, float factor, LimitValues& sum);

}  // namespace hulmesh
