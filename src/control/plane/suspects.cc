#include "control/plane/suspects.h"

#include "dataplane/transport/path_tree.h"

namespace hulmesh {
namespace {

// Returns the receivers of the unresponsive links, other than this machine.
MachineSet FindSuspects(const ClusterState& state) {
  MachineSet suspects;
  for (const LinkId link : state.view.unresponsive_links)
    suspects.Insert(state.config.topology.GetEndpoint(link).machine);
  suspects.Erase(state.machine);
  return suspects;
}

}  // namespace

LinkSnapshot MakeLinkSnapshot(const ClusterState& state) {
  LinkSnapshot snapshot{state.link_losses, state.view.unresponsive_links, FindSuspects(state)};
  for (const LinkId link : state.view.unresponsive_links)
    snapshot.unresponsive_links.push_back(state.config.topology.GetReverseLink(link));
  std::ranges::sort(snapshot.unresponsive_links);
  return snapshot;
}

MachineSet FindDelayedMachines(const ClusterState& state) {
  MachineSet machines = FindSuspects(state);
  if (machines.IsEmpty()) return machines;
  const Topology& topology = state.config.topology;
  const PathTree tree(topology, GetControlLinkCosts(topology, state.record), state.machine);
  for (const MachineId suspect : machines.ToVector())
    machines = machines | tree.GetSubtree(suspect);
  return machines;
}

}  // namespace hulmesh
