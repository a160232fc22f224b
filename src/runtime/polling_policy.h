#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace hulmesh {

// Decides after which rounds the event loop polls: those of steps whose time is the sum of their
// hops' latencies. Measurements: journal/small-step-scheduling.md.
class PollingPolicy {
 public:
  // A batching delay of the lesser of these shows that the steps are large, for kLinkBoundTime.
  static constexpr Duration kLongBatchingDelay = std::chrono::milliseconds(2);
  static constexpr Duration kLongDelayPerNodeOfCpu = std::chrono::microseconds(500);
  static constexpr Duration kLinkBoundTime = std::chrono::seconds(1);
  // Other messages within this time after a token belong to its commit.
  static constexpr Duration kCommitTime = std::chrono::milliseconds(50);

  struct Round {
    Time start_time{};
    std::size_t link_bytes = 0;  // Received and sent.
    Duration batching_delay{};
    bool has_open_tokens = false;
    std::uint64_t sent_step_bytes = 0;  // Of dispatch and combine records, since the node's start.
  };

  // With `is_short_of_cpus`, the node never polls: the network stack needs its CPU.
  PollingPolicy(int nodes_per_cpu, bool is_short_of_cpus)
      : long_delay_(std::min(kLongBatchingDelay, nodes_per_cpu * kLongDelayPerNodeOfCpu)),
        allows_polling_(!is_short_of_cpus) {}

  // Returns whether more input is likely to follow soon, and should not wait for a wake-up.
  [[nodiscard]] bool ExpectsInputAfter(const Round& round) {
    const Time now = round.start_time;
    if (round.batching_delay >= long_delay_) link_bound_end_ = now + kLinkBoundTime;
    const bool has_sent_tokens =
        std::exchange(sent_step_bytes_, round.sent_step_bytes) != round.sent_step_bytes;
    if (has_sent_tokens) commit_end_ = now + kCommitTime;
    return allows_polling_ && now >= link_bound_end_ &&
           (round.has_open_tokens || (round.link_bytes > 0 && now < commit_end_));
  }

 private:
  Duration long_delay_;
  bool allows_polling_;
  std::uint64_t sent_step_bytes_ = 0;
  Time commit_end_{};
  Time link_bound_end_{};
};

}  // namespace hulmesh
