#pragma once

#include <vector>

#include "control/plane/cluster_state.h"
#include "dataplane/api/forwarding_snapshot.h"
#include "topology/host_group.h"

// Which machines can compute experts, and take further ones. All of it is advisory.
namespace hulmesh {

// Returns the members with built-in experts, or with an available worker of FindAttachedHosts.
[[nodiscard]] MachineSet FindWorkingHosts(const ClusterState& state);

// Returns what the sources need to know about the hosts.
[[nodiscard]] HostSnapshot MakeHostSnapshot(const ClusterState& state);

// Returns a group for each of ListRequiredModels, whose serving hosts are working hosts.
[[nodiscard]] std::vector<HostGroup> ListModelGroups(const ClusterState& state);

// Returns PlacementReply::slot_limits.
[[nodiscard]] std::vector<int> ListSlotLimits(const ClusterState& state);

}  // namespace hulmesh
