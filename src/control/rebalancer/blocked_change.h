#pragma once

#include "control/registry/placement_table.h"
#include "topology/host_group.h"
#include "topology/replica_set.h"

// Plans a repair while another change of the placement waits for a load or an open call.
namespace hulmesh {

// Returns `slot_limits` for each layer, less the slots that only open calls still need. A machine
// without a free slot gets 0, since a replica that it dropped would keep its slot too.
[[nodiscard]] std::vector<std::vector<int>> ListFreeSlotLimits(const PlacementTable& table,
                                                               const std::vector<int>& slot_limits,
                                                               int layer_count);

// Counts the experts of all layers that have no serving replica, and likewise for each of `groups`.
// A change that lowers the count is a repair.
[[nodiscard]] int CountUnservedExperts(const Placement& placement, int layer_count,
                                       const MachineSet& serving_hosts,
                                       std::span<const HostGroup> groups,
                                       const ReplicaSet& failing_replicas);

}  // namespace hulmesh
