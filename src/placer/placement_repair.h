#pragma once

#include "base/machine_set.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "topology/placement.h"

namespace hulmesh {

// Returns `placement` without the machines that are not `members`. Moves as few weights as
// possible: only an expert that lost all hosts gets a new one, where it adds least to the port
// loads. It takes an empty slot, or else that of a redundant replica; if there is neither, every
// machine gets one more slot. `counts` has one row, or one per row of the placement.
[[nodiscard]] PlacementRows RepairPlacement(const Topology& topology, const MachineSet& members,
                                            const Placement& placement, const ExpertCounts& counts);

// The same for one layer. A machine gets no further expert once it has its entry of `limits`, so an
// expert may stay without a host.
[[nodiscard]] HostLists RepairHosts(const MachineGraph& graph, HostLists live_hosts,
                                    const std::vector<double>& counts, std::span<const int> limits,
                                    int& slots_per_machine);

}  // namespace hulmesh
