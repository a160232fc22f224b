#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "routing/link_graph.h"
#include "routing/load_model.h"
#include "routing/routing_options.h"

// The update rule of the price levels: a leaky integrator whose fixed point is
//
//   level = slope * (load / capacity / reference load - 1)
//
// so that a link's price is exponential in its load. All vectors have one entry per LinkId.
namespace hulmesh {

// Returns the overload of each link that its level does not account for. `loads` are those of a
// whole step, divided by capacity. Differences among the ports of a hot machine are multiplied by
// `port_gain`.
[[nodiscard]] std::vector<float> ComputeLoadErrors(const LinkGraph& graph,
                                                   const RoutingOptions& options,
                                                   const DemandEstimate& demand,
                                                   const MachineSet& hot_machines,
                                                   std::span<const float> loads,
                                                   std::span<const float> levels, float port_gain);

void UpdateLevels(const LinkGraph& graph, const RoutingOptions& options,
                  std::span<const float> errors, float gain, std::span<float> levels);

}  // namespace hulmesh
