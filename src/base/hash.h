#pragma once

#include <cstdint>

#include "base/types.h"

namespace hulmesh {

// Returns the XXH3 hash of `bytes`. It detects corruption; it does not authenticate.
[[nodiscard]] std::uint64_t HashBytes(ByteView bytes);
// Returns HashBytes of the concatenation of `parts`.
[[nodiscard]] std::uint64_t HashParts(std::span<const ByteView> parts);

// The SplitMix64 finalizer: a bijection in which each input bit affects all output bits.
[[nodiscard]] constexpr std::uint64_t MixBits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9ULL;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EBULL;
  return value ^ (value >> 31U);
}

}  // namespace hulmesh
