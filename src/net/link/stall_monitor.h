#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "net/link/thread_times.h"

namespace hulmesh {

// What neighbors tell each other while one of them stalls.
struct StallReport {
  std::uint8_t slowdown = 0;  // CPU time and stall time over CPU time, lately. 0 means no report.
  std::uint8_t requests_reports = 0;
};

// Detects that this machine forwards slowly because it is denied a CPU, as under a quota. The event
// loop stalls while it neither runs nor waits of its own accord. On an overloaded host all nodes
// do, the busiest the longest, and no route avoids that. So a machine is slow only if it stalls for
// most of the time, and much more per second of CPU time than its neighbors. Uses no clock.
// Measurements: journal/slow-machines.md.
class StallMonitor {
 public:
  static constexpr Duration kWindowTime = std::chrono::milliseconds(200);
  // Traffic that drains also ends the stalls. So the estimate is kept for this long, and then
  // doubles each second.
  static constexpr Duration kHoldTime = std::chrono::seconds(5);

  // `nominal_rate` is that of one link in bytes per second, and 0 for unlimited links.
  StallMonitor(double nominal_rate, int link_count, Time now, const ThreadTimes& times);

  // Records a wait of the event loop, without the time by which it overslept.
  void RecordWait(Duration duration) { wait_time_ += duration; }
  // Records a time in which the event loop yielded the CPU between checks for input.
  void RecordPolling(Duration duration) { polling_time_ += duration; }
  void RecordSentBytes(std::size_t byte_count) { sent_bytes_ += byte_count; }
  void RecordReport(Port port, StallReport report, Time now);

  [[nodiscard]] bool IsWindowComplete(Time now) const { return now >= window_start_ + kWindowTime; }
  // Takes the times of the event loop's thread. Returns a report for the neighbors, if one is
  // needed.
  [[nodiscard]] std::optional<StallReport> FinishWindow(Time now, const ThreadTimes& times);

  // Returns the fraction of the nominal rate that this machine can send on each link: 1 unless it
  // is slow.
  [[nodiscard]] float GetForwardingFraction() const { return static_cast<float>(fraction_); }

 private:
  struct Neighbor {
    double slowdown = 0;
    Time expiry_time{};
  };

  // Returns whether most neighbors have reported a much smaller slowdown.
  [[nodiscard]] bool IsOutlier(double slowdown, Time now) const;
  void UpdateFraction(double share, bool is_outlier, double seconds, Time now);

  double nominal_rate_;
  int link_count_;
  Time window_start_;
  ThreadTimes start_times_;
  Duration wait_time_{};
  Duration polling_time_{};
  std::size_t sent_bytes_ = 0;
  double recent_cpu_seconds_ = 0;  // Decaying sums.
  double recent_stall_seconds_ = 0;
  std::array<Neighbor, kPortCount> neighbors_{};
  Time report_end_{};
  int stalled_window_count_ = 0;
  double fraction_ = 1;
  Time hold_end_{};
};

}  // namespace hulmesh
