#pragma once

#include <sched.h>

#include <atomic>
#include <memory>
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
  static constexpr Duration kMinPollingTime = std::chrono::milliseconds(2);
  static constexpr Duration kPollingTimePerThread = std::chrono::microseconds(1000);

  // The kernel balances polling threads by their number, although only some have work, and keeps no
  // neighbors together. So a thread returns to its home CPU, at most this often.
  static constexpr Duration kReturnInterval = std::chrono::milliseconds(20);

  explicit YieldingPoller(const PollingLayout& layout)
      : layout_(layout), backoff_(layout.nodes_per_cpu) {}

  // Returns the poller of another thread, which polls whenever this one does, and vice versa.
  [[nodiscard]] YieldingPoller MakePeer(const PollingLayout& layout) const {
    YieldingPoller peer(layout);
    peer.polling_end_ = polling_end_;
    return peer;
  }

  // Keeps what the poller has learned about busy programs.
  void SetLayout(const PollingLayout& layout) {
    if (std::exchange(layout_, layout).nodes_per_cpu != layout.nodes_per_cpu)
      backoff_ = PollingBackoff(layout.nodes_per_cpu);
  }

  [[nodiscard]] bool IsPolling(Time now) const {
    return now < polling_end_->load(std::memory_order_relaxed) && !backoff_.IsSuspended(now);
  }

  // Follows each round of work, which has handled `byte_count` bytes. `expects_input` starts or
  // extends the polling.
  void FinishRound(std::size_t byte_count, bool expects_input, Time now) {
    backoff_.RecordInput(byte_count, now);
    if (!expects_input || layout_.nodes_per_cpu > kMaxThreadsPerCpu) return;
    polling_end_->store(now + kMinPollingTime + layout_.nodes_per_cpu * kPollingTimePerThread,
                        std::memory_order_relaxed);
  }

  // Yields and calls `has_input` with the time, in turn. Returns true when that does or `deadline`
  // has passed, and false if the thread should sleep instead.
  template <typename HasInput>
  [[nodiscard]] bool PollUntil(Time deadline, HasInput has_input) {
    Time now = ReadClock();
    // Among nodes that share a CPU, the yield collects input for a larger round.
    if (layout_.nodes_per_cpu == 1 && IsPolling(now) && has_input(now)) return true;
    while (IsPolling(now)) {
      SelectTimeSlice(
          std::max(kShortTimeSlice, layout_.nodes_per_cpu * PollingBackoff::kTimeSlicePerThread));
      if (now >= return_time_) ReturnToHomeCpu(now);
      std::this_thread::yield();
      const Time yield_time = std::exchange(now, ReadClock());
      if (backoff_.IsLongYield(now - yield_time)) backoff_.RecordCpuTime(TakeThreadCpuTime());
      if (!backoff_.RecordYield(now - yield_time)) {
        if (has_input(now)) stall_time_ = now - yield_time;
        return false;
      }
      if (has_input(now) || now >= deadline) return true;
    }
    RestoreTimeSlice();
    return false;
  }

  // Returns the duration of a slow yield for which input has waited since the previous call, or 0.
  [[nodiscard]] Duration TakeStallTime() { return std::exchange(stall_time_, {}); }

  // A short one would let each wake-up on this CPU interrupt a round.
  void RestoreTimeSlice() { SelectTimeSlice({}); }

 private:
  // Returns the calling thread's CPU time since its previous call.
  [[nodiscard]] static Duration TakeThreadCpuTime() {
    thread_local Duration previous_time{};
    const Duration time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
    return time - std::exchange(previous_time, time);
  }

  void SelectTimeSlice(Duration time_slice) {
    if (std::exchange(time_slice_, time_slice) != time_slice) SetTimeSlice(time_slice);
  }

  void ReturnToHomeCpu(Time now) {
    if (layout_.home_cpu == PollingLayout::kAnyCpu || sched_getcpu() == layout_.home_cpu) return;
    MoveToCpu(layout_.home_cpu);
    return_time_ = now + kReturnInterval;
  }

  PollingLayout layout_;
  PollingBackoff backoff_;
  std::shared_ptr<std::atomic<Time>> polling_end_ = std::make_shared<std::atomic<Time>>();
  Time return_time_{};
  Duration time_slice_{};
  Duration stall_time_{};
};

}  // namespace hulmesh
