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
  // That is a small round, or the thread's own time slice while the polling threads seem to fill
  // the CPU: this one has at least 1/kMaxWorkRatio of an equal share. Measurements:
  // journal/time-small-steps.md, journal/bugs/NW900-polling-beside-busy-programs.md.
  static constexpr Duration kTimeSlice = std::chrono::microseconds(2500);
  static constexpr Duration kSmallRoundTime = std::chrono::microseconds(250);
  static constexpr int kMaxWorkRatio = 2;
  static constexpr Duration kMaxShareBalance = std::chrono::milliseconds(50);
  // Polling is suspended once slow yields have taken a third of its time, by a margin of
  // kToleratedYieldCount of the shortest ones. A single stall suspends nothing.
  static constexpr int kToleratedYieldCount = 5;
  static constexpr int kMinSlowYieldCount = 3;
  static constexpr Duration kMaxCountedYieldTime = std::chrono::milliseconds(100);
  // Other polling threads keep the CPU for long only if they have much input, and then this one has
  // too. So a yield that collects this many bytes per second is not slow.
  static constexpr double kMinCollectionRate = 16e6;

  explicit PollingBackoff(int threads_per_cpu) : threads_per_cpu_(threads_per_cpu) {}

  [[nodiscard]] bool IsSuspended(Time now) const { return now < suspension_end_; }

  // True if small rounds cannot explain the yield. RecordCpuTime must then precede RecordYield.
  [[nodiscard]] bool IsLongYield(Duration duration) const {
    return duration > kTimeSlice + threads_per_cpu_ * kSmallRoundTime;
  }
  // Takes the CPU time that the thread has used since the previous call.
  void RecordCpuTime(Duration duration) {
    const Duration yield_time = std::exchange(yield_time_, {});
    if (std::exchange(has_suspension_time_, false)) return;
    share_balance_ =
        std::clamp(share_balance_ + kMaxWorkRatio * threads_per_cpu_ * duration - yield_time,
                   -kMaxShareBalance, kMaxShareBalance);
  }

  // Returns false if the yield was slow. Polling must then stop until RecordInput.
  [[nodiscard]] bool RecordYield(Duration duration) {
    yield_time_ += duration;
    if (duration > GetMaxYieldTime()) {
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
    const Duration tolerated_time = kToleratedYieldCount * GetMaxYieldTime();
    if (++slow_yield_count_ < kMinSlowYieldCount || excess_time_ < tolerated_time) return;
    excess_time_ = tolerated_time;
    const bool is_relapse = now < suspension_end_ + suspension_time_;
    suspension_time_ = ComputeBackoff(is_relapse ? suspension_time_ : Duration{});
    suspension_end_ = now + suspension_time_;
    has_suspension_time_ = true;
  }

 private:
  [[nodiscard]] Duration GetMaxYieldTime() const {
    const Duration round_time =
        share_balance_ < Duration{} ? Duration{} : threads_per_cpu_ * kTimeSlicePerThread;
    return kTimeSlice + threads_per_cpu_ * std::max(kSmallRoundTime, round_time);
  }

  int threads_per_cpu_;
  Duration yield_time_{};             // Since RecordCpuTime.
  bool has_suspension_time_ = false;  // The next CPU time includes that of a suspension.
  // Negative while the thread's recent CPU time is too small a share of its yields.
  Duration share_balance_ = kMaxShareBalance;
  Duration slow_yield_time_{};
  Duration excess_time_{};
  int slow_yield_count_ = 0;    // Since `excess_time_` was zero.
  Duration suspension_time_{};  // Doubles while the first attempts after it fail.
  Time suspension_end_{};
};

}  // namespace hulmesh
