#include "net/link/progress_checker.h"

#include <utility>

#include "dataplane/transport/link_monitor.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMaxStallTime = LinkMonitor::kMaxStallTime;
constexpr double kMinUnlimitedRate = 125'000;  // 1 Mbit/s.
constexpr int kMinBackoffCount = 3;

}  // namespace

ProgressChecker::ProgressChecker(double nominal_rate)
    : min_rate_(nominal_rate > 0 ? LinkMonitor::kMaxStalledFraction * nominal_rate
                                 : kMinUnlimitedRate) {}

bool ProgressChecker::IsSlow(const Backlog& start, const TcpCounters& counters, Time now) const {
  const Duration elapsed_time = now - start.time;
  // A receiver that is paused or waits for a CPU closes its window.
  const bool is_receiver_late =
      10 * (counters.receiver_limited_time - start.counters.receiver_limited_time) > elapsed_time;
  return !is_receiver_late &&
         static_cast<double>(counters.acknowledged_bytes - start.counters.acknowledged_bytes) <
             min_rate_ * ConvertToSeconds(elapsed_time);
}

Progress ProgressChecker::CheckProgress(const TcpCounters& counters, std::uint64_t written_bytes,
                                        Time now, bool is_congested) {
  next_time_ = now + kCheckInterval;
  const Backlog previous = std::exchange(previous_, {now, counters, written_bytes});
  const Duration interval = now - previous.time;
  const std::uint64_t interval_bytes =
      counters.acknowledged_bytes - previous.counters.acknowledged_bytes;
  const bool has_waited = counters.acknowledged_bytes < previous.written_bytes ||
                          (previous.counters.unsent_bytes > 0 && counters.unsent_bytes > 0);
  has_slow_backlog_ = has_waited && interval_bytes > 0 && IsSlow(previous, counters, now);
  const bool is_waiting = backlog_ && counters.acknowledged_bytes < backlog_->written_bytes &&
                          IsSlow(*backlog_, counters, now);
  if (!is_waiting || interval_bytes > 0) progress_time_ = now;
  if (now - progress_time_ >= kHangTimeout) return Progress::kStopped;
  if (!is_waiting || is_congested) {
    backlog_ = previous_;
    return Progress::kNormal;
  }
  if (static_cast<double>(interval_bytes) <
      LinkMonitor::kMaxStalledRate * ConvertToSeconds(interval))
    backlog_->backoff_time += interval;
  if (now - backlog_->time < kMaxStallTime) return Progress::kNormal;
  if (now - progress_time_ >= kMaxStallTime) return Progress::kStopped;
  return backlog_->backoff_time >= kMinBackoffCount * kCheckInterval ? Progress::kStalled
                                                                     : Progress::kNormal;
}

}  // namespace hulmesh
