#pragma once

#include <cstdint>

#include "base/hash.h"

namespace hulmesh {

// SplitMix64. It has one word of state, so that each batch can seed its own at no cost.
class SplitMix {
 public:
  static constexpr std::uint64_t kIncrement = 0x9E3779B97F4A7C15ULL;

  explicit SplitMix(std::uint64_t seed) : state_(MixBits(seed)) {}

  std::uint64_t DrawBits() { return MixBits(state_ += kIncrement); }
  // Returns a value in [0, count).
  std::uint32_t DrawIndex(std::uint64_t count) { return ((DrawBits() >> 32U) * count) >> 32U; }

 private:
  std::uint64_t state_;
};

}  // namespace hulmesh
