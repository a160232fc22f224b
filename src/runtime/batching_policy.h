#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/types.h"

namespace hulmesh {

// Decides how long the event loop ignores its sockets after a round. A write with its read costs
// about 12 us whatever its size, so under load a short delay saves most system calls and wake-ups.
// In light traffic it would only add latency to each hop, so it shrinks to zero.
// Measurements: journal/event-loop.md.
class BatchingPolicy {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);
  // A delay that collects more than this per link saves no further CPU time.
  static constexpr double kSufficientBatchBytes = 128 << 10;
  // Utilizations of all links, in both directions, with no delay and with the full delay.
  static constexpr double kLightUtilization = 0.03;
  static constexpr double kHeavyUtilization = 0.6;
  static constexpr Duration kAveragingTime = std::chrono::milliseconds(4);

  // Unlimited links (a rate of 0) get no delay: a saturated CPU batches their input by itself.
  explicit BatchingPolicy(double link_bytes_per_second)
      : link_bytes_per_second_(link_bytes_per_second) {}

  // Records the bytes that a round received and sent on links. Returns the earliest start of the
  // next round.
  [[nodiscard]] Time FinishRound(std::size_t link_bytes, Time round_start) {
    if (link_bytes_per_second_ == 0) return round_start;
    const Seconds elapsed = round_start - std::exchange(previous_round_start_, round_start);
    const double averaging_seconds = Seconds(kAveragingTime).count();
    bytes_per_second_ = (bytes_per_second_ * averaging_seconds + static_cast<double>(link_bytes)) /
                        (averaging_seconds + elapsed.count());
    const double utilization = bytes_per_second_ / (2 * kPortCount * link_bytes_per_second_);
    const double fraction = std::clamp(
        (utilization - kLightUtilization) / (kHeavyUtilization - kLightUtilization), 0.0, 1.0);
    const Seconds max_delay =
        std::min<Seconds>(kMaxDelay, Seconds(kSufficientBatchBytes / link_bytes_per_second_));
    return round_start + std::chrono::duration_cast<Duration>(fraction * max_delay);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  double link_bytes_per_second_;
  double bytes_per_second_ = 0;
  Time previous_round_start_{};
};

}  // namespace hulmesh
