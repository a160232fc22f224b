#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <span>

#include "base/types.h"

// Conversions of single BF16, FP8 e4m3fn, FP4 E2M1 and E8M0 values. All roundings are to nearest
// even.
namespace hulmesh {

inline constexpr std::uint16_t kCanonicalNan = 0x7FC0;
inline constexpr float kMaxFp8Value = 448.0F;

[[nodiscard]] constexpr float ConvertBf16ToFloat(std::uint16_t bits) {
  return std::bit_cast<float>(static_cast<std::uint32_t>(bits) << 16U);
}

// Every NaN becomes kCanonicalNan.
[[nodiscard]] constexpr std::uint16_t RoundFloatToBf16(float value) {
  const auto bits = std::bit_cast<std::uint32_t>(value);
  if ((bits & 0x7FFFFFFFU) > 0x7F800000U) return kCanonicalNan;
  return static_cast<std::uint16_t>((bits + 0x7FFFU + ((bits >> 16U) & 1U)) >> 16U);
}

[[nodiscard]] constexpr float ConvertFp8ToFloat(std::uint8_t bits) {
  const std::uint32_t magnitude = bits & 0x7FU;
  if (magnitude == 0x7F) return std::numeric_limits<float>::quiet_NaN();
  const float value = magnitude < 8 ? static_cast<float>(magnitude) * 0x1p-9F
                                    : std::bit_cast<float>((magnitude + (120U << 3U)) << 20U);
  return (bits & 0x80U) != 0 ? -value : value;
}

// Finite values saturate at kMaxFp8Value. The format has no infinity, so one becomes NaN.
[[nodiscard]] inline std::uint8_t RoundFloatToFp8(float value) {
  if (!std::isfinite(value)) return 0x7F;
  const float magnitude = std::min(std::fabs(value), kMaxFp8Value);
  const auto bits = std::bit_cast<std::uint32_t>(magnitude);
  // The last bit of a float in [2^14, 2^15) has the weight of the smallest FP8 subnormal, 2^-9.
  const std::uint32_t code = magnitude < 0x1p-6F
                                 ? std::bit_cast<std::uint32_t>(magnitude + 0x1p14F) & 0xFU
                                 : ((bits + 0x7FFFFU + ((bits >> 20U) & 1U)) >> 20U) - (120U << 3U);
  return static_cast<std::uint8_t>(code | (std::signbit(value) ? 0x80U : 0U));
}

// E2M1 has a sign in bit 3, and neither an infinity nor a NaN.
inline constexpr std::array<float, 8> kFp4Magnitudes{0, 0.5F, 1, 1.5F, 2, 3, 4, 6};

// Saturates.
[[nodiscard]] inline std::uint8_t RoundFloatToFp4(float value) {
  unsigned code = 0;
  for (; code + 1 < kFp4Magnitudes.size(); ++code) {
    const float tie = (kFp4Magnitudes[code] + kFp4Magnitudes[code + 1]) / 2;
    if (std::fabs(value) < tie || (std::fabs(value) == tie && code % 2 == 0)) break;
  }
  return code | (std::signbit(value) ? 8U : 0U);
}

[[nodiscard]] inline float ConvertE8m0ToFloat(std::uint8_t bits) {
  return bits == 0xFF ? std::numeric_limits<float>::quiet_NaN() : std::ldexp(1.0F, bits - 127);
}

// Writes `values` as a dispatched row of GetDispatchRowBytes(dtype, values.size()) bytes. A scale
// follows from its block's largest finite magnitude. A block of 4-bit values that are not all
// finite gets the scale NaN. The global scale of NVFP4 is 1.
void EncodeDispatchRow(DispatchDtype dtype, std::span<const float> values, std::uint8_t* row);

}  // namespace hulmesh
