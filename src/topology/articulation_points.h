#pragma once

#include <vector>

#include "base/machine_set.h"
#include "topology/topology.h"

namespace hulmesh {

// Both functions consider the graph of `members`, which are connected.

// An articulation point is a machine whose crash splits the graph, after which only the largest
// part continues. Returns an id for each machine, such that no single crash removes two machines
// with different ids from that part. A machine that no other one complements in this way has
// kNoMachine. Returns an empty vector for a graph without articulation points.
[[nodiscard]] std::vector<MachineId> FindCrashDomains(const Topology& topology,
                                                      const MachineSet& members);

// Two copies cannot cover three or more largest parts of equal size, so one of those has priority.
// Returns its machines, or an empty set if no single crash leaves such parts.
[[nodiscard]] MachineSet FindPreferredPart(const Topology& topology, const MachineSet& members);

}  // namespace hulmesh
