#pragma once

#include <optional>
#include <vector>

#include "base/range_set.h"
#include "control/registry/job_table.h"

namespace hulmesh {

struct RetentionLimits {
  std::uint32_t cluster_step_count = UINT32_MAX;
  std::uint32_t live_job_step_count = UINT32_MAX;
  std::optional<std::uint64_t> unclaimed_milliseconds;  // Empty means never.
  HULMESH_FIELDS(cluster_step_count, live_job_step_count, unclaimed_milliseconds)
  bool operator==(const RetentionLimits&) const = default;
};

// An entry of the decision log.
struct ResultRetentionUpdated {
  RetentionLimits limits;
  RangeSet released_steps;  // In addition to the earlier ones.
  HULMESH_FIELDS(limits, released_steps)
};

// What has expired or was released, as of one state of the log. It is an entry of the decision log
// if a recovery has lost the entries from which the members know it.
struct ExpiredSteps {
  StepId first_recent_step = 0;  // Of the cluster.
  StepId first_unexpired_step = 0;
  RangeSet released_steps;
  HULMESH_FIELDS(first_recent_step, first_unexpired_step, released_steps)
};

// Says for how long results are kept, as a function of the log. A step is recent while it is among
// the latest committed steps of the cluster, or of its job while that has a client that is live or
// may return.
class ResultRetention {
 public:
  // Consecutive committed steps of one job that have the same ranks.
  struct StepRun {
    RangeSet::Range steps;
    JobId job = 0;
    MachineRanges ranks;
    HULMESH_FIELDS(steps, job, ranks)
  };
  // A job with recent steps, none of whose ranks has been live since this serving time.
  struct JobAbsence {
    JobId job = 0;
    std::uint64_t begin_milliseconds = 0;
    HULMESH_FIELDS(job, begin_milliseconds)
  };

  // Requires a committed step of `job`.
  [[nodiscard]] bool IsRecent(StepId step, JobId job) const;
  // Returns the job whose window has `step`, if any.
  [[nodiscard]] std::optional<JobId> FindRecentJob(StepId step) const;
  // Returns all recent steps, some of them twice.
  [[nodiscard]] std::vector<StepRun> ListRecentSteps() const;
  // Returns the oldest step that may have a retained result although ListRecentSteps omits it.
  [[nodiscard]] std::optional<StepId> FindOldestUnlistedStep(
      std::uint64_t decided_step_count) const;
  // Returns whether a step that a recovery has skipped may have a retained result.
  [[nodiscard]] bool MayRetainSkippedStep() const {
    return FindOldestRetainedStep(skipped_steps).has_value();
  }
  [[nodiscard]] StepId GetFirstRecentStep() const { return first_recent_step_; }
  // An older step that is not recent has expired, even if no client has received its results.
  [[nodiscard]] StepId GetFirstUnexpiredStep() const { return first_unexpired_step_; }
  // Old releases may be missing, but not those of recent steps or of the latest entry. The stores
  // keep them among their receipts.
  [[nodiscard]] const RangeSet& GetReleasedSteps() const { return released_steps_; }
  [[nodiscard]] std::uint64_t GetUpdateCount() const { return update_count_; }
  [[nodiscard]] const RetentionLimits& GetLimits() const { return limits_; }
  // Returns whether `machine`, which is not a member now, was one when `step` was decided or later.
  [[nodiscard]] bool WasMemberSince(MachineId machine, StepId step) const;

  void ApplyEntry(const ResultRetentionUpdated& entry, const MachineSet& members);
  void ApplyEntry(const ExpiredSteps& entry);
  void AddOutcome(const Outcome& outcome, const JobTable& jobs);
  // Called after each entry that can attach or take a job's client.
  void HandleClientsChanged(const JobTable& jobs);
  void AdvanceServingTime(std::uint64_t serving_milliseconds, std::uint64_t decided_step_count,
                          const JobTable& jobs);
  // Called for each epoch, with the machines that it removes.
  void AddEpoch(const MachineSet& removed_machines, std::uint64_t decided_step_count);
  // For a recovery of the log. Any machine may have been a member during the lost entries.
  void SkipSteps(RangeSet::Range steps, int machine_count);

  // Trailing fields of the snapshot, which are not part of this class's encoding.
  std::vector<JobAbsence> job_absences;
  StepId forgotten_release_end = 0;  // Of releases that versions up to 0.5.0 have kept nowhere.
  RangeSet
      skipped_steps;  // By recoveries of the log. The first ones of a range may have committed.

 private:
  struct StepWindow {
    JobId job = 0;
    std::uint64_t step_count = 0;
    std::vector<StepRun> runs;  // Ascending.
    HULMESH_FIELDS(job, step_count, runs)

    // Returns the first run that overlaps `steps`, or nullptr.
    [[nodiscard]] const StepRun* FindRun(RangeSet::Range steps) const;
    void AddStep(const Outcome& outcome);
    // Removes the oldest steps. Returns the first step that is newer than those, or 0 if none is
    // removed.
    StepId LimitStepCount(std::uint64_t max_step_count);
  };
  // All steps below `step_count` were decided by this serving time.
  struct TimeMark {
    std::uint64_t step_count = 0;
    std::uint64_t milliseconds = 0;
    HULMESH_FIELDS(step_count, milliseconds)
  };

  [[nodiscard]] std::optional<StepId> FindOldestRetainedStep(const RangeSet& steps) const;
  void LimitClusterWindow(std::uint64_t max_step_count);
  void ForgetOldReleases(const MachineSet& members);
  void ExpireAbsentJobs(const JobTable& jobs);

  RetentionLimits limits_;
  std::uint64_t update_count_ = 0;
  StepWindow cluster_window_;
  StepId first_recent_step_ = 0;         // Of the cluster.
  std::vector<StepWindow> job_windows_;  // Ascending by job.
  RangeSet released_steps_;
  std::uint64_t serving_milliseconds_ = 0;
  std::vector<TimeMark> time_marks_;  // Ascending.
  StepId first_unexpired_step_ = 0;
  std::optional<std::uint64_t> initial_step_count_;  // Decided before the log's first epoch.
  std::vector<std::uint64_t> removal_step_counts_;   // Per machine; grows on demand.

 public:
  HULMESH_FIELDS(limits_, update_count_, cluster_window_, first_recent_step_, job_windows_,
                 released_steps_, serving_milliseconds_, time_marks_, first_unexpired_step_,
                 initial_step_count_, removal_step_counts_)
};

}  // namespace hulmesh
