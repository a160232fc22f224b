#include "placer/pick_kernels.h"

#include <array>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "placer/pick_kernels.cc"
// foreach_target.h must precede highway.h.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kExpertPadding>;
using WordTag = hn::RebindToUnsigned<FloatTag>;

float MultiplyRows(std::span<const std::uint16_t* const> rows, std::span<const float> weights,
                   std::span<float> products) {
  // Keeps the products and their sum finite for any top-k.
  constexpr float kMaxProduct = 1e25F;
  const FloatTag tag;
  const hn::Rebind<std::uint16_t, FloatTag> half_tag;
  std::array<float, kExpertPadding> sums{};
  for (std::size_t first = 0; first < products.size(); first += hn::Lanes(tag)) {
    auto product = hn::Set(tag, 1);
    for (const std::uint16_t* row : rows) {
      const auto bits =
          hn::ShiftLeft<16>(hn::PromoteTo(WordTag(), hn::LoadU(half_tag, row + first)));
      product = hn::Min(hn::Mul(product, hn::BitCast(tag, bits)), hn::Set(tag, kMaxProduct));
    }
    hn::StoreU(product, tag, &products[first]);
    float* const sum = &sums[first % kExpertPadding];
    hn::StoreU(hn::Add(hn::LoadU(tag, sum), hn::Mul(product, hn::LoadU(tag, &weights[first]))), tag,
               sum);
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0F);
}

std::size_t AddCredits(float scale, std::span<const float> rates, std::span<const float> ratios,
                       std::span<float> credits, std::span<std::uint32_t> indexes) {
  const FloatTag tag;
  std::size_t count = 0;
  for (std::size_t first = 0; first < credits.size(); first += hn::Lanes(tag)) {
    const auto ratio = hn::Mul(hn::Set(tag, scale), hn::LoadU(tag, &ratios[first]));
    const auto credit =
        hn::Add(hn::LoadU(tag, &credits[first]), hn::Mul(hn::LoadU(tag, &rates[first]), ratio));
    hn::StoreU(credit, tag, &credits[first]);
    count += hn::CompressStore(hn::Iota(WordTag(), first),
                               hn::RebindMask(WordTag(), hn::Ge(credit, hn::Set(tag, 1))),
                               WordTag(), &indexes[count]);
  }
  return count;
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(MultiplyRows);
HWY_EXPORT(AddCredits);

float MultiplyRows(std::span<const std::uint16_t* const> rows, std::span<const float> weights,
                   std::span<float> products) {
  return HWY_DYNAMIC_DISPATCH(MultiplyRows)(rows, weights, products);
}

std::size_t AddCredits(float scale, std::span<const float> rates, std::span<const float> ratios,
                       std::span<float> credits, std::span<std::uint32_t> indexes) {
  return HWY_DYNAMIC_DISPATCH(AddCredits)(scale, rates, ratios, credits, indexes);
}

}  // namespace hulmesh
#endif
