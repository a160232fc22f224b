#include "control/jobs/usage_monitor.h"

#include <map>
#include <utility>

namespace hulmesh {
namespace {

using std::chrono::microseconds;

constexpr std::size_t kMaxReportCount = 1024;
// After this many reports in an interval, another needs a share that is higher by the margin.
constexpr int kMaxUnfilteredReportCount = 8;
constexpr double kShareMargin = 0.05;

}  // namespace

std::optional<UsageReport> UsageMonitor::EndInterval(const ResourceCounters& counters, Time now) {
  const Duration interval = now - std::exchange(start_time_, now);
  const UsageReport report{
      counters.FindBusiest(machine_, std::exchange(start_counters_, counters), interval),
      ConvertToMicroseconds(interval)};
  return report.resource.time >= report.interval / 2 ? std::optional(report) : std::nullopt;
}

bool UsageMonitor::AdmitReport(const UsageReport& report, Time now) {
  if (now >= admission_start_time_ + kInterval) {
    admission_start_time_ = now;
    admitted_count_ = 0;
    max_admitted_share_ = 0;
  }
  const double share = std::min(report.resource.time / std::max<double>(report.interval, 1), 1.0);
  if (admitted_count_ >= kMaxUnfilteredReportCount && share < max_admitted_share_ + kShareMargin)
    return false;
  ++admitted_count_;
  max_admitted_share_ = std::max(max_admitted_share_, share);
  return true;
}

void UsageMonitor::AddReport(const UsageReport& report, Time now) {
  if (reports_.size() == kMaxReportCount) reports_.pop_front();
  if (report.interval > 0) reports_.emplace_back(now, report);
}

void UsageMonitor::AddBusiestResource(StepTiming& timing, Time now) {
  const Time end_time = now - microseconds(timing.report);
  const Time begin_time = end_time - microseconds(timing.backup) - microseconds(timing.exchange);
  struct Total {
    Time uncounted_end_time = kNever;
    double microseconds = 0;
  };
  std::map<BusyResource, Total> totals;
  // The reports lag, so each also stands for the time until its successor is due, unless a long
  // step explains it.
  for (auto entry = reports_.rbegin();
       entry != reports_.rend() && entry->first + kInterval > begin_time; ++entry) {
    const auto& [arrival_time, report] = *entry;
    BusyResource resource = report.resource;
    const double share = static_cast<double>(std::exchange(resource.time, 0)) / report.interval;
    Total& total = totals[resource];
    const Time start_time = arrival_time - microseconds(report.interval);
    const Duration extension = start_time < long_step_end_time_ ? Duration{} : kInterval;
    const Time last_time = std::min({end_time, arrival_time + extension, total.uncounted_end_time});
    total.uncounted_end_time = start_time;
    total.microseconds +=
        share * ConvertToMicroseconds(last_time - std::max(begin_time, start_time));
    resource.time = static_cast<Microseconds>(std::min<double>(total.microseconds, UINT32_MAX));
    timing.AddResource(resource);
  }
  if (end_time - begin_time >= kInterval) long_step_end_time_ = now;
}

}  // namespace hulmesh
