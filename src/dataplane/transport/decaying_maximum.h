#pragma once

#include <chrono>

#include "base/types.h"

namespace hulmesh {

// The largest recent value. It halves every few seconds, if Record is called.
class DecayingMaximum {
 public:
  void Record(Duration value, Time now) {
    if (now >= decay_time_) {
      maximum_ /= 2;
      decay_time_ = now + kHalfLife;
    }
    if (value <= maximum_) return;
    maximum_ = value;
    decay_time_ = now + kHalfLife;
  }
  [[nodiscard]] Duration Get() const { return maximum_; }

 private:
  static constexpr Duration kHalfLife = std::chrono::seconds(3);

  Duration maximum_{};
  Time decay_time_{};
};

}  // namespace hulmesh
