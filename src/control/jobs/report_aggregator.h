#pragma once

#include <array>
#include <map>

#include "control/jobs/job_messages.h"
#include "control/registry/job_table.h"

namespace hulmesh {

// Merges the reports of this machine and its children until they cover its subtree. The log
// reaches a parent before its children, so a report never has a version that its receiver lacks.
class ReportAggregator {
 public:
  // The references must outlive the aggregator. Mismatches go to `outbox`.
  ReportAggregator(const JobTable& jobs, const MachineSet& subtree, JobOutbox& outbox)
      : jobs_(jobs), subtree_(subtree), outbox_(outbox) {}

  // Returns the merged report once it has all ranks of the call within the subtree. Throws
  // CorruptData if a rank contributes twice, or is not in the call.
  [[nodiscard]] std::optional<CallReport> AddReport(const CallReport& report, Time now);
  // Drops the reports of decided calls and of earlier versions.
  void DropObsoleteReports();
  void Clear() { calls_.clear(); }

 private:
  struct PendingCall {
    std::uint32_t version = 0;
    MachineSet expected_ranks;
    std::optional<CallShape> shape;
    bool has_mismatch = false;
    std::array<CallReport, kReportKindCount> reports;
    std::array<Time, kReportKindCount> merge_times{};  // At which the timings of `reports` end.
  };

  [[nodiscard]] bool IsCurrent(const CallId& call, std::uint32_t version) const;

  const JobTable& jobs_;
  const MachineSet& subtree_;
  JobOutbox& outbox_;
  std::map<CallId, PendingCall> calls_;
};

}  // namespace hulmesh
