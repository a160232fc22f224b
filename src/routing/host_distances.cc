#include "routing/host_distances.h"

namespace hulmesh {

DistanceTable ComputeBackupDistances(const LinkGraph& graph, const LinkCosts& costs,
                                     std::span<const MachineId> holders) {
  std::vector<ColumnDestination> destinations;
  for (const MachineId holder : holders) {
    destinations.push_back({static_cast<ColumnIndex>(destinations.size()), holder});
  }
  return {graph, costs.backup_costs, static_cast<int>(holders.size()), destinations};
}

std::unique_ptr<const HostDistances> HostDistances::Compute(
    const LinkGraph& graph, const LinkCosts& costs, const Placement& placement, int layer_count,
    std::span<const MachineId> backup_holders) {
  constexpr std::size_t kMaxBytes = 1 << 20;
  std::vector<ColumnIndex> machine_columns(graph.GetMachineCount(), -1);
  std::vector<ColumnDestination> destinations;
  for (int layer = 0; layer < layer_count; ++layer) {
    for (int expert = 0; expert < placement.GetExpertCount(); ++expert) {
      for (const MachineId host : placement.GetHosts(layer, expert)) {
        if (machine_columns[host] >= 0 || !graph.IsMember(host)) continue;
        machine_columns[host] = static_cast<ColumnIndex>(destinations.size());
        destinations.push_back({machine_columns[host], host});
      }
    }
    if (destinations.size() * graph.GetMachineCount() * sizeof(Cost) > kMaxBytes) return nullptr;
  }
  return std::make_unique<HostDistances>(
      std::move(machine_columns),
      DistanceTable(graph, costs.edge_costs, static_cast<int>(destinations.size()), destinations),
      ComputeBackupDistances(graph, costs, backup_holders));
}

HostDistances::HostDistances(std::vector<ColumnIndex> machine_columns, DistanceTable distances,
                             DistanceTable backup_distances)
    : machine_columns_(std::move(machine_columns)),
      distances_(std::move(distances)),
      backup_distances_(std::move(backup_distances)) {}

}  // namespace hulmesh
