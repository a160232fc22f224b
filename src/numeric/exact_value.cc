#include "numeric/exact_value.h"

#include <algorithm>

#include "numeric/float_formats.h"

namespace hulmesh {
namespace {

constexpr std::uint8_t kPositiveInfinityFlag = 1;
constexpr std::uint8_t kNegativeInfinityFlag = 2;
constexpr std::uint8_t kNanFlags = kPositiveInfinityFlag | kNegativeInfinityFlag;

constexpr int kMantissaBits = 7;
constexpr int kImplicitBit = 1 << kMantissaBits;
constexpr int kSignBit = 0x8000;
constexpr int kInfinityBits = 0x7F80;
// The biased exponent of 2^-133, the smallest BF16 subnormal.
constexpr int kSmallestUnitExponent = 1 - kMantissaBits;

using IntegerBytes = std::array<std::uint8_t, ExactValue::kIntegerBytes>;

std::uint8_t GetSignExtension(std::uint8_t byte) { return byte >= 0x80 ? 0xFF : 0; }

}  // namespace

ExactValue ExactValue::Decode(Reader& reader) {
  const std::size_t offset = reader.Take<std::uint8_t>();
  const std::size_t count = reader.Take<std::uint8_t>();
  Require<CorruptData>(count == 0 ? offset <= kNanFlags : offset + count <= kIntegerBytes,
                       "partial sum has an invalid exception: offset={} byte_count={}", offset,
                       count);
  ExactValue value;
  if (count == 0) {
    value.infinity_flags_ = static_cast<std::uint8_t>(offset);
    return value;
  }
  const ByteView stored = reader.TakeBytes(count);
  IntegerBytes bytes{};
  std::fill(std::ranges::copy(stored, bytes.begin() + offset).out, bytes.end(),
            GetSignExtension(stored.back()));
  value.limbs_ = std::bit_cast<Limbs>(bytes);
  return value;
}

std::uint8_t* ExactValue::Encode(std::uint8_t* output) const {
  if (infinity_flags_ != 0 || limbs_ == Limbs{}) {
    output[0] = infinity_flags_;
    output[1] = 0;
    return output + 2;
  }
  const auto bytes = std::bit_cast<IntegerBytes>(limbs_);
  std::size_t begin = 0;
  while (bytes[begin] == 0) ++begin;
  std::size_t end = bytes.size();
  while (end - begin > 1 && bytes[end - 1] == GetSignExtension(bytes[end - 2])) --end;
  output[0] = static_cast<std::uint8_t>(begin);
  output[1] = static_cast<std::uint8_t>(end - begin);
  return std::copy(bytes.begin() + begin, bytes.begin() + end, output + 2);
}

void ExactValue::Add(const ExactValue& other) {
  __uint128_t carry = 0;
  for (std::size_t index = 0; index < limbs_.size(); ++index) {
    carry = (carry >> 64U) + limbs_[index] + other.limbs_[index];
    limbs_[index] = static_cast<std::uint64_t>(carry);
  }
  infinity_flags_ |= other.infinity_flags_;
}

void ExactValue::AddBf16(std::uint16_t bits) {
  const bool is_negative = (bits & kSignBit) != 0;
  const int magnitude = bits & ~kSignBit;
  if (magnitude > kInfinityBits) {
    infinity_flags_ = kNanFlags;
  } else if (magnitude == kInfinityBits) {
    infinity_flags_ |= is_negative ? kNegativeInfinityFlag : kPositiveInfinityFlag;
  } else {
    const int exponent = magnitude >> kMantissaBits;
    const int significand = magnitude % kImplicitBit + (exponent > 0 ? kImplicitBit : 0);
    AddScaledInteger(is_negative ? -significand : significand,
                     std::max(exponent, 1) - kMantissaBits);
  }
}

void ExactValue::AddScaledInteger(std::int32_t integer, int unit_exponent) {
  const int shift = unit_exponent - kSmallestUnitExponent;
  __int128_t carry = static_cast<__int128_t>(integer) << (shift % 64);
  for (std::size_t index = shift / 64; index < limbs_.size(); ++index) {
    carry += limbs_[index];
    limbs_[index] = static_cast<std::uint64_t>(carry);
    carry >>= 64;
  }
}

std::uint16_t ExactValue::RoundToBf16() const {
  if (infinity_flags_ == kNanFlags) return kCanonicalNan;
  if (infinity_flags_ == kPositiveInfinityFlag) return kInfinityBits;
  if (infinity_flags_ == kNegativeInfinityFlag) return kInfinityBits | kSignBit;

  const bool is_negative = static_cast<std::int64_t>(limbs_.back()) < 0;
  ExactValue magnitude = *this;
  if (is_negative) {
    for (std::uint64_t& limb : magnitude.limbs_) limb = ~limb;
    magnitude.AddScaledInteger(1, kSmallestUnitExponent);
  }
  int bit_count = 0;
  int set_bit_count = 0;
  for (int index = 0; index < std::ssize(limbs_); ++index) {
    const std::uint64_t limb = magnitude.limbs_[index];
    if (limb != 0) bit_count = 64 * (index + 1) - std::countl_zero(limb);
    set_bit_count += std::popcount(limb);
  }
  const auto get_bit = [&](int index) {
    return index < 0 ? 0U
                     : static_cast<unsigned>(magnitude.limbs_[index / 64] >> (index % 64)) & 1U;
  };
  const int dropped_bit_count = std::max(bit_count - (kMantissaBits + 1), 0);
  unsigned significand = 0;
  for (int index = bit_count - 1; index >= dropped_bit_count; --index) {
    significand = 2 * significand + get_bit(index);
  }
  const bool is_tie = set_bit_count == std::popcount(significand) + 1;
  if (get_bit(dropped_bit_count - 1) != 0 && (!is_tie || significand % 2 == 1)) ++significand;
  // The implicit bit of `significand`, and a carry out of it, increment the exponent field.
  const int bits = (dropped_bit_count << kMantissaBits) + static_cast<int>(significand);
  return static_cast<std::uint16_t>(std::min(bits, kInfinityBits) | (is_negative ? kSignBit : 0));
}

}  // namespace hulmesh
