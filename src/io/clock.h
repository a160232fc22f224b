#pragma once

#include <chrono>

#include "base/types.h"

namespace hulmesh {

[[nodiscard]] inline Time ReadClock() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

}  // namespace hulmesh
