#pragma once

#include <memory>
#include <span>
#include <vector>

#include "routing/distance_table.h"
#include "routing/link_costs.h"
#include "topology/placement.h"

namespace hulmesh {

// Returns a table with one column per entry of `holders`, on `costs.backup_costs`.
[[nodiscard]] DistanceTable ComputeBackupDistances(const LinkGraph& graph, const LinkCosts& costs,
                                                   std::span<const MachineId> holders);

// The distances to the hosts of all layers and to the backup holders, on costs that do not depend
// on the traffic. A source keeps them between steps, so that an unpriced batch computes none.
class HostDistances {
 public:
  // Returns null if the distances would take more than 1 MiB.
  [[nodiscard]] static std::unique_ptr<const HostDistances> Compute(
      const LinkGraph& graph, const LinkCosts& costs, const Placement& placement, int layer_count,
      std::span<const MachineId> backup_holders);

  HostDistances(std::vector<ColumnIndex> machine_columns, DistanceTable distances,
                DistanceTable backup_distances);

  // Same as the constructor of DistanceTable. All `destinations` must be live hosts.
  [[nodiscard]] DistanceTable SelectColumns(int column_count,
                                            std::span<const ColumnDestination> destinations) const {
    return {distances_, machine_columns_, column_count, destinations};
  }
  [[nodiscard]] DistanceTable::Column GetBackupDistances(int holder_index) const {
    return backup_distances_.GetColumn(holder_index);
  }

 private:
  std::vector<ColumnIndex> machine_columns_;
  DistanceTable distances_;
  DistanceTable backup_distances_;
};

}  // namespace hulmesh
