#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "runtime/batching_policy.h"

namespace hulmesh {

// Decides after which rounds a node's threads poll: those of steps whose time is the sum of their
// hops' latencies. Measurements: journal/small-step-scheduling.md, journal/decode-latency.md.
class PollingPolicy {
 public:
  // A batching delay of this length, or a periodic one, shows that the steps are large.
  static constexpr Duration kLongDelayPerNodeOfCpu = std::chrono::microseconds(500);
  // What follows a round within this time belongs to the same step or to its commit. A step whose
  // links need longer is large too.
  static constexpr Duration kStepEndTime = std::chrono::milliseconds(50);
  // Nodes that share a CPU poll again only this long after a large step. Their parts of it end at
  // different times, and the first would take the CPU from the last.
  static constexpr Duration kSharedCpuPause = std::chrono::seconds(1);

  // Of any thread.
  struct ShardRound {
    Time start_time{};
    std::size_t link_bytes = 0;         // Received and sent.
    std::size_t open_result_bytes = 0;  // Estimated for all shards.
    Duration minimum_step_duration{};
  };
  // Of the node's thread.
  struct Round {
    ShardRound shard;
    Duration batching_delay{};
    bool has_open_tokens = false;
    std::uint64_t sent_step_bytes = 0;  // Of dispatch and combine records, since the node's start.
    bool is_worker_computing = false;   // Its calls are long, and need the CPUs.
    bool has_small_batch = false;       // The node's thread has tokens, and its planes have none.
  };

  // With `is_short_of_cpus`, the node never polls: the network stack needs its CPU.
  PollingPolicy(int nodes_per_cpu, bool is_short_of_cpus)
      : long_delay_(std::min(BatchingPolicy::kMinPeriod, nodes_per_cpu * kLongDelayPerNodeOfCpu)),
        pause_(nodes_per_cpu > 1 ? kSharedCpuPause : kStepEndTime),
        allows_polling_(!is_short_of_cpus) {}

  // Returns whether more input is likely to follow soon, and should not wait for a wake-up.
  [[nodiscard]] bool ExpectsInputAfter(const Round& round) {
    const Time now = round.shard.start_time;
    const bool has_sent_tokens =
        std::exchange(sent_step_bytes_, round.sent_step_bytes) != round.sent_step_bytes;
    if (has_sent_tokens || round.has_open_tokens) commit_end_ = now + kStepEndTime;
    const bool is_step_long = round.batching_delay >= long_delay_ || round.is_worker_computing;
    // A whole small pass could otherwise fall into the pause after a large step.
    if (round.has_small_batch && !is_step_long && pause_ < kSharedCpuPause) long_step_end_ = Time{};
    return AllowsPolling(round.shard, is_step_long) &&
           (round.has_open_tokens || (round.shard.link_bytes > 0 && now < commit_end_));
  }

  // The same for a plane, whose links carry only steps. Thread-safe.
  [[nodiscard]] bool ExpectsPlaneInputAfter(const ShardRound& round) {
    return AllowsPolling(round, /*is_step_long=*/false) && round.link_bytes > 0;
  }

 private:
  [[nodiscard]] bool AllowsPolling(const ShardRound& round, bool is_step_long) {
    if (is_step_long || round.open_result_bytes > BatchingPolicy::kMaxOpenResultBytes ||
        round.minimum_step_duration > kStepEndTime) {
      long_step_end_.store(round.start_time + pause_, std::memory_order_relaxed);
    }
    return allows_polling_ && round.start_time >= long_step_end_.load(std::memory_order_relaxed);
  }

  const Duration long_delay_;
  const Duration pause_;
  const bool allows_polling_;
  std::uint64_t sent_step_bytes_ = 0;
  Time commit_end_{};
  std::atomic<Time> long_step_end_{};
};

}  // namespace hulmesh
