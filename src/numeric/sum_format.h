#pragma once

#include "base/types.h"

// The wire encoding of a sum of two or more terms; README.md explains it.
//
//   row exponent   1 byte: the largest float32 exponent field of the row
//   headers        1 byte per block of kBlockSize elements: a BlockHeader
//   payloads       per block, kBlockSize two's complement integers of `width` bits, low bits first
//   exceptions     by ascending index, up to the end: uint16 element index, then an ExactValue
//
// An element is its integer times the unit of its block, unless an exception replaces it.
namespace hulmesh {

inline constexpr int kBlockSize = 16;
// A nonzero width is at least kMinWidth, so that at most 4 integers overlap a packed 32-bit word.
inline constexpr int kMinWidth = 11;
inline constexpr int kMaxWidth = 31;
inline constexpr int kMaxExponentOffset = 7;
// The kernels access a payload with loads and stores of up to this size.
inline constexpr std::size_t kPayloadAccessBytes = 64;

inline constexpr int kFloatMantissaBits = 23;
inline constexpr int kFloatExponentBias = 127;
inline constexpr int kNonFiniteExponent = 255;

[[nodiscard]] constexpr int GetBlockCount(int hidden_size) {
  return (hidden_size + kBlockSize - 1) / kBlockSize;
}

// All exponents are biased like the exponent field of a float32.
struct BlockHeader {
  int width = 0;            // Bits per integer, with the sign. 0 for a block of zeros.
  int exponent_offset = 0;  // The row exponent minus the exponent of the highest magnitude bit.

  [[nodiscard]] static constexpr BlockHeader Decode(std::uint8_t byte) {
    return {.width = byte & kMaxWidth, .exponent_offset = byte / (kMaxWidth + 1)};
  }
  [[nodiscard]] constexpr std::uint8_t Encode() const {
    return static_cast<std::uint8_t>(exponent_offset * (kMaxWidth + 1) + width);
  }
  [[nodiscard]] constexpr int GetUnitExponent(int row_exponent) const {
    return row_exponent - exponent_offset - (width - 2);
  }
  [[nodiscard]] constexpr std::size_t GetPayloadBytes() const {
    return static_cast<std::size_t>(width) * kBlockSize / 8;
  }
};

// Returns integer `index` of a block's payload. Reads no byte outside that integer.
[[nodiscard]] inline std::int32_t ReadPackedInteger(const std::uint8_t* payload, int width,
                                                    int index) {
  if (width == 0) return 0;
  const int first_bit = index * width;
  std::uint64_t bits = 0;
  for (int byte = (first_bit + width - 1) / 8; byte >= first_bit / 8; --byte) {
    bits = bits << 8U | payload[byte];
  }
  return static_cast<std::int32_t>(bits >> (first_bit % 8) << (32 - width)) >> (32 - width);
}

}  // namespace hulmesh
