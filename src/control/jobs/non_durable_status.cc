#include "control/jobs/non_durable_status.h"

namespace hulmesh {

void NonDurableStatus::CompleteSummary(StepSummary& summary) const {
  summary.totals = steps_.totals;
  summary.totals.Add(summary.outcomes);
}

void NonDurableStatus::HandleSummary(const StepSummary& summary) {
  steps_.totals.RaiseTo(summary.totals);
}

void NonDurableStatus::HandleReport(MachineId rank, const RankReport& report) {
  if (report.awaited.empty() && !report.has_model_mismatch) {
    problems_.erase({report.call.job, rank});
  } else {
    problems_[{report.call.job, rank}] = {
        report, now_ - std::chrono::milliseconds(report.age_milliseconds)};
  }
}

void NonDurableStatus::HandleEpochEnd() {
  are_totals_reported_ = false;
  problems_.clear();
}

void NonDurableStatus::HandleRegistryChanged() {
  std::erase_if(problems_, [&](const auto& entry) {
    return state_.registry.jobs.FindJob(entry.first.first) == nullptr;
  });
}

void NonDurableStatus::Poll() {
  if (!std::exchange(are_totals_reported_, true) && steps_.totals != NonDurableTotals{})
    outbox_.to_root.emplace_back(TotalsReport{steps_.totals});
}

void NonDurableStatus::AddStatus(ClusterStatus& status) const {
  status.non_durable_steps = steps_;
  for (const auto& [key, problem] : problems_) {
    const RankReport& report = problem.report;
    const Job* job = state_.registry.jobs.FindJob(key.first);
    if (job == nullptr || !job->GetRanks(RankStatus::kActive).Contains(key.second)) continue;
    for (HostGroup& model : status.model_groups) {
      if (!report.has_model_mismatch || !job->start || model.machines.IsEmpty()) continue;
      const WorkerRecord& worker =
          state_.registry.workers.GetWorker(model.machines.ToVector().front());
      model.needs_all_experts |= worker.client.GetModelKey() == job->start->model_id;
    }
    if (report.awaited.empty()) continue;
    JobStatus& job_status = *std::ranges::find(status.jobs, job->id, &JobStatus::job);
    job_status.late_workers = job_status.late_workers | report.late_workers;
    const double seconds = ConvertToSeconds(now_ - problem.submission_time);
    if (seconds < job_status.pending_seconds) continue;
    job_status.next_index = report.call.index;
    job_status.pending_seconds = seconds;
    job_status.awaited = report.awaited;
  }
}

}  // namespace hulmesh
