#include "net/link/stall_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "dataplane/transport/link_monitor.h"

namespace hulmesh {
namespace {

// Shares of a window: at which a machine becomes slow, and at which it stays slow.
constexpr double kSlowShare = 0.5;
constexpr double kHoldShare = 0.15;
// Consecutive ones. A pause of any length is one window.
constexpr int kSlowWindowCount = 3;
constexpr double kMinRatioToNeighbors = 3;
// The more crowded a host is, the more the slowdowns of its nodes differ.
constexpr double kRatioPerNeighborSlowdown = 0.5;
constexpr Duration kReportLifetime = std::chrono::seconds(1);
constexpr double kDecayFactor = 0.75;  // Per window.
// Of the throughput during the stalls, so that the machine gets less traffic than saturates it.
constexpr double kTargetUtilization = 0.7;
constexpr double kMinFraction = 0.05;

double ComputeSlowdown(double cpu_seconds, double stall_seconds) {
  return std::min(255.0, 1 + stall_seconds / std::max(cpu_seconds, 1e-6));
}

}  // namespace

StallMonitor::StallMonitor(double nominal_rate, int link_count, Time now, const ThreadTimes& times)
    : nominal_rate_(nominal_rate),
      link_count_(link_count),
      window_start_(now),
      start_times_(times) {}

void StallMonitor::RecordReport(Port port, StallReport report, Time now) {
  if (report.slowdown == 0) return;
  neighbors_[port] = {static_cast<double>(report.slowdown), now + kReportLifetime};
  if (report.requests_reports != 0) report_end_ = now + kReportLifetime;
}

std::optional<StallReport> StallMonitor::FinishWindow(Time now, const ThreadTimes& times) {
  const double seconds = ConvertToSeconds(now - std::exchange(window_start_, now));
  const ThreadTimes start = std::exchange(start_times_, times);
  const double cpu_seconds = ConvertToSeconds(times.cpu_time - start.cpu_time);
  // The first misses the delays of wake-ups. The second misses stolen time, and on some kernels the
  // time for which a quota holds the thread.
  const double denied_seconds =
      std::max(seconds - cpu_seconds - ConvertToSeconds(std::exchange(wait_time_, {})),
               ConvertToSeconds(times.run_queue_time - start.run_queue_time));
  const double stall_seconds =
      std::max(0.0, denied_seconds - ConvertToSeconds(std::exchange(polling_time_, {})));
  if (nominal_rate_ == 0) return std::nullopt;
  recent_cpu_seconds_ = kDecayFactor * recent_cpu_seconds_ + cpu_seconds;
  recent_stall_seconds_ = kDecayFactor * recent_stall_seconds_ + stall_seconds;
  const double share = stall_seconds / seconds;
  const double slowdown = ComputeSlowdown(recent_cpu_seconds_, recent_stall_seconds_);
  UpdateFraction(share, IsOutlier(slowdown, now), seconds, now);

  const bool requests_reports = share >= (fraction_ < 1 ? kHoldShare : kSlowShare);
  if (!requests_reports && now >= report_end_) return std::nullopt;
  return StallReport{static_cast<std::uint8_t>(std::lround(slowdown)),
                     static_cast<std::uint8_t>(requests_reports)};
}

bool StallMonitor::IsOutlier(double slowdown, Time now) const {
  const auto is_much_faster = [&](const Neighbor& neighbor) {
    const double ratio =
        std::max(kMinRatioToNeighbors, kRatioPerNeighborSlowdown * neighbor.slowdown);
    return now < neighbor.expiry_time && ratio * neighbor.slowdown <= slowdown;
  };
  return 2 * std::ranges::count_if(neighbors_, is_much_faster) > link_count_;
}

void StallMonitor::UpdateFraction(double share, bool is_outlier, double seconds, Time now) {
  // The throughput of an idle machine says nothing about what it could send.
  const bool has_traffic = sent_bytes_ >= link_count_ * LinkMonitor::kSampleBytes;
  const double rate = static_cast<double>(std::exchange(sent_bytes_, 0)) / seconds;
  stalled_window_count_ = has_traffic && share >= kSlowShare ? stalled_window_count_ + 1 : 0;
  if (is_outlier && stalled_window_count_ >= kSlowWindowCount) {
    // The machine may have had less to send than its share of a CPU allows.
    const double sample =
        std::max(kMinFraction,
                 kTargetUtilization * std::max(rate / (link_count_ * nominal_rate_), 1 - share));
    if (fraction_ == 1) {
      spdlog::warn("this machine was denied a CPU for {:.0f}% of the time; routes avoid it",
                   100 * share);
    }
    fraction_ = fraction_ == 1 ? sample : std::sqrt(fraction_ * sample);
  }
  if (is_outlier && share >= kHoldShare) hold_end_ = now + kHoldTime;
  if (now > hold_end_) fraction_ = std::min(1.0, fraction_ * std::exp2(seconds));
}

}  // namespace hulmesh
