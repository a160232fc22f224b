#pragma once

#include <thread>

#include "io/clock.h"
#include "io/polling_backoff.h"
#include "io/scheduling.h"

namespace hulmesh {

// Lets one thread wait for input without sleeping, for a few milliseconds after it had work. A
// wake-up costs its sender an interrupt, takes up to 100 us, and tends to put several threads on
// one CPU. Threads that yield between checks instead stay spread over the CPUs, and take turns.
// Measurements: journal/small-step-scheduling.md.
class YieldingPoller {
 public:
  // With more threads, the empty checks of the others take longer than a wake-up.
  static constexpr int kMaxThreadsPerCpu = 32;
  // Polling spans the gaps within a layer, which grow with the threads that share a CPU.
  static constexpr Duration kMinPollingTime = std::chrono::milliseconds(3);
  static constexpr Duration kPollingTimePerThread = std::chrono::microseconds(400);

  // `threads_per_cpu` counts the nodes on this host.
  explicit YieldingPoller(int threads_per_cpu)
      : polling_time_(threads_per_cpu > kMaxThreadsPerCpu
                          ? Duration{}
                          : kMinPollingTime + threads_per_cpu * kPollingTimePerThread),
        backoff_(threads_per_cpu) {}

  [[nodiscard]] bool IsPolling(Time now) const { return now < polling_end_; }

  // Follows each round of work, which has handled `byte_count` bytes. `expects_input` starts or
  // extends the polling.
  void FinishRound(std::size_t byte_count, bool expects_input, Time now) {
    backoff_.RecordInput(byte_count, now);
    if (expects_input) polling_end_ = now + polling_time_;
    if (backoff_.IsSuspended(now)) polling_end_ = now;
  }

  // Yields and calls `has_input` with the time, in turn. Returns true when that does or `deadline`
  // has passed, and false if the thread should sleep instead.
  template <typename HasInput>
  [[nodiscard]] bool PollUntil(Time deadline, HasInput has_input) {
    for (Time now = ReadClock(); IsPolling(now);) {
      SelectTimeSlice(kShortTimeSlice);
      std::this_thread::yield();
      const Time yield_time = std::exchange(now, ReadClock());
      if (!backoff_.RecordYield(now - yield_time)) return false;
      if (has_input(now) || now >= deadline) return true;
    }
    // A short slice would let each wake-up on this CPU interrupt a long round.
    SelectTimeSlice({});
    return false;
  }

 private:
  void SelectTimeSlice(Duration time_slice) {
    if (std::exchange(time_slice_, time_slice) != time_slice) SetTimeSlice(time_slice);
  }

  Duration polling_time_;
  PollingBackoff backoff_;
  Time polling_end_{};
  Duration time_slice_{};
};

}  // namespace hulmesh
