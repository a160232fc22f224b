#include "numeric/sum_kernels.h"

#include <algorithm>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/sum_kernels.cc"
#include <hwy/foreach_target.h>

#include "numeric/bf16_ops-inl.h"
#include "numeric/bit_packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

constexpr std::size_t kTermBlockBytes = std::size_t{2} * kBlockSize;
constexpr std::uint32_t kMagnitudeMask = 0x7FFFFFFF;

HWY_INLINE float* GetBlockValues(FloatRow& row, int block) {
  return row.values.data() + static_cast<std::ptrdiff_t>(block) * kBlockSize;
}

HWY_INLINE Floats MakePowerOfTwo(int exponent) {
  return hn::BitCast(kFloatTag, hn::Set(kIntTag, exponent << kFloatMantissaBits));
}

// Subtracting the operand of larger magnitude from a rounded sum is exact, so a sum is exact if and
// only if both subtractions restore the other operand. NaN and infinity fail the test too.
template <Accumulation kMode>
HWY_INLINE void AccumulateVector(Floats addends, float* values) {
  if constexpr (kMode == Accumulation::kAssign) {
    // Adding +0 converts -0 to +0.
    hn::Store(hn::Add(addends, hn::Zero(kFloatTag)), kFloatTag, values);
  } else {
    const Floats previous = hn::Load(kFloatTag, values);
    const Floats sums = hn::Add(previous, addends);
    const auto is_exact =
        hn::And(hn::Eq(hn::Sub(sums, previous), addends), hn::Eq(hn::Sub(sums, addends), previous));
    hn::Store(hn::IfThenElse(is_exact, sums, hn::NaN(kFloatTag)), kFloatTag, values);
  }
}

template <Accumulation kMode>
HWY_INLINE void AccumulateTermBlock(const std::uint8_t* term, float* values) {
  for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
    const auto bits = hn::LoadU(kBf16Tag, reinterpret_cast<const std::uint16_t*>(term) + first);
    const Words float_bits = hn::ShiftLeft<16>(hn::PromoteTo(kWordTag, bits));
    AccumulateVector<kMode>(hn::BitCast(kFloatTag, float_bits), values + first);
  }
}

template <Accumulation kMode>
void AccumulateTermInMode(const std::uint8_t* term, int hidden_size, FloatRow& row) {
  const int full_block_count = hidden_size / kBlockSize;
  for (int block = 0; block < full_block_count; ++block, term += kTermBlockBytes) {
    AccumulateTermBlock<kMode>(term, GetBlockValues(row, block));
  }
  if (hidden_size % kBlockSize == 0) return;
  std::array<std::uint8_t, kTermBlockBytes> padded{};
  std::copy_n(term, 2 * (hidden_size % kBlockSize), padded.begin());
  AccumulateTermBlock<kMode>(padded.data(), GetBlockValues(row, full_block_count));
}

void AccumulateTerm(Accumulation mode, const std::uint8_t* term, int hidden_size, FloatRow& row) {
  if (mode == Accumulation::kAssign) {
    AccumulateTermInMode<Accumulation::kAssign>(term, hidden_size, row);
  } else {
    AccumulateTermInMode<Accumulation::kAdd>(term, hidden_size, row);
  }
}

template <Accumulation kMode>
HWY_INLINE void AccumulateBlock(const std::uint8_t* payload, const BlockLayout& layout,
                                Words row_exponents, float* values) {
  const Floats units =
      hn::BitCast(kFloatTag, hn::Sub(row_exponents, hn::Set(kWordTag, layout.unit_offset)));
  for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
    const Ints integers = UnpackIntegers(payload, layout.GetTables(), first);
    AccumulateVector<kMode>(hn::Mul(hn::ConvertTo(kFloatTag, integers), units), values + first);
  }
}

[[noreturn]] HWY_NOINLINE void ThrowInvalidBlock(std::uint8_t header_byte, int row_exponent,
                                                 std::ptrdiff_t remaining_bytes) {
  const BlockHeader header = BlockHeader::Decode(header_byte);
  throw CorruptData(
      fmt::format("partial sum has an invalid block: width={} unit_exponent={} remaining_bytes={}",
                  header.width, header.GetUnitExponent(row_exponent), remaining_bytes));
}

template <Accumulation kMode>
ByteView AccumulateBlocksInMode(ByteView encoded, int hidden_size, FloatRow& row) {
  const int block_count = GetBlockCount(hidden_size);
  Require<CorruptData>(std::ssize(encoded) > block_count && encoded[0] < kNonFiniteExponent,
                       "partial sum of {} bytes has no valid header for hidden_size={}",
                       encoded.size(), hidden_size);
  const std::uint32_t row_exponent = std::uint32_t{encoded[0]} << kFloatMantissaBits;
  const Words row_exponents = hn::Set(kWordTag, row_exponent);
  const std::uint8_t* payload = encoded.data() + 1 + block_count;
  const std::uint8_t* const end = std::to_address(encoded.end());
  float* values = row.values.data();
  for (const std::uint8_t header : encoded.subspan(1, block_count)) {
    const BlockLayout& layout = kBlockLayouts[header];
    const bool has_unit = layout.unit_offset < row_exponent;
    if (has_unit && end - payload >= std::ptrdiff_t{kPayloadAccessBytes}) [[likely]] {
      AccumulateBlock<kMode>(payload, layout, row_exponents, values);
    } else if (has_unit && end - payload >= layout.payload_bytes) {
      std::array<std::uint8_t, kPayloadAccessBytes> padded{};
      CopyBytes({payload, end}, padded.data());
      AccumulateBlock<kMode>(padded.data(), layout, row_exponents, values);
    } else if (BlockHeader::Decode(header).width != 0) {
      ThrowInvalidBlock(header, encoded[0], end - payload);
    } else if (kMode == Accumulation::kAssign) {
      std::fill_n(values, kBlockSize, 0.0F);
    }
    payload += layout.payload_bytes;
    values += kBlockSize;
  }
  return {payload, end};
}

ByteView AccumulateBlocks(Accumulation mode, ByteView encoded, int hidden_size, FloatRow& row) {
  return mode == Accumulation::kAssign
             ? AccumulateBlocksInMode<Accumulation::kAssign>(encoded, hidden_size, row)
             : AccumulateBlocksInMode<Accumulation::kAdd>(encoded, hidden_size, row);
}

// Returns the float bits of the lowest set bit of each value, or 0 for 0. For a power of two, the
// result may be lower by up to half, which costs at most one bit of width.
HWY_INLINE Words GetLowestBits(Words magnitudes) {
  const Words cleared = hn::And(magnitudes, hn::Sub(magnitudes, hn::Set(kWordTag, 1)));
  return hn::BitCast(kWordTag,
                     hn::Sub(hn::BitCast(kFloatTag, magnitudes), hn::BitCast(kFloatTag, cleared)));
}

HWY_INLINE Words LoadMagnitudes(const float* values) {
  return hn::And(hn::BitCast(kWordTag, hn::Load(kFloatTag, values)),
                 hn::Set(kWordTag, kMagnitudeMask));
}

// Sets the values that are not finite or have a bit below `min_exponent` to 0; returns their mask.
HWY_NOINLINE std::uint16_t RemoveExceptions(float* values, int min_exponent) {
  unsigned exception_mask = 0;
  for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
    const Floats floats = hn::Load(kFloatTag, values + first);
    const Floats lowest_bits =
        hn::BitCast(kFloatTag, GetLowestBits(LoadMagnitudes(values + first)));
    const auto is_exception = hn::Or(hn::Not(hn::IsFinite(floats)),
                                     hn::And(hn::Gt(lowest_bits, hn::Zero(kFloatTag)),
                                             hn::Lt(lowest_bits, MakePowerOfTwo(min_exponent))));
    hn::Store(hn::IfThenZeroElse(is_exception, floats), kFloatTag, values + first);
    std::array<std::uint8_t, 8> mask_bytes{};
    hn::StoreMaskBits(kFloatTag, is_exception, mask_bytes.data());
    exception_mask |= unsigned{LoadUnaligned<std::uint16_t>(mask_bytes.data())} << first;
  }
  return static_cast<std::uint16_t>(exception_mask);
}

// A range word describes a set of values. Its upper half is that of the largest magnitude, and its
// lower half is the upper half of the negated lowest set bit. So the range of a union is the
// maximum of each half, and the range of zeros is 0.
constexpr int GetHighestExponent(std::uint32_t range) {
  return static_cast<int>(range >> kFloatMantissaBits);
}

// Returns the ranges of adjacent pairs of lanes: those of `first`, then those of `second`.
HWY_INLINE Words MergeAdjacentRanges(Words first, Words second) {
#if HWY_TARGET == HWY_SCALAR
  const Words lower_half = hn::Set(kWordTag, 0xFFFF);
  return hn::Or(hn::AndNot(lower_half, hn::Max(first, second)),
                hn::Max(hn::And(first, lower_half), hn::And(second, lower_half)));
#else
  const hn::Repartition<std::uint16_t, decltype(kWordTag)> half_tag;
  return hn::BitCast(kWordTag,
                     hn::Max(hn::BitCast(half_tag, hn::ConcatEven(kWordTag, second, first)),
                             hn::BitCast(half_tag, hn::ConcatOdd(kWordTag, second, first))));
#endif
}

// Returns in each lane the range of kRunLength consecutive values. This takes 3 instructions per
// block, where reducing each block by itself takes 16.
template <int kRunLength>
HWY_INLINE Words FindRanges(const float* values) {
  if constexpr (kRunLength == 1) {
    const Words magnitudes = LoadMagnitudes(values);
    return InterleaveUpperHalves(hn::Sub(hn::Zero(kWordTag), GetLowestBits(magnitudes)),
                                 magnitudes);
  } else {
    return MergeAdjacentRanges(
        FindRanges<kRunLength / 2>(values),
        FindRanges<kRunLength / 2>(values + kRunLength / 2 * GetLaneCount()));
  }
}

// Removes the non-finite values, writes the range of each block and returns the highest exponent.
int FindBlockRanges(FloatRow& row, int block_count, std::uint32_t* ranges) {
  const int padded_block_count = static_cast<int>(hwy::RoundUpTo(block_count, GetLaneCount()));
  std::fill(GetBlockValues(row, block_count), GetBlockValues(row, padded_block_count), 0.0F);
  std::fill_n(row.exception_masks.begin(), block_count, 0);
  Words largest = hn::Zero(kWordTag);
  for (int first = 0; first < block_count;) {
    const Words group = FindRanges<kBlockSize>(GetBlockValues(row, first));
    const auto is_non_finite =
        hn::Eq(hn::ShiftRight<kFloatMantissaBits>(group), hn::Set(kWordTag, kNonFiniteExponent));
    hn::StoreU(group, kWordTag, ranges + first);
    if (!hn::AllFalse(kWordTag, is_non_finite)) [[unlikely]] {
      for (int block = first; block < first + GetLaneCount(); ++block) {
        if (GetHighestExponent(ranges[block]) != kNonFiniteExponent) continue;
        row.exception_masks[block] = RemoveExceptions(GetBlockValues(row, block), 1);
      }
      continue;  // Computes the ranges of this group again.
    }
    largest = hn::Max(largest, group);
    first += GetLaneCount();
  }
  return GetHighestExponent(hn::GetLane(hn::MaxOfLanes(kWordTag, largest)));
}

// Replaces the ranges of a vector of blocks by their encoded headers, and removes the values that
// those cannot represent.
HWY_INLINE void ComputeHeaders(FloatRow& row, int first_block, int row_exponent,
                               std::uint32_t* ranges) {
  const auto set = [](int value) HWY_ATTR { return hn::Set(kIntTag, value); };
  const auto get_exponents = [](Words words) HWY_ATTR {
    return hn::BitCast(kIntTag, hn::ShiftRight<kFloatMantissaBits>(words));
  };
  const Words words = hn::LoadU(kWordTag, ranges);
  const auto is_zero = hn::Eq(hn::BitCast(kIntTag, words), set(0));
  const Ints highest = hn::Max(get_exponents(words), set(row_exponent - kMaxExponentOffset));
  const Ints lowest = get_exponents(hn::Sub(hn::Zero(kWordTag), hn::ShiftLeft<16>(words)));
  const Ints minimum = hn::Max(hn::Sub(highest, set(kMaxWidth - 2)), set(1));
  const auto has_exception = hn::AndNot(is_zero, hn::Lt(lowest, minimum));
  if (!hn::AllFalse(kIntTag, has_exception)) [[unlikely]] {
    alignas(64) std::array<std::int32_t, kMaxLaneCount> min_exponents{};
    hn::Store(hn::IfThenElseZero(has_exception, minimum), kIntTag, min_exponents.data());
    for (int lane = 0; lane < GetLaneCount(); ++lane) {
      if (min_exponents[lane] == 0) continue;
      row.exception_masks[first_block + lane] |=
          RemoveExceptions(GetBlockValues(row, first_block + lane), min_exponents[lane]);
    }
  }
  const Ints widths =
      hn::Max(hn::Add(hn::Sub(highest, hn::Max(lowest, minimum)), set(2)), set(kMinWidth));
  static_assert(BlockHeader{.width = 1, .exponent_offset = 1}.Encode() == (1 << 5 | 1));
  const Ints headers = hn::Or(hn::ShiftLeft<5>(hn::Sub(set(row_exponent), highest)), widths);
  hn::StoreU(hn::BitCast(kWordTag, hn::IfThenZeroElse(is_zero, headers)), kWordTag, ranges);
}

std::uint8_t* EncodeBlocks(FloatRow& row, int hidden_size, std::uint8_t* output) {
  const int block_count = GetBlockCount(hidden_size);
  std::array<std::uint32_t, GetBlockCount(kMaxHiddenSize)> headers;  // First the ranges.
  // The minimum keeps the unit of a block of width kMinWidth in the normal range.
  const int row_exponent =
      std::max(FindBlockRanges(row, block_count, headers.data()), kMaxExponentOffset + kMinWidth);
  for (int first = 0; first < block_count; first += GetLaneCount()) {
    ComputeHeaders(row, first, row_exponent, &headers[first]);
  }
  *output++ = static_cast<std::uint8_t>(row_exponent);
  std::uint8_t* payload = output + block_count;
  const Words inverse_exponents =
      hn::Set(kWordTag, static_cast<std::uint32_t>(2 * kFloatExponentBias - row_exponent)
                            << kFloatMantissaBits);
  const float* values = row.values.data();
  for (const std::uint32_t header : std::span(headers).first(block_count)) {
    *output++ = header;
    const BlockLayout& layout = kBlockLayouts[header];
    const WidthTables& tables = layout.GetTables();
    const Floats inverse_units =
        hn::BitCast(kFloatTag, hn::Add(inverse_exponents, hn::Set(kWordTag, layout.unit_offset)));
    for (int first = 0; header != 0 && first < kBlockSize; first += GetLaneCount()) {
      const Floats scaled = hn::Mul(hn::Load(kFloatTag, values + first), inverse_units);
      PackIntegers(hn::ConvertTo(kIntTag, scaled), tables, first, payload);
    }
    payload += layout.payload_bytes;
    values += kBlockSize;
  }
  return payload;
}

// Returns the exception mask of the block.
HWY_INLINE std::uint16_t RoundBlock(float* values, std::uint8_t* result) {
  bool is_finite = true;
  for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
    const Floats floats = hn::Load(kFloatTag, values + first);
    is_finite &= hn::AllTrue(kFloatTag, hn::IsFinite(floats));
    hn::StoreU(hn::TruncateTo(kBf16Tag, hn::ShiftRight<16>(RoundToUpperHalves(floats))), kBf16Tag,
               reinterpret_cast<std::uint16_t*>(result) + first);
  }
  return is_finite ? 0 : RemoveExceptions(values, 1);
}

void RoundBlocks(FloatRow& row, int hidden_size, std::uint8_t* result) {
  const int full_block_count = hidden_size / kBlockSize;
  for (int block = 0; block < full_block_count; ++block, result += kTermBlockBytes) {
    row.exception_masks[block] = RoundBlock(GetBlockValues(row, block), result);
  }
  if (hidden_size % kBlockSize == 0) return;
  std::array<std::uint8_t, kTermBlockBytes> padded{};
  row.exception_masks[full_block_count] =
      RoundBlock(GetBlockValues(row, full_block_count), padded.data());
  std::copy_n(padded.begin(), 2 * (hidden_size % kBlockSize), result);
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(AccumulateTerm);
HWY_EXPORT(AccumulateBlocks);
HWY_EXPORT(EncodeBlocks);
HWY_EXPORT(RoundBlocks);

void AccumulateTerm(Accumulation mode, const std::uint8_t* term, int hidden_size, FloatRow& row) {
  HWY_DYNAMIC_DISPATCH(AccumulateTerm)(mode, term, hidden_size, row);
}

ByteView AccumulateBlocks(Accumulation mode, ByteView encoded, int hidden_size, FloatRow& row) {
  return HWY_DYNAMIC_DISPATCH(AccumulateBlocks)(mode, encoded, hidden_size, row);
}

std::uint8_t* EncodeBlocks(FloatRow& row, int hidden_size, std::uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(EncodeBlocks)(row, hidden_size, output);
}

void RoundBlocks(FloatRow& row, int hidden_size, std::uint8_t* result) {
  HWY_DYNAMIC_DISPATCH(RoundBlocks)(row, hidden_size, result);
}

}  // namespace hulmesh
#endif
