#pragma once

#include <array>

#include "numeric/sum_format.h"

// The SIMD half of exact sums. The kernels add in float32 and verify that each addition is exact.
// An element for which one is not becomes NaN, and the caller computes it again as an ExactValue.
namespace hulmesh {

// Only the first GetBlockCount(hidden_size) blocks are written or read, so it needs no
// initialization.
struct FloatRow {
  alignas(64) std::array<float, kMaxHiddenSize> values;
  // Per block, set by EncodeBlocks and RoundBlocks: bit i denotes an element that they left out.
  std::array<std::uint16_t, GetBlockCount(kMaxHiddenSize)> exception_masks;
};

enum class Accumulation : std::uint8_t { kAssign, kAdd };

void AccumulateTerm(Accumulation mode, const std::uint8_t* term, int hidden_size, FloatRow& row);

// Accumulates the blocks of an encoded sum and returns the bytes after them, its exceptions. Throws
// CorruptData if a block is malformed.
[[nodiscard]] ByteView AccumulateBlocks(Accumulation mode, ByteView encoded, int hidden_size,
                                        FloatRow& row);

// Encodes `row` up to its exceptions, which it sets to 0, and returns the end of the encoding. May
// overwrite kPayloadAccessBytes after that end.
[[nodiscard]] std::uint8_t* EncodeBlocks(FloatRow& row, int hidden_size, std::uint8_t* output);

// Writes `row` as BF16. The values written for its exceptions are unspecified.
void RoundBlocks(FloatRow& row, int hidden_size, std::uint8_t* result);

}  // namespace hulmesh
