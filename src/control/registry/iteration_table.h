#pragma once

#include <vector>

#include "control/registry/job.h"

namespace hulmesh {

// The latest committed iteration of each group, as a function of the log.
class IterationTable {
 public:
  // Returns the lowest iteration that `job` may commit.
  [[nodiscard]] std::uint64_t GetNextIndex(const Job& job) const;
  // The same for an iteration that begins without some ranks. Their clients may be alive in an
  // earlier job, so only all ranks together may repeat that job's iterations.
  [[nodiscard]] std::uint64_t GetNextIndexWithLostRanks(const Job& job) const;

  void AddCommit(const Job& job, std::uint64_t index, const std::vector<Job>& jobs);
  // A new job may begin at any iteration, unless a client of the group's earlier jobs enters it.
  void AddReturningClient(const Job& job);
  void AddJobEnd(const Job& job);

 private:
  struct Record {
    std::uint64_t group = 0;
    JobId job = 0;
    std::uint64_t next_index = 0;          // Of `job`.
    std::uint64_t earlier_next_index = 0;  // Of the group's latest earlier job with a commit.
    HULMESH_FIELDS(group, job, next_index, earlier_next_index)

    void AdvanceToJob(JobId id);
  };

  std::vector<Record> records_;  // By the time of their first commit.

 public:
  HULMESH_FIELDS(records_)
};

}  // namespace hulmesh
