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
// Columns are stored in blocks with one cache line per machine, so that a block is relaxed with
// SIMD instructions inside the L1 cache.
class DistanceTable {
 public:
  static constexpr std::size_t kBlockWidth = 32;

  // A view of one column; valid while the table exists.
  class Column {
   public:
    Column() = default;
    explicit Column(const Cost* first) : first_(first) {}
    [[nodiscard]] int operator[](MachineId machine) const { return first_[machine * kBlockWidth]; }

   private:
    const Cost* first_ = nullptr;
  };

  // `link_costs` has one entry per LinkId, in [1, graph.GetMaxLinkCost()].
  DistanceTable(const LinkGraph& graph, std::span<const Cost> link_costs, int column_count,
                std::span<const ColumnDestination> destinations);

  [[nodiscard]] Column GetColumn(ColumnIndex column) const {
    return Column(distances_ + GetOffset(column));
  }

 private:
  [[nodiscard]] std::size_t GetOffset(ColumnIndex column) const {
    return column / kBlockWidth * block_size_ + column % kBlockWidth;
  }

  std::size_t block_size_;
  std::unique_ptr<Cost[]> storage_;  // NOLINT(*-avoid-c-arrays): allocated uninitialized.
  Cost* distances_;                  // The first cache line boundary in `storage_`.
};

}  // namespace hulmesh
