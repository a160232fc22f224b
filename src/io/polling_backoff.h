#pragma once

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/types.h"

namespace hulmesh {

// Decides when a thread must stop polling because busy programs share its CPU: a yield gives them a
// whole time slice, whereas a sleeping thread would run as soon as it has input. A CPU quota, which
// polling exhausts, shows in the same way. Uses no clock. Measurements:
// journal/small-step-scheduling.md.
class PollingBackoff {
 public:
  // A round that outlasts its thread's time slice is preempted, and then waits for all other
  // threads. Rounds collect their input during a yield, so they grow with the threads of the CPU.
  static constexpr Duration kTimeSlicePerThread = std::chrono::microseconds(60);
  // A yield is slow if it exceeds a busy program's time slice and a round of each polling thread.
  // That is a small round, or else the thread's own time slice. Measurements:
  // journal/time-small-steps.md.
  static constexpr Duration kTimeSlice = std::chrono::microseconds(2500);
  static constexpr Duration kSmallRoundTime = std::chrono::microseconds(250);
  // Polling is suspended once slow yields have taken a third of its time, by a margin of
  // kToleratedYieldCount of the shortest ones. A single stall suspends nothing.
  static constexpr int kToleratedYieldCount = 5;
  static constexpr int kMinSlowYieldCount = 3;
  static constexpr Duration kMaxCountedYieldTime = std::chrono::milliseconds(100);
  // Other polling threads keep the CPU for long only if they have much input, and then this one has
  // too. So a yield that collects this many bytes per second is not slow.
  static constexpr double kMinCollectionRate = 16e6;

  explicit PollingBackoff(int threads_per_cpu)
      : max_yield_time_(kTimeSlice +
                        threads_per_cpu *
                            std::max(kSmallRoundTime, threads_per_cpu * kTimeSlicePerThread)) {}

  [[nodiscard]] bool IsSuspended(Time now) const { return now < suspension_end_; }

  // Returns false if the yield was slow. Polling must then stop until RecordInput.
  [[nodiscard]] bool RecordYield(Duration duration) {
    if (duration > max_yield_time_) {
      slow_yield_time_ = duration;
      return false;
    }
    excess_time_ -= std::min(excess_time_, duration / 2);
    if (excess_time_ == Duration{}) slow_yield_count_ = 0;
    return true;
  }

  // Records the bytes that the thread has handled since its latest yield.
  void RecordInput(std::size_t byte_count, Time now) {
    const Duration duration = std::exchange(slow_yield_time_, {});
    if (static_cast<double>(byte_count) >= kMinCollectionRate * ConvertToSeconds(duration)) return;
    excess_time_ += std::min(duration, kMaxCountedYieldTime);
    if (++slow_yield_count_ < kMinSlowYieldCount ||
        excess_time_ < kToleratedYieldCount * max_yield_time_)
      return;
    excess_time_ = kToleratedYieldCount * max_yield_time_;
    const bool is_relapse = now < suspension_end_ + suspension_time_;
    suspension_time_ = ComputeBackoff(is_relapse ? suspension_time_ : Duration{});
    suspension_end_ = now + suspension_time_;
  }

 private:
  Duration max_yield_time_;
  Duration slow_yield_time_{};
  Duration excess_time_{};
  int slow_yield_count_ = 0;    // Since `excess_time_` was zero.
  Duration suspension_time_{};  // Doubles while the first attempts after it fail.
  Time suspension_end_{};
};

}  // namespace hulmesh
