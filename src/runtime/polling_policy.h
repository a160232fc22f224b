#pragma once

#include <chrono>

#include "base/types.h"

namespace hulmesh {

// Decides whether the event loop polls its sockets before it sleeps. A small step is a chain of
// short rounds. A node that does not sleep between them needs no wake-up, which costs its sender an
// interrupt and often moves it to a CPU with cold caches. Measurements:
// journal/small-step-latency.md.
class PollingPolicy {
 public:
  // A step is small if this node receives and sends at most this much for it on links.
  static constexpr std::size_t kMaxStepBytes = 1 << 20;
  // The next step is expected to be small for this long after the outcome of a small one.
  static constexpr Duration kExpiryTime = std::chrono::milliseconds(500);

  static constexpr Duration kPollingTime = std::chrono::microseconds(500);
  // With more, the nodes that poll take turns with those that have work, and gain nothing.
  static constexpr double kMaxNodesPerCpu = 2;

  // A node that polls gives whole time slices to a busy program on its CPU. Polling that takes
  // longer than this shows one, and is suspended.
  static constexpr Duration kMaxElapsedTime = std::chrono::microseconds(2500);
  static constexpr Duration kSuspensionTime = std::chrono::milliseconds(200);

  explicit PollingPolicy(double nodes_per_cpu)
      : suspension_end_(nodes_per_cpu > kMaxNodesPerCpu ? kNever : Time{}) {}

  // Records the bytes that a round received and sent on links, and the count of outcomes at its
  // end. Returns whether the next round polls, for up to kPollingTime.
  [[nodiscard]] bool FinishRound(std::size_t link_bytes, Time round_start,
                                 std::uint64_t decided_step_count) {
    step_bytes_ += link_bytes;
    const bool is_small = step_bytes_ <= kMaxStepBytes;
    if (decided_step_count != decided_step_count_) {
      decided_step_count_ = decided_step_count;
      step_bytes_ = 0;
      expiry_time_ = is_small ? round_start + kExpiryTime : Time{};
      return false;
    }
    return is_small && link_bytes > 0 && round_start >= suspension_end_ &&
           round_start < expiry_time_;
  }

  void RecordPolling(Time start, Time end) {
    if (end - start > kMaxElapsedTime) suspension_end_ = end + kSuspensionTime;
  }

 private:
  std::uint64_t decided_step_count_ = 0;
  std::size_t step_bytes_ = 0;  // Since the latest outcome.
  Time expiry_time_{};
  Time suspension_end_;
};

}  // namespace hulmesh
