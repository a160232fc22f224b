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
      std::ranges::copy(remainder, padded.begin());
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

// The exponents of the highest and the lowest set bit among the values of a block.
struct ExponentRange {
  int highest;
  int lowest;  // Below 1 for a bit under the normal range; above `highest` if all values are 0.
};

HWY_INLINE Words LoadMagnitudes(const float* values) {
  return hn::And(hn::BitCast(kWordTag, hn::Load(kFloatTag, values)),
                 hn::Set(kWordTag, kMagnitudeMask));
}

HWY_INLINE Ints GetLowestBitExponents(Words magnitudes) {
  const Ints significands =
      hn::Or(hn::BitCast(kIntTag, magnitudes), hn::Set(kIntTag, 1 << kFloatMantissaBits));
  const Floats lowest_bits = hn::ConvertTo(kFloatTag, hn::And(significands, hn::Neg(significands)));
  const Words exponent_sums =
      hn::ShiftRight<kFloatMantissaBits>(hn::Add(magnitudes, hn::BitCast(kWordTag, lowest_bits)));
  return hn::IfThenElse(hn::RebindMask(kIntTag, hn::Eq(magnitudes, hn::Zero(kWordTag))),
                        hn::Set(kIntTag, kNonFiniteExponent),
                        hn::Sub(hn::BitCast(kIntTag, exponent_sums),
                                hn::Set(kIntTag, kFloatExponentBias + kFloatMantissaBits)));
}

HWY_INLINE ExponentRange FindExponentRange(const float* values) {
  Words largest = LoadMagnitudes(values);
  Ints lowest = GetLowestBitExponents(largest);
  for (int first = GetLaneCount(); first < kBlockSize; first += GetLaneCount()) {
    const Words magnitudes = LoadMagnitudes(values + first);
    largest = hn::Max(largest, magnitudes);
    lowest = hn::Min(lowest, GetLowestBitExponents(magnitudes));
  }
  return {static_cast<int>(hn::GetLane(hn::MaxOfLanes(kWordTag, largest)) >> kFloatMantissaBits),
          hn::GetLane(hn::MinOfLanes(kIntTag, lowest))};
}

// Sets the values that are not finite or have a bit below `min_exponent` to 0; returns their mask.
HWY_NOINLINE std::uint16_t RemoveExceptions(float* values, int min_exponent) {
  unsigned exception_mask = 0;
  for (int first = 0; first < kBlockSize; first += GetLaneCount()) {
    const Floats floats = hn::Load(kFloatTag, values + first);
    const auto is_too_fine = hn::Lt(GetLowestBitExponents(LoadMagnitudes(values + first)),
                                    hn::Set(kIntTag, min_exponent));
    const auto is_exception =
        hn::Or(hn::Not(hn::IsFinite(floats)), hn::RebindMask(kFloatTag, is_too_fine));
    hn::Store(hn::IfThenZeroElse(is_exception, floats), kFloatTag, values + first);
    std::array<std::uint8_t, 8> mask_bytes{};
    hn::StoreMaskBits(kFloatTag, is_exception, mask_bytes.data());
    exception_mask |= unsigned{LoadUnaligned<std::uint16_t>(mask_bytes.data())} << first;
  }
  return static_cast<std::uint16_t>(exception_mask);
}

std::uint8_t* EncodeBlocks(FloatRow& row, int hidden_size, std::uint8_t* output) {
  const int block_count = GetBlockCount(hidden_size);
  std::array<ExponentRange, GetBlockCount(kMaxHiddenSize)> ranges;
  // This minimum keeps the unit of a block of width kMinWidth in the normal range.
  int row_exponent = kMaxExponentOffset + kMinWidth;
  for (int block = 0; block < block_count; ++block) {
    float* values = GetBlockValues(row, block);
    row.exception_masks[block] = 0;
    ExponentRange range = FindExponentRange(values);
    if (range.highest == kNonFiniteExponent) [[unlikely]] {
      row.exception_masks[block] = RemoveExceptions(values, 1);
      range = FindExponentRange(values);
    }
    row_exponent = std::max(row_exponent, range.highest);
    ranges[block] = range;
  }

  output[0] = static_cast<std::uint8_t>(row_exponent);
  std::uint8_t* payload = output + 1 + block_count;
  for (int block = 0; block < block_count; ++block) {
    float* values = GetBlockValues(row, block);
    const int highest = std::max(ranges[block].highest, row_exponent - kMaxExponentOffset);
    const int min_exponent = std::max(highest - (kMaxWidth - 2), 1);
    int lowest = ranges[block].lowest;
    if (lowest < min_exponent) [[unlikely]] {
      row.exception_masks[block] |= RemoveExceptions(values, min_exponent);
      lowest = FindExponentRange(values).lowest;
    }
    if (lowest > highest) [[unlikely]] {
      output[1 + block] = BlockHeader{}.Encode();
      continue;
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
