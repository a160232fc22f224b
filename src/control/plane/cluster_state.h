#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/shared_vector.h"
#include "control/membership/link_state_database.h"
#include "control/plane/commit_tree.h"
#include "control/registry/registry.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What one machine knows about the cluster. Only its ControlPlane changes it, apart from
// `non_durable_step_count` and `step_duration`.
struct ClusterState {
  static constexpr Duration kMaxPollInterval = std::chrono::milliseconds(300);

  // `cluster_config` must outlive the state.
  ClusterState(const ClusterConfig& cluster_config, MachineId local_machine,
               std::uint64_t local_incarnation)
      : initial_config(cluster_config),
        config(cluster_config),
        machine(local_machine),
        incarnation(local_incarnation),
        link_states(config.topology, machine, incarnation) {
    registry.placements.BindConfig(config);
  }

  // True for a member whose registry has reached its epoch.
  [[nodiscard]] bool IsServing() const { return is_member && registry.epoch == record.epoch; }
  // True if members are out of reach, and may have continued without this machine: it reaches no
  // majority of them, or its side has failed to record their loss in etcd, and has no
  // proof that their processes have exited.
  [[nodiscard]] bool MayBeEvicted() const {
    if (link_states.HasAllLinks()) return false;
    const MachineSet members = link_states.FindComponent() & view.members;
    if (members == view.members) return false;
    return 2 * members.GetCount() <= view.members.GetCount() ||
           (!link_states.FindResignedMachines(members).IsEmpty() &&
            !(view.members - members).IsSubsetOf(link_states.FindExitedMachines(members)));
  }
  // False while no root would confirm what this machine answers from its epoch: see
  // `confirmation_time`. A pause that the control plane has not seen yet counts too.
  [[nodiscard]] bool IsEpochConfirmed(Time now) const {
    return now >= confirmation_time && !HasPaused(now);
  }
  // True if the event loop, which heartbeats wake, has stood still for long enough for an eviction.
  [[nodiscard]] bool HasPaused(Time now) const {
    return now > poll_time + kMaxPollInterval && view.members.GetCount() > 1;
  }
  [[nodiscard]] bool IsRoot() const { return is_member && record.root == machine; }
  // Returns the deferred machines that have never been members.
  [[nodiscard]] MachineSet GetAbsentMachines() const {
    return config.deferred_machines - registry.joined_machines - view.members;
  }
  [[nodiscard]] MachineSet GetExpectedMachines() const {
    return MachineSet::MakeFull(config.GetMachineCount()) - GetAbsentMachines();
  }
  [[nodiscard]] bool IsBetweenHosts(Port port) const {
    const std::vector<std::uint16_t>& hosts = config.host_indexes;
    const MachineId neighbor = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
    return !hosts.empty() && neighbor != kNoMachine && hosts[neighbor] != hosts[machine];
  }
  // Only its changes have a meaning.
  [[nodiscard]] std::uint64_t GetEndedStepCount() const {
    return registry.decided_step_count + non_durable_step_count;
  }

  const ClusterConfig& initial_config;
  ClusterConfig config;  // With the registry's `setting_overrides`. Other threads need a copy.
  std::set<std::string> explicit_setting_keys;  // As in NodeOptions.
  const MachineId machine;
  const std::uint64_t incarnation;
  LinkStateDatabase link_states;
  Registry registry;
  std::uint64_t non_durable_step_count = 0;  // Of the summaries that this process has got.
  Duration step_duration = Duration::max();  // Of the latest step, from its first submission.
  // Advisory: the members whose link states name no available worker.
  MachineSet absent_workers;
  MachineSet busy_workers;  // Those of `absent_workers` that may still answer a token.
  MachineSet unresponsive_workers;
  MachineSet failing_hosts;                 // See LinkState::has_failing_experts.
  MachineSet probation_workers;             // See LinkState::has_probation_worker.
  MachineSet abandoned_loads;               // See LinkState::has_abandoned_load.
  ReplicaSet failing_replicas;              // See LinkState::failing_experts.
  SharedVector<ComputeLoad> compute_loads;  // Advisory; per machine.
  SharedVector<LinkLoss> link_losses;
  std::vector<LinkId> delayed_links;  // Ascending; see LinkState::delayed_ports.

  // The latest epoch, and this machine's position in its spanning tree.
  ClusterId cluster_id = 0;
  EpochRecord record;
  NetworkView view;
  bool is_member = false;
  // kNever while MayBeEvicted. After that, and after a pause, it leaves time for the news of an
  // eviction, which follow the link states.
  Time confirmation_time{};
  Time poll_time{};
  Duration pause_duration{};  // Of a pause that has ended at `poll_time`, or zero.
  std::optional<Port> parent_port;
  std::vector<Port> child_ports;

  CommitTree commit_tree;
  std::uint64_t commit_tree_version = 0;  // Increases with each change of it.
};

}  // namespace hulmesh
