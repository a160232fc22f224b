#pragma once

#include <algorithm>
#include <array>

#include "base/serialization.h"

namespace hulmesh {

// Counts steps by their duration. It is stored in etcd, so other bounds need a new format version.
struct StepTimeHistogram {
  static constexpr auto kUpperMilliseconds = std::to_array<double>(
      {1,   1.5, 2,   3,   5,    7,    10,   15,   20,   30,   50,    70,    100,   150,
       200, 300, 500, 700, 1000, 1500, 2000, 3000, 5000, 7000, 10000, 20000, 30000, 60000});

  std::array<std::uint64_t, kUpperMilliseconds.size() + 1> step_counts{};  // Not cumulative.
  std::uint64_t total_microseconds = 0;
  HULMESH_FIELDS(step_counts, total_microseconds)

  void AddStep(std::uint64_t microseconds) {
    const auto* bound =
        std::ranges::lower_bound(kUpperMilliseconds, static_cast<double>(microseconds) / 1000);
    ++step_counts[bound - kUpperMilliseconds.begin()];
    total_microseconds += microseconds;
  }
};

}  // namespace hulmesh
