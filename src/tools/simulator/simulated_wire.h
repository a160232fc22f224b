#pragma once

#include "base/interface_counters.h"

namespace hulmesh {

// The sending side of a link: an interface with a short queue, which sends one byte after another.
// Unlike the rate limiter of real processes, it is never ahead of its rate.
class SimulatedWire {
 public:
  // A rate of 0 means unlimited. The interface queues enough to outlast `max_refill_delay`.
  SimulatedWire(double bytes_per_second, Duration max_refill_delay)
      : bytes_per_second_(bytes_per_second), max_refill_delay_(max_refill_delay) {}

  // Applies to the frames that are queued from now on.
  void SetRate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  [[nodiscard]] bool IsUnlimited() const { return bytes_per_second_ == 0; }
  // Returns the size that a frame should have. Its receiver sees it only when it is complete.
  [[nodiscard]] std::size_t GetFrameBudget() const;
  // Returns the time from which the queue takes another frame.
  [[nodiscard]] Time GetRefillTime() const;
  // Returns the time at which the frame's last byte leaves.
  Time QueueFrame(std::size_t byte_count, Time ready_time);
  [[nodiscard]] InterfaceCounters GetCounters() const;

 private:
  using Seconds = std::chrono::duration<double>;

  double bytes_per_second_;
  Duration max_refill_delay_;
  Seconds idle_time_{};  // When the queued bytes have left.
  Seconds busy_time_{};
  std::uint64_t transmitted_bytes_ = 0;
};

}  // namespace hulmesh
