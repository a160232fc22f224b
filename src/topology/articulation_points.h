#pragma once

#include <functional>
#include <vector>

#include "base/machine_set.h"
#include "topology/topology.h"

namespace hulmesh {

// All functions consider the connected graph of `members` and the links that are not down. The
// other links and machines may work again by the time of a crash, and then join its parts.
using LinkPredicate = std::function<bool(LinkId)>;

// An articulation point is a machine whose crash splits the graph, after which only the largest
// part continues. Returns an id for each machine, such that no single crash removes two machines
// with different ids from that part. A machine that no other one complements in this way has
// kNoMachine. Returns an empty vector for a graph without articulation points.
[[nodiscard]] std::vector<MachineId> FindCrashDomains(const Topology& topology,
                                                      const MachineSet& members,
                                                      const LinkPredicate& is_down = {});

// Refines `domains`, a result of FindCrashDomains or of this function, so that the crash of a host
// or rack does not remove two of them either. `group_indexes` has the host or rack of each machine,
// or is empty. A largest part without a machine of any domain stays without a copy.
[[nodiscard]] std::vector<MachineId> AddGroupCrashes(
    const Topology& topology, const MachineSet& members, const LinkPredicate& is_down,
    const std::vector<std::uint16_t>& group_indexes, std::vector<MachineId> domains);

// Two copies cannot cover three or more largest parts of equal size, so one of those has priority.
// So has a largest part if others could join to one of at least its size. Returns its machines, or
// an empty set if no single crash leaves such parts.
[[nodiscard]] MachineSet FindPreferredPart(const Topology& topology, const MachineSet& members,
                                           const LinkPredicate& is_down = {});

}  // namespace hulmesh
