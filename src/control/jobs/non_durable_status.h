#pragma once

#include <map>

#include "control/jobs/job_messages.h"
#include "control/plane/cluster_state.h"

namespace hulmesh {

// What the status says about non-durable jobs, whose steps are not in the log. Every machine keeps
// the totals, so that the next root continues them.
class NonDurableStatus {
 public:
  // The references must outlive the object. `now` is the node's clock.
  NonDurableStatus(const ClusterState& state, JobOutbox& outbox, const Time& now)
      : state_(state), outbox_(outbox), now_(now) {}

  // On the root: sets the totals of a summary that is about to be sent.
  void CompleteSummary(StepSummary& summary) const;
  void HandleSummary(const StepSummary& summary);
  void SetSlowestStep(const StepTiming& timing) { steps_.recent_slowest = timing; }
  void HandleReport(const TotalsReport& report) { steps_.totals.RaiseTo(report.totals); }
  void HandleReport(MachineId rank, const RankReport& report);
  void HandleEpochEnd();
  void HandleRegistryChanged();
  // Requires that this machine is serving.
  void Poll();
  // Requires that `status` has its jobs and its model groups.
  void AddStatus(ClusterStatus& status) const;

 private:
  struct RankProblem {
    RankReport report;
    Time submission_time{};
  };

  const ClusterState& state_;
  JobOutbox& outbox_;
  const Time& now_;
  NonDurableSteps steps_;
  bool are_totals_reported_ = false;  // In this epoch.
  std::map<std::pair<JobId, MachineId>, RankProblem> problems_;
};

}  // namespace hulmesh
