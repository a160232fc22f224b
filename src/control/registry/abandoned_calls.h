#pragma once

#include <vector>

#include "control/registry/job.h"
#include "control/registry/retention_table.h"

namespace hulmesh {

// Says which calls get no step, as a function of the log. A client numbers its calls before any
// node has them, so a ticket can name an index that its job never decides, or gives to the client's
// successor.
class AbandonedCalls {
 public:
  // True if the call's job has ended without deciding it, in the last 10 minutes at least.
  [[nodiscard]] bool HasJobEndedBefore(const CallId& call) const;
  // True if `client` was replaced, and has no rank in `call`.
  [[nodiscard]] bool IsReplacedBefore(const CallId& call, ClientId client) const;
  [[nodiscard]] bool IsReplaced(JobId job, ClientId client) const;
  // IsReplacedBefore may be wrong for the calls of earlier steps, which have expired.
  [[nodiscard]] StepId GetForgottenEndStep() const { return forgotten_end_step_; }

  // Must precede the entry's effect on `job`.
  void AddReplacements(const Job& job, const ClientAttached& entry);
  // Must follow each change of the ranks of `job`.
  void UpdateReplacements(const Job& job);
  void AddJobEnd(const Job& job, std::uint64_t decided_step_count,
                 std::uint64_t serving_milliseconds);
  void RemoveExpiredRecords(const RetentionTable& retention, std::uint64_t serving_milliseconds);

 private:
  struct Replacement {
    JobId job = 0;
    ClientId client = 0;
    CallIndex end_index = JobRank::kNoEnd;
    StepId end_step = UINT64_MAX;  // The job has no step from this one on.
    HULMESH_FIELDS(job, client, end_index, end_step)
  };
  struct JobEnd {
    JobId job = 0;
    CallIndex end_index = 0;
    std::uint64_t serving_milliseconds = 0;
    HULMESH_FIELDS(job, end_index, serving_milliseconds)
  };

  [[nodiscard]] const Replacement* FindReplacement(JobId job, ClientId client) const;

  std::vector<Replacement> replacements_;
  std::vector<JobEnd> job_ends_;
  StepId forgotten_end_step_ = 0;

 public:
  HULMESH_FIELDS(replacements_, job_ends_, forgotten_end_step_)
};

}  // namespace hulmesh
