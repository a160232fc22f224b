#pragma once

#include <map>
#include <set>

#include "simulator/run_history.h"

namespace hulmesh {

// Judges each entry of the decision log, before the history records it: the order of steps, which
// calls a commit pairs, and whether something that really happened explains each failed step and
// each lost rank. Throws Error, naming the promise, at the first violation.
class LogChecker {
 public:
  explicit LogChecker(const RunHistory& history) : history_(history) {}

  void CheckEntry(const LogEntry& entry);

 private:
  struct LatestCommit {
    SimulatedCallPointer call;
    CallIndex run_index = 0;
  };

  // A rank's latest attachment to a job.
  struct Attachment {
    const SimulatedClient* client = nullptr;
    Time connected_time{};  // Of `client`, at the attachment.
    Epoch epoch = 0;
    Time return_time = Time::min();  // Of the latest attachment after a loss that a fault explains.
  };

  void RecordAttachment(const ClientAttached& entry);
  void RecordRejection(const CallRejected& entry);
  // True if an earlier step of `run` has committed without a rank that had rejected it.
  [[nodiscard]] bool FollowsCommittedRejection(const CallId& call, const JobRun& run) const;
  // Returns whether the rank returned from a fault after each of `peers` had dispatched `call`,
  // apart from those that also returned after these dispatches.
  [[nodiscard]] bool HasMissedBarrier(const CallId& call, MachineId rank,
                                      const MachineSet& peers) const;
  void CheckDecision(const CallDecided& entry);
  void CheckSwitch() const;
  void CheckCommit(const Outcome& outcome);
  void CheckRankCall(const Outcome& outcome, MachineId rank, const SimulatedCallPointer& call);
  void CheckLostRank(const Outcome& outcome, MachineId rank) const;
  // Returns whether full disks can have left a recent epoch without a set of holders.
  [[nodiscard]] bool LacksHolders(const Outcome& outcome) const;
  [[nodiscard]] bool IsFailureExplained(const Outcome& outcome, FailureCode cause);

  const RunHistory& history_;
  std::map<std::pair<JobId, MachineId>, LatestCommit> latest_commits_;
  std::map<std::pair<JobId, MachineId>, Attachment> attachments_;
  std::map<JobId, int> unannounced_join_counts_;
  // Dispatches that were rejected with the failure of an earlier, undecided call.
  std::map<CallId, Failure> inherited_failures_;
  std::set<JobId> failed_jobs_;
  Time preparation_time_{};
  Epoch preparation_epoch_ = 0;
};

}  // namespace hulmesh
