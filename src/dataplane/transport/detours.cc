#include "dataplane/transport/detours.h"

#include <algorithm>

#include "dataplane/transport/path_tree.h"

namespace hulmesh {

std::vector<Detour> FindDetours(const Topology& topology, const NetworkView& view,
                                MachineId machine) {
  constexpr std::size_t kMaxExtraHops = 2;
  // A link is left unused if its capacity is at most this share of its detours' first links.
  constexpr float kMaxUnusedCapacityShare = 0.05F;
  std::vector<Detour> detours;
  for (Port degraded_port = 0; degraded_port < kPortCount; ++degraded_port) {
    const LinkId degraded_link = MakeLinkId(machine, degraded_port);
    const float capacity = view.link_capacities[degraded_link];
    if (capacity == 0 || capacity == 1) continue;
    const MachineId neighbor = topology.GetEndpoint(degraded_link).machine;
    const float reverse_capacity = view.link_capacities[topology.GetReverseLink(degraded_link)];

    std::vector<std::uint8_t> costs(topology.GetLinkIdCount());
    for (std::size_t link = 0; link < costs.size(); ++link) {
      costs[link] = view.link_capacities[link] == 1 && GetSender(link) != machine ? 1 : 0;
    }
    std::vector<Detour> candidates;
    std::size_t shortest = SIZE_MAX;
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkId first_link = MakeLinkId(machine, port);
      if (view.link_capacities[first_link] != 1) continue;
      const PathTree tree(topology, costs, topology.GetEndpoint(first_link).machine);
      if (!tree.IsReachable(neighbor)) continue;
      std::vector<Port> path = tree.GetPath(neighbor);
      path.insert(path.begin(), port);
      shortest = std::min(shortest, path.size());
      candidates.push_back({degraded_port, capacity, std::move(path)});
    }
    std::erase_if(candidates, [&](const Detour& candidate) {
      return candidate.path.size() > shortest + kMaxExtraHops;
    });
    const bool takes_all_tokens =
        ComputeDetouredCapacity(capacity, reverse_capacity) > capacity ||
        capacity <= kMaxUnusedCapacityShare * static_cast<float>(candidates.size());
    for (Detour& candidate : candidates) {
      candidate.takes_all_tokens = takes_all_tokens;
      detours.push_back(std::move(candidate));
    }
  }
  return detours;
}

}  // namespace hulmesh
