#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "base/types.h"

namespace hulmesh {

// Adds the delays of a real network to the busy time of the emulated wire. They come in lumps, and
// a healthy network has some, so they are not added as they occur. Instead the wire's time is
// scaled by a moving geometric mean of the slowdown that two consecutive windows have both shown.
// Measurements: journal/slow-networks.md.
class BusyTimeMeter {
 public:
  static constexpr Duration kWindowBusyTime = std::chrono::milliseconds(250);
  // Ends the window of a link with little traffic.
  static constexpr Duration kMaxWindowAge = std::chrono::seconds(3);
  static constexpr Duration kHalfLife = std::chrono::milliseconds(1000);  // In busy time.
  // Idle time says nothing about the network. It counts a little, so that the link is tried again.
  static constexpr double kIdleWeight = 0.05;
  static constexpr double kMinFraction = 0.03;

  void RecordStall(Duration duration) { window_stall_time_ += duration; }
  // Records an interval in which bytes were queued in the network throughout.
  void RecordBacklog(Duration duration) { window_backlog_time_ += duration; }

  // Takes the wire's cumulative busy time and returns that of the interface.
  [[nodiscard]] Duration Update(Duration wire_time, Time now) {
    const Duration increment = wire_time - std::exchange(wire_time_, wire_time);
    window_wire_time_ += increment;
    const Duration window_time =
        std::max(window_wire_time_ + window_stall_time_, window_backlog_time_);
    if (window_wire_time_ > Duration::zero() &&
        (window_time >= kWindowBusyTime || now >= window_start_ + kMaxWindowAge)) {
      const double fraction = Seconds(window_wire_time_) / window_time;
      const double sample = std::max(fraction, std::exchange(latest_window_fraction_, fraction));
      const Seconds evidence_time =
          std::max<Seconds>(window_time, kIdleWeight * (now - window_start_));
      const double new_weight = 1 - std::exp2(-evidence_time / kHalfLife);
      rate_fraction_ *= std::pow(std::max(sample, kMinFraction) / rate_fraction_, new_weight);
      window_wire_time_ = window_stall_time_ = window_backlog_time_ = {};
      window_start_ = now;
    }
    busy_time_ += std::chrono::round<Duration>(increment / rate_fraction_);
    return busy_time_;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Duration wire_time_{};
  Duration busy_time_{};
  Time window_start_{};
  Duration window_wire_time_{};
  Duration window_stall_time_{};
  Duration window_backlog_time_{};
  double latest_window_fraction_ = 1;
  double rate_fraction_ = 1;  // Of the wire's rate.
};

}  // namespace hulmesh
