#pragma once

#include <algorithm>
#include <optional>

#include "control/commit/log_limits.h"
#include "protocol/job_entries.h"

namespace hulmesh {

// Measures, on the root, the time for which the cluster serves.
class ServingClock {
 public:
  // The clock resolves the retention of outcomes and, unless it is empty, that of unclaimed
  // results. That setting can change, and must outlive the clock.
  ServingClock(const LogLimits& limits, const std::optional<Duration>& unclaimed_retention)
      : outcome_retention_(limits.retention_time), unclaimed_retention_(unclaimed_retention) {}

  void Stop() { last_tick_time_.reset(); }
  // Starts the clock if it is stopped. A late call counts as one interval, since the process may
  // have been paused. A tick includes no time from before the previous one.
  [[nodiscard]] std::optional<ServingTimeAdvanced> TakeTick(Time now) {
    if (!last_tick_time_) last_tick_time_ = now;
    const Duration interval = ComputeTickInterval(
        std::min(outcome_retention_, unclaimed_retention_.value_or(Duration::max())));
    if (now < *last_tick_time_ + interval) return std::nullopt;
    last_tick_time_ = now;
    return ServingTimeAdvanced{static_cast<std::uint64_t>(interval / std::chrono::milliseconds(1))};
  }

 private:
  const Duration outcome_retention_;
  const std::optional<Duration>& unclaimed_retention_;
  std::optional<Time> last_tick_time_;
};

}  // namespace hulmesh
