#pragma once

#include <span>

#include "base/types.h"
#include "numeric/float_formats.h"

// Exact sums of BF16 terms. The contract, with both roundings to nearest even:
//
//   term[k] = bf16(float32(weight[k]) * float32(expert_output[k]))
//   result  = bf16(exact sum of the terms)
//
// A NaN term, or infinities of both signs, gives kCanonicalNan; an exact sum of zero is +0.
// All functions are thread-safe and accept unaligned buffers. Only ComputeTerm may overwrite an
// input. A function that throws may have written part of its output.
namespace hulmesh {

// The exact sum of 1 to kMaxTopK terms of `hidden_size` elements, in its wire encoding.
struct PartialSumView {
  ByteView bytes;
  bool is_single_term = false;  // If set, `bytes` is a plain BF16 row.
};

// Writes the BF16 row `bf16(weight * expert_output)`. `term` may equal `expert_output`.
void ComputeTerm(float weight, const std::uint8_t* expert_output, int hidden_size,
                 std::uint8_t* term);

// Returns the buffer size that MergePartialSums needs for any input.
[[nodiscard]] std::size_t GetMaxPartialSumBytes(int hidden_size);

// Encodes the exact sum of 2 to kMaxTopK `inputs` into `output` and returns its size. Throws
// CorruptData if an input is malformed.
[[nodiscard]] std::size_t MergePartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                                           std::uint8_t* output);

// Writes the exact sum of 0 to kMaxTopK `inputs`, rounded once, as a BF16 row. Throws CorruptData
// if an input is malformed.
void RoundPartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                      std::uint8_t* result);

// Returns the mean encoded size of a sum of `term_count` terms of the built-in expert.
[[nodiscard]] double EstimatePartialSumBytes(int term_count, int hidden_size);

}  // namespace hulmesh
