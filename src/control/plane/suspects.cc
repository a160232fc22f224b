#include "control/plane/suspects.h"

#include "dataplane/transport/path_tree.h"

namespace hulmesh {
namespace {

// Shorter suspicions are mostly a lack of CPU time.
constexpr Duration kMinListedDuration = std::chrono::milliseconds(100);
constexpr std::size_t kMinListedCount = 3;
constexpr Duration kListingTime = std::chrono::minutes(1);

MachineSet FindUnresponsiveReceivers(const ClusterState& state) {
  MachineSet machines;
  for (const LinkId link : state.view.unresponsive_links)
    machines.Insert(state.config.topology.GetEndpoint(link).machine);
  return machines;
}

MachineSet FindSuspects(const ClusterState& state) {
  MachineSet suspects = FindUnresponsiveReceivers(state);
  suspects.Erase(state.machine);
  return suspects;
}

}  // namespace

LinkSnapshot MakeLinkSnapshot(const ClusterState& state) {
  LinkSnapshot snapshot{state.link_losses, state.view.unresponsive_links, FindSuspects(state),
                        state.unresponsive_workers};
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

void SuspectHistory::RecordSuspects(const ClusterState& state, Time now) {
  const MachineSet suspects = FindUnresponsiveReceivers(state) | state.unresponsive_workers;
  for (const MachineId machine : suspects.ToVector()) start_times_.try_emplace(machine, now);
  std::erase_if(start_times_, [&](const auto& entry) {
    const auto& [machine, start_time] = entry;
    if (suspects.Contains(machine)) return false;
    if (now - start_time < kMinListedDuration) return true;
    std::deque<Time>& times = end_times_[machine];
    times.push_back(now);
    if (times.size() > kMinListedCount) times.pop_front();
    return true;
  });
}

MachineSet SuspectHistory::FindRepeatedSuspects(Time now) const {
  MachineSet machines;
  for (const auto& [machine, times] : end_times_) {
    if (times.size() == kMinListedCount && now < times.front() + kListingTime)
      machines.Insert(machine);
  }
  return machines;
}

}  // namespace hulmesh
