#include "numeric/builtin_expert.h"

#include <array>
#include <numeric>

#include "base/hash.h"
#include "numeric/partial_sum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/builtin_expert.cc"
#include <hwy/foreach_target.h>

#include "numeric/bf16_ops-inl.h"

// The output is Gaussian noise, seeded by a hash of layer, expert and row, and scaled by the row's
// largest magnitude and two gains. python/hulmesh/reference.py computes the same bits.
HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

constexpr std::uint32_t kCounterStride = 0x9E3779B9;
constexpr float kNoiseUnit = 0x1p-31F;

// A bijection, so a change of one word always changes the sum of the mixed words.
HWY_INLINE Words MixWords(Words words) {
  words = hn::Mul(hn::Xor(words, hn::ShiftRight<16>(words)), hn::Set(kWordTag, 0x7FEB352D));
  return hn::Mul(hn::Xor(words, hn::ShiftRight<15>(words)), hn::Set(kWordTag, 0x846CA68B));
}

HWY_INLINE Words MakeCounters(std::uint32_t stride) {
  return hn::Mul(hn::Iota(kWordTag, 0), hn::Set(kWordTag, stride));
}

// Loads fewer bytes than a vector holds; the others are 0.
HWY_INLINE Words LoadPartialWords(ByteView bytes) {
  std::array<std::uint8_t, std::size_t{4} * kMaxLaneCount> padded{};
  CopyBytes(bytes, padded.data());
  return LoadWords(padded.data());
}

std::uint32_t HashRow(ByteView row) {
  const std::size_t vector_bytes = std::size_t{4} * GetLaneCount();
  Words counters = MakeCounters(kCounterStride);
  Words sums = hn::Zero(kWordTag);
  for (; row.size() >= vector_bytes; row = row.subspan(vector_bytes)) {
    sums = hn::Add(sums, MixWords(hn::Add(LoadWords(row.data()), counters)));
    counters = hn::Add(counters, hn::Set(kWordTag, kCounterStride * GetLaneCount()));
  }
  if (!row.empty()) {
    const Words mixed = MixWords(hn::Add(LoadPartialWords(row), counters));
    sums = hn::Add(sums, hn::IfThenElseZero(hn::FirstN(kWordTag, (row.size() + 3) / 4), mixed));
  }
  // GCC's AVX-512 reduction adds signed integers, whose overflow is undefined.
  std::array<std::uint32_t, kMaxLaneCount> lanes{};
  hn::StoreU(sums, kWordTag, lanes.data());
  return std::accumulate(lanes.begin(), lanes.end(), std::uint32_t{0});
}

// Returns the largest magnitude among values of type `Bits`, by default with a sign. NaN is the
// largest.
template <typename Bits, Bits kMagnitudeMask = std::numeric_limits<Bits>::max() / 2>
Bits FindLargestMagnitudeBits(ByteView bytes) {
  const hn::ScalableTag<Bits> tag;
  const std::size_t vector_bytes = sizeof(Bits) * hn::Lanes(tag);
  auto largest = hn::Zero(tag);
  for (; bytes.size() >= vector_bytes; bytes = bytes.subspan(vector_bytes)) {
    const auto values = hn::LoadU(tag, reinterpret_cast<const Bits*>(bytes.data()));
    largest = hn::Max(largest, hn::And(values, hn::Set(tag, kMagnitudeMask)));
  }
  std::array<Bits, hn::MaxLanes(tag)> lanes{};
  hn::StoreU(largest, tag, lanes.data());
  Bits result = std::ranges::max(lanes);
  for (; !bytes.empty(); bytes = bytes.subspan(sizeof(Bits))) {
    result = std::max<Bits>(result, LoadUnaligned<Bits>(bytes.data()) & kMagnitudeMask);
  }
  return result;
}

// With scales, returns the largest code times the largest scale.
float FindLargestMagnitude(DispatchDtype dtype, ByteView row, int hidden_size) {
  if (dtype == DispatchDtype::kBf16) {
    return ConvertBf16ToFloat(FindLargestMagnitudeBits<std::uint16_t>(row));
  }
  const ByteView values = row.first(GetRowLayout(dtype).GetValueBytes(hidden_size));
  const ByteView scales = row.subspan(values.size());
  const float value = GetRowLayout(dtype).value_bits == 8
                          ? ConvertFp8ToFloat(FindLargestMagnitudeBits<std::uint8_t>(values))
                          : kFp4Magnitudes[std::max<int>(
                                FindLargestMagnitudeBits<std::uint8_t, 0x07>(values),
                                FindLargestMagnitudeBits<std::uint8_t, 0x70>(values) >> 4)];
  if (dtype == DispatchDtype::kFp8)
    return value * std::bit_cast<float>(FindLargestMagnitudeBits<std::uint32_t>(scales));
  return value * (dtype == DispatchDtype::kNvfp4
                      ? ConvertFp8ToFloat(FindLargestMagnitudeBits<std::uint8_t>(scales))
                      : ConvertE8m0ToFloat(FindLargestMagnitudeBits<std::uint8_t, 0xFF>(scales)));
}

// Adds four uniform values. The result is in (-2^31, 2^31) with standard deviation 0.29 * 2^31. Its
// resolution matters: values close to zero decide the size of a partial sum.
HWY_INLINE Floats MakeGaussianNoise(Words counters) {
  const Ints bits = ToInts(MixWords(counters));
  const Ints first = hn::Add(hn::ShiftRight<2>(bits), hn::ShiftRight<2>(hn::ShiftLeft<8>(bits)));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  // The same in two instructions: each word gets its lower half and, above, its lowest byte.
  const hn::Repartition<std::int16_t, decltype(kIntTag)> tag;
  alignas(16) constexpr std::array<std::uint32_t, 4> kIndexes{0x00800100, 0x04800504, 0x08800908,
                                                              0x0C800D0C};
  const auto halves = hn::TableLookupBytesOr0(bits, hn::LoadDup128(kWordTag, kIndexes.data()));
  Ints unused = hn::Zero(kIntTag);
  const Ints second = hn::ReorderWidenMulAccumulate(kIntTag, hn::BitCast(tag, halves),
                                                    hn::Set(tag, 1 << 14), unused, unused);
#else
  const Ints second = hn::Add(hn::ShiftRight<2>(hn::ShiftLeft<16>(bits)),
                              hn::ShiftRight<2>(hn::ShiftLeft<24>(bits)));
#endif
  return hn::ConvertTo(kFloatTag, hn::Add(first, second));
}

// `convert` returns the BF16 pairs for the noise of the even and the odd elements.
template <typename Converter>
HWY_INLINE void WriteNoise(std::uint32_t seed, int hidden_size, std::uint8_t* output,
                           Converter convert) {
  const std::size_t vector_bytes = std::size_t{4} * GetLaneCount();
  Words counters = hn::Add(MakeCounters(2 * kCounterStride), SetWords(seed));
  const auto generate_pairs = [&]() HWY_ATTR __attribute__((always_inline)) {
    const Floats even = MakeGaussianNoise(counters);
    const Floats odd = MakeGaussianNoise(hn::Add(counters, SetWords(kCounterStride)));
    counters = hn::Add(counters, SetWords(2 * kCounterStride * GetLaneCount()));
    return convert(even, odd);
  };
  std::size_t remaining_bytes = std::size_t{2} * hidden_size;
  for (; remaining_bytes >= vector_bytes; remaining_bytes -= vector_bytes, output += vector_bytes) {
    StoreWords(generate_pairs(), output);
  }
  if (remaining_bytes == 0) return;
  std::array<std::uint8_t, std::size_t{4} * kMaxLaneCount> padded{};
  StoreWords(generate_pairs(), padded.data());
  std::memcpy(output, padded.data(), remaining_bytes);
}

void WriteOutput(std::uint32_t seed, float scale, int hidden_size, std::uint8_t* output) {
  const auto convert = [&](Floats noise) HWY_ATTR {
    const Floats values =
        hn::Mul(hn::Mul(noise, hn::Set(kFloatTag, kNoiseUnit)), hn::Set(kFloatTag, scale));
    return std::isfinite(scale) ? RoundToUpperHalves(values) : SetWords(kCanonicalNan << 16U);
  };
  WriteNoise(seed, hidden_size, output, [&](Floats even, Floats odd) HWY_ATTR {
    return InterleaveUpperHalves(convert(even), convert(odd));
  });
}

// Rounds to the nearest even BF16, unless it overflows or `values` are subnormal. Only the product
// with 2^16 - 1 is inexact. -0 becomes +0.
HWY_INLINE Floats RoundModerateValues(Floats values) {
  return hn::MulSub(values, hn::Set(kFloatTag, 0x1p16F),
                    hn::Mul(values, hn::Set(kFloatTag, 0x1p16F - 1)));
}

// Requires IsModerate of `scale` and `weight`.
void WriteTerm(std::uint32_t seed, float scale, float weight, int hidden_size, std::uint8_t* term) {
  const Floats scales = hn::Set(kFloatTag, scale * kNoiseUnit);
  const Floats weights = hn::Set(kFloatTag, std::fabs(weight));
  const Words signs = SetWords(weight < 0 ? 0x80008000 : 0);
  const auto convert = [&](Floats noise) HWY_ATTR {
    const Floats outputs = RoundModerateValues(hn::Mul(noise, scales));
    return ToWords(RoundModerateValues(hn::Mul(outputs, weights)));
  };
  WriteNoise(seed, hidden_size, term, [&](Floats even, Floats odd) HWY_ATTR {
    return hn::Xor(hn::Or(hn::ShiftRight<16>(convert(even)), convert(odd)), signs);
  });
}

RowSummary SummarizeRow(DispatchDtype dtype, const std::uint8_t* row, int hidden_size) {
  const ByteView row_bytes(row, GetDispatchRowBytes(dtype, hidden_size));
  return {HashRow(row_bytes), FindLargestMagnitude(dtype, row_bytes, hidden_size)};
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {
namespace {

// Returns a factor in [0.5, 2), roughly log-uniform, from the upper 24 bits of `key`.
float MakeGain(std::uint64_t key) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(0.5F) +
                              static_cast<std::uint32_t>(key >> 40U));
}

struct Noise {
  Noise(int layer, int expert, const RowSummary& row) {
    const std::uint64_t expert_key =
        MixBits(static_cast<std::uint64_t>(layer) * kMaxExpertCount + expert + 1);
    const std::uint64_t token_key = MixBits(expert_key + row.hash);
    seed = static_cast<std::uint32_t>(token_key);
    scale = row.largest_magnitude * (MakeGain(expert_key) * MakeGain(token_key));
  }

  std::uint32_t seed;
  float scale;
};

// The product of two such factors and nonzero noise is a normal float32, also times 2^17.
bool IsModerate(float factor) {
  return std::fabs(factor) > 0x1p-45F && std::fabs(factor) < 0x1p45F;
}

}  // namespace

HWY_EXPORT(SummarizeRow);
HWY_EXPORT(WriteOutput);
HWY_EXPORT(WriteTerm);

RowSummary SummarizeRow(DispatchDtype dtype, const std::uint8_t* row, int hidden_size) {
  return HWY_DYNAMIC_DISPATCH(SummarizeRow)(dtype, row, hidden_size);
}

void RunBuiltinExpert(int layer, int expert, DispatchDtype dtype, const std::uint8_t* row,
                      int hidden_size, std::uint8_t* output) {
  const Noise noise(layer, expert, SummarizeRow(dtype, row, hidden_size));
  HWY_DYNAMIC_DISPATCH(WriteOutput)(noise.seed, noise.scale, hidden_size, output);
}

void ComputeBuiltinTerm(int layer, int expert, float weight, const RowSummary& row, int hidden_size,
                        std::uint8_t* term) {
  const Noise noise(layer, expert, row);
  if (IsModerate(noise.scale) && IsModerate(weight)) {
    HWY_DYNAMIC_DISPATCH(WriteTerm)(noise.seed, noise.scale, weight, hidden_size, term);
    return;
  }
  HWY_DYNAMIC_DISPATCH(WriteOutput)(noise.seed, noise.scale, hidden_size, term);
  ComputeTerm(weight, term, hidden_size, term);
}

}  // namespace hulmesh
#endif
