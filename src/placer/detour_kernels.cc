#include "placer/detour_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "placer/detour_kernels.cc"
// foreach_target.h must precede highway.h.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

void ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours) {
  const hn::CappedTag<std::uint8_t, 64> tag;
  for (std::size_t first = 0; first < detours.size(); first += hn::Lanes(tag)) {
    auto least = hn::Set(tag, UINT8_MAX);
    for (const TreeEdge& edge : edges) {
      const auto lengths = hn::Add(hn::LoadU(tag, edge.parent_distances + first),
                                   hn::LoadU(tag, edge.child_distances + first));
      least = hn::Min(least, hn::SaturatedSub(lengths, hn::Set(tag, edge.length)));
    }
    hn::StoreU(least, tag, &detours[first]);
  }
}

void AccumulateDetours(std::span<const std::uint8_t> detours, std::uint8_t nearest,
                       std::uint8_t second, std::int32_t* gains, std::int32_t* losses) {
  const hn::CappedTag<std::int32_t, 16> tag;
  const hn::Rebind<std::uint8_t, decltype(tag)> byte_tag;
  for (std::size_t first = 0; first < detours.size(); first += hn::Lanes(tag)) {
    const auto values = hn::PromoteTo(tag, hn::LoadU(byte_tag, &detours[first]));
    const auto with_nearest = hn::Min(values, hn::Set(tag, nearest));
    const auto gain = hn::Sub(hn::Set(tag, nearest), with_nearest);
    const auto loss = hn::Sub(hn::Min(values, hn::Set(tag, second)), with_nearest);
    hn::StoreU(hn::Add(hn::LoadU(tag, gains + first), gain), tag, gains + first);
    hn::StoreU(hn::Add(hn::LoadU(tag, losses + first), loss), tag, losses + first);
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(ComputeDetours);
HWY_EXPORT(AccumulateDetours);

void ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours) {
  HWY_DYNAMIC_DISPATCH(ComputeDetours)(edges, detours);
}

void AccumulateDetours(std::span<const std::uint8_t> detours, std::uint8_t nearest,
                       std::uint8_t second, std::int32_t* gains, std::int32_t* losses) {
  HWY_DYNAMIC_DISPATCH(AccumulateDetours)(detours, nearest, second, gains, losses);
}

}  // namespace hulmesh
#endif
