#pragma once

#include <memory>
#include <span>
#include <vector>

#include "routing/link_graph.h"

namespace hulmesh {

// Index of a set of destination machines in a DistanceTable.
using ColumnIndex = std::int32_t;

struct ColumnDestination {
  ColumnIndex column = 0;
  MachineId machine = 0;
};

// The cost of the cheapest path from each machine to the nearest destination of each column.
// On unequal costs, a distance may exceed it by a fraction of a hop. Each machine still has a link
// whose cost plus its receiver's distance is at most the machine's own distance.
class DistanceTable {
 public:
  // Indexed by MachineId and padded to a multiple of kLaneCount. Valid while the table exists.
  using Column = const Cost*;

  // `link_costs` has one entry per LinkId, in [1, graph.GetMaxLinkCost()].
  DistanceTable(const LinkGraph& graph, std::span<const Cost> link_costs, int column_count,
                std::span<const ColumnDestination> destinations);
  // Takes the distances to each destination from its column `machine_columns[machine]` of `known`.
  DistanceTable(const DistanceTable& known, std::span<const ColumnIndex> machine_columns,
                int column_count, std::span<const ColumnDestination> destinations);

  [[nodiscard]] Column GetColumn(ColumnIndex column) const {
    return &distances_[column * column_size_];
  }

 private:
  std::size_t column_size_;
  std::unique_ptr<Cost[]> distances_;  // NOLINT(*-avoid-c-arrays): allocated uninitialized.
};

}  // namespace hulmesh
