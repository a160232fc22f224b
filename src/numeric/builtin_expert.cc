#include "numeric/builtin_expert.h"

#include <array>
#include <numeric>

#include "base/hash.h"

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

// Returns the largest magnitude among sign-magnitude values of type `Bits`. NaN is the largest.
template <typename Bits>
Bits FindLargestMagnitudeBits(ByteView bytes) {
  constexpr int kBitCount = 8 * sizeof(Bits);
  const std::size_t vector_bytes = std::size_t{4} * GetLaneCount();
  Words largest = hn::Zero(kWordTag);
  const auto include_words = [&](Words words) HWY_ATTR {
    // Moves each value to the top of the word, without its sign.
    Words shifted = hn::ShiftLeft<1>(words);
    if constexpr (kBitCount <= 16) shifted = hn::Max(shifted, hn::ShiftLeft<16>(shifted));
    if constexpr (kBitCount == 8)
      shifted = hn::Max(hn::Max(shifted, hn::ShiftLeft<9>(words)), hn::ShiftLeft<25>(words));
    largest = hn::Max(largest, shifted);
  };
  for (; bytes.size() >= vector_bytes; bytes = bytes.subspan(vector_bytes)) {
    include_words(LoadWords(bytes.data()));
  }
  if (!bytes.empty()) include_words(LoadPartialWords(bytes));
  return static_cast<Bits>(hn::GetLane(hn::MaxOfLanes(kWordTag, largest)) >> (33 - kBitCount));
}

// For FP8, returns the largest code times the largest scale.
float FindLargestMagnitude(DispatchDtype dtype, ByteView row, int hidden_size) {
  if (dtype == DispatchDtype::kBf16) {
    return ConvertBf16ToFloat(FindLargestMagnitudeBits<std::uint16_t>(row));
  }
  return ConvertFp8ToFloat(FindLargestMagnitudeBits<std::uint8_t>(row.first(hidden_size))) *
         std::bit_cast<float>(FindLargestMagnitudeBits<std::uint32_t>(row.subspan(hidden_size)));
}

// Returns a factor in [0.5, 2), roughly log-uniform, from the upper 24 bits of `key`.
float MakeGain(std::uint64_t key) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(0.5F) +
                              static_cast<std::uint32_t>(key >> 40U));
}

// Adds four uniform values. The result is in (-1, 1) with standard deviation 0.29. Its resolution
// of 2^-31 matters: values close to zero decide the size of a partial sum.
HWY_INLINE Floats MakeGaussianNoise(Words counters) {
  const Ints bits = hn::BitCast(kIntTag, MixWords(counters));
  const Ints first = hn::Add(hn::ShiftRight<2>(bits), hn::ShiftRight<2>(hn::ShiftLeft<8>(bits)));
  const Ints second = hn::Add(hn::ShiftRight<2>(hn::ShiftLeft<16>(bits)),
                              hn::ShiftRight<2>(hn::ShiftLeft<24>(bits)));
  return hn::Mul(hn::ConvertTo(kFloatTag, hn::Add(first, second)), hn::Set(kFloatTag, 0x1p-31F));
}

void WriteNoise(std::uint32_t seed, float scale, std::span<std::uint8_t> output) {
  const Floats scales = hn::Set(kFloatTag, scale);
  const std::size_t vector_bytes = std::size_t{4} * GetLaneCount();
  Words counters = hn::Add(MakeCounters(2 * kCounterStride), hn::Set(kWordTag, seed));
  const auto generate_pairs = [&]() HWY_ATTR {
    const Floats even = MakeGaussianNoise(counters);
    const Floats odd = MakeGaussianNoise(hn::Add(counters, hn::Set(kWordTag, kCounterStride)));
    counters = hn::Add(counters, hn::Set(kWordTag, 2 * kCounterStride * GetLaneCount()));
    return InterleaveUpperHalves(RoundToUpperHalves(hn::Mul(even, scales)),
                                 RoundToUpperHalves(hn::Mul(odd, scales)));
  };
  for (; output.size() >= vector_bytes; output = output.subspan(vector_bytes)) {
    StoreWords(generate_pairs(), output.data());
  }
  if (output.empty()) return;
  std::array<std::uint8_t, std::size_t{4} * kMaxLaneCount> padded{};
  StoreWords(generate_pairs(), padded.data());
  std::memcpy(output.data(), padded.data(), output.size());
}

void RunBuiltinExpert(int layer, int expert, DispatchDtype dtype, const std::uint8_t* row,
                      int hidden_size, std::uint8_t* output) {
  const ByteView row_bytes(row, GetDispatchRowBytes(dtype, hidden_size));
  const std::uint64_t expert_key =
      MixBits(static_cast<std::uint64_t>(layer) * kMaxExpertCount + expert + 1);
  const std::uint64_t token_key = MixBits(expert_key + HashRow(row_bytes));
  const float scale = FindLargestMagnitude(dtype, row_bytes, hidden_size) *
                      (MakeGain(expert_key) * MakeGain(token_key));
  const std::size_t output_bytes = std::size_t{2} * hidden_size;
  if (std::isfinite(scale)) {
    WriteNoise(static_cast<std::uint32_t>(token_key), scale, {output, output_bytes});
    return;
  }
  for (std::size_t offset = 0; offset < output_bytes; offset += 2) {
    StoreUnaligned(output + offset, kCanonicalNan);
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(RunBuiltinExpert);

void RunBuiltinExpert(int layer, int expert, DispatchDtype dtype, const std::uint8_t* row,
                      int hidden_size, std::uint8_t* output) {
  HWY_DYNAMIC_DISPATCH(RunBuiltinExpert)(layer, expert, dtype, row, hidden_size, output);
}

}  // namespace hulmesh
#endif
