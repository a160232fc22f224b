#pragma once

#include "control/membership/link_state_database.h"
#include "topology/cluster_config.h"

// Says which machine should try to become the root. These rules only avoid contention; safety comes
// from the compare-and-swap in etcd. `component` is a set of machines that live links connect.
namespace hulmesh {

// Prefers a machine that has not resigned, then one that reliable links connect to the most others,
// the root unless it is drained, one on the host with the fewest resigned machines, a member, one
// that is not drained, the root, and the lowest id.
[[nodiscard]] MachineId SelectCandidate(const ClusterConfig& config,
                                        const LinkStateDatabase& link_states,
                                        const EpochRecord& record, const MachineSet& component);

// `expected_machines` omit the absent ones, which would otherwise evict a smaller serving cluster
// before it has linked to them.
[[nodiscard]] bool HasMajority(const MachineSet& component, const MachineSet& expected_machines);

// Half of the latest `members` suffice, since the side that loses the compare-and-swap has none of
// the new members. A majority of `expected_machines` suffices too, in case the last members never
// return, if it is also one of those that are not `drained`.
[[nodiscard]] bool HasQuorum(const MachineSet& component, const MachineSet& members,
                             const MachineSet& expected_machines, const MachineSet& drained);

// Returns a link to the one machine that connected `component` to the other members of `record`, if
// `component` has half of the members without that machine. If that machine is alive, its side has
// a quorum and records an epoch at once, so `component` may take over only when that has not
// happened.
[[nodiscard]] std::optional<LinkId> FindBridgeLink(const Topology& topology,
                                                   const EpochRecord& record,
                                                   const MachineSet& component);

}  // namespace hulmesh
