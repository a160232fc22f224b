#include "dataplane/transport/path_tree.h"

#include <algorithm>
#include <limits>
#include <queue>

namespace hulmesh {

PathTree::PathTree(const Topology& topology, std::span<const std::uint8_t> link_costs,
                   MachineId origin)
    : topology_(&topology),
      origin_(origin),
      parent_ports_(topology.GetMachineCount(), kPortCount),
      distances_(topology.GetMachineCount(), std::numeric_limits<int>::max()) {
  using Candidate = std::pair<int, MachineId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  distances_[origin] = 0;
  candidates.emplace(0, origin);
  while (!candidates.empty()) {
    const auto [distance, machine] = candidates.top();
    candidates.pop();
    if (distance > distances_[machine]) continue;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (link_costs[link] == 0) continue;
      const Endpoint next = topology.GetEndpoint(link);
      if (distance + link_costs[link] >= distances_[next.machine]) continue;
      distances_[next.machine] = distance + link_costs[link];
      parent_ports_[next.machine] = next.port;
      candidates.emplace(distances_[next.machine], next.machine);
    }
  }
}

std::vector<Port> PathTree::GetPath(MachineId destination) const {
  std::vector<Port> path;
  for (MachineId machine = destination; machine != origin_;) {
    const Endpoint parent = topology_->GetEndpoint(MakeLinkId(machine, parent_ports_[machine]));
    path.push_back(parent.port);
    machine = parent.machine;
  }
  std::reverse(path.begin(), path.end());
  return path;
}

std::vector<Port> PathTree::GetChildPorts(MachineId machine) const {
  std::vector<Port> ports;
  for (int port = 0; port < kPortCount; ++port) {
    const Endpoint next = topology_->GetEndpoint(MakeLinkId(machine, port));
    if (next.machine != kNoMachine && parent_ports_[next.machine] == next.port) {
      ports.push_back(port);
    }
  }
  return ports;
}

MachineSet PathTree::GetSubtree(MachineId machine) const {
  std::vector<MachineId> machines{machine};
  for (std::size_t index = 0; index < machines.size(); ++index) {
    const MachineId parent = machines[index];
    for (const Port port : GetChildPorts(parent)) {
      machines.push_back(topology_->GetEndpoint(MakeLinkId(parent, port)).machine);
    }
  }
  return MachineSet(machines);
}

std::vector<std::uint8_t> GetControlLinkCosts(const Topology& topology, const EpochRecord& record) {
  constexpr std::uint8_t kSlowLinkCost = 64;
  constexpr std::uint8_t kDrainedCost = 16;
  std::vector<std::uint8_t> costs(topology.GetLinkIdCount());
  for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
    if (!record.IsLive(link)) continue;
    costs[link] = record.IsSlow(link) ? kSlowLinkCost : 1;
    if (record.drained.Contains(topology.GetEndpoint(link).machine)) costs[link] += kDrainedCost;
  }
  return costs;
}

}  // namespace hulmesh
