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

}  // namespace hulmesh
