#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster_status.h"
#include "topology/cluster_config.h"

// Conclusions from a cluster's status. `config` has the placement in use.
namespace hulmesh {

[[nodiscard]] inline bool IsDegraded(const LinkStatus& link) {
  return link.is_live && link.measured_fraction < 1;
}

// Returns the groups of members of which each must host all experts: the connected ranks of each
// two-call job, and the workers, unless only two-call jobs use the cluster.
[[nodiscard]] std::vector<HostGroup> ListExpertHostSets(const ClusterStatus& status);

// Returns the workers for which stuck steps wait. They may never answer.
[[nodiscard]] MachineSet FindLateWorkers(const ClusterStatus& status);

// Returns the experts that one of ListExpertHostSets or of ClusterStatus::model_groups needs, and
// lacks. A worker whose steps wait for its long call counts, since no token of it is refused.
[[nodiscard]] std::set<int> FindUnservedExperts(const ClusterConfig& config,
                                                const ClusterStatus& status);

// Returns the experts that have no host among `machines` in at least one layer.
[[nodiscard]] std::vector<int> FindUnhostedExperts(const ClusterConfig& config,
                                                   const MachineSet& machines);

// Returns the experts that `group` needs in some layer, and that none of its serving hosts has
// there.
[[nodiscard]] std::vector<int> FindLostExperts(const ClusterConfig& config, const HostGroup& group,
                                               const ReplicaSet& failing_replicas);

// Returns the experts that have a host among `machines`, but fewer than --min-replicas requires.
[[nodiscard]] std::vector<int> FindUnderReplicatedExperts(const ClusterConfig& config,
                                                          const MachineSet& machines,
                                                          const ReplicaSet& failing_replicas = {});

// Returns whether the sources find enough holders for a result among `members`, without
// `failed_disks`.
[[nodiscard]] bool CanStoreCopies(const ClusterConfig& config, const ClusterStatus& status,
                                  const MachineSet& members, const MachineSet& failed_disks);

// Returns why no durable step can store its copies now, if so.
[[nodiscard]] std::optional<std::string> DescribeStorageError(const ClusterConfig& config,
                                                              const ClusterStatus& status);

// Estimates the ideal switch's time for the latest step from its expert counts. It assumes equal
// batches, independent choices of experts and replicas that share by their ports' rates. Returns
// nothing for unlimited links and before the first step.
[[nodiscard]] std::optional<double> EstimateIdealSeconds(const ClusterConfig& config,
                                                         const ClusterStatus& status);

}  // namespace hulmesh
