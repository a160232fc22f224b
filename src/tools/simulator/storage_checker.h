#pragma once

#include <set>

#include "tools/simulator/output_checker.h"

namespace hulmesh {

// Judges stored results: that a commit's copies are durable, and what fetches return. Throws Error,
// naming the promise, at the first violation.
class StorageChecker {
 public:
  // The references must outlive the checker.
  StorageChecker(const RunHistory& history, OutputChecker& output_checker);

  // Called at the moment of a commit. Looks for one rank's copies on the disks as a power loss
  // would leave them.
  void CheckStoredCopies(const RecordedStep& step) const;
  // Checks that the copies which the disks mark as committed are the committed ones.
  void CheckCommitRecords() const;
  // A caller has got the results of `step` for its ranks.
  void RecordAcknowledgement(const SimulatedCall& call);
  // Called when the request is sent.
  void RecordRelease(StepId step) { released_steps_.insert(step); }

  [[nodiscard]] bool MustBeRetained(StepId step, MachineId rank) const;
  void CheckFetch(const FetchRecord& fetch);

 private:
  // Returns whether the step's job has had a live client ever since.
  [[nodiscard]] bool HasLiveClient(const RecordedStep& step) const;

  const RunHistory& history_;
  const ClusterConfig& config_;
  OutputChecker& output_checker_;
  std::set<std::pair<StepId, MachineId>> received_results_;
  std::set<StepId> released_steps_;
};

}  // namespace hulmesh
