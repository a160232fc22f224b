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

// UnpackIntegers and PackIntegers handle one vector of a block's integers, from index `first`. They
// take the tables of a width of at least kMinWidth and may access kPayloadAccessBytes of `payload`.
// A vector of 8 or 16 integers starts on a byte boundary and is permuted in registers; narrower
// vectors go through memory.
HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {

using LaneTable = std::array<std::uint32_t, kMaxLaneCount>;

// Moves one source word into each lane: which word, by how many bits, and which bits to keep.
struct WordMove {
  LaneTable indexes;
  LaneTable shifts;
  LaneTable masks;
};

struct alignas(64) WidthTables {
  // Per packed word, its integers. The first is shifted right and the others left.
  std::array<WordMove, 4> pack;
  // Per integer, the word with its last bit, shifted left, and the word below, shifted right. They
  // align that last bit with bit 31.
  WordMove unpack_upper;
  WordMove unpack_lower;
  LaneTable sign_shifts;  // 32 - width.
  int width;
};

// For vectors of 8 lanes, the indexes beyond the vector affect only bytes after its integers.
constexpr WidthTables MakeWidthTables(unsigned width) {
  WidthTables tables{.width = static_cast<int>(width)};
  tables.sign_shifts.fill(32 - width);
  for (unsigned lane = 0; lane < kMaxLaneCount; ++lane) {
    const unsigned first_index = 32 * lane / width;
    const unsigned skipped_bit_count = 32 * lane % width;
    for (unsigned overlap = 0; overlap < tables.pack.size(); ++overlap) {
      const unsigned shift = overlap == 0 ? skipped_bit_count : overlap * width - skipped_bit_count;
      if (shift >= 32) break;
      tables.pack[overlap].indexes[lane] = (first_index + overlap) % hn::MaxLanes(kWordTag);
      tables.pack[overlap].shifts[lane] = shift;
      tables.pack[overlap].masks[lane] = ~0U << shift;
    }
    const unsigned last_bit = (lane + 1) * width - 1;
    tables.unpack_upper.indexes[lane] = last_bit / 32;
    tables.unpack_upper.shifts[lane] = 31 - last_bit % 32;
    tables.unpack_lower.indexes[lane] = lane * width / 32;
    tables.unpack_lower.shifts[lane] = (last_bit + 1) % 32;
    tables.unpack_lower.masks[lane] = ~(~0U << tables.unpack_upper.shifts[lane]);
  }
  return tables;
}

inline constexpr auto kWidthTables = [] {
  std::array<WidthTables, kMaxWidth + 1 - kMinWidth> tables{};
  for (int width = kMinWidth; width <= kMaxWidth; ++width) {
    tables[width - kMinWidth] = MakeWidthTables(width);
  }
  return tables;
}();

// What a header byte says about its block. Computing it took more instructions than the block's
// vectors (journal/sum-kernels.md).
struct BlockLayout {
  // Above any row exponent.
  static constexpr std::uint32_t kNoUnit = std::uint32_t{kNonFiniteExponent} << kFloatMantissaBits;

  [[nodiscard]] const WidthTables& GetTables() const {
    return *reinterpret_cast<const WidthTables*>(
        reinterpret_cast<const std::uint8_t*>(kWidthTables.data()) + table_offset);
  }

  // The row exponent minus the unit's, in the exponent field of a float32; kNoUnit for a width
  // below kMinWidth.
  std::uint32_t unit_offset = kNoUnit;
  std::uint16_t table_offset = 0;  // In bytes.
  std::uint16_t payload_bytes = 0;
};

inline constexpr auto kBlockLayouts = [] {
  std::array<BlockLayout, 256> layouts{};
  for (std::size_t byte = 0; byte < layouts.size(); ++byte) {
    const BlockHeader header = BlockHeader::Decode(byte);
    if (header.width < kMinWidth) continue;
    layouts[byte] = {static_cast<std::uint32_t>(-header.GetUnitExponent(0)) << kFloatMantissaBits,
                     static_cast<std::uint16_t>((header.width - kMinWidth) * sizeof(WidthTables)),
                     static_cast<std::uint16_t>(header.GetPayloadBytes())};
  }
  return layouts;
}();

HWY_INLINE Words LoadTable(const LaneTable& table) { return hn::Load(kWordTag, table.data()); }

HWY_INLINE Words PermuteWords(Words words, const WordMove& move) {
  return hn::TableLookupLanes(words, hn::IndicesFromVec(kWordTag, LoadTable(move.indexes)));
}

HWY_INLINE Words MoveLeft(Words words, const WordMove& move) {
  return hn::Shl(PermuteWords(words, move), LoadTable(move.shifts));
}

HWY_INLINE Words MoveRight(Words words, const WordMove& move) {
  return hn::Shr(PermuteWords(words, move), LoadTable(move.shifts));
}

HWY_INLINE Words SelectBits(const LaneTable& masks, Words if_set, Words if_clear) {
  return hn::Xor(if_clear, hn::And(LoadTable(masks), hn::Xor(if_set, if_clear)));
}

HWY_INLINE Ints UnpackIntegers(const std::uint8_t* payload, const WidthTables& tables, int first) {
  const int width = tables.width;
  if (GetLaneCount() < 8) {
    alignas(64) std::array<std::int32_t, kMaxLaneCount> integers;
    for (int lane = 0; lane < GetLaneCount(); ++lane) {
      integers[lane] = ReadPackedInteger(payload, width, first + lane);
    }
    return hn::Load(kIntTag, integers.data());
  }
  const Words words = LoadWords(payload + first * width / 8);
  const Words aligned =
      hn::OrAnd(MoveLeft(words, tables.unpack_upper), MoveRight(words, tables.unpack_lower),
                LoadTable(tables.unpack_lower.masks));
  return hn::Shr(hn::BitCast(kIntTag, aligned),
                 hn::BitCast(kIntTag, LoadTable(tables.sign_shifts)));
}

// Requires calls in ascending order of `first`.
HWY_INLINE void PackIntegers(Ints integers, const WidthTables& tables, int first,
                             std::uint8_t* payload) {
  const int width = tables.width;
  const Words fields = hn::BitCast(kWordTag, integers);
  if (GetLaneCount() < 8) {
    alignas(64) LaneTable lanes;
    hn::Store(fields, kWordTag, lanes.data());
    for (int lane = 0; lane < GetLaneCount(); ++lane) {
      const int first_bit = (first + lane) * width;
      std::uint8_t* address = payload + first_bit / 8;
      std::uint64_t bits = std::uint64_t{lanes[lane] & ~(~0U << width)} << (first_bit % 8);
      if (first_bit % 8 != 0) bits |= *address;
      std::memcpy(address, &bits, 5);
    }
    return;
  }
  // Each integer overwrites the sign extension of the previous one.
  const std::array<WordMove, 4>& moves = tables.pack;
  Words words = MoveRight(fields, moves[0]);
  words = SelectBits(moves[1].masks, MoveLeft(fields, moves[1]), words);
  words = SelectBits(moves[2].masks, MoveLeft(fields, moves[2]), words);
  words = SelectBits(moves[3].masks, MoveLeft(fields, moves[3]), words);
  StoreWords(words, payload + first * width / 8);
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
