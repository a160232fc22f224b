#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"

// The two policies for repeated attempts. The caller keeps the previous delay, which starts at 0.
namespace hulmesh {

// For an attempt that costs little, such as a message, a connection or a read of a file.
inline constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
inline constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(200);

[[nodiscard]] constexpr Duration ComputeRetryDelay(Duration previous_delay,
                                                   Duration min_delay = kMinRetryDelay) {
  return std::clamp(2 * previous_delay, min_delay, kMaxRetryDelay);
}

// For an attempt that can slow the steps down. The delay doubles up to this multiple of the first.
inline constexpr int kMaxBackoffFactor = 32;

[[nodiscard]] constexpr Duration ComputeBackoff(Duration previous_delay,
                                                Duration min_delay = kMaxRetryDelay) {
  return std::clamp(2 * previous_delay, min_delay, kMaxBackoffFactor * min_delay);
}

}  // namespace hulmesh
