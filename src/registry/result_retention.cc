#include "registry/result_retention.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

// Unclaimed results expire at most this fraction of their retention time late.
constexpr std::uint64_t kTimeMarkCount = 64;
constexpr std::size_t kMaxReleasedRangeCount = 1024;

bool IsJobLive(const JobTable& jobs, JobId id) {
  const Job* job = jobs.FindJob(id);
  return job != nullptr && job->HasLiveClient();
}

}  // namespace

bool ResultRetention::IsRecent(StepId step, JobId job) const {
  if (step >= first_recent_step_) return true;
  const auto found = std::ranges::lower_bound(job_windows_, job, {}, &StepWindow::job);
  return found != job_windows_.end() && found->job == job && !found->runs.empty() &&
         step >= found->runs.front().steps.begin;
}

std::vector<ResultRetention::StepRun> ResultRetention::ListRecentSteps() const {
  std::vector<StepRun> runs = cluster_window_.runs;
  for (const StepWindow& window : job_windows_) {
    runs.insert(runs.end(), window.runs.begin(), window.runs.end());
  }
  return runs;
}

bool ResultRetention::WasMemberSince(MachineId machine, StepId step) const {
  return step < initial_step_count_.value_or(0) ||
         (machine < removal_step_counts_.size() && step < removal_step_counts_[machine]);
}

void ResultRetention::ApplyEntry(const ResultRetentionUpdated& entry) {
  ++update_count_;
  limits_ = entry.limits;
  if (entry.released_steps.IsEmpty()) return;
  released_steps_.LimitRangeCount(kMaxReleasedRangeCount);
  released_steps_.Merge(entry.released_steps);
}

void ResultRetention::AddOutcome(const Outcome& outcome, const JobTable& jobs) {
  if (!outcome.IsCommitted()) return;
  cluster_window_.AddStep(outcome, limits_.cluster_step_count);
  if (cluster_window_.step_count == limits_.cluster_step_count) {
    first_recent_step_ =
        cluster_window_.runs.empty() ? outcome.step + 1 : cluster_window_.runs.front().steps.begin;
  }
  const JobId job = outcome.call.job;
  if (!IsJobLive(jobs, job)) return;
  auto window = std::ranges::lower_bound(job_windows_, job, {}, &StepWindow::job);
  if (window == job_windows_.end() || window->job != job) {
    window = job_windows_.insert(window, {job});
  }
  window->AddStep(outcome, limits_.live_job_step_count);
}

void ResultRetention::RemoveInactiveJobs(const JobTable& jobs) {
  std::erase_if(job_windows_,
                [&](const StepWindow& window) { return !IsJobLive(jobs, window.job); });
}

void ResultRetention::AdvanceServingTime(std::uint64_t serving_milliseconds,
                                         std::uint64_t decided_step_count) {
  // An entry that adds no time does not say how late it is.
  if (std::exchange(serving_milliseconds_, serving_milliseconds) == serving_milliseconds ||
      !limits_.unclaimed_milliseconds)
    return;
  const std::uint64_t retention = *limits_.unclaimed_milliseconds;
  if (decided_step_count >
      (time_marks_.empty() ? first_unexpired_step_ : time_marks_.back().step_count)) {
    // Marks are rounded up to a grid, which bounds their number.
    const std::uint64_t interval = retention / kTimeMarkCount + 1;
    const std::uint64_t milliseconds = (serving_milliseconds + interval - 1) / interval * interval;
    if (!time_marks_.empty() && time_marks_.back().milliseconds >= milliseconds) {
      time_marks_.back().step_count = decided_step_count;
    } else {
      time_marks_.push_back({decided_step_count, milliseconds});
    }
  }
  while (!time_marks_.empty() &&
         time_marks_.front().milliseconds + retention <= serving_milliseconds) {
    first_unexpired_step_ = time_marks_.front().step_count;
    time_marks_.erase(time_marks_.begin());
  }
}

void ResultRetention::AddEpoch(const MachineSet& removed_machines,
                               std::uint64_t decided_step_count) {
  if (!initial_step_count_) initial_step_count_ = decided_step_count;
  for (const MachineId machine : removed_machines.ToVector()) {
    if (machine >= removal_step_counts_.size()) removal_step_counts_.resize(machine + 1);
    removal_step_counts_[machine] = decided_step_count;
  }
}

void ResultRetention::StepWindow::AddStep(const Outcome& outcome, std::uint64_t max_step_count) {
  if (runs.empty() || runs.back().steps.end != outcome.step ||
      runs.back().job != outcome.call.job || runs.back().ranks != outcome.ranks) {
    runs.push_back({{outcome.step, outcome.step}, outcome.call.job, outcome.ranks});
  }
  ++runs.back().steps.end;
  for (++step_count; step_count > max_step_count; --step_count) {
    if (++runs.front().steps.begin == runs.front().steps.end) runs.erase(runs.begin());
  }
}

}  // namespace hulmesh
