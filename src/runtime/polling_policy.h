#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/types.h"

namespace hulmesh {

enum class IdleAction : std::uint8_t { kSleep, kYield, kPoll };

// Decides whether the event loop stays runnable after a round, by yielding the CPU once or by
// polling its sockets. A node that does not sleep needs no wake-up, which costs its sender an
// interrupt and often moves it to a CPU with cold caches, and it collects input while other nodes
// run. But it also gives whole time slices to a busy program on its CPU, so both are suspended when
// one shows. Measurements: journal/small-step-latency.md.
class PollingPolicy {
 public:
  // A smaller round has only heartbeats or a short message, and a larger one is of a hot machine.
  static constexpr std::size_t kMinYieldBytes = 512;
  static constexpr std::size_t kMaxYieldBytes = 600 << 10;

  // A step is small if this node receives and sends at most this much for it on links.
  static constexpr std::size_t kMaxStepBytes = 1 << 20;
  // The next step is expected to be small for this long after the outcome of a small one.
  static constexpr Duration kExpiryTime = std::chrono::milliseconds(500);
  static constexpr Duration kPollingTime = std::chrono::microseconds(500);
  // With more, the nodes that poll take turns with those that have work, and gain nothing.
  static constexpr double kMaxPollingNodesPerCpu = 2;

  // Other nodes keep the CPU for long only if they have much input, and then this node has too. So
  // a delay is a busy program's if it exceeds a time slice and the small rounds of the other nodes,
  // and the next round moves less than kMinCollectionRate, in bytes per second of the delay.
  static constexpr Duration kTimeSlice = std::chrono::microseconds(2500);
  static constexpr Duration kSmallRoundTime = std::chrono::microseconds(250);
  static constexpr double kMinCollectionRate = 16e6;
  // The suspension doubles while the first attempts after it fail.
  static constexpr Duration kMinSuspensionTime = std::chrono::milliseconds(200);
  static constexpr Duration kMaxSuspensionTime = std::chrono::milliseconds(3200);

  explicit PollingPolicy(double nodes_per_cpu)
      : allows_polling_(nodes_per_cpu <= kMaxPollingNodesPerCpu),
        max_delay_(kTimeSlice + std::chrono::round<Duration>(nodes_per_cpu * kSmallRoundTime)) {}

  // Records how long the latest yield or polling took.
  void RecordDelay(Duration delay) { delay_ = delay; }

  // Records the bytes that a round received and sent on links, and the count of outcomes at its
  // end.
  [[nodiscard]] IdleAction FinishRound(std::size_t link_bytes, Time round_start,
                                       std::uint64_t decided_step_count) {
    CheckDelay(link_bytes, round_start);
    step_bytes_ += link_bytes;
    const bool is_small = step_bytes_ <= kMaxStepBytes;
    const bool has_outcome =
        std::exchange(decided_step_count_, decided_step_count) != decided_step_count;
    if (has_outcome) {
      step_bytes_ = 0;
      expiry_time_ = is_small ? round_start + kExpiryTime : Time{};
    }
    if (round_start < suspension_end_) return IdleAction::kSleep;
    if (allows_polling_ && !has_outcome && is_small && link_bytes > 0 &&
        round_start < expiry_time_) {
      return IdleAction::kPoll;
    }
    return link_bytes >= kMinYieldBytes && link_bytes <= kMaxYieldBytes ? IdleAction::kYield
                                                                        : IdleAction::kSleep;
  }

 private:
  void CheckDelay(std::size_t link_bytes, Time now) {
    const Duration delay = std::exchange(delay_, {});
    if (delay <= max_delay_ ||
        static_cast<double>(link_bytes) >= kMinCollectionRate * ConvertToSeconds(delay))
      return;
    suspension_time_ = now < suspension_end_ + suspension_time_
                           ? std::min(2 * suspension_time_, kMaxSuspensionTime)
                           : kMinSuspensionTime;
    suspension_end_ = now + suspension_time_;
  }

  bool allows_polling_;
  Duration max_delay_;
  Duration delay_{};
  std::uint64_t decided_step_count_ = 0;
  std::size_t step_bytes_ = 0;  // Since the latest outcome.
  Time expiry_time_{};
  Duration suspension_time_{};
  Time suspension_end_{};
};

}  // namespace hulmesh
