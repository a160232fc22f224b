#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the min(copy_count, member count) members that store the results of `rank`: the rank
// itself first if it is a member, then nearby machines, in distinct failure domains where possible.
// Each machine serves about equally many ranks, and the loss of a member changes only the lists
// that contained it. Deterministic. It models the choice of a running cluster, which also depends
// on link prices and disks.
[[nodiscard]] std::vector<MachineId> SelectCopyHolders(const ClusterConfig& config,
                                                       const MachineSet& members, MachineId rank);

// Returns the distinct other machines that are best suited for the backups of `rank`: in each
// direction the neighbor or, with several hosts, a nearby machine in another failure domain.
[[nodiscard]] std::vector<MachineId> ListNearbyHolders(const ClusterConfig& config, MachineId rank);
// Returns the nearest of a sparse set of machines, possibly `rank` itself, that can take the small
// copies of their surroundings with one sync each. Returns none unless many machines share the
// host of `rank`, and so probably a disk. Measurements: journal/small-syncs.md.
[[nodiscard]] std::vector<MachineId> ListSmallCopyHolders(const ClusterConfig& config,
                                                          MachineId rank);
// Returns all machines: `rank`, its nearby holders, and then the others by distance.
[[nodiscard]] std::vector<MachineId> ListHolderCandidates(const ClusterConfig& config,
                                                          MachineId rank);

// Returns why no step may commit, if `members` are too few for a second copy.
[[nodiscard]] std::optional<std::string> DescribeMissingSecondMachine(const ClusterConfig& config,
                                                                      const MachineSet& members);

// Returns why `members` cannot store a result in two racks, or on two hosts, although several are
// in service, and the remedy. No step may commit then. `out_of_service` has the drained machines,
// and the deferred ones that have never joined.
[[nodiscard]] std::optional<std::string> DescribeMissingFailureDomain(
    const ClusterConfig& config, const MachineSet& members, const MachineSet& out_of_service);

}  // namespace hulmesh
