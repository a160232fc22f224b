#pragma once

#include <deque>

#include "control/exchange/resource_counters.h"
#include "control/jobs/job_messages.h"

namespace hulmesh {

// A rank's report names its machine's busiest resource. This adds the machines that serve a step
// without such a report: they are no rank of the job, or have finished. See journal/step-limits.md.
class UsageMonitor {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(100);

  explicit UsageMonitor(MachineId machine) : machine_(machine) {}

  [[nodiscard]] bool IsIntervalOver(Time now) const { return now >= start_time_ + kInterval; }
  // Returns a report for the root if a resource was busy for half of the interval.
  [[nodiscard]] std::optional<UsageReport> EndInterval(const ResourceCounters& counters, Time now);

  // Returns whether a report of this machine or its subtree goes on to its parent. Few do in each
  // interval, however many machines are busy, and one of them is nearly the busiest.
  [[nodiscard]] bool AdmitReport(const UsageReport& report, Time now);

  // These two are for the root. The phases of `timing` end at `now`.
  void AddReport(const UsageReport& report, Time now);
  void AddBusiestResource(StepTiming& timing, Time now);

 private:
  const MachineId machine_;
  Time start_time_{};
  ResourceCounters start_counters_;
  // Of the reports that AdmitReport has accepted since `admission_start_time_`.
  Time admission_start_time_{};
  int admitted_count_ = 0;
  double max_admitted_share_ = 0;
  Time long_step_end_time_{};  // Of the latest one that has lasted for an interval.
  std::deque<std::pair<Time, UsageReport>> reports_;  // With their arrival times.
};

}  // namespace hulmesh
