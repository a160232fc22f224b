#include "control/rebalancer/blocked_change.h"

namespace hulmesh {

std::vector<std::vector<int>> ListFreeSlotLimits(const PlacementTable& table,
                                                 const std::vector<int>& slot_limits,
                                                 int layer_count) {
  std::vector layer_limits(layer_count, slot_limits);
  for (int machine = 0; machine < std::ssize(slot_limits); ++machine) {
    const PlacementRows used = table.GetUsedExperts(machine);
    const PlacementRows current =
        ListHostedExperts({{table.GetCurrent().placement.get()}}, machine, table.GetMachineCount());
    for (int layer = 0; layer < layer_count; ++layer) {
      const auto used_count = static_cast<int>(used[layer % used.size()].size());
      const auto current_count = static_cast<int>(current[layer % current.size()].size());
      int& limit = layer_limits[layer][machine];
      limit = used_count < limit ? limit - (used_count - current_count) : 0;
    }
  }
  return layer_limits;
}

int CountUnservedExperts(const Placement& placement, int layer_count,
                         const MachineSet& serving_hosts, std::span<const HostGroup> groups,
                         const ReplicaSet& failing_replicas) {
  int count = 0;
  for (int layer = 0; layer < layer_count; ++layer) {
    for (int expert = 0; expert < placement.GetExpertCount(); ++expert) {
      const auto lacks_host_in = [&](const MachineSet& machines) {
        return std::ranges::none_of(placement.GetHosts(layer, expert), [&](MachineId host) {
          return machines.Contains(host) &&
                 !failing_replicas.Contains(
                     {static_cast<std::uint16_t>(layer), static_cast<ExpertId>(expert), host});
        });
      };
      count += lacks_host_in(serving_hosts) ? 1 : 0;
      count +=
          static_cast<int>(std::ranges::count_if(groups, lacks_host_in, &HostGroup::serving_hosts));
    }
  }
  return count;
}

}  // namespace hulmesh
