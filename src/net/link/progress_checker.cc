#include "net/link/progress_checker.h"

#include <utility>

#include "dataplane/transport/link_monitor.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMaxStallTime = 5s;         // Several of the longest retransmission timeouts.
constexpr double kMinUnlimitedRate = 125'000;  // 1 Mbit/s.
constexpr int kMinBackoffCount = 3;

}  // namespace

ProgressChecker::ProgressChecker(double nominal_rate)
    : min_rate_(nominal_rate > 0 ? LinkMonitor::kMaxStalledFraction * nominal_rate
                                 : kMinUnlimitedRate) {}

Progress ProgressChecker::CheckProgress(const TcpCounters& counters, std::uint64_t written_bytes,
                                        Time now) {
  next_time_ = now + kCheckInterval;
  const Duration interval = now - std::exchange(previous_time_, now);
  const std::uint64_t interval_bytes =
      counters.acknowledged_bytes -
      std::exchange(previous_acknowledged_bytes_, counters.acknowledged_bytes);
  if (backlog_ && counters.acknowledged_bytes < backlog_->written_bytes) {
    const TcpCounters& start = backlog_->counters;
    const Duration elapsed_time = now - backlog_->time;
    const bool is_slow =
        static_cast<double>(counters.acknowledged_bytes - start.acknowledged_bytes) <
        min_rate_ * ConvertToSeconds(elapsed_time);
    // A receiver that is paused or waits for a CPU closes its window.
    const bool is_receiver_late =
        10 * (counters.receiver_limited_time - start.receiver_limited_time) > elapsed_time;
    if (static_cast<double>(interval_bytes) <
        LinkMonitor::kMaxStalledRate * ConvertToSeconds(interval))
      backlog_->backoff_time += interval;
    if (interval_bytes > 0) backlog_->progress_time = now;
    if (is_slow && !is_receiver_late) {
      if (now - backlog_->progress_time >= kMaxStallTime) return Progress::kStopped;
      return elapsed_time >= kMaxStallTime &&
                     backlog_->backoff_time >= kMinBackoffCount * kCheckInterval
                 ? Progress::kStalled
                 : Progress::kNormal;
    }
  }
  backlog_ = {now, counters, written_bytes, now};
  return Progress::kNormal;
}

}  // namespace hulmesh
