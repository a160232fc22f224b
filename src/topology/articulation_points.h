#pragma once

#include <functional>
#include <vector>

#include "base/machine_set.h"
#include "topology/topology.h"

namespace hulmesh {

// Both functions consider the connected graph of `members` and the links that are not down. The
// other links and machines may work again by the time of a crash, and then join its parts.
using LinkPredicate = std::function<bool(LinkId)>;

// An articulation point is a machine whose crash splits the graph, after which only the largest
// part continues. Returns an id for each machine, such that no single crash removes two machines
// with different ids from that part. A machine that no other one complements in this way has
// kNoMachine. Returns an empty vector for a graph without articulation points.
[[nodiscard]] std::vector<MachineId> FindCrashDomains(const Topology& topology,
                                                      const MachineSet& members,
                                                      const LinkPredicate& is_down = {});

// Two copies cannot cover three or more largest parts of equal size, so one of those has priority.
// So has a largest part if others could join to one of at least its size. Returns its machines, or
// an empty set if no single crash leaves such parts.
[[nodiscard]] MachineSet FindPreferredPart(const Topology& topology, const MachineSet& members,
                                           const LinkPredicate& is_down = {});

}  // namespace hulmesh
