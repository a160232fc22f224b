#pragma once

#include <map>
#include <set>

#include "tools/simulator/run_history.h"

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

  // All `ranks` that the log had in a two-call step had dispatched it by `time`.
  struct Barrier {
    MachineSet ranks;
    Time time{};
  };

  // Must precede each attachment, which can add ranks to the job's undecided steps.
  void RecordBarriers(const Job& job);
  void RecordAttachment(const ClientAttached& entry);
  void RecordRejection(const CallRejected& entry);
  // True if an earlier step of `run` has committed without a client of `call` that had rejected it.
  [[nodiscard]] bool FollowsCommittedRejection(const CallId& call, const JobRun& run) const;
  // Returns whether the rank returned from a fault after other clients had passed the barrier.
  [[nodiscard]] bool HasMissedBarrier(const CallId& call, MachineId rank) const;
  void CheckDecision(const CallDecided& entry);
  void CheckSwitch() const;
  void CheckCommit(const Outcome& outcome);
  void CheckRankCall(const Outcome& outcome, MachineId rank, const SimulatedCallPointer& call);
  void CheckLostRank(const Outcome& outcome, MachineId rank) const;
  // Returns whether full disks can have left a recent epoch without a set of holders.
  [[nodiscard]] bool LacksHolders(const Outcome& outcome) const;
  [[nodiscard]] bool HasOwnOrInheritedCause(const Outcome& outcome);
  [[nodiscard]] bool IsFailureExplained(const Outcome& outcome, FailureCode cause);

  const RunHistory& history_;
  std::map<std::pair<JobId, MachineId>, LatestCommit> latest_commits_;
  std::map<std::pair<JobId, MachineId>, Attachment> attachments_;
  std::map<CallId, Barrier> barriers_;
  std::map<JobId, Time> timeout_times_;  // Of each job's latest step that has timed out.
  std::map<JobId, int> unannounced_join_counts_;
  std::map<CallId, Failure> rejections_;  // Those of CallRejected that have a cause.
  std::set<JobId> failed_jobs_;
  Time preparation_time_{};
  Epoch preparation_epoch_ = 0;
};

}  // namespace hulmesh
