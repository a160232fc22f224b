#pragma once

#include <span>

#include "base/types.h"

// A compact encoding for arrays of mostly small integers. Each block of 16 values has a header byte
// with their common bit width; one header stands for a whole run of blocks of zeros.
namespace hulmesh {

[[nodiscard]] Bytes PackIntegers(std::span<const std::int32_t> values);

// Throws CorruptData unless `packed` is the encoding of at most `value_count` values.
void ValidatePackedIntegers(ByteView packed, std::size_t value_count);

// Adds the values of `packed` to `sums`, with wraparound. Validates `packed` first.
void AddPackedIntegers(ByteView packed, std::span<std::int32_t> sums);

}  // namespace hulmesh
