#include "routing/distance_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "routing/distance_table.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

// Bellman-Ford in place, with sweeps in alternating directions until one lowers no distance by more
// than `tolerance`.
void RelaxBlock(const MachineId* HWY_RESTRICT receivers, const Cost* HWY_RESTRICT link_costs,
                int machine_count, Cost tolerance, Cost* HWY_RESTRICT block) {
  constexpr std::size_t kWidth = DistanceTable::kColumnCount;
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
      if (hn::AllFalse(tag, hn::Gt(change, hn::Set(tag, tolerance)))) break;
    }
  }
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(RelaxBlock);

void DistanceTable::Reset(int machine_count) {
  Row unreached;
  unreached.distances.fill(kUnreachedCost);
  rows_.assign(machine_count, unreached);
}

void DistanceTable::ComputeDistances(const LinkGraph& graph, std::span<const Cost> link_costs,
                                     Cost tolerance) {
  HWY_DYNAMIC_DISPATCH(RelaxBlock)
  (graph.GetReceivers().data(), link_costs.data(), graph.GetMachineCount(), tolerance,
   rows_[0].distances.data());
}

}  // namespace hulmesh
#endif
