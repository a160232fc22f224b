// Highway compiles this header once per SIMD target, so it has a per-target include guard.
#if defined(HULMESH_BIT_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HULMESH_BIT_PACKING_INL_H
#undef HULMESH_BIT_PACKING_INL_H
#else
#define HULMESH_BIT_PACKING_INL_H
#endif

#include <array>

#include "numeric/bf16_ops-inl.h"
#include "numeric/sum_format.h"

// Both functions handle one vector of a block's integers, from index `first`, and may access
// kPayloadAccessBytes of `payload`. A vector of 8 or 16 integers starts on a byte boundary and is
// permuted in registers; narrower vectors go through memory.
HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {

HWY_INLINE Words PermuteWords(Words words, Words indexes) {
  const Words last_lane = hn::Set(kWordTag, GetLaneCount() - 1);
  return hn::TableLookupLanes(words, hn::IndicesFromVec(kWordTag, hn::And(indexes, last_lane)));
}

// Requires a `width` of at least 1.
HWY_INLINE Ints UnpackIntegers(const std::uint8_t* payload, int width, int first) {
  if (GetLaneCount() < 8) {
    alignas(64) std::array<std::int32_t, kMaxLaneCount> integers;
    for (int lane = 0; lane < GetLaneCount(); ++lane) {
      integers[lane] = ReadPackedInteger(payload, width, first + lane);
    }
    return hn::Load(kIntTag, integers.data());
  }
  // Aligns the last bit of each integer with bit 31, from the word that holds it and the one below.
  const Words words = LoadWords(payload + first * width / 8);
  const Words ones = hn::Set(kWordTag, 1);
  const Words last_bits = hn::Sub(hn::Mul(hn::Iota(kWordTag, 1), hn::Set(kWordTag, width)), ones);
  const Words word_indexes = hn::ShiftRight<5>(last_bits);
  const Words bit_mask = hn::Set(kWordTag, 31);
  const Words upper = hn::Shl(PermuteWords(words, word_indexes), hn::AndNot(last_bits, bit_mask));
  const Words lower = hn::Shr(hn::ShiftRight<1>(PermuteWords(words, hn::Sub(word_indexes, ones))),
                              hn::And(last_bits, bit_mask));
  return hn::ShiftRightSame(hn::BitCast(kIntTag, hn::Or(upper, lower)), 32 - width);
}

// Per packed word: the integer that holds its bit 0, and how many lower bits that integer has.
struct alignas(64) PackingTable {
  std::array<std::uint32_t, kMaxLaneCount> first_indexes;
  std::array<std::uint32_t, kMaxLaneCount> skipped_bit_counts;
};

inline constexpr auto kPackingTables = [] {
  std::array<PackingTable, kMaxWidth + 1> tables{};
  for (int width = kMinWidth; width <= kMaxWidth; ++width) {
    for (int word = 0; word < kMaxLaneCount; ++word) {
      tables[width].first_indexes[word] = 32 * word / width;
      tables[width].skipped_bit_counts[word] = 32 * word % width;
    }
  }
  return tables;
}();

// Requires a `width` of at least kMinWidth, and calls in ascending order of `first`.
HWY_INLINE void PackIntegers(Ints integers, int width, int first, std::uint8_t* payload) {
  const Words fields =
      hn::And(hn::BitCast(kWordTag, integers), hn::Set(kWordTag, (1U << width) - 1));
  if (GetLaneCount() < 8) {
    alignas(64) std::array<std::uint32_t, kMaxLaneCount> lanes;
    hn::Store(fields, kWordTag, lanes.data());
    for (int lane = 0; lane < GetLaneCount(); ++lane) {
      const int first_bit = (first + lane) * width;
      std::uint8_t* address = payload + first_bit / 8;
      std::uint64_t bits = std::uint64_t{lanes[lane]} << (first_bit % 8);
      if (first_bit % 8 != 0) bits |= *address;
      std::memcpy(address, &bits, 5);
    }
    return;
  }
  const Words widths = hn::Set(kWordTag, width);
  Words indexes = hn::Load(kWordTag, kPackingTables[width].first_indexes.data());
  Words shifts = hn::Load(kWordTag, kPackingTables[width].skipped_bit_counts.data());
  Words words = hn::Shr(PermuteWords(fields, indexes), shifts);
  shifts = hn::Sub(widths, shifts);
  HWY_UNROLL(3)
  for (int overlap = 0; overlap < 3; ++overlap) {
    indexes = hn::Add(indexes, hn::Set(kWordTag, 1));
    const Words shifted =
        hn::Shl(PermuteWords(fields, indexes), hn::And(shifts, hn::Set(kWordTag, 31)));
    words = hn::Or(words, hn::IfThenElseZero(hn::Lt(shifts, hn::Set(kWordTag, 32)), shifted));
    shifts = hn::Add(shifts, widths);
  }
  StoreWords(words, payload + first * width / 8);
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
