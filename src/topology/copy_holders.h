#pragma once

#include <vector>

#include "base/machine_set.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the min(copy_count, member count) members that store the results of `rank`: the rank
// itself first if it is a member, then nearby machines, on distinct hosts where possible. Each
// machine serves about equally many ranks, and the loss of a member changes only the lists that
// contained it. Deterministic.
[[nodiscard]] std::vector<MachineId> SelectCopyHolders(const ClusterConfig& config,
                                                       const MachineSet& members, MachineId rank);

// Returns the distinct other machines that are best suited for the backups of `rank`: in each
// direction the neighbor or, with several hosts, a nearby machine on another host.
[[nodiscard]] std::vector<MachineId> ListNearbyHolders(const ClusterConfig& config, MachineId rank);
// Returns all machines: `rank`, its nearby holders, and then the others by distance.
[[nodiscard]] std::vector<MachineId> ListHolderCandidates(const ClusterConfig& config,
                                                          MachineId rank);

}  // namespace hulmesh
