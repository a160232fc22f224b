#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <numbers>
#include <utility>

#include "base/hash.h"

namespace hulmesh {

// Separates the random sequences that derive from one seed.
enum class RandomStream : std::uint8_t {
  kPopularity,
  kPlacement,
  kRegions,
  kTokenCounts,
  kExpertIds,
  kValuePool,
  kTokenValues,
  kBoundSample,
};

// A SplitMix64 generator. Unlike the standard distributions, its results do not depend on the
// standard library, so a seed names the same workload everywhere.
class Random {
 public:
  Random(std::uint64_t seed, RandomStream stream, std::initializer_list<std::uint64_t> indexes = {})
      : state_(MixBits(MixBits(seed + kIncrement) + static_cast<std::uint64_t>(stream))) {
    for (const std::uint64_t index : indexes) state_ = MixBits(state_ + kIncrement + index);
  }

  std::uint64_t DrawBits() { return MixBits(state_ += kIncrement); }
  // Returns a value in [0, count).
  std::uint32_t DrawIndex(std::size_t count) {
    return static_cast<std::uint32_t>(((DrawBits() >> 32U) * count) >> 32U);
  }
  // Returns a value in [0, 1).
  double DrawUniform() { return static_cast<double>(DrawBits() >> 11U) * 0x1p-53; }
  double DrawNormal() {
    const double radius = std::sqrt(-2 * std::log(1 - DrawUniform()));
    return radius * std::cos(2 * std::numbers::pi * DrawUniform());
  }
  template <typename Range>
  void Shuffle(Range&& values) {
    for (std::size_t count = std::size(values); count > 1; --count) {
      std::swap(values[count - 1], values[DrawIndex(count)]);
    }
  }

 private:
  static constexpr std::uint64_t kIncrement = 0x9E3779B97F4A7C15ULL;

  std::uint64_t state_;
};

}  // namespace hulmesh
