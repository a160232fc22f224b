#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <numbers>
#include <utility>

#include "base/split_mix.h"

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
  kScenario,
  kOptimizer,
  kUsage,
};

// A SplitMix64 generator. Unlike the standard distributions, its results do not depend on the
// standard library, so a seed names the same workload everywhere.
class Random : public SplitMix {
 public:
  Random(std::uint64_t seed, RandomStream stream, std::initializer_list<std::uint64_t> indexes = {})
      : SplitMix(DeriveSeed(seed, stream, indexes)) {}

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
  static std::uint64_t DeriveSeed(std::uint64_t seed, RandomStream stream,
                                  std::initializer_list<std::uint64_t> indexes) {
    seed = MixBits(seed + kIncrement) + static_cast<std::uint64_t>(stream);
    for (const std::uint64_t index : indexes) seed = MixBits(seed) + kIncrement + index;
    return seed;
  }
};

template <typename Value>
Value DrawChoice(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.DrawIndex(values.size())];
}

}  // namespace hulmesh
