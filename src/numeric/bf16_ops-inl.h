// Highway compiles this header once per SIMD target, so it has a per-target include guard.
#if defined(HULMESH_BF16_OPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HULMESH_BF16_OPS_INL_H
#undef HULMESH_BF16_OPS_INL_H
#else
#define HULMESH_BF16_OPS_INL_H
#endif

#include <hwy/highway.h>

#include "numeric/float_formats.h"

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A vector never spans two tiles of an encoded sum, and only AVX-512 has over 8 lanes.
inline constexpr int kMaxLaneCount = HWY_ARCH_X86 ? 16 : 8;
inline constexpr hn::CappedTag<float, kMaxLaneCount> kFloatTag;
inline constexpr hn::CappedTag<std::int32_t, kMaxLaneCount> kIntTag;
inline constexpr hn::CappedTag<std::uint32_t, kMaxLaneCount> kWordTag;
inline constexpr hn::Rebind<std::uint16_t, decltype(kWordTag)> kHalfWordTag;
inline constexpr hn::Rebind<std::uint8_t, decltype(kWordTag)> kByteTag;
using Floats = hn::Vec<decltype(kFloatTag)>;
using Ints = hn::Vec<decltype(kIntTag)>;
using Words = hn::Vec<decltype(kWordTag)>;

HWY_INLINE int GetLaneCount() { return static_cast<int>(hn::Lanes(kWordTag)); }

HWY_INLINE Words SetWords(std::uint32_t value) { return hn::Set(kWordTag, value); }
HWY_INLINE Ints SetInts(std::int32_t value) { return hn::Set(kIntTag, value); }

// These three keep the bits.
template <typename Vector>
HWY_INLINE Words ToWords(Vector vector) {
  return hn::BitCast(kWordTag, vector);
}
template <typename Vector>
HWY_INLINE Ints ToInts(Vector vector) {
  return hn::BitCast(kIntTag, vector);
}
template <typename Vector>
HWY_INLINE Floats ToFloats(Vector vector) {
  return hn::BitCast(kFloatTag, vector);
}

HWY_INLINE Words LoadWords(const std::uint8_t* address) {
  return hn::LoadU(kWordTag, reinterpret_cast<const std::uint32_t*>(address));
}

HWY_INLINE void StoreWords(Words words, std::uint8_t* address) {
  hn::StoreU(words, kWordTag, reinterpret_cast<std::uint32_t*>(address));
}

// A word of a BF16 row holds two values.
HWY_INLINE Floats GetEvenValues(Words pairs) { return ToFloats(hn::ShiftLeft<16>(pairs)); }
HWY_INLINE Floats GetOddValues(Words pairs) {
  return ToFloats(hn::And(pairs, SetWords(0xFFFF0000)));
}

// Operations on each unsigned 16-bit half of a word.
#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Words MaxHalves(Words left, Words right) {
  return SetWords((std::max(left.raw, right.raw) & 0xFFFF0000) |
                  std::max(left.raw & 0xFFFF, right.raw & 0xFFFF));
}
HWY_INLINE Words NegateHalves(Words words) {
  return SetWords(-(words.raw & 0xFFFF0000) | (-words.raw & 0xFFFF));
}
#else
inline constexpr hn::Repartition<std::uint16_t, decltype(kWordTag)> kHalvesTag;
HWY_INLINE Words MaxHalves(Words left, Words right) {
  return ToWords(hn::Max(hn::BitCast(kHalvesTag, left), hn::BitCast(kHalvesTag, right)));
}
HWY_INLINE Words NegateHalves(Words words) {
  return ToWords(hn::Sub(hn::Zero(kHalvesTag), hn::BitCast(kHalvesTag, words)));
}
#endif

// Returns words whose upper halves are `values` rounded to BF16. Requires that no value is NaN.
HWY_INLINE Words RoundToUpperHalves(Floats values) {
  const Words bits = hn::BitCast(kWordTag, values);
  const Words is_odd = hn::And(hn::ShiftRight<16>(bits), hn::Set(kWordTag, 1));
  return hn::Add(hn::Add(bits, hn::Set(kWordTag, 0x7FFF)), is_odd);
}

// Returns pairs of BF16 values: the upper halves of `even` first, those of `odd` second.
HWY_INLINE Words InterleaveUpperHalves(Words even, Words odd) {
#if HWY_TARGET == HWY_SCALAR
  return hn::OrAnd(hn::ShiftRight<16>(even), odd, hn::Set(kWordTag, 0xFFFF0000));
#else
  return ToWords(
      hn::OddEven(hn::BitCast(kHalvesTag, odd), hn::BitCast(kHalvesTag, hn::ShiftRight<16>(even))));
#endif
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
