#include "control/plane/suspects.h"

#include <set>

#include "dataplane/transport/path_tree.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMinListedCount = 3;
constexpr Duration kListingTime = std::chrono::minutes(1);
// Both exceed the cost of a slow link.
constexpr std::uint8_t kSuspectLinkCost = 100;
constexpr std::uint8_t kBlockedLinkCost = 255;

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

// Returns both directions of the unresponsive links, and of all links of a machine with several
// reporters. Its other neighbors may have long timeouts, after recent delays. They are ascending.
std::vector<LinkId> ListBlockedLinks(const ClusterState& state) {
  const Topology& topology = state.config.topology;
  std::vector<LinkId> links = state.view.unresponsive_links;
  std::map<MachineId, std::set<MachineId>> reporters;
  for (const LinkId link : links)
    reporters[topology.GetEndpoint(link).machine].insert(GetSender(link));
  for (const auto& [suspect, machines] : reporters) {
    for (Port port = 0; port < kPortCount && machines.size() > 1; ++port) {
      if (state.record.IsLive(MakeLinkId(suspect, port)))
        links.push_back(MakeLinkId(suspect, port));
    }
  }
  for (const LinkId link : std::vector(links)) links.push_back(topology.GetReverseLink(link));
  std::ranges::sort(links);
  return links;
}

}  // namespace

MachineSet FindReportedMachines(const ClusterState& state) {
  return FindUnresponsiveReceivers(state) | state.unresponsive_workers;
}

LinkSnapshot MakeLinkSnapshot(const ClusterState& state) {
  return {state.link_losses, ListBlockedLinks(state), FindSuspects(state),
          state.unresponsive_workers};
}

// The costs do not depend on the machine, so equal link states give one tree.
void UpdateCommitTree(ClusterState& state) {
  CommitTree position;
  if (state.is_member) {
    const Topology& topology = state.config.topology;
    std::vector<std::uint8_t> costs = GetControlLinkCosts(topology, state.record);
    for (const MachineId suspect : FindUnresponsiveReceivers(state).ToVector()) {
      for (Port port = 0; port < kPortCount && suspect != state.record.root; ++port) {
        std::uint8_t& cost = costs[MakeLinkId(suspect, port)];
        if (cost != 0) cost = kSuspectLinkCost;
      }
    }
    for (const LinkId link : ListBlockedLinks(state)) costs[link] = kBlockedLinkCost;
    const PathTree tree(topology, costs, state.record.root);
    if (!state.IsRoot()) position.parent_port = tree.GetParentPort(state.machine);
    position.subtree.Insert(state.machine);
    for (const Port port : tree.GetChildPorts(state.machine)) {
      position.child_subtrees[port] =
          tree.GetSubtree(topology.GetEndpoint(MakeLinkId(state.machine, port)).machine);
      position.subtree = position.subtree | position.child_subtrees[port];
    }
  }
  if (position == state.commit_tree) return;
  state.commit_tree = std::move(position);
  ++state.commit_tree_version;
}

// A reply takes any of the cheapest paths back.
MachineSet FindDelayedMachines(const ClusterState& state) {
  if (state.view.unresponsive_links.empty()) return {};
  const Topology& topology = state.config.topology;
  const std::vector<std::uint8_t> costs = GetControlLinkCosts(topology, state.record);
  const PathTree tree(topology, costs, state.machine);
  MachineSet machines = FindSuspects(state);
  std::vector<MachineId> queue = machines.ToVector();
  const auto add_receiver = [&](LinkId link) {
    if (costs[link] == 0) return;
    const MachineId receiver = topology.GetEndpoint(link).machine;
    if (tree.GetDistance(GetSender(link)) + costs[link] != tree.GetDistance(receiver) ||
        machines.Contains(receiver))
      return;
    machines.Insert(receiver);
    queue.push_back(receiver);
  };
  std::ranges::for_each(ListBlockedLinks(state), add_receiver);
  while (!queue.empty()) {
    const MachineId machine = queue.back();
    queue.pop_back();
    for (Port port = 0; port < kPortCount; ++port) add_receiver(MakeLinkId(machine, port));
  }
  return machines;
}

void SuspectHistory::RecordSuspects(const ClusterState& state, Time now) {
  const MachineSet suspects = FindReportedMachines(state);
  for (const MachineId machine : suspects.ToVector()) start_times_.try_emplace(machine, now);
  std::erase_if(start_times_, [&](const auto& entry) {
    const auto& [machine, start_time] = entry;
    if (suspects.Contains(machine)) return false;
    // Shorter suspicions are mostly a lack of CPU time.
    if (now - start_time < kNormalSchedulingDelay) return true;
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
