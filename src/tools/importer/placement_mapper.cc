#include "tools/importer/placement_mapper.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace hulmesh {
namespace {

bool HasNoRouting(const std::vector<ExpertId>& row) {
  return row[0] <= 0 && std::ranges::count(row, row[0]) == std::ssize(row);
}

PlacementRows DropDenseRows(PlacementRows rows, std::optional<int> layer_count,
                            std::vector<std::string>& notes) {
  std::vector<bool> is_dense;
  for (const std::vector<ExpertId>& row : rows) is_dense.push_back(HasNoRouting(row));
  auto remaining_count = std::count(is_dense.begin(), is_dense.end(), false);
  Require(remaining_count > 0, "all {} placement rows are all 0 or all -1", rows.size());
  Require(remaining_count == 1 || remaining_count >= layer_count.value_or(0),
          "the placement has {} rows with experts, fewer than --layers {}", remaining_count,
          layer_count.value_or(0));

  PlacementRows routed_rows;
  std::vector<std::size_t> dense_indexes;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (!is_dense[index] && remaining_count-- <= layer_count.value_or(INT32_MAX)) {
      routed_rows.push_back(std::move(rows[index]));
    } else {
      dense_indexes.push_back(index);
    }
  }
  if (!dense_indexes.empty()) {
    notes.push_back(
        fmt::format("Dropped the rows of dense layers: {}.", fmt::join(dense_indexes, ", ")));
  }
  return routed_rows;
}

// Treats each rank as an expert of the default placement, which keeps hosts apart and gives each
// machine equally many.
void SpreadRanks(const Topology& topology, int rank_count, PlacementRows& rows) {
  const std::vector<ExpertId> ranks = MakeDefaultPlacement(topology, rank_count, 1).front();
  for (std::vector<ExpertId>& row : rows) {
    const std::size_t slots_per_rank = row.size() / rank_count;
    std::vector<ExpertId> spread_row;
    for (const ExpertId rank : ranks) {
      for (std::size_t slot = 0; slot < slots_per_rank; ++slot) {
        spread_row.push_back(rank == kNoExpert ? kNoExpert : row[rank * slots_per_rank + slot]);
      }
    }
    row = std::move(spread_row);
  }
}

}  // namespace

MappedPlacement MapPlacement(PlacementRows rows, const Topology& topology,
                             const PlacementMapping& mapping) {
  MappedPlacement mapped;
  mapped.rows = DropDenseRows(std::move(rows), mapping.layer_count, mapped.notes);
  Require(mapped.rows.size() <= kMaxLayerCount, "the placement has {} rows; the limit is {}",
          mapped.rows.size(), kMaxLayerCount);
  for (const std::vector<ExpertId>& row : mapped.rows) {
    mapped.expert_count = std::max(mapped.expert_count, *std::ranges::max_element(row) + 1);
  }

  const auto slot_count = static_cast<int>(mapped.rows[0].size());
  const int rank_count = mapping.rank_count.value_or(slot_count);
  const int machine_count = topology.GetMachineCount();
  Require(slot_count % rank_count == 0,
          "the placement has {} slots a row, not a multiple of --ranks {}", slot_count, rank_count);
  if (rank_count % machine_count != 0) {
    Require(rank_count <= kMaxExpertCount,
            "the placement has {} slots a row; above {}, give --ranks", rank_count,
            kMaxExpertCount);
    SpreadRanks(topology, rank_count, mapped.rows);
    mapped.notes.push_back(fmt::format("Spread {} slots over {} of {} machines.", slot_count,
                                       std::min(rank_count, machine_count), machine_count));
  }
  // The constructor rejects a row that lacks an expert.
  std::ignore = Placement(mapped.rows, machine_count, mapped.expert_count,
                          static_cast<int>(mapped.rows.size()));
  return mapped;
}

}  // namespace hulmesh
