#pragma once

#include <cstdint>

#include "base/hash.h"

namespace hulmesh {

// SplitMix64. It has one word of state, so that each batch can seed its own at no cost.
class SplitMix {
 public:
  explicit SplitMix(std::uint64_t seed) : state_(MixBits(seed)) {}

  std::uint64_t DrawBits() { return MixBits(state_ += 0x9E3779B97F4A7C15ULL); }
  // Returns a value in [0, limit).
  std::uint32_t DrawBelow(std::uint32_t limit) { return ((DrawBits() >> 32U) * limit) >> 32U; }

 private:
  std::uint64_t state_;
};

}  // namespace hulmesh
