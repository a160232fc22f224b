#include "routing/distance_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "routing/distance_table.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

// The compiler vectorizes this loop for each target.
void MultiplyCosts(std::span<const Cost> costs, const std::uint16_t* HWY_RESTRICT noise,
                   std::uint16_t* HWY_RESTRICT turns, Cost max_cost, Cost* HWY_RESTRICT results) {
  for (std::size_t link = 0; link < costs.size(); ++link) {
    // In this form it compiles to the high half of a 16-bit product.
    const auto scaled_cost = static_cast<std::uint16_t>(costs[link] << (16 - kNoiseFractionBits));
    const auto factor = static_cast<std::uint16_t>(noise[link] + turns[link]);
    turns[link] -= static_cast<std::uint16_t>(turns[link] + 15) >> 4U;
    const auto cost = static_cast<Cost>((std::uint32_t{scaled_cost} * factor) >> 16U);
    results[link] = std::min(std::max<Cost>(cost, 1), max_cost);
  }
}

// Bellman-Ford in place with Yen's ordering: sweeps alternate between the links to lower and to
// higher machines, until one lowers no distance by more than `tolerance`. That doubles with each of
// the later sweeps, which only correct a few paths that zigzag. All columns get the same sweeps, so
// that the result does not depend on the vector width.
void RelaxBlock(const LinkGraph& graph, const Cost* HWY_RESTRICT link_costs, Cost tolerance,
                Cost* HWY_RESTRICT block) {
  constexpr std::size_t kWidth = DistanceTable::kColumnCount;
  const hn::CappedTag<Cost, kWidth> tag;
  for (int sweep = 0;; ++sweep) {
    auto change = hn::Zero(tag);
    for (const LinkGraph::LinkGroup& group : graph.GetSweep(sweep % 2)) {
      for (std::size_t lane = 0; lane < kWidth; lane += hn::Lanes(tag)) {
        Cost* const lanes = block + lane;
        const auto extend_path = [&](int index) HWY_ATTR {
          return hn::Add(hn::Load(tag, lanes + group.receivers[index] * kWidth),
                         hn::Set(tag, link_costs[group.links[index]]));
        };
        Cost* const row = lanes + group.sender * kWidth;
        const auto previous = hn::Load(tag, row);
        const auto best =
            hn::Min(hn::Min(previous, extend_path(0)), hn::Min(extend_path(1), extend_path(2)));
        hn::Store(best, tag, row);
        change = hn::Max(change, hn::Sub(previous, best));
      }
    }
    const auto threshold =
        static_cast<Cost>(std::min(tolerance << std::clamp(sweep - 2, 0, 4), kMaxLinkCost));
    if (sweep > 0 && hn::AllFalse(tag, hn::Gt(change, hn::Set(tag, threshold)))) break;
  }
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(MultiplyCosts);
HWY_EXPORT(RelaxBlock);

void PerturbCosts(std::span<const Cost> costs, const std::uint16_t* noise, std::uint16_t* turns,
                  Cost max_cost, Cost* results) {
  HWY_DYNAMIC_DISPATCH(MultiplyCosts)(costs, noise, turns, max_cost, results);
}

void DistanceTable::Reset(int machine_count) {
  Row unreached;
  unreached.distances.fill(kUnreachedCost);
  rows_.assign(machine_count, unreached);
}

void DistanceTable::ComputeDistances(const LinkGraph& graph, std::span<const Cost> link_costs,
                                     Cost tolerance) {
  HWY_DYNAMIC_DISPATCH(RelaxBlock)
  (graph, link_costs.data(), tolerance, rows_[0].distances.data());
}

}  // namespace hulmesh
#endif
