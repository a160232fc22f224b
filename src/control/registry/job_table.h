#pragma once

#include <vector>

#include "base/range_set.h"
#include "control/registry/abandoned_calls.h"
#include "control/registry/iteration_table.h"
#include "control/registry/job.h"

namespace hulmesh {

struct FirstJobStart {
  JobId job = 0;
  LogPosition position = 0;
  HULMESH_FIELDS(job, position)
};

// The jobs that have not ended, as a function of the log.
class JobTable {
 public:
  // Both return nullptr if there is none. The pointers are valid until the next change.
  [[nodiscard]] const Job* FindJob(JobId id) const;
  [[nodiscard]] const Job* FindCurrentJob(std::uint64_t group) const;
  [[nodiscard]] const std::vector<Job>& GetJobs() const { return jobs_; }  // Ascending by id.
  [[nodiscard]] JobId GetNextJobId() const { return next_job_id_; }

  // True if the call has an outcome, or belongs to a job that has ended.
  [[nodiscard]] bool IsDecided(const CallId& call) const;
  [[nodiscard]] bool HasDispatched(JobId job) const;
  // Returns UINT64_MAX if the job has not started, or an earlier version has recorded that.
  [[nodiscard]] LogPosition GetFirstStartPosition(JobId job) const;
  // Returns the active and joining ranks of a job that has dispatched, and else none.
  [[nodiscard]] MachineSet GetTwoCallRanks(const Job& job) const;
  // Returns a connected client for which the placement must not change, or nullptr.
  [[nodiscard]] const ClientDescription* FindFixedPlacementClient() const;

  void ApplyEntry(const JobCreated& entry, const MachineSet& members);
  void ApplyEntry(const ClientAttached& entry);
  void ApplyEntry(const CallDecided& entry);
  void ApplyEntry(const JobDispatched& entry) { two_call_jobs.push_back(entry.job); }
  void ApplyEntry(const JobStarted& entry, LogPosition position);
  void ApplyEntry(const JobEnded& entry);
  // For a recovery of the log. Any job below `next_job_id` then counts as ended.
  void EndAllJobs(JobId next_job_id) {
    for (const Job& job : jobs_) recovered_jobs.Insert(job.id);
    recovered_jobs.InsertRange({next_job_id_, next_job_id});
    jobs_.clear();
    two_call_jobs.clear();
    first_starts.clear();
    next_job_id_ = next_job_id;
  }
  void EvictRanks(const MachineSet& members);
  // Requires that the job exists.
  [[nodiscard]] Job& GetJob(JobId id);

  // A trailing field of the snapshot: the jobs that a recovery of the log has ended or skipped.
  RangeSet recovered_jobs;

 private:
  std::vector<Job> jobs_;
  JobId next_job_id_ = 1;

 public:
  HULMESH_FIELDS(jobs_, next_job_id_)
  // Trailing fields of the snapshot.
  AbandonedCalls abandoned_calls;
  std::vector<JobId> two_call_jobs;
  std::vector<FirstJobStart> first_starts;  // Ascending by job.
  IterationTable iterations;
};

}  // namespace hulmesh
