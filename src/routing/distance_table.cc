#include "routing/distance_table.h"

#include <algorithm>
#include <array>

#include "routing/lanes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "routing/distance_table.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

// Columns are relaxed in blocks with one cache line per machine, which fit the L1 cache.
constexpr int kBlockWidth = 32;

// Bellman-Ford in place, with sweeps in alternating directions until one lowers no distance by more
// than `tolerance`.
void RelaxBlock(const MachineId* HWY_RESTRICT receivers, const Cost* HWY_RESTRICT link_costs,
                int machine_count, Cost tolerance, Cost* HWY_RESTRICT block) {
  constexpr std::size_t kWidth = kBlockWidth;
  const hn::CappedTag<Cost, kWidth> tag;
  for (std::size_t lane = 0; lane < kWidth; lane += hn::Lanes(tag)) {
    Cost* const lanes = block + lane;
    const auto relax_machine = [&](std::ptrdiff_t machine) HWY_ATTR {
      const auto extend_path = [&](int port) HWY_ATTR {
        const std::ptrdiff_t link = machine * kPortCount + port;
        return hn::Add(hn::Load(tag, lanes + receivers[link] * kWidth),
                       hn::Set(tag, link_costs[link]));
      };
      const auto previous = hn::Load(tag, lanes + machine * kWidth);
      // Ports 0 and 1 come last: on a torus they read the row that was just written.
      auto best =
          hn::Min(hn::Min(extend_path(2), extend_path(3)), hn::Min(extend_path(4), extend_path(5)));
      best = hn::Min(hn::Min(best, previous), hn::Min(extend_path(0), extend_path(1)));
      hn::Store(best, tag, lanes + machine * kWidth);
      return hn::Sub(previous, best);
    };
    for (int direction = 1;; direction = -direction) {
      auto change = hn::Zero(tag);
      std::ptrdiff_t machine = direction > 0 ? 0 : machine_count - 1;
      for (int count = 0; count < machine_count; ++count, machine += direction) {
        change = hn::Max(change, relax_machine(machine));
      }
      if (hn::AllTrue(tag,
                      hn::Eq(hn::SaturatedSub(change, hn::Set(tag, tolerance)), hn::Zero(tag))))
        break;
    }
  }
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(RelaxBlock);

namespace {

using HWY_NAMESPACE::kBlockWidth;

struct alignas(kBlockWidth * sizeof(Cost)) BlockRow {
  std::array<Cost, kBlockWidth> distances;
};

std::size_t RoundUpToLanes(std::size_t count) {
  return (count + kLaneCount - 1) / kLaneCount * kLaneCount;
}

}  // namespace

// NOLINTBEGIN(*-avoid-c-arrays)
DistanceTable::DistanceTable(const LinkGraph& graph, std::span<const Cost> link_costs,
                             int column_count, std::span<const ColumnDestination> destinations)
    : column_size_(RoundUpToLanes(graph.GetMachineCount())),
      distances_(
          std::make_unique_for_overwrite<Cost[]>(RoundUpToLanes(column_count) * column_size_)) {
  const auto block = std::make_unique_for_overwrite<BlockRow[]>(column_size_);
  // The last half of the sweeps would only correct fractions of a hop. Equal costs stay exact.
  const Cost tolerance = std::min<Cost>(kHopCost, graph.GetMaxLinkCost()) / 2;
  BlockRow unreached;
  unreached.distances.fill(kMaxCost - graph.GetMaxLinkCost());
  for (int first = 0; first < column_count; first += kBlockWidth) {
    const int width = std::min(kBlockWidth, column_count - first);
    std::fill_n(block.get(), column_size_, unreached);
    for (const auto& [column, machine] : destinations) {
      if (column >= first && column < first + width) block[machine].distances[column - first] = 0;
    }
    HWY_DYNAMIC_DISPATCH(RelaxBlock)
    (graph.GetReceivers().data(), link_costs.data(), graph.GetMachineCount(), tolerance,
     block[0].distances.data());
    for (int lane = 0; lane < width; lane += kLaneCount) {
      Cost* const columns = &distances_[(first + lane) * column_size_];
      const std::size_t size = column_size_;
      for (std::size_t machine = 0; machine < size; machine += kLaneCount) {
        const BlockRow* const rows = &block[machine];
        TransposeLanes(
            [&](int row) { return LoadLanes(&rows[row].distances[lane]); },
            [&](int row, Lanes lanes) { StoreLanes(lanes, columns + row * size + machine); });
      }
    }
  }
}

DistanceTable::DistanceTable(const DistanceTable& known,
                             std::span<const ColumnIndex> machine_columns, int column_count,
                             std::span<const ColumnDestination> destinations)
    : column_size_(known.column_size_),
      distances_(std::make_unique_for_overwrite<Cost[]>(column_count * column_size_)) {
  std::vector<bool> is_written(column_count);
  for (const auto& [column, machine] : destinations) {
    const Column addition = known.GetColumn(machine_columns[machine]);
    Cost* const result = &distances_[column * column_size_];
    const Column previous = is_written[column] ? result : addition;
    is_written[column] = true;
    for (std::size_t index = 0, size = column_size_; index < size; index += kLaneCount) {
      StoreLanes(Min(LoadLanes(previous + index), LoadLanes(addition + index)), result + index);
    }
  }
}
// NOLINTEND(*-avoid-c-arrays)

}  // namespace hulmesh
#endif
