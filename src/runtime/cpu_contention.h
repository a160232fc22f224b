#pragma once

#include <sys/mman.h>

#include <atomic>
#include <new>

#include "base/backoff.h"
#include "io/file_descriptor.h"
#include "io/polling_backoff.h"

namespace hulmesh {

// Detects that other programs compete with the polling threads of a host. If those occupy all CPUs,
// one busy program stalls each layer, although no single thread loses much of its time.
// Thread-safe; concurrent stalls may count as one. Measurements: journal/decode-latency.md.
class CpuContention {
 public:
  // Stalls may take one part in this many of the time, and kToleratedStallTime more. A single stall
  // counts as at most half of that.
  static constexpr int kTimePerStallTime = 16;
  static constexpr Duration kToleratedStallTime =
      PollingBackoff::kToleratedYieldCount * PollingBackoff::kTimeSlice;

  // The processes that this one forks share the result, which lasts until they exit.
  [[nodiscard]] static CpuContention& CreateShared() {
    void* const address = mmap(nullptr, sizeof(CpuContention), PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) ThrowSystemError(errno, "map shared memory");
    return *new (address) CpuContention;
  }

  [[nodiscard]] bool IsContended(Time now) const { return now < contention_end_.load(); }

  void SetAlwaysContended() { contention_end_ = kNever; }

  // Takes the result of YieldingPoller::TakeStallTime.
  void RecordStall(Duration duration, Time now) {
    if (duration == Duration{} || IsContended(now)) return;
    // The stalls of several threads at the same time delay a layer once.
    duration = std::clamp(std::min(duration, now - stall_end_.exchange(now)), Duration{},
                          kToleratedStallTime / 2);
    const Time budget_time = std::max(budget_time_.load(), now) + kTimePerStallTime * duration;
    budget_time_ = budget_time;
    if (budget_time <= now + kTimePerStallTime * kToleratedStallTime) return;
    const Duration previous = contention_time_;
    contention_time_ =
        ComputeBackoff(now < contention_end_.load() + previous ? previous : Duration{});
    contention_end_ = now + contention_time_.load();
    // Afterwards, one stall suffices.
    budget_time_ = contention_end_.load() + kTimePerStallTime * kToleratedStallTime;
  }

 private:
  static_assert(std::atomic<Time>::is_always_lock_free);

  std::atomic<Time> contention_end_{};
  std::atomic<Duration> contention_time_{};  // Doubles while the first attempts after it fail.
  std::atomic<Time> stall_end_{};            // Of the latest one.
  std::atomic<Time> budget_time_{};          // From when the stalls so far are within their part.
};

}  // namespace hulmesh
