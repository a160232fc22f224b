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
// part continues. Returns each part that may continue after such a crash: first those of the graph
// itself, by ascending size, and then those that need other links or machines. A part may repeat.
[[nodiscard]] std::vector<MachineSet> ListContinuingParts(const Topology& topology,
                                                          const MachineSet& members,
                                                          const LinkPredicate& is_down = {});

// Returns the same for the crashes of hosts or racks with several members. `group_indexes` has the
// host or rack of each machine, or is empty. Only the kPortCount largest parts of a crash are
// considered, and only two if more than those have the largest size. A crash that leaves more than
// `max_part_count` largest parts is ignored.
[[nodiscard]] std::vector<MachineSet> ListPartsAfterGroupCrashes(
    const Topology& topology, const MachineSet& members, const LinkPredicate& is_down,
    const std::vector<std::uint16_t>& group_indexes, std::size_t max_part_count = SIZE_MAX);

// Two copies cannot cover three or more largest parts of equal size, so one of those has priority.
// So has a largest part if others could join to one of at least its size. Returns its machines, or
// an empty set if no single crash leaves such parts.
[[nodiscard]] MachineSet FindPreferredPart(const Topology& topology, const MachineSet& members,
                                           const LinkPredicate& is_down = {});

}  // namespace hulmesh
