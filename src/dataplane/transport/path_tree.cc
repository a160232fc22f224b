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
  // Dijkstra's algorithm. Nearly all links cost 1, and their candidates ascend without a heap.
  using Candidate = std::pair<int, MachineId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> heap;
  std::vector<Candidate> queue{{0, origin}};
  queue.reserve(distances_.size());
  std::vector<Candidate> parents(distances_.size());  // The least among equal paths.
  distances_[origin] = 0;
  for (std::size_t head = 0; head < queue.size() || !heap.empty();) {
    const bool uses_heap = head == queue.size() || (!heap.empty() && heap.top() < queue[head]);
    const Candidate candidate = uses_heap ? heap.top() : queue[head++];
    if (uses_heap) heap.pop();
    const auto [distance, machine] = candidate;
    if (distance > distances_[machine]) continue;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (link_costs[link] == 0) continue;
      const Endpoint next = topology.GetEndpoint(link);
      const int next_distance = distance + link_costs[link];
      if (next_distance < distances_[next.machine]) {
        distances_[next.machine] = next_distance;
        const Candidate successor{next_distance, next.machine};
        link_costs[link] == 1 ? queue.push_back(successor) : heap.push(successor);
      } else if (next_distance > distances_[next.machine] || candidate >= parents[next.machine]) {
        continue;
      }
      parents[next.machine] = candidate;
      parent_ports_[next.machine] = next.port;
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
    for (int port = 0; port < kPortCount; ++port) {
      const Endpoint next = topology_->GetEndpoint(MakeLinkId(machines[index], port));
      if (next.machine != kNoMachine && parent_ports_[next.machine] == next.port)
        machines.push_back(next.machine);
    }
  }
  return MachineSet(machines);
}

std::vector<std::uint8_t> GetControlLinkCosts(const Topology& topology, const EpochRecord& record) {
  constexpr std::uint8_t kSlowLinkCost = 64;
  constexpr std::uint8_t kDrainedCost = 16;
  std::vector<std::uint8_t> costs(topology.GetLinkIdCount());
  for (MachineId machine = 0; machine < record.machines.size(); ++machine) {
    const MemberRecord member = record.machines[machine];
    for (unsigned port = 0; port < kPortCount; ++port) {
      if (((member.live_ports >> port) & 1U) != 0)
        costs[MakeLinkId(machine, port)] =
            ((member.slow_ports >> port) & 1U) != 0 ? kSlowLinkCost : 1;
    }
  }
  for (const MachineId machine : record.drained.ToVector()) {
    for (Port port = 0; port < kPortCount && machine < record.machines.size(); ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (record.IsLive(link)) costs[topology.GetReverseLink(link)] += kDrainedCost;
    }
  }
  return costs;
}

std::vector<std::uint8_t> AddSlowLinkCosts(std::span<const std::uint8_t> costs,
                                           const NetworkView& view) {
  std::vector<std::uint8_t> view_costs;
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    const float capacity = view.link_capacities[link];
    if (capacity == 0 || capacity >= kMaxSlowCapacity) continue;
    if (view_costs.empty()) view_costs.assign(costs.begin(), costs.end());
    view_costs[link] = static_cast<std::uint8_t>(std::min(1 / capacity, 255.0F));
  }
  return view_costs;
}

}  // namespace hulmesh
