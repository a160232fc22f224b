#include "control/registry/result_retention.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

// Unclaimed results expire at most this fraction of their retention time late.
constexpr std::uint64_t kTimeMarkCount = 64;
constexpr std::size_t kMaxReleasedRangeCount = 1024;
constexpr std::uint64_t kForgettingInterval =
    32;  // In entries, which share the cost of the search.
// The least time for which a job without a live rank keeps its window. A job whose clients have
// died together with their nodes never ends, so the time must be finite.
constexpr std::uint64_t kMinAbsenceMilliseconds = 3'600'000;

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

std::optional<JobId> ResultRetention::FindRecentJob(StepId step) const {
  for (const StepRun& run : ListRecentSteps()) {
    if (step >= run.steps.begin && step < run.steps.end) return run.job;
  }
  return std::nullopt;
}

std::vector<ResultRetention::StepRun> ResultRetention::ListRecentSteps() const {
  std::vector<StepRun> runs = cluster_window_.runs;
  for (const StepWindow& window : job_windows_) {
    runs.insert(runs.end(), window.runs.begin(), window.runs.end());
  }
  return runs;
}

bool ResultRetention::IsDisplacedBySkippedSteps(StepId step, const RangeSet& decided_steps) const {
  const auto count_newer_steps = [step](StepId begin, StepId end) {
    return end - std::min(end, std::max(begin, step + 1));
  };
  std::uint64_t step_count = 0;
  for (const RangeSet::Range& skipped : skipped_steps.GetRanges()) {
    for (const RangeSet::Range& decided : decided_steps.GetRanges()) {
      step_count += count_newer_steps(std::max(skipped.begin, decided.begin),
                                      std::min(skipped.end, decided.end));
    }
  }
  if (step_count == 0) return false;
  for (const StepRun& run : cluster_window_.runs) {
    step_count += count_newer_steps(run.steps.begin, run.steps.end);
  }
  return step_count >= limits_.cluster_step_count;
}

bool ResultRetention::WasMemberSince(MachineId machine, StepId step) const {
  return step < initial_step_count_.value_or(0) ||
         (machine < removal_step_counts_.size() && step < removal_step_counts_[machine]);
}

void ResultRetention::ApplyEntry(const ResultRetentionUpdated& entry, const MachineSet& members) {
  ++update_count_;
  limits_ = entry.limits;
  // Lower limits apply at once, since a full disk permits no further commit.
  cluster_window_.LimitStepCount(limits_.cluster_step_count);
  UpdateFirstRecentStep();
  for (StepWindow& window : job_windows_) window.LimitStepCount(limits_.live_job_step_count);
  if (entry.released_steps.IsEmpty()) return;
  ForgetOldReleases(members);
  released_steps_.Merge(entry.released_steps);
}

void ResultRetention::UpdateFirstRecentStep() {
  if (cluster_window_.step_count == limits_.cluster_step_count && !cluster_window_.runs.empty()) {
    first_recent_step_ = cluster_window_.runs.front().steps.begin;
  }
}

// A recent step whose release was forgotten would count as lost, and an unexpired one would
// return with the copy of an absent machine.
void ResultRetention::ForgetOldReleases(const MachineSet& members) {
  const std::vector<RangeSet::Range>& ranges = released_steps_.GetRanges();
  if (ranges.size() <= kMaxReleasedRangeCount || update_count_ % kForgettingInterval != 0) return;
  StepId absent_copy_end = 0;
  for (int machine = 0; machine < std::ssize(removal_step_counts_); ++machine) {
    if (!members.Contains(machine))
      absent_copy_end = std::max(absent_copy_end, removal_step_counts_[machine]);
  }
  RangeSet kept_steps;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const RangeSet::Range& range = ranges[index];
    const auto overlaps = [&](const StepWindow& window) { return window.Overlaps(range); };
    if (index + kMaxReleasedRangeCount >= ranges.size() ||
        (range.begin < absent_copy_end && range.end > first_unexpired_step_) ||
        overlaps(cluster_window_) || std::ranges::any_of(job_windows_, overlaps)) {
      kept_steps.InsertRange(range);
    } else {
      forgotten_release_end = std::max(forgotten_release_end, range.end);
    }
  }
  released_steps_ = std::move(kept_steps);
}

void ResultRetention::AddOutcome(const Outcome& outcome, const JobTable& jobs) {
  if (!outcome.IsCommitted()) return;
  cluster_window_.AddStep(outcome, limits_.cluster_step_count);
  if (cluster_window_.runs.empty()) first_recent_step_ = outcome.step + 1;
  UpdateFirstRecentStep();
  const JobId job = outcome.call.job;
  if (jobs.FindJob(job) == nullptr) return;
  auto window = std::ranges::lower_bound(job_windows_, job, {}, &StepWindow::job);
  if (window == job_windows_.end() || window->job != job) {
    window = job_windows_.insert(window, {job});
  }
  window->AddStep(outcome, limits_.live_job_step_count);
}

void ResultRetention::HandleClientsChanged(const JobTable& jobs) {
  std::erase_if(job_windows_,
                [&](const StepWindow& window) { return jobs.FindJob(window.job) == nullptr; });
  std::erase_if(job_absences, [&](const JobAbsence& absence) {
    return IsJobLive(jobs, absence.job) || jobs.FindJob(absence.job) == nullptr;
  });
}

// An absence is counted from the first tick that follows its beginning, and so is never too long.
void ResultRetention::ExpireAbsentJobs(const JobTable& jobs) {
  const std::uint64_t retention =
      std::max(limits_.unclaimed_milliseconds.value_or(0), kMinAbsenceMilliseconds);
  std::erase_if(job_windows_, [&](const StepWindow& window) {
    if (IsJobLive(jobs, window.job)) return false;
    const auto absence = std::ranges::find(job_absences, window.job, &JobAbsence::job);
    if (absence == job_absences.end()) {
      job_absences.push_back({window.job, serving_milliseconds_});
      return false;
    }
    if (serving_milliseconds_ - absence->begin_milliseconds < retention) return false;
    job_absences.erase(absence);
    return true;
  });
}

void ResultRetention::AdvanceServingTime(std::uint64_t serving_milliseconds,
                                         std::uint64_t decided_step_count, const JobTable& jobs) {
  // An entry that adds no time does not say how late it is.
  if (std::exchange(serving_milliseconds_, serving_milliseconds) == serving_milliseconds ||
      !limits_.unclaimed_milliseconds)
    return;
  ExpireAbsentJobs(jobs);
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

bool ResultRetention::StepWindow::Overlaps(RangeSet::Range steps) const {
  const auto run = std::ranges::upper_bound(runs, steps.begin, {},
                                            [](const StepRun& other) { return other.steps.end; });
  return run != runs.end() && run->steps.begin < steps.end;
}

void ResultRetention::StepWindow::AddStep(const Outcome& outcome, std::uint64_t max_step_count) {
  if (runs.empty() || runs.back().steps.end != outcome.step ||
      runs.back().job != outcome.call.job || runs.back().ranks != outcome.ranks) {
    runs.push_back({{outcome.step, outcome.step}, outcome.call.job, outcome.ranks});
  }
  ++runs.back().steps.end;
  ++step_count;
  LimitStepCount(max_step_count);
}

void ResultRetention::StepWindow::LimitStepCount(std::uint64_t max_step_count) {
  for (; step_count > max_step_count; --step_count) {
    if (++runs.front().steps.begin == runs.front().steps.end) runs.erase(runs.begin());
  }
}

}  // namespace hulmesh
