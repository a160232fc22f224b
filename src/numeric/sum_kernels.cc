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
ByteView AccumulateBlocksInMode(ByteView encoded, int hidden_size, FloatRow& row) {
  const int block_count = GetBlockCount(hidden_size);
  Require<CorruptData>(std::ssize(encoded) > block_count && encoded[0] < kNonFiniteExponent,
                       "partial sum of {} bytes has no valid header for hidden_size={}",
                       encoded.size(), hidden_size);
  const int row_exponent = encoded[0];
  ByteView remainder = encoded.subspan(1 + block_count);
  std::array<std::uint8_t, kPayloadAccessBytes> padded{};
  for (int block = 0; block < block_count; ++block) {
    const BlockHeader header = BlockHeader::Decode(encoded[1 + block]);
    float* values = GetBlockValues(row, block);
    if (header.width == 0) [[unlikely]] {
      if constexpr (kMode == Accumulation::kAssign) std::fill_n(values, kBlockSize, 0.0F);
      continue;
    }
    const int unit_exponent = header.GetUnitExponent(row_exponent);
    if (header.width < kMinWidth || unit_exponent < 1 ||
        header.GetPayloadBytes() > remainder.size()) [[unlikely]] {
      throw CorruptData(fmt::format(
          "partial sum has an invalid block: width={} unit_exponent={} remaining_bytes={}",
          +header.width, +unit_exponent, remainder.size()));
    }
    const std::uint8_t* payload = remainder.data();
    if (remainder.size() < kPayloadAccessBytes) [[unlikely]] {
      CopyBytes(remainder, padded.data());
      payload = padded.data();
    }
    for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
      const Floats integers =
          hn::ConvertTo(kFloatTag, UnpackIntegers(payload, header.width, first));
      AccumulateVector<kMode>(hn::Mul(integers, MakePowerOfTwo(unit_exponent)), values + first);
    }
    remainder = remainder.subspan(header.GetPayloadBytes());
  }
  return remainder;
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

constexpr int GetLowestExponent(std::uint32_t range) {
  return GetHighestExponent(0 - (range << 16U));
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

std::uint8_t* EncodeBlocks(FloatRow& row, int hidden_size, std::uint8_t* output) {
  const int block_count = GetBlockCount(hidden_size);
  std::array<std::uint32_t, GetBlockCount(kMaxHiddenSize)> ranges;
  // The minimum keeps the unit of a block of width kMinWidth in the normal range.
  const int row_exponent =
      std::max(FindBlockRanges(row, block_count, ranges.data()), kMaxExponentOffset + kMinWidth);
  output[0] = static_cast<std::uint8_t>(row_exponent);
  std::uint8_t* payload = output + 1 + block_count;
  for (int block = 0; block < block_count; ++block) {
    if (ranges[block] == 0) [[unlikely]] {
      output[1 + block] = BlockHeader{}.Encode();
      continue;
    }
    float* values = GetBlockValues(row, block);
    const int highest =
        std::max(GetHighestExponent(ranges[block]), row_exponent - kMaxExponentOffset);
    const int min_exponent = std::max(highest - (kMaxWidth - 2), 1);
    int lowest = GetLowestExponent(ranges[block]);
    if (lowest < min_exponent) [[unlikely]] {
      row.exception_masks[block] |= RemoveExceptions(values, min_exponent);
      lowest = min_exponent;
    }
    const BlockHeader header{.width = std::max(highest - lowest + 2, kMinWidth),
                             .exponent_offset = row_exponent - highest};
    output[1 + block] = header.Encode();
    const Floats inverse_unit =
        MakePowerOfTwo(2 * kFloatExponentBias - header.GetUnitExponent(row_exponent));
    for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
      const Floats scaled = hn::Mul(hn::Load(kFloatTag, values + first), inverse_unit);
      PackIntegers(hn::ConvertTo(kIntTag, scaled), header.width, first, payload);
    }
    payload += header.GetPayloadBytes();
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
