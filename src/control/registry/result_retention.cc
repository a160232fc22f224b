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
  if (const StepRun* run = cluster_window_.FindRun({step, step + 1})) return run->job;
  for (const StepWindow& window : job_windows_) {
    if (window.FindRun({step, step + 1}) != nullptr) return window.job;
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

// The cluster's window has each committed step from its first one on, except for the skipped ones.
std::optional<StepId> ResultRetention::FindOldestUnlistedStep(
    std::uint64_t decided_step_count) const {
  RangeSet unlisted_steps = skipped_steps;
  const std::vector<StepRun>& runs = cluster_window_.runs;
  unlisted_steps.InsertRange({0, runs.empty() ? decided_step_count : runs.front().steps.begin});
  return FindOldestRetainedStep(unlisted_steps);
}

std::optional<StepId> ResultRetention::FindOldestRetainedStep(const RangeSet& steps) const {
  for (const RangeSet::Range& range : steps.GetRanges()) {
    StepId step = std::max(range.begin, std::min(first_unexpired_step_, first_recent_step_));
    if (const auto released = released_steps_.FindRange(step)) step = released->end;
    if (step < range.end) return step;
  }
  return std::nullopt;
}

bool ResultRetention::WasMemberSince(MachineId machine, StepId step) const {
  return step < initial_step_count_.value_or(0) ||
         (machine < removal_step_counts_.size() && step < removal_step_counts_[machine]);
}

void ResultRetention::ApplyEntry(const ResultRetentionUpdated& entry, const MachineSet& members) {
  ++update_count_;
  if (limits_.unclaimed_milliseconds != entry.limits.unclaimed_milliseconds) {
    // They were rounded up to the grid of the previous limit.
    for (TimeMark& mark : time_marks_)
      mark.milliseconds = std::min(mark.milliseconds, serving_milliseconds_);
  }
  limits_ = entry.limits;
  // Lower limits apply at once, since a full disk permits no further commit.
  LimitClusterWindow(limits_.cluster_step_count);
  for (StepWindow& window : job_windows_) window.LimitStepCount(limits_.live_job_step_count);
  if (entry.released_steps.IsEmpty()) return;
  ForgetOldReleases(members);
  released_steps_.Merge(entry.released_steps);
}

void ResultRetention::ApplyEntry(const ExpiredSteps& entry) {
  ++update_count_;
  std::uint64_t recent_step_count = 0;
  for (const StepRun& run : cluster_window_.runs) {
    recent_step_count +=
        run.steps.end - std::clamp(entry.first_recent_step, run.steps.begin, run.steps.end);
  }
  LimitClusterWindow(recent_step_count);
  first_recent_step_ = std::max(first_recent_step_, entry.first_recent_step);
  first_unexpired_step_ = std::max(first_unexpired_step_, entry.first_unexpired_step);
  std::erase_if(time_marks_,
                [&](const TimeMark& mark) { return mark.step_count <= first_unexpired_step_; });
  released_steps_.Merge(entry.released_steps);
}

void ResultRetention::LimitClusterWindow(std::uint64_t max_step_count) {
  first_recent_step_ = std::max(first_recent_step_, cluster_window_.LimitStepCount(max_step_count));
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
    const auto overlaps = [&](const StepWindow& window) {
      return window.FindRun(range) != nullptr;
    };
    if (index + kMaxReleasedRangeCount >= ranges.size() ||
        (range.begin < absent_copy_end && range.end > first_unexpired_step_) ||
        overlaps(cluster_window_) || std::ranges::any_of(job_windows_, overlaps)) {
      kept_steps.InsertRange(range);
    }
  }
  released_steps_ = std::move(kept_steps);
}

void ResultRetention::AddOutcome(const Outcome& outcome, const JobTable& jobs) {
  if (!outcome.IsCommitted()) return;
  cluster_window_.AddStep(outcome);
  LimitClusterWindow(limits_.cluster_step_count);
  const JobId job = outcome.call.job;
  if (jobs.FindJob(job) == nullptr) return;
  auto window = std::ranges::lower_bound(job_windows_, job, {}, &StepWindow::job);
  if (window == job_windows_.end() || window->job != job) {
    window = job_windows_.insert(window, {job});
  }
  window->AddStep(outcome);
  window->LimitStepCount(limits_.live_job_step_count);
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

void ResultRetention::SkipSteps(RangeSet::Range steps, int machine_count) {
  skipped_steps.InsertRange(steps);
  removal_step_counts_.assign(machine_count, steps.end);
}

const ResultRetention::StepRun* ResultRetention::StepWindow::FindRun(RangeSet::Range steps) const {
  const auto run = std::ranges::upper_bound(runs, steps.begin, {},
                                            [](const StepRun& other) { return other.steps.end; });
  return run != runs.end() && run->steps.begin < steps.end ? &*run : nullptr;
}

void ResultRetention::StepWindow::AddStep(const Outcome& outcome) {
  if (runs.empty() || runs.back().steps.end != outcome.step ||
      runs.back().job != outcome.call.job || runs.back().ranks != outcome.ranks) {
    runs.push_back({{outcome.step, outcome.step}, outcome.call.job, outcome.ranks});
  }
  ++runs.back().steps.end;
  ++step_count;
}

StepId ResultRetention::StepWindow::LimitStepCount(std::uint64_t max_step_count) {
  StepId end_step = 0;
  auto run = runs.begin();
  while (step_count > max_step_count) {
    const std::uint64_t count =
        std::min(step_count - max_step_count, run->steps.end - run->steps.begin);
    step_count -= count;
    end_step = run->steps.begin += count;
    if (end_step == run->steps.end) ++run;
  }
  runs.erase(runs.begin(), run);
  return end_step;
}

}  // namespace hulmesh
