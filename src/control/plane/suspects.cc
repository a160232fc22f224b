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

// The result is ascending, without duplicates.
std::vector<LinkId> AddReverseLinks(const Topology& topology, std::vector<LinkId> links) {
  for (const LinkId link : std::vector(links)) links.push_back(topology.GetReverseLink(link));
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

// Returns both directions of the unresponsive links, and of all links of a machine with several
// reporters. Its other neighbors may have long timeouts, after recent delays. They are ascending.
std::vector<LinkId> ListSilentLinks(const ClusterState& state) {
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
  return AddReverseLinks(topology, std::move(links));
}

// Returns the silent links, and both directions of those whose records bypass them through one.
std::vector<LinkId> ListBlockedLinks(const ClusterState& state) {
  std::vector<LinkId> links = ListSilentLinks(state);
  if (links.empty() || state.delayed_links.empty()) return links;
  links.insert(links.end(), state.delayed_links.begin(), state.delayed_links.end());
  return AddReverseLinks(state.config.topology, std::move(links));
}

// A message takes any of the cheapest paths by `costs`.
MachineSet FindMachinesBehindSuspects(const ClusterState& state,
                                      std::span<const std::uint8_t> costs) {
  const Topology& topology = state.config.topology;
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

}  // namespace

MachineSet FindReportedMachines(const ClusterState& state) {
  return FindUnresponsiveReceivers(state) | state.unresponsive_workers;
}

LinkSnapshot MakeLinkSnapshot(const ClusterState& state) {
  return {state.link_losses, ListBlockedLinks(state), FindSuspects(state),
          state.unresponsive_workers};
}

NetworkView MakeRoutingView(const ClusterState& state) {
  NetworkView view = state.view;
  std::vector<LinkId>& links = view.unresponsive_links;
  if (links.empty()) return view;
  links.insert(links.end(), state.delayed_links.begin(), state.delayed_links.end());
  std::ranges::sort(links);
  return view;
}

std::bitset<kPortCount> FindDelayedPorts(const ClusterState& state, const Transport& transport) {
  return transport.FindBypassedPorts(ListSilentLinks(state), FindSuspects(state));
}

std::vector<LinkId> ListSuspectedLinks(const ClusterState& state) {
  std::vector<LinkId> links = ListBlockedLinks(state);
  for (const MachineId suspect : FindSuspects(state).ToVector()) {
    for (Port port = 0; port < kPortCount; ++port) {
      if (state.record.IsLive(MakeLinkId(suspect, port)))
        links.push_back(MakeLinkId(suspect, port));
    }
  }
  return AddReverseLinks(state.config.topology, std::move(links));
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

// Replies take the epoch's paths, and rows also avoid the links that have become slow since.
MachineSet FindDelayedMachines(const ClusterState& state) {
  if (state.view.unresponsive_links.empty()) return {};
  const std::vector<std::uint8_t> costs = GetControlLinkCosts(state.config.topology, state.record);
  const std::vector<std::uint8_t> view_costs = AddSlowLinkCosts(costs, state.view);
  const MachineSet machines = FindMachinesBehindSuspects(state, costs);
  return view_costs.empty() ? machines : machines | FindMachinesBehindSuspects(state, view_costs);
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
