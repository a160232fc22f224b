#include "control/membership/root_election.h"

namespace hulmesh {

MachineId SelectCandidate(const ClusterConfig& config, const LinkStateDatabase& link_states,
                          const EpochRecord& record, const MachineSet& component) {
  // The usual case needs no pass over all states.
  if (link_states.IsMember(record, record.root) && component.Contains(record.root) &&
      !record.drained.Contains(record.root) && !link_states.HasUnreliableLink() &&
      !link_states.GetState(record.root).has_resigned) {
    return record.root;
  }
  const std::vector<MachineId> machines = component.ToVector();
  std::vector<int> resigned_counts(
      config.host_indexes.empty() ? 1 : std::ranges::max(config.host_indexes) + 1);  // By host.
  const auto get_count = [&](MachineId machine) -> int& {
    return resigned_counts[config.host_indexes.empty() ? 0 : config.host_indexes[machine]];
  };
  for (const MachineId machine : machines)
    get_count(machine) += link_states.GetState(machine).has_resigned ? 1 : 0;
  const std::vector<int> connected_counts =
      link_states.CountReliablyConnected(component, record.root);
  return std::ranges::min(machines, {}, [&](MachineId machine) {
    const LinkState& state = link_states.GetState(machine);
    const bool is_member = link_states.IsMember(record, machine);
    const bool is_drained = record.drained.Contains(machine);
    const bool is_root = is_member && machine == record.root;
    return std::tuple(state.has_resigned, -connected_counts[machine], !is_root || is_drained,
                      get_count(machine), !is_member, is_drained, !is_root, machine);
  });
}

bool HasMajority(const MachineSet& component, const MachineSet& expected_machines) {
  return 2 * (component & expected_machines).GetCount() > expected_machines.GetCount();
}

bool HasQuorum(const MachineSet& component, const MachineSet& members,
               const MachineSet& expected_machines, const MachineSet& drained) {
  return 2 * (component & members).GetCount() >= members.GetCount() ||
         (HasMajority(component, expected_machines) &&
          HasMajority(component, expected_machines - drained));
}

std::optional<LinkId> FindBridgeLink(const Topology& topology, const EpochRecord& record,
                                     const MachineSet& component) {
  const MachineSet members = record.GetMembers();
  const MachineSet reached_members = component & members;
  if (2 * reached_members.GetCount() + 1 < members.GetCount()) return std::nullopt;
  std::optional<LinkId> bridge_link;
  for (const MachineId machine : reached_members.ToVector()) {
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      const MachineId neighbor = topology.GetEndpoint(link).machine;
      if (!record.IsLive(link) || component.Contains(neighbor)) continue;
      if (bridge_link && topology.GetEndpoint(*bridge_link).machine != neighbor)
        return std::nullopt;
      bridge_link = link;
    }
  }
  return bridge_link;
}

}  // namespace hulmesh
