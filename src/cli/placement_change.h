#pragma once

#include <functional>

#include "client/library/cluster_requests.h"
#include "topology/cluster_config.h"

// Installs placements that a command computes from the state of a running cluster.
namespace hulmesh {

// Explains why an expert has no machine to move to.
inline constexpr const char* kNoTargetReason =
    "experts move only to a worker that does not keep raising for them, with a free slot and a "
    "load_fn, or with a placement_fn, which "
    "can be empty if it has all weights; only to the ranks of a running two-call job; and only "
    "among the workers of one model_id";

struct PlacementState {
  ClusterConfig config;  // With the placement in use.
  ClusterStatus status;  // Suspected machines are no members.
  PlacementBasis basis;
  MachineSet serving_hosts;             // Drained ones included.
  std::vector<int> slot_limits;         // As in PlacementReply.
  std::vector<HostGroup> model_groups;  // As in PlacementReply.
  MachineSet assigned_machines;         // As in PlacementReply.
  // Those that were to regain a failing replica in a failed change of this InstallPlacement.
  MachineSet disproved_hosts;

  // Returns the ranks that must keep a host of each of their experts, or none if `job` uses
  // workers.
  [[nodiscard]] MachineSet GetTwoCallRanks(const JobStatus& job) const;
  // True if `group` is a model with a running job, and none of its machines has some expert.
  [[nodiscard]] bool IsIncompleteModel(const HostGroup& group) const;
  // Returns the groups of the two-call jobs and the models. `drained` do not serve in them.
  // No model needs the experts that none of its machines has.
  [[nodiscard]] std::vector<HostGroup> ListHostGroups(const MachineSet& drained) const;
  // Returns the groups with a serving host that can lack experts although no machine is dead: an
  // incomplete model, and each group with an undrained member whose worker or rank is absent.
  [[nodiscard]] std::vector<HostGroup> ListDegradedGroups() const;
  // Returns `slot_limits`, with 0 for the machines that do not serve, `disproved_hosts` and
  // `excluded_hosts`.
  [[nodiscard]] std::vector<int> ListTargetLimits(const MachineSet& excluded_hosts) const;
  // Returns the machines to which a search gives no expert: the drained ones, and those outside a
  // two-call job that has experts.
  [[nodiscard]] MachineSet FindHostsExcludedFromSearch() const;
};

// Takes everything but the placement from `config`.
[[nodiscard]] PlacementState QueryPlacementState(internal::ClusterRequests& requests,
                                                 ClusterConfig config,
                                                 const internal::RequestLimits& limits);

// Returns the result of a search, `rows`, with the serving replicas of `config.placement` that it
// has replaced with failing ones.
[[nodiscard]] PlacementRows KeepServingReplicas(const ClusterConfig& config, PlacementRows rows,
                                                const MachineSet& serving_hosts,
                                                const std::vector<HostGroup>& groups,
                                                const ReplicaSet& failing_replicas);

// Returns `rows` without those of `replicas` whose experts have another host.
[[nodiscard]] PlacementRows RemoveRedundantReplicas(const ClusterConfig& config, PlacementRows rows,
                                                    const ReplicaSet& replicas);

// A change has failed, and the earlier ones of the same InstallPlacement could not be reverted.
class PlacementNotRestored : public Error {
 public:
  using Error::Error;
};

// Installs the result of `compute_rows`, in as many changes as the workers' slots need. It is
// called again whenever its state has changed, and may raise the `slot_limits` of that state.
// Throws Error before the first change if the result cannot be reached, and else as
// Client::ApplyPlacement does. A failure reverts the earlier changes, unless another requester has
// changed the placement since; it throws PlacementNotRestored if that fails too, or would give
// an expert to a drained machine, which may be stopping. A drain or an undrain passes its own
// machines as `drain_machines`, which are exempt from that unless they are stoppable.
void InstallPlacement(internal::ClusterRequests& requests, const ClusterConfig& config,
                      const internal::RequestLimits& limits,
                      const std::function<PlacementRows(PlacementState&)>& compute_rows,
                      const std::optional<MachineSet>& drain_machines = {});

}  // namespace hulmesh
