// Highway compiles this header once per SIMD target, so it has a per-target include guard.
#if defined(HULMESH_TILE_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HULMESH_TILE_PACKING_INL_H
#undef HULMESH_TILE_PACKING_INL_H
#else
#define HULMESH_TILE_PACKING_INL_H
#endif

#include <tuple>
#include <utility>

#include "numeric/bf16_ops-inl.h"
#include "numeric/sum_format.h"

// Converts between the integers of a tile, with their sign in bit 31, and its fields. Each function
// with the parameter `first` handles one vector of blocks from that index.
//
// The 16 rows of 32-bit items become 8 rows with their upper halves, which are the field of 16
// bits, and 8 with the lower halves. A block continues with the lower halves if it has that field,
// and otherwise with the upper ones. The same follows for 8, 4 and 2 bits. A row of a field is
// stored as one 32-bit word for each block that has the field, and the field of 1 bit as 16-bit
// words.
HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {

using BlockMask = hn::Mask<decltype(kWordTag)>;

HWY_INLINE Ints LoadBlocks(const BlockValues& values, int first) {
  return hn::Load(kIntTag, values.data() + first);
}

HWY_INLINE void StoreBlocks(Ints integers, BlockValues& values, int first) {
  hn::Store(integers, kIntTag, values.data() + first);
}

template <typename Mask>
HWY_INLINE unsigned GetMaskBits(Mask mask) {
  std::array<std::uint8_t, 8> bytes{};
  hn::StoreMaskBits(kIntTag, hn::RebindMask(kIntTag, mask), bytes.data());
  return GetLaneCount() <= 8 ? bytes[0] : LoadUnaligned<std::uint16_t>(bytes.data());
}

enum class LaneMove : std::uint8_t { kCompress, kExpand };

// Returns the permutation that moves the lanes that are set in `mask` to the lowest lanes, or back.
// Highway 1.0.3 has no Expand, and with AVX2 its Compress copies a table to the stack.
template <LaneMove kMove>
HWY_INLINE Ints MakePermutation(unsigned mask) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  const auto lanes = hn::Iota(kIntTag, 0).raw;
  return Ints{kMove == LaneMove::kCompress ? _mm512_maskz_compress_epi32(mask, lanes)
                                           : _mm512_maskz_expand_epi32(mask, lanes)};
#else
  static constexpr auto kPermutations = [] {
    std::array<std::array<std::uint8_t, 8>, 256> permutations{};
    for (unsigned bits = 0; bits < permutations.size(); ++bits) {
      for (std::uint8_t lane = 0, count = 0; lane < 8; ++lane) {
        if ((bits >> lane & 1) == 0) continue;
        if (kMove == LaneMove::kCompress) permutations[bits][count] = lane;
        if (kMove == LaneMove::kExpand) permutations[bits][lane] = count;
        ++count;
      }
    }
    return permutations;
  }();
  return hn::PromoteTo(kIntTag, hn::LoadU(kByteTag, kPermutations[mask & 0xFF].data()));
#endif
}

HWY_INLINE Words PermuteWords(Words words, Ints permutation) {
  return hn::TableLookupLanes(words, hn::IndicesFromVec(kWordTag, permutation));
}

// TestBit needs two constants, each of which g++ 12 builds in three instructions at each use.
template <int kBits>
HWY_INLINE BlockMask HasField(Ints widths) {
  const Ints signs = hn::ShiftLeft<std::countl_zero(unsigned{kBits})>(widths);
  return hn::RebindMask(kWordTag, hn::Lt(signs, hn::Zero(kIntTag)));
}

// Selects the upper half of each item of 2 * kBits from `upper`, and the lower half from `lower`.
template <int kBits>
HWY_INLINE Words SelectHalves(Words upper, Words lower) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kBits >= 8) {
    const hn::Repartition<hwy::UnsignedFromSize<kBits / 8>, decltype(kWordTag)> tag;
    return ToWords(hn::OddEven(hn::BitCast(tag, upper), hn::BitCast(tag, lower)));
  }
#endif
  const Words lower_mask = SetWords(~0U / ((1U << kBits) + 1));
  return hn::OrAnd(hn::AndNot(lower_mask, upper), lower_mask, lower);
}

// The two rows that hold the upper, and the lower, halves of the items of `left` and `right`. The
// same two functions restore `left` and `right` from those rows.
template <int kBits>
HWY_INLINE Words PairUpperHalves(Words left, Words right) {
  return SelectHalves<kBits>(left, hn::ShiftRight<kBits>(right));
}
template <int kBits>
HWY_INLINE Words PairLowerHalves(Words left, Words right) {
  return SelectHalves<kBits>(hn::ShiftLeft<kBits>(left), right);
}

// Returns row `index` of the items of kBits. Writes the wider fields of its integers to `fields`,
// where the field of n bits starts at row n / 2.
template <int kBits>
HWY_INLINE Words SplitItems(const TileIntegers& integers, Words shifts, Ints widths, int index,
                            TileIntegers& fields, int first) {
  if constexpr (kBits == 32) {
    return hn::Shl(ToWords(LoadBlocks(integers[index], first)), shifts);
  } else {
    const Words left = SplitItems<2 * kBits>(integers, shifts, widths, 2 * index, fields, first);
    const Words right =
        SplitItems<2 * kBits>(integers, shifts, widths, 2 * index + 1, fields, first);
    const Words upper = PairUpperHalves<kBits>(left, right);
    StoreBlocks(ToInts(upper), fields[kBits / 2 + index], first);
    return hn::IfThenElse(HasField<kBits>(widths), PairLowerHalves<kBits>(left, right), upper);
  }
}

// Returns the end of the field.
template <int kBits>
HWY_INLINE std::uint8_t* StoreField(const TileIntegers& fields, const BlockValues& widths,
                                    std::uint8_t* output) {
  BlockValues permutations;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::array<std::size_t, kTileBlockCount> block_counts;
#pragma GCC unroll 2
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const unsigned mask = GetMaskBits(HasField<kBits>(LoadBlocks(widths, first)));
    StoreBlocks(MakePermutation<LaneMove::kCompress>(mask), permutations, first);
    block_counts[first] = std::popcount(mask);
  }
#pragma GCC unroll 8
  for (int row = kBits / 2; row < kBits; ++row) {
#pragma GCC unroll 2
    for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
      const Words words =
          PermuteWords(ToWords(LoadBlocks(fields[row], first)), LoadBlocks(permutations, first));
      if constexpr (kBits == 1) {
        hn::StoreU(hn::TruncateTo(kHalfWordTag, words), kHalfWordTag,
                   reinterpret_cast<std::uint16_t*>(output));
      } else {
        StoreWords(words, output);
      }
      output += (kBits == 1 ? 2 : 4) * block_counts[first];
    }
  }
  if constexpr (kBits > 1) return StoreField<kBits / 2>(fields, widths, output);
  return output;
}

// Writes the upper `widths` bits of `integers << shifts`, and returns the end of the fields.
HWY_INLINE std::uint8_t* PackFields(const TileIntegers& integers, const BlockValues& shifts,
                                    const BlockValues& widths, std::uint8_t* output) {
  TileIntegers fields;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const Words bits = hn::And(SplitItems<2>(integers, ToWords(LoadBlocks(shifts, first)),
                                             LoadBlocks(widths, first), 0, fields, first),
                               SetWords(0xAAAAAAAA));
    StoreBlocks(ToInts(hn::Or(bits, hn::ShiftRight<17>(bits))), fields[0], first);
  }
  return StoreField<16>(fields, widths, output);
}

// Where the fields of an encoded tile are.
struct TileLayout {
  // Returns the size of the fields. The wider ones than kBits have `size`.
  template <int kBits = 16>
  HWY_INLINE std::size_t SetWidths(const BlockValues& block_widths, std::size_t size = 0) {
    unsigned mask = 0;
#pragma GCC unroll 2
    for (int first = 0; first < kTileBlockCount; first += GetLaneCount())
      mask |= GetMaskBits(HasField<kBits>(LoadBlocks(block_widths, first))) << first;
    block_masks[std::countr_zero(unsigned{kBits})] = mask;
    offsets[std::countr_zero(unsigned{kBits})] = size;
    size += std::size_t{kBlockSize / 8} * kBits * std::popcount(mask);
    if constexpr (kBits > 1) return SetWidths<kBits / 2>(block_widths, size);
    return size;
  }

  const std::uint8_t* fields;
  // By the logarithm of the field's bit count.
  std::array<unsigned, kFieldCount> block_masks;
  std::array<unsigned, kFieldCount> offsets;
};

// Loads the rows of one field, in order. A block without the field gets any word.
template <int kBits>
class FieldCursor {
 public:
  HWY_INLINE FieldCursor(const TileLayout& layout, int first)
      : address_(layout.fields + layout.offsets[kField] +
                 kWordBytes * std::popcount(layout.block_masks[kField] & ((1U << first) - 1))),
        row_bytes_(kWordBytes * std::popcount(layout.block_masks[kField])),
        mask_(layout.block_masks[kField] >> first) {}

  [[nodiscard]] HWY_INLINE Words LoadNextRow() {
    const std::uint8_t* address = std::exchange(address_, address_ + row_bytes_);
    const Words words =
        kBits == 1
            ? hn::PromoteTo(kWordTag, hn::LoadU(kHalfWordTag,
                                                reinterpret_cast<const std::uint16_t*>(address)))
            : LoadWords(address);
    return PermuteWords(words, MakePermutation<LaneMove::kExpand>(mask_));
  }

 private:
  static constexpr int kField = std::countr_zero(unsigned{kBits});
  static constexpr std::ptrdiff_t kWordBytes = kBits == 1 ? 2 : 4;

  const std::uint8_t* address_;
  std::ptrdiff_t row_bytes_;
  unsigned mask_;
};

using FieldCursors = std::tuple<FieldCursor<2>, FieldCursor<4>, FieldCursor<8>, FieldCursor<16>>;

// The inverse of SplitItems.
template <int kBits, typename Consumer>
HWY_INLINE void JoinItems(Words items, FieldCursors& cursors, Ints widths, int index,
                          const Consumer& consume) {
  if constexpr (kBits == 32) {
    consume(index, ToInts(items));
  } else {
    const BlockMask has_field = HasField<kBits>(widths);
    const Words upper =
        hn::IfThenElse(has_field, std::get<FieldCursor<kBits>>(cursors).LoadNextRow(), items);
    const Words lower = hn::IfThenElseZero(has_field, items);
    JoinItems<2 * kBits>(PairUpperHalves<kBits>(upper, lower), cursors, widths, 2 * index, consume);
    JoinItems<2 * kBits>(PairLowerHalves<kBits>(upper, lower), cursors, widths, 2 * index + 1,
                         consume);
  }
}

// Calls `consume(row, integers)` for each row.
template <typename Consumer>
HWY_INLINE void UnpackFields(const TileLayout& layout, Ints widths, int first,
                             const Consumer& consume) {
  FieldCursors cursors{{layout, first}, {layout, first}, {layout, first}, {layout, first}};
  const Words bits =
      hn::IfThenElseZero(HasField<1>(widths), FieldCursor<1>(layout, first).LoadNextRow());
  JoinItems<2>(hn::And(hn::Or(bits, hn::ShiftLeft<17>(bits)), SetWords(0xAAAAAAAA)), cursors,
               widths, 0, consume);
}

}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
