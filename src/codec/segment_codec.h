#pragma once

#include <array>

#include "base/check.h"
#include "base/types.h"

// A segment is a multiple of kSegmentAlignment consecutive values of a row. Its encoding is:
//
//   center      1 byte: the exponent with rank 0
//   levels      kLevelCount times: a 2-bit code for each rank that has reached the level. Code 3
//               passes the rank on. Each group of up to 64 codes is two bit planes of whole bytes.
//   remainders  1 byte for each rank that has passed all levels
//   mantissas   with the signs: a byte per BF16 value, or a nibble per FP8 value
//
// BF16 values are in the order 0, n/2, 1, n/2 + 1, ..., and FP8 value i shares its byte with value
// n/2 + i. That needs no shuffle at any vector size. The mantissas come last, so that a vector that
// starts in a level ends within the segment.
namespace hulmesh {

inline constexpr int kSegmentAlignment = 128;
inline constexpr int kMaxSegmentSize = 1024;
inline constexpr int kLevelCount = 4;
inline constexpr int kEscapeCode = 3;
inline constexpr int kGroupSize = 64;
inline constexpr std::size_t kMaxSegmentBytes = 1 + kMaxSegmentSize * (2 * kLevelCount + 16) / 8;

// The 16 exponents around the center are ranked by their frequency in Gaussian rows. The index of
// an exponent is its distance from the center plus kCenterIndex. Any other index is its own rank.
inline constexpr int kCenterIndex = 11;
using RankTable = std::array<std::uint8_t, 16>;
alignas(16) inline constexpr RankTable kIndexOfRank{11, 10, 12, 9,  8, 13, 7, 6,
                                                    14, 5,  4,  15, 3, 2,  1, 0};
alignas(16) inline constexpr RankTable kRankOfIndex = [] {
  RankTable ranks{};
  for (std::uint8_t rank = 0; rank < 16; ++rank) ranks[kIndexOfRank[rank]] = rank;
  return ranks;
}();

// The three most frequent exponents of Gaussian values are centered 0.57 above the mean exponent.
[[nodiscard]] constexpr int ComputeCenter(std::uint32_t exponent_sum, std::uint32_t nonzero_count) {
  return static_cast<int>(
      std::min((16 * exponent_sum / std::max(nonzero_count, 1U) + 17) / 16, 255U));
}

[[nodiscard]] constexpr int GetValueBytes(DispatchDtype dtype) {
  return dtype == DispatchDtype::kBf16 ? 2 : 1;
}

// Reads the part of a segment before its mantissas, and ensures that those still follow.
class SegmentReader {
 public:
  SegmentReader(ByteView input, std::size_t mantissa_bytes)
      : input_(input), mantissa_bytes_(mantissa_bytes) {}

  [[nodiscard]] const std::uint8_t* TakeBytes(std::size_t size) {
    if (size + mantissa_bytes_ > input_.size()) [[unlikely]]
      ThrowTruncated();
    return std::exchange(input_, input_.subspan(size)).data();
  }
  // Valid after one TakeBytes.
  [[nodiscard]] const std::uint8_t* GetMantissas() const { return input_.data(); }
  [[nodiscard]] ByteView GetFollowingBytes() const { return input_.subspan(mantissa_bytes_); }

 private:
  [[noreturn]] static void ThrowTruncated() { throw CorruptData("encoded row is truncated"); }

  ByteView input_;
  std::size_t mantissa_bytes_;
};

// Returns the end of the encoding. `output` must have kMaxSegmentBytes.
[[nodiscard]] std::uint8_t* EncodeSegment(DispatchDtype dtype, const std::uint8_t* values,
                                          int count, std::uint8_t* output);
// Returns the bytes of `input` after the segment. Throws CorruptData.
[[nodiscard]] ByteView DecodeSegment(DispatchDtype dtype, ByteView input, int count,
                                     std::uint8_t* values);

// The same without SIMD: for processors that lack it, and as the reference of the tests.
[[nodiscard]] std::uint8_t* EncodeSegmentScalar(DispatchDtype dtype, const std::uint8_t* values,
                                                int count, std::uint8_t* output);
[[nodiscard]] ByteView DecodeSegmentScalar(DispatchDtype dtype, ByteView input, int count,
                                           std::uint8_t* values);

}  // namespace hulmesh
