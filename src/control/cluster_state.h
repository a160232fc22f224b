#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "control/link_state_database.h"
#include "control/outcome_history.h"
#include "protocol/checkpoint.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What one machine knows about the cluster. Only its ControlPlane changes it.
struct ClusterState {
  ClusterState(const ClusterConfig& cluster_config, MachineId local_machine,
               std::uint64_t local_incarnation)
      : config(cluster_config),
        machine(local_machine),
        incarnation(local_incarnation),
        link_states(config.topology, machine, incarnation),
        placement(std::make_shared<Placement>(config.MakePlacement())) {}

  // True for a member that has all outcomes of earlier epochs.
  [[nodiscard]] bool IsServing() const {
    return is_member && history.GetDecidedStepCount() >= record.base_step_count;
  }

  // True if the link states give other members or links than the latest epoch has.
  [[nodiscard]] bool IsEpochOutdated() const {
    return link_states.MakeMemberRecords(link_states.FindComponent()) != record.machines;
  }

  const ClusterConfig& config;
  const MachineId machine;
  const std::uint64_t incarnation;
  LinkStateDatabase link_states;
  OutcomeHistory history;
  Checkpoint checkpoint;

  // The latest epoch, and this machine's position in its spanning tree.
  EpochRecord record;
  std::shared_ptr<const Placement> placement;
  NetworkView view;
  bool is_member = false;
  std::optional<Port> parent_port;
  std::vector<Port> child_ports;
  MachineSet subtree;
};

}  // namespace hulmesh
