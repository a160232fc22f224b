#pragma once

#include <chrono>
#include <ctime>

#include "base/types.h"

namespace hulmesh {

[[nodiscard]] inline Time ReadClock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Time(time.tv_nsec);
}

// Returns the time since 1970, which may jump. It is for display, and never for a timeout.
[[nodiscard]] inline Duration ReadWallClock() {
  return std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace hulmesh
