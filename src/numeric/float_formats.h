#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <span>

#include "base/types.h"

// Conversions of single BF16 and FP8 e4m3fn values. All roundings are to nearest even.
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

// Writes `values` as a dispatched row of GetDispatchRowBytes(dtype, values.size()) bytes. The scale
// of an FP8 block is max(its largest finite magnitude, 1e-4) / kMaxFp8Value.
void EncodeDispatchRow(DispatchDtype dtype, std::span<const float> values, std::uint8_t* row);

}  // namespace hulmesh
