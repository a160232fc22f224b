#include "placer/detour_kernels.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "placer/detour_kernels.cc"
// foreach_target.h must precede highway.h.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kMaxLaneCount = 64;
using ByteTag = hn::CappedTag<std::uint8_t, kMaxLaneCount>;
using ByteVector = hn::Vec<ByteTag>;

std::array<std::uint8_t, kMaxLaneCount> StoreLanes(ByteVector vector) {
  std::array<std::uint8_t, kMaxLaneCount> lanes{};
  hn::StoreU(vector, ByteTag(), lanes.data());
  return lanes;
}

std::uint8_t ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours) {
  const ByteTag tag;
  auto largest = hn::Zero(tag);
  for (std::size_t first = 0; first < detours.size(); first += hn::Lanes(tag)) {
    auto least = hn::Set(tag, UINT8_MAX);
    for (const TreeEdge& edge : edges) {
      const auto lengths = hn::Add(hn::LoadU(tag, edge.parent_distances + first),
                                   hn::LoadU(tag, edge.child_distances + first));
      least = hn::Min(least, hn::SaturatedSub(lengths, hn::Set(tag, edge.length)));
    }
    least = hn::AverageRound(least, hn::Zero(tag));
    largest = hn::Max(largest, least);
    hn::StoreU(least, tag, &detours[first]);
  }
  std::uint8_t result = 0;
  for (const std::uint8_t lane : StoreLanes(largest)) result = std::max(result, lane);
  return result;
}

void AddLanes(ByteVector vector, std::int32_t* sums) {
  const hn::CappedTag<std::int32_t, 16> tag;
  const hn::Rebind<std::uint8_t, decltype(tag)> byte_tag;
  const auto lanes = StoreLanes(vector);
  for (std::size_t first = 0; first < hn::Lanes(ByteTag()); first += hn::Lanes(tag)) {
    const auto values = hn::PromoteTo(tag, hn::LoadU(byte_tag, &lanes[first]));
    hn::StoreU(hn::Add(hn::LoadU(tag, sums + first), values), tag, sums + first);
  }
}

void AccumulateDetours(std::span<const DetourSample> samples, std::span<std::int32_t> addition_sums,
                       std::span<std::int32_t> move_sums) {
  const ByteTag tag;
  while (!samples.empty()) {
    // The sums of this many samples fit in a byte.
    std::size_t count = 0;
    for (int bound = 0; count < samples.size() && (bound += samples[count].second) <= UINT8_MAX;) {
      ++count;
    }
    for (std::size_t first = 0; first < move_sums.size(); first += hn::Lanes(tag)) {
      auto addition_sum = hn::Zero(tag);
      auto move_sum = hn::Zero(tag);
      for (const DetourSample& sample : samples.first(count)) {
        const auto detours = hn::LoadU(tag, sample.detours + first);
        addition_sum = hn::Add(addition_sum, hn::Min(detours, hn::Set(tag, sample.nearest)));
        move_sum = hn::Add(move_sum, hn::Min(detours, hn::Set(tag, sample.second)));
      }
      AddLanes(addition_sum, &addition_sums[first]);
      AddLanes(move_sum, &move_sums[first]);
    }
    samples = samples.subspan(count);
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(ComputeDetours);
HWY_EXPORT(AccumulateDetours);

std::uint8_t ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours) {
  return HWY_DYNAMIC_DISPATCH(ComputeDetours)(edges, detours);
}

void AccumulateDetours(std::span<const DetourSample> samples, std::span<std::int32_t> addition_sums,
                       std::span<std::int32_t> move_sums) {
  HWY_DYNAMIC_DISPATCH(AccumulateDetours)(samples, addition_sums, move_sums);
}

}  // namespace hulmesh
#endif
