#include "membership/root_election.h"

namespace hulmesh {

MachineId SelectCandidate(const LinkStateDatabase& link_states, const EpochRecord& record,
                          const MachineSet& component) {
  return std::ranges::min(component.ToVector(), {}, [&](MachineId machine) {
    const LinkState& state = link_states.GetState(machine);
    const bool is_member =
        record.epoch != 0 && record.machines[machine].incarnation == state.incarnation;
    return std::tuple(state.has_resigned, !is_member, record.drained.Contains(machine),
                      machine != record.root, machine);
  });
}

bool HasQuorum(const MachineSet& component, const MachineSet& members, int machine_count) {
  return 2 * (component & members).GetCount() >= members.GetCount() ||
         2 * component.GetCount() > machine_count;
}

bool IsHalfBehindBridge(const Topology& topology, const EpochRecord& record,
                        const MachineSet& component) {
  const MachineSet members = record.GetMembers();
  const MachineSet reached_members = component & members;
  if (2 * reached_members.GetCount() + 1 < members.GetCount()) return false;
  MachineSet neighbors;
  for (const MachineId machine : reached_members.ToVector()) {
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (record.IsLive(link)) neighbors.Insert(topology.GetEndpoint(link).machine);
    }
  }
  return (neighbors - component).GetCount() == 1;
}

}  // namespace hulmesh
