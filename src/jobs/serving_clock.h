#pragma once

#include <algorithm>
#include <optional>

#include "protocol/job_entries.h"

namespace hulmesh {

// Measures, on the root, the time for which the cluster serves.
class ServingClock {
 public:
  // `retention` is the shortest period that the clock must resolve; without one it stands still.
  explicit ServingClock(std::optional<Duration> retention) {
    constexpr int kTicksPerRetention = 8;
    if (retention) {
      interval_ = std::clamp<Duration>(*retention / kTicksPerRetention,
                                       std::chrono::milliseconds(250), std::chrono::seconds(30));
    }
  }

  void Stop() { last_tick_time_.reset(); }
  // Starts the clock if it is stopped. A late call counts as one interval, since the process may
  // have been paused.
  [[nodiscard]] std::optional<ServingTimeAdvanced> TakeTick(Time now) {
    if (!last_tick_time_) last_tick_time_ = now;
    if (!interval_ || now < *last_tick_time_ + *interval_) return std::nullopt;
    last_tick_time_ = std::max(*last_tick_time_ + *interval_, now - *interval_);
    return ServingTimeAdvanced{
        static_cast<std::uint64_t>(*interval_ / std::chrono::milliseconds(1))};
  }

 private:
  std::optional<Duration> interval_;
  std::optional<Time> last_tick_time_;
};

}  // namespace hulmesh
