#pragma once

#include <span>
#include <vector>

#include "base/job_turns.h"

namespace hulmesh::internal {

// Divides the requests that wait for one rank's experts into batches, so that no job waits for all
// rows of another. Small jobs still share a batch. Not thread-safe. Measurements:
// journal/job-isolation.md.
class WorkerTurns {
 public:
  static constexpr std::size_t kTurnSlotCount = 64;  // A job keeps its turn for this many.
  static constexpr std::size_t kBurstSlotCount = 1024;

  // Requests of one job, which run in the same batch.
  struct RequestSet {
    JobId job = 0;
    bool has_high_priority = false;
    std::size_t slot_count = 0;
  };

  // `job_change_count` counts the worker's arrivals and batches, on any rank, whose job is not the
  // previous one. The ranks share the worker's calls, so a job also waits for other ranks' batches.
  void RecordJobChanges(std::uint64_t job_change_count);
  // False while one job has the worker to itself; its batches then need no limit.
  [[nodiscard]] bool IsShared() const { return shared_batch_count_ > 0; }
  // Returns the indexes of the next batch in `sets`, which is not empty. It has at least one set,
  // and otherwise at most `max_slot_count` slots. Each job's sets stay in order.
  [[nodiscard]] std::vector<std::size_t> SelectBatch(std::span<const RequestSet> sets,
                                                     std::size_t max_slot_count);

 private:
  // A job that pauses between its steps is expected for this many batches.
  static constexpr int kRememberedBatchCount = 64;

  JobTurns turns_{kTurnSlotCount, kBurstSlotCount};
  std::uint64_t job_change_count_ = 0;
  int shared_batch_count_ = 0;
};

// Decides whose batch is next when a worker's ranks wait for its calls, so that no job waits for a
// batch of each rank that another job keeps busy. Not thread-safe.
class RankTurns {
 public:
  struct RequestSet {
    std::size_t rank_position = 0;  // In the order in which the ranks have begun to wait.
    WorkerTurns::RequestSet requests;
  };

  // Returns the first `rank_position` that has requests of the job whose turn it is. `sets` ascend
  // by it, and are not empty. A batch has about `max_slot_count` slots at most.
  [[nodiscard]] std::size_t SelectRank(std::span<const RequestSet> sets,
                                       std::size_t max_slot_count);

 private:
  JobTurns turns_{WorkerTurns::kTurnSlotCount, WorkerTurns::kBurstSlotCount};
};

}  // namespace hulmesh::internal
