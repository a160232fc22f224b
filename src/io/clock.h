#pragma once

#include <chrono>
#include <ctime>

#include "base/types.h"

namespace hulmesh {

[[nodiscard]] inline Time ReadClock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return std::chrono::seconds(time.tv_sec) + Time(time.tv_nsec);
}

}  // namespace hulmesh
