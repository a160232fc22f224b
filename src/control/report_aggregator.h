#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/cluster_state.h"

namespace hulmesh {

// Merges the reports of this machine and its children until they cover its subtree.
class ReportAggregator {
 public:
  // `state` must outlive the aggregator.
  explicit ReportAggregator(const ClusterState& state) : state_(state) {}

  // Returns the merged report once it has all ranks of the world within the subtree. Throws
  // CorruptData if a rank contributes twice.
  [[nodiscard]] std::optional<Report> AddReport(const Report& report, Time now);
  // Returns the incomplete reports that have used half of their timeout, so that the root can name
  // the missing ranks at the deadline.
  [[nodiscard]] std::vector<Progress> TakeOverdueProgress(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

  // Drops the reports of a decided step, except its telemetry.
  void CloseStep(const CallId& key);
  void Clear() { pending_.clear(); }

 private:
  struct PendingReport {
    Report report;  // Without counts and items.
    std::vector<std::uint32_t> counts;
    Bytes items;
    Time deadline = kNever;
    Time progress_time = kNever;
  };

  const ClusterState& state_;
  std::map<ReportId, PendingReport> pending_;
};

// Adds the ranks and the error of `report` to `merged`, and makes a disagreement an error.
void MergeReportHeader(const Report& report, Report& merged);

// Returns the time at which the timeout of `report` ends.
[[nodiscard]] Time GetReportDeadline(const Report& report, Time now);

}  // namespace hulmesh
