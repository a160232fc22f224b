#pragma once

#include <deque>
#include <map>

#include "storage/metadata_file.h"
#include "storage/segment.h"
#include "storage/step_set.h"

namespace hulmesh {

// Decides which results have expired. All of its facts only ever accumulate, so ledgers of
// different machines and ages can be merged, and a missing fact only retains a result for longer.
class RetentionLedger {
 public:
  RetentionLedger(Disk& disk, int retained_step_count);

  // Called for the committed steps in ascending order.
  void AddCommittedStep(StepId step);
  // The client of the rank has the results, or the rank has no results in that step.
  void AddReceivedStep(ResultId id);
  void MergeReceivedSteps(MachineId rank, const StepSet& steps);
  void AddReleasedStep(StepId step);

  [[nodiscard]] StepSet GetReceivedSteps(MachineId rank) const;
  [[nodiscard]] bool IsReleased(StepId step) const { return released_steps_.Contains(step); }
  // True if at least `retained_step_count` later steps are committed.
  [[nodiscard]] bool IsPastRetentionPeriod(StepId step) const { return step < horizon_; }
  [[nodiscard]] bool IsExpired(ResultId id) const;

  // Writes the ledger if it has changed.
  void Save(bool fsync);

 private:
  MetadataFile file_;
  std::size_t retained_step_count_;
  std::deque<StepId> recent_committed_steps_;
  StepId horizon_ = 0;
  std::map<MachineId, StepSet> received_steps_;
  StepSet released_steps_;
  bool is_dirty_ = false;
};

}  // namespace hulmesh
