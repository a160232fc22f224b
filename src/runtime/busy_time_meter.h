#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/types.h"

namespace hulmesh {

// Adds the stalls of a real network to the busy time of the emulated wire. Stalls come in lumps,
// and a healthy network has some, so they are not added as they occur. Instead the wire's time is
// scaled by the slowdown that both of the last two windows have shown.
// Measurements: journal/slow-networks.md.
class BusyTimeMeter {
 public:
  static constexpr Duration kWindowBusyTime = std::chrono::milliseconds(250);
  // Ends the window of a link that traffic avoids, so that the link is tried again.
  static constexpr Duration kMaxWindowAge = std::chrono::seconds(3);

  void RecordStall(Duration duration) { window_stall_time_ += duration; }

  // Takes the wire's cumulative busy time and returns that of the interface.
  [[nodiscard]] Duration Update(Duration wire_time, Time now) {
    const Duration increment = wire_time - std::exchange(wire_time_, wire_time);
    window_wire_time_ += increment;
    const Duration window_time = window_wire_time_ + window_stall_time_;
    if (window_wire_time_ > Duration::zero() &&
        (window_time >= kWindowBusyTime || now >= window_start_ + kMaxWindowAge)) {
      const double slowdown = std::chrono::duration<double>(window_time) / window_wire_time_;
      slowdown_ = std::min(slowdown, std::exchange(latest_window_slowdown_, slowdown));
      window_wire_time_ = window_stall_time_ = {};
      window_start_ = now;
    }
    busy_time_ += std::chrono::round<Duration>(increment * slowdown_);
    return busy_time_;
  }

 private:
  Duration wire_time_{};
  Duration busy_time_{};
  Time window_start_{};
  Duration window_wire_time_{};
  Duration window_stall_time_{};
  double latest_window_slowdown_ = 1;
  double slowdown_ = 1;
};

}  // namespace hulmesh
