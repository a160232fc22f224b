#include "routing/distance_table.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "routing/distance_table.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

void FillBlock(Cost* block, std::size_t size, Cost value) {
  const hn::CappedTag<Cost, DistanceTable::kBlockWidth> tag;
  for (std::size_t index = 0; index < size; index += hn::Lanes(tag)) {
    hn::Store(hn::Set(tag, value), tag, block + index);
  }
}

// Bellman-Ford in place, with sweeps in alternating directions until one changes nothing.
void RelaxBlock(const MachineId* HWY_RESTRICT receivers, const Cost* HWY_RESTRICT link_costs,
                int machine_count, Cost* HWY_RESTRICT block) {
  constexpr std::size_t kWidth = DistanceTable::kBlockWidth;
  const hn::CappedTag<Cost, kWidth> tag;
  for (std::size_t lane = 0; lane < kWidth; lane += hn::Lanes(tag)) {
    Cost* const lanes = block + lane;
    for (int direction = 1;; direction = -direction) {
      auto changes = hn::Zero(tag);
      std::ptrdiff_t machine = direction > 0 ? 0 : machine_count - 1;
      for (int count = 0; count < machine_count; ++count, machine += direction) {
        const auto extend_path = [&](int port) HWY_ATTR {
          const std::ptrdiff_t link = machine * kPortCount + port;
          return hn::Add(hn::Load(tag, lanes + receivers[link] * kWidth),
                         hn::Set(tag, link_costs[link]));
        };
        const auto previous = hn::Load(tag, lanes + machine * kWidth);
        // Ports 0 and 1 come last: on a torus they read the row that was just written.
        auto best = hn::Min(hn::Min(extend_path(2), extend_path(3)),
                            hn::Min(extend_path(4), extend_path(5)));
        best = hn::Min(hn::Min(best, previous), hn::Min(extend_path(0), extend_path(1)));
        hn::Store(best, tag, lanes + machine * kWidth);
        changes = hn::Or(changes, hn::Xor(best, previous));
      }
      if (hn::AllTrue(tag, hn::Eq(changes, hn::Zero(tag)))) break;
    }
  }
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(FillBlock);
HWY_EXPORT(RelaxBlock);

DistanceTable::DistanceTable(const LinkGraph& graph, std::span<const Cost> link_costs,
                             int column_count, std::span<const ColumnDestination> destinations)
    : block_size_(graph.GetMachineCount() * kBlockWidth) {
  const std::size_t size = (column_count + kBlockWidth - 1) / kBlockWidth * block_size_;
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  storage_ = std::make_unique_for_overwrite<Cost[]>(size + kBlockWidth);
  void* first = storage_.get();
  std::size_t space = (size + kBlockWidth) * sizeof(Cost);
  distances_ =
      static_cast<Cost*>(std::align(kBlockWidth * sizeof(Cost), size * sizeof(Cost), first, space));

  const Cost unreached = std::numeric_limits<Cost>::max() - graph.GetMaxLinkCost();
  HWY_DYNAMIC_DISPATCH(FillBlock)(distances_, size, unreached);
  for (const auto& [column, machine] : destinations) {
    distances_[GetOffset(column) + machine * kBlockWidth] = 0;
  }
  for (std::size_t offset = 0; offset < size; offset += block_size_) {
    HWY_DYNAMIC_DISPATCH(RelaxBlock)
    (graph.GetReceivers().data(), link_costs.data(), graph.GetMachineCount(), distances_ + offset);
  }
}

}  // namespace hulmesh
#endif
