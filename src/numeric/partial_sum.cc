#include "numeric/partial_sum.h"

#include <optional>

#include "numeric/tile_exceptions.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/partial_sum.cc"
#include <hwy/foreach_target.h>

#include "numeric/tile_packing-inl.h"

// One pass over the inputs decodes, adds and encodes a tile at a time. The exponents of a block's
// inputs give it a unit in which their sum fits 31 bits, so the additions are of integers, and are
// exact if no input has a lower bit. TileExceptions handles the other blocks.
// NOLINTBEGIN(cppcoreguidelines-pro-type-member-init): only written values are read.
HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

constexpr std::size_t kTermTileBytes = std::size_t{2} * kTileSize;
constexpr std::size_t kRowPairBytes = std::size_t{4} * kTileBlockCount;
// A block with a higher top exponent, as with a NaN or an infinity, has only exceptions. So the top
// exponent of a sum fits a byte.
constexpr int kMaxInputTop = 255 - std::bit_width(kMaxTopK - 1U);
constexpr int kAboveAllExponents = 300;
constexpr std::ptrdiff_t kPrefetchBytes = 1536;
constexpr TileIntegers kZeroTile{};

// The result is any integer if a value is out of range. Highway's ConvertTo saturates instead,
// which takes three more instructions.
HWY_INLINE Ints TruncateToInts(Floats values) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return Ints{_mm512_cvttps_epi32(values.raw)};
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  return Ints{_mm256_cvttps_epi32(values.raw)};
#else
  return hn::ConvertTo(kIntTag, values);
#endif
}

HWY_INLINE Floats MakePowersOfTwo(Ints exponents) {
  return ToFloats(hn::ShiftLeft<kFloatMantissaBits>(exponents));
}

// Returns the index of the highest set bit. Clearing the next bit prevents a carry from rounding.
HWY_INLINE Ints FindHighestBits(Ints values) {
  const Floats floats = hn::ConvertTo(kFloatTag, hn::AndNot(hn::ShiftRight<1>(values), values));
  return hn::Sub(hn::ShiftRight<kFloatMantissaBits>(ToInts(floats)), SetInts(kFloatExponentBias));
}

// Returns the largest value in all lanes.
HWY_INLINE Ints FindMaximum(const BlockValues& values) {
  Ints largest = LoadBlocks(values, 0);
  for (int first = GetLaneCount(); first < kTileBlockCount; first += GetLaneCount()) {
    largest = hn::Max(largest, LoadBlocks(values, first));
  }
  return hn::MaxOfLanes(kIntTag, largest);
}

// Calls `copy(offset in a full tile, offset in the last tile, size)` for the BF16 elements of the
// latter.
template <typename Copier>
HWY_INLINE void VisitTailElements(int element_count, Copier copy) {
  int index = 0;
  for (; index + kBlockSize <= element_count; index += kBlockSize) {
#pragma GCC unroll 8
    for (int row = 0; row < kBlockSize; row += 2) {
      copy(2 * GetElementIndex(row, index / kBlockSize), 2 * (index + row), 4);
    }
  }
  for (; index < element_count; ++index) {
    copy(2 * GetElementIndex(index % kBlockSize, index / kBlockSize), 2 * index, 2);
  }
}

// The exponents of the blocks' values, over all inputs so far.
struct BlockRanges {
  HWY_INLINE void Include(Ints top_exponents, Ints lowest_exponents, int first) {
    StoreBlocks(hn::Max(LoadBlocks(tops, first), top_exponents), tops, first);
    StoreBlocks(hn::Min(LoadBlocks(lowest, first), lowest_exponents), lowest, first);
  }

  BlockValues tops;    // All values are in [-2^top, 2^top), without the bias.
  BlockValues lowest;  // No value has a set bit below it.
};

// Reads one input, a tile at a time.
class TileReader {
 public:
  void Start(const PartialSumView& input, int hidden_size) {
    Require<CorruptData>(!input.is_single_term || std::ssize(input.bytes) == 2L * hidden_size,
                         "term has {} bytes; expected 2 * hidden_size={}", input.bytes.size(),
                         hidden_size);
    Require<CorruptData>(!input.bytes.empty(), "partial sum has 0 bytes");
    is_term_ = input.is_single_term;
    next_ = input.bytes.data();
    end_ = std::to_address(input.bytes.end());
  }

  // Advances to the next tile, and returns the mask of its blocks with exceptions.
  HWY_INLINE unsigned ReadTile(int element_count, BlockRanges& ranges) {
    // Inputs that have waited for the others are seldom in the cache.
#pragma GCC unroll 10
    for (int line = 0; line < 10; ++line) __builtin_prefetch(next_ + kPrefetchBytes + 64L * line);
    if (!is_term_) return ReadEncodedTile(element_count, ranges);
    ReadTermTile(element_count, ranges);
    return 0;
  }

  // Sets `sums` to `previous` plus the tile, in multiples of the units.
  HWY_INLINE void AddTile(Ints unit_exponents, const TileIntegers& previous, TileIntegers& sums,
                          int first) const {
    const std::int32_t* addends = previous[0].data() + first;
    // Without this, g++ 12 computes the 16 rows' addresses ahead, and spills them.
    asm("" : "+r"(addends));
    const auto add_row = [&](int row, Ints integers) HWY_ATTR __attribute__((always_inline)) {
      const Words row_addends = ToWords(hn::Load(kIntTag, addends + row * kTileBlockCount));
      StoreBlocks(ToInts(hn::Add(row_addends, ToWords(integers))), sums[row], first);
    };
    if (is_term_) {
      const Floats scales =
          MakePowersOfTwo(hn::Sub(SetInts(2 * kFloatExponentBias), unit_exponents));
      const std::uint8_t* address = layout_.fields + std::ptrdiff_t{4} * first;
#pragma GCC unroll 8
      for (int row = 0; row < kBlockSize; row += 2, address += kRowPairBytes) {
        const Words pairs = LoadWords(address);
        add_row(row, TruncateToInts(hn::Mul(GetEvenValues(pairs), scales)));
        add_row(row + 1, TruncateToInts(hn::Mul(GetOddValues(pairs), scales)));
      }
      return;
    }
    const Ints shifts = ToInts(
        hn::Min(ToWords(hn::Add(hn::Sub(unit_exponents, LoadBlocks(tops_, first)), SetInts(31))),
                SetWords(31)));
    UnpackFields(
        layout_, LoadBlocks(widths_, first),
        first, [&](int row, Ints integers) HWY_ATTR __attribute__((always_inline)) {
          add_row(row, hn::Shr(integers, shifts));
        });
  }

  HWY_NOINLINE void AddTile(TileExceptions& exceptions) const {
    if (is_term_) return exceptions.AddTerm(layout_.fields);
    TileIntegers integers;
    for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
      UnpackFields(layout_, LoadBlocks(widths_, first), first, [&](int row, Ints values) HWY_ATTR {
        StoreBlocks(values, integers[row], first);
      });
    }
    exceptions.AddSum(integers, tops_, {exceptions_begin_, exceptions_end_});
  }

  void RequireEnd() const {
    Require<CorruptData>(next_ == end_, "partial sum has {} bytes after its last tile",
                         end_ - next_);
  }

 private:
  HWY_INLINE void ReadTermTile(int element_count, BlockRanges& ranges) {
    layout_.fields = std::exchange(next_, next_ + std::ptrdiff_t{2} * element_count);
    if (element_count < kTileSize) [[unlikely]] {
      const std::uint8_t* tail = std::exchange(layout_.fields, padded_.data());
      std::fill_n(padded_.begin(), kTermTileBytes, 0);
      VisitTailElements(element_count, [&](int full_offset, int tail_offset, std::size_t size) {
        std::memcpy(&padded_[full_offset], tail + tail_offset, size);
      });
    }
    for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
      const std::uint8_t* address = layout_.fields + std::ptrdiff_t{4} * first;
      Words largest = hn::Zero(kWordTag);
      Words negated_smallest = largest;  // Modulo 2^16, so that zeros do not count.
#pragma GCC unroll 8
      for (int row = 0; row < kBlockSize; row += 2, address += kRowPairBytes) {
        const Words magnitudes = hn::And(LoadWords(address), SetWords(0x7FFF7FFF));
        largest = MaxHalves(largest, magnitudes);
        negated_smallest = MaxHalves(negated_smallest, NegateHalves(magnitudes));
      }
      const auto merge_halves = [](Words words)
                                    HWY_ATTR { return MaxHalves(words, hn::ShiftLeft<16>(words)); };
      // One less than the smallest magnitude, which keeps a block of zeros above all exponents.
      const Words smallest = hn::Not(merge_halves(negated_smallest));
      ranges.Include(
          hn::Add(ToInts(hn::ShiftRight<kFloatMantissaBits>(merge_halves(largest))), SetInts(1)),
          hn::Sub(ToInts(hn::ShiftRight<kFloatMantissaBits>(smallest)), SetInts(kBf16MantissaBits)),
          first);
    }
  }

  HWY_INLINE unsigned ReadEncodedTile(int element_count, BlockRanges& ranges) {
    unsigned exception_blocks = 0;
    exceptions_begin_ = next_;
    if (next_ != end_ && *next_ == kExceptionMarker) [[unlikely]] {
      ByteView remainder(next_, end_);
      exception_blocks = TileExceptions::SkipEncoded(remainder, element_count);
      next_ = remainder.data();
    }
    exceptions_end_ = next_;
    const int block_count = CountBlocks(element_count);
    if (end_ - next_ <= block_count || *next_ < kMinTileTop) [[unlikely]]
      ThrowInvalidTile();
    const Ints tile_top = SetInts(*next_);
    const std::uint8_t* headers = next_ + 1;
    if (block_count < kTileBlockCount) [[unlikely]]
      headers = CopyWithPadding({headers, headers + block_count});
    for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
      const Ints bits = hn::PromoteTo(kIntTag, hn::LoadU(kByteTag, headers + first));
      const Ints widths = hn::And(bits, SetInts(kMaxWidth));
      const auto is_zero = hn::Eq(widths, hn::Zero(kIntTag));
      const Ints tops =
          hn::IfThenZeroElse(is_zero, hn::Sub(tile_top, hn::ShiftRight<kFieldCount>(bits)));
      StoreBlocks(widths, widths_, first);
      StoreBlocks(tops, tops_, first);
      ranges.Include(tops,
                     hn::IfThenElse(is_zero, SetInts(kAboveAllExponents),
                                    hn::Add(hn::Sub(tops, widths), SetInts(1))),
                     first);
    }
    const std::uint8_t* fields = next_ + 1 + block_count;
    const std::size_t size = layout_.SetWidths(widths_);
    layout_.fields = fields;
    if (static_cast<std::size_t>(end_ - fields) < size + kOverrunBytes) [[unlikely]] {
      if (static_cast<std::size_t>(end_ - fields) < size) ThrowInvalidTile();
      layout_.fields = CopyWithPadding({fields, size});
    }
    next_ = fields + size;
    return exception_blocks;
  }

  const std::uint8_t* CopyWithPadding(ByteView bytes) {
    std::fill_n(CopyBytes(bytes, padded_.data()), kOverrunBytes, 0);
    return padded_.data();
  }

  [[noreturn]] HWY_NOINLINE void ThrowInvalidTile() const {
    throw CorruptData(fmt::format(
        "partial sum has a truncated or invalid tile {} bytes before its end", end_ - next_));
  }

  BlockValues widths_;
  BlockValues tops_;
  TileLayout layout_;  // For a term, `fields` is its BF16 tile.
  bool is_term_;
  const std::uint8_t* next_;
  const std::uint8_t* end_;
  const std::uint8_t* exceptions_begin_;
  const std::uint8_t* exceptions_end_;
  alignas(64) std::array<std::uint8_t, kMaxFieldBytes + kOverrunBytes> padded_;
};

struct TileSum {
  TileIntegers integers;  // In [-2^30, 2^30), except in the cells of exceptions.
  BlockValues unit_exponents;
  BlockValues min_exponents;  // A value with a lower set bit is an exception.
  unsigned checked_blocks;    // The mask of the blocks that may have an exception.
};

HWY_NOINLINE void AddNextTiles(std::span<TileReader> readers, int element_count, TileSum& sum) {
  BlockRanges ranges;
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    StoreBlocks(hn::Zero(kIntTag), ranges.tops, first);
    StoreBlocks(SetInts(kAboveAllExponents), ranges.lowest, first);
  }
  unsigned checked_blocks = 0;
  for (TileReader& reader : readers) checked_blocks |= reader.ReadTile(element_count, ranges);

  const Ints carry_bit_count = SetInts(static_cast<int>(std::bit_width(readers.size() - 1)));
  BlockValues tops;
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const Ints input_tops = LoadBlocks(ranges.tops, first);
    StoreBlocks(hn::IfThenZeroElse(hn::Gt(input_tops, SetInts(kMaxInputTop)),
                                   hn::Add(input_tops, carry_bit_count)),
                tops, first);
  }
  // A header cannot state a lower top exponent.
  const Ints min_top =
      hn::Sub(hn::Max(FindMaximum(tops), SetInts(kMinTileTop)), SetInts(kMaxTopOffset));
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const Ints units = hn::Sub(hn::Max(LoadBlocks(tops, first), min_top), SetInts(kMaxWidth - 1));
    const Ints minimums =
        hn::IfThenElse(hn::Gt(LoadBlocks(ranges.tops, first), SetInts(kMaxInputTop)),
                       SetInts(kAboveAllExponents), units);
    StoreBlocks(units, sum.unit_exponents, first);
    StoreBlocks(minimums, sum.min_exponents, first);
    checked_blocks |= GetMaskBits(hn::Lt(LoadBlocks(ranges.lowest, first), minimums)) << first;
    const TileIntegers* previous = &kZeroTile;
    for (const TileReader& reader : readers) {
      reader.AddTile(units, *std::exchange(previous, &sum.integers), sum.integers, first);
    }
  }
  sum.checked_blocks = checked_blocks;
}

HWY_NOINLINE TileExceptions FindExceptions(std::span<const TileReader> readers,
                                           const TileSum& sum) {
  TileExceptions exceptions(sum.checked_blocks, sum.min_exponents);
  for (const TileReader& reader : readers) reader.AddTile(exceptions);
  return exceptions;
}

// Returns the end of the encoding.
HWY_NOINLINE std::uint8_t* EncodeTile(const TileSum& sum, int block_count, std::uint8_t* output) {
  BlockValues tops;
  BlockValues lowest;
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    // The bits that differ from their lower neighbor span the significant bits and the sign.
    Ints changes = hn::Zero(kIntTag);
#pragma GCC unroll 16
    for (const BlockValues& row : sum.integers) {
      const Ints integers = LoadBlocks(row, first);
      changes = hn::Or(changes, hn::Xor(integers, hn::Add(integers, integers)));
    }
    const Ints units = LoadBlocks(sum.unit_exponents, first);
    StoreBlocks(hn::IfThenZeroElse(hn::Eq(changes, hn::Zero(kIntTag)),
                                   hn::Add(units, FindHighestBits(changes))),
                tops, first);
    StoreBlocks(hn::Add(units, FindHighestBits(hn::And(changes, hn::Neg(changes)))), lowest, first);
  }
  const Ints tile_top = hn::Max(FindMaximum(tops), SetInts(kMinTileTop));
  *output++ = hn::GetLane(tile_top);
  BlockValues shifts;
  BlockValues widths;
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const auto is_zero = hn::Eq(LoadBlocks(tops, first), hn::Zero(kIntTag));
    const Ints top = hn::Max(LoadBlocks(tops, first), hn::Sub(tile_top, SetInts(kMaxTopOffset)));
    const Ints width =
        hn::IfThenZeroElse(is_zero, hn::Add(hn::Sub(top, LoadBlocks(lowest, first)), SetInts(1)));
    const Ints shift = hn::Add(hn::Sub(LoadBlocks(sum.unit_exponents, first), top), SetInts(31));
    StoreBlocks(width, widths, first);
    StoreBlocks(hn::IfThenZeroElse(is_zero, shift), shifts, first);
    const Ints headers = hn::Or(hn::ShiftLeft<kFieldCount>(hn::Sub(tile_top, top)), width);
    hn::StoreU(hn::TruncateTo(kByteTag, ToWords(headers)), kByteTag, output + first);
  }
  return PackFields(sum.integers, shifts, widths, output + block_count);
}

// Returns words whose upper halves are the rounded products.
HWY_INLINE Words RoundIntegers(Ints integers, Floats units) {
  // A large integer keeps 24 bits, the last of which is set if any lower one was. So its conversion
  // is exact, and it is rounded only once.
  const Ints low_mask = SetInts(0x3F);
  const Ints shortened =
      hn::AndNot(low_mask, hn::Or(integers, hn::Add(hn::And(integers, low_mask), low_mask)));
  const auto is_large = hn::Gt(hn::Abs(integers), SetInts(1 << 24));
  return RoundToUpperHalves(
      hn::Mul(hn::ConvertTo(kFloatTag, hn::IfThenElse(is_large, shortened, integers)), units));
}

HWY_NOINLINE void RoundTile(const TileSum& sum, std::uint8_t* full_tile) {
  for (int first = 0; first < kTileBlockCount; first += GetLaneCount()) {
    const Floats units = MakePowersOfTwo(LoadBlocks(sum.unit_exponents, first));
    std::uint8_t* address = full_tile + std::ptrdiff_t{4} * first;
#pragma GCC unroll 2
    for (int row = 0; row < kBlockSize; row += 2, address += kRowPairBytes) {
      StoreWords(PairUpperHalves<16>(RoundIntegers(LoadBlocks(sum.integers[row + 1], first), units),
                                     RoundIntegers(LoadBlocks(sum.integers[row], first), units)),
                 address);
    }
  }
}

// Calls `write(readers, sum, element_count)` for each tile.
template <typename Writer>
HWY_INLINE void AddRows(std::span<const PartialSumView> inputs, int hidden_size, Writer write) {
  HULMESH_CHECK(!inputs.empty() && inputs.size() <= kMaxTopK, "input_count={}", inputs.size());
  std::array<TileReader, kMaxTopK> storage;
  const std::span readers(storage.data(), inputs.size());
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    readers[index].Start(inputs[index], hidden_size);
  }
  TileSum sum;
  for (int remaining_count = hidden_size; remaining_count > 0; remaining_count -= kTileSize) {
    const int element_count = std::min(remaining_count, kTileSize);
    AddNextTiles(readers, element_count, sum);
    write(readers, sum, element_count);
  }
  for (const TileReader& reader : readers) reader.RequireEnd();
}

std::size_t MergePartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                             std::uint8_t* output) {
  std::uint8_t* end = output;
  AddRows(inputs, hidden_size, [&](auto readers, TileSum& sum, int element_count) {
    if (sum.checked_blocks != 0)
      end = FindExceptions(readers, sum).Encode(sum.integers, element_count, end);
    end = EncodeTile(sum, CountBlocks(element_count), end);
  });
  return end - output;
}

void RoundPartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                      std::uint8_t* result) {
  AddRows(inputs, hidden_size, [&](auto readers, const TileSum& sum, int element_count) {
    std::array<std::uint8_t, kTermTileBytes> padded;
    std::uint8_t* full_tile = element_count == kTileSize ? result : padded.data();
    RoundTile(sum, full_tile);
    if (sum.checked_blocks != 0) FindExceptions(readers, sum).Round(full_tile);
    if (element_count < kTileSize) {
      VisitTailElements(element_count, [&](int full_offset, int tail_offset, std::size_t size) {
        std::memcpy(result + tail_offset, &padded[full_offset], size);
      });
    }
    result += std::ptrdiff_t{2} * element_count;
  });
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
// NOLINTEND(cppcoreguidelines-pro-type-member-init)

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(MergePartialSums);
HWY_EXPORT(RoundPartialSums);

std::size_t GetMaxPartialSumBytes(int hidden_size) {
  const std::size_t tile_count = (hidden_size + kTileSize - 1) / kTileSize;
  return tile_count * (1 + kTileBlockCount + kMaxFieldBytes +
                       (2 + ExactValue::kMaxEncodedBytes) * kTileSize) +
         kOverrunBytes;
}

std::size_t MergePartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                             std::uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(MergePartialSums)(inputs, hidden_size, output);
}

void RoundPartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                      std::uint8_t* result) {
  if (inputs.empty()) {
    std::fill_n(result, 2 * hidden_size, 0);
    return;
  }
  HWY_DYNAMIC_DISPATCH(RoundPartialSums)(inputs, hidden_size, result);
}

double EstimatePartialSumBytes(int term_count, int hidden_size) {
  if (term_count <= 1) return 2.0 * hidden_size;
  // A fit to measured sizes, with router weights that are log-normal with sigma 0.5.
  const double doublings = std::log2(term_count / 2.0);
  const double bits_per_element = 16.36 + doublings * (1.9 - 0.067 * doublings);
  return 1 + bits_per_element * kBlockSize * CountBlocks(hidden_size) / 8;
}

}  // namespace hulmesh
#endif
