#pragma once

#include <algorithm>
#include <chrono>

#include "base/check.h"
#include "hulmesh/types.h"

namespace hulmesh::internal {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;

// Longer timeouts, infinity included, are shortened to this, which fits Submit's milliseconds.
inline constexpr Timeout kMaxTimeout = std::chrono::hours(24 * 40);

// Throws InvalidArgument if `timeout` is negative or NaN.
[[nodiscard]] inline Clock::duration ConvertTimeout(Timeout timeout) {
  Require(timeout.count() >= 0, "timeout={} must be at least 0 seconds", timeout.count());
  return std::chrono::duration_cast<Clock::duration>(std::min(timeout, kMaxTimeout));
}

[[nodiscard]] inline TimePoint MakeDeadline(Timeout timeout) {
  return Clock::now() + ConvertTimeout(timeout);
}

// Returns the time until `deadline`, rounded up, or 0 if it has passed.
[[nodiscard]] inline std::chrono::milliseconds GetRemainingTime(TimePoint deadline) {
  return std::chrono::ceil<std::chrono::milliseconds>(
      std::max(deadline - Clock::now(), Clock::duration::zero()));
}

}  // namespace hulmesh::internal
