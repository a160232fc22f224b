#pragma once

#include <optional>
#include <vector>

#include "protocol/cluster_status.h"
#include "topology/cluster_config.h"

// Conclusions from a cluster's status. `config` has the placement in use.
namespace hulmesh {

[[nodiscard]] inline bool IsDegraded(const LinkStatus& link) {
  return link.is_live && link.measured_fraction < 1;
}

// Returns the sets of machines of which each must host all experts: the live ranks of each two-call
// job, and the members with a worker, unless only two-call jobs use the cluster. With
// `includes_models`, also ClusterStatus::model_hosts.
[[nodiscard]] std::vector<MachineSet> ListExpertHostSets(const ClusterStatus& status,
                                                         bool includes_models = true);

// Returns the experts that have no host among `machines` in at least one layer.
[[nodiscard]] std::vector<int> FindUnhostedExperts(const ClusterConfig& config,
                                                   const MachineSet& machines);

// Returns those that have one, but fewer than --min-replicas requires.
[[nodiscard]] std::vector<int> FindUnderReplicatedExperts(const ClusterConfig& config,
                                                          const MachineSet& machines);

// Estimates the ideal switch's time for the latest step from its expert counts. It assumes equal
// batches, independent choices of experts and replicas that share by their ports' rates. Returns
// nothing for unlimited links and before the first step.
[[nodiscard]] std::optional<double> EstimateIdealSeconds(const ClusterConfig& config,
                                                         const ClusterStatus& status);

}  // namespace hulmesh
