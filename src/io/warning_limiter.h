#pragma once

#include <chrono>

#include "base/types.h"

namespace hulmesh {

// Limits the warnings about a failure that a peer can cause at any rate.
class WarningLimiter {
 public:
  // Returns whether a warning may be logged now.
  [[nodiscard]] bool TryAcquire(Time now) {
    if (now < next_time_) return false;
    next_time_ = now + kInterval;
    return true;
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(60);

  Time next_time_{};
};

}  // namespace hulmesh
