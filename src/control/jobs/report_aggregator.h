#pragma once

#include <array>
#include <map>

#include "control/jobs/job_messages.h"
#include "control/plane/commit_tree.h"
#include "control/registry/job_table.h"

namespace hulmesh {

// Merges the reports and commit requests of this machine and its children for its parent. A report
// is true of its ranks whichever tree it was merged on, and counts only while they are exactly
// those of its sender's subtree. So no rank counts twice, however the tree changes. What a new
// parent lacks is sent again.
class ReportAggregator {
 public:
  static constexpr Port kLocalPort = kPortCount;

  // The references must outlive the aggregator. Mismatches go to `outbox`.
  ReportAggregator(MachineId machine, const JobTable& jobs, JobOutbox& outbox)
      : machine_(machine), jobs_(jobs), outbox_(outbox) {}

  // Replaces the earlier report of `port` on the same call. Throws CorruptData.
  void AddReport(Port port, CallReport report, Time now);
  void AddRequest(const CommitRequest& request);
  // Passes on at most two for each call in a GetSlowReportInterval, however many ranks send one.
  void AddSlowCallReport(const InquiryRequest& report, Time now);
  void SetTree(const CommitTree& tree, Time now);
  // Drops what concerns decided calls and earlier versions.
  void HandleRegistryChanged(Time now);
  void HandleEpochEnd();

  // Returns what is due for the parent of the latest tree, or for the root's own role.
  [[nodiscard]] std::vector<JobMessage> TakeMessages() { return std::exchange(messages_, {}); }
  // True if an undecided call has passed through this machine.
  [[nodiscard]] bool HasPendingCall() const { return !calls_.empty() || !requests_.empty(); }

 private:
  struct Contribution {
    Port port = 0;
    CallReport report;
    Time arrival_time{};  // At which the report's timing ends.
  };
  struct PendingReport {
    std::vector<Contribution> contributions;  // One for each port at most.
    bool is_sent = false;                     // On the present tree.
  };
  struct PendingCall {
    std::uint32_t version = 0;
    MachineSet ranks;
    std::optional<CallShape> shape;
    bool has_mismatch = false;
    std::array<PendingReport, kReportKindCount> reports;
  };

  struct SlowCall {
    InquiryRequest report;
    Time repeat_time{};  // Before it, further reports of the call tell the root nothing new.
  };

  [[nodiscard]] bool IsObsolete(const CallId& call, std::uint32_t version) const;
  void AddContribution(Contribution contribution, Time now);
  void SendIfComplete(const PendingCall& call, PendingReport& pending, Time now);

  const MachineId machine_;
  const JobTable& jobs_;
  JobOutbox& outbox_;
  CommitTree tree_;
  std::map<CallId, PendingCall> calls_;
  // Those of versions that this machine's log lacks, since their senders had another parent.
  std::vector<Contribution> early_contributions_;
  std::map<JobId, CommitRequest> requests_;  // The latest of each job.
  std::map<CallId, SlowCall> slow_calls_;
  std::vector<JobMessage> messages_;
};

}  // namespace hulmesh
