#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/jobs/job_messages.h"
#include "control/jobs/log_proposal.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Decides, on the root and within one epoch, when jobs start and end and how their calls end. The
// calls of one job are decided in order. Nothing in it outlives the epoch: the nodes report again.
class CallCoordinator {
 public:
  // The references must outlive the coordinator. `now` is the node's clock.
  CallCoordinator(const ClusterConfig& config, LogProposal& proposal, JobOutbox& outbox,
                  const Time& now);

  // Takes a report of all ranks.
  void HandleMessage(MachineId sender, const CallReport& report);
  void HandleMessage(MachineId sender, const CommitRequest& request);
  void HandleMessage(MachineId sender, const FailureRequest& request);
  void HandleMessage(MachineId sender, const UnnoticedCall& request);
  void HandleMessage(MachineId sender, const InquiryRequest& request);
  void HandleMessage(MachineId sender, const CallProgress& progress);

  // Adds all entries that are ready. Others have changed `changed_jobs` since the last call.
  void ProposeEntries(std::set<JobId> changed_jobs);
  // Returns when ProposeEntries may have more to add without a message.
  [[nodiscard]] Time GetNextDeadline() const;
  // Adds the age of the job's next call and what it waits for, if it is slow.
  void DescribeSlowCall(JobStatus& status) const;

 private:
  struct PendingInquiry {
    InquiryReason reason = InquiryReason::kSlow;
    Time deadline = kNever;
    std::map<MachineId, CallProgress> answers;
    bool has_found_no_call = false;  // In its first round.
    Time repeat_time = kNever;       // Of the second round, until that begins.
  };
  struct PendingCall {
    std::uint16_t layer = 0;
    std::uint64_t unnoticed_label = 0;  // Of its latest UnnoticedCall.
    std::optional<CallReport> submitted;
    Time submission_time{};
    std::optional<CallReport> finished;
    Time finish_time{};
    BusyResource late_rank;  // Of a dispatch, in whose exchange the other ranks wait for it.
    std::optional<Failure> failure;
    bool follows_open_dispatch = false;
    std::optional<PendingInquiry> inquiry;
    std::map<MachineId, CallProgress> latest_answers;  // To any inquiry, also late ones.
    Time first_submission_time = kNever;               // Known once the call is slow.
    Time slow_inquiry_time = Time::min();              // Of the latest one.
    Time next_slow_inquiry_time = kNever;
    Time slow_report_end{};  // By which a rank reports the call again, if it is still slow.
    Duration slow_inquiry_timeout{};
    bool is_slow_inquiry_queued = false;
    std::string awaited;
    MachineSet late_workers;
  };
  // What the root has heard about one version of a job.
  struct JobReports {
    std::uint32_t version = 0;
    CallIndex unnoticed_end_index = 0;
    CallIndex synced_end_index = 0;  // Of the latest SyncRequest.
    Time sync_request_time{};
    CallIndex due_end_index = 0;  // The calls before it are not delayed.
    bool has_dispatch = false;    // Among the reports since the latest proposal.
    std::map<CallIndex, PendingCall> calls;
  };

  // Returns nullptr if the call is decided or `version` is obsolete.
  [[nodiscard]] PendingCall* FindCall(const CallId& call, std::uint32_t version);
  [[nodiscard]] JobReports& GetReports(const Job& job);
  // Returns whether the commit of the job's next call, which is finished, waits for later calls.
  [[nodiscard]] bool DelayCommit(const Job& job);
  // As DescribeMissingFailureDomain, for the current epoch.
  [[nodiscard]] std::optional<std::string> DescribeMissingDomain() const;
  // Each of these may add entries, which invalidates `job`, and returns whether it did.
  bool ProposeNextEntry(const Job& job);
  bool ProposeWithoutRanks(const Job& job);
  bool ProposeStart(const Job& job, const PendingCall& call);
  bool ProposeCommit(const Job& job, const CallReport& report, Time report_time);
  // For a finished call that cannot commit for `cause`.
  bool AwaitFailureDomain(const Job& job, const PendingCall& call, const std::string& cause);
  bool ProposeInquiryResult(const Job& job, PendingCall& call);
  // For a kQueried inquiry whose answers lack the call.
  bool ProposeAbandonment(const Job& job, PendingInquiry& inquiry);
  bool ProposeEarlyRejection(const Job& job);
  bool ProposeFailure(const Job& job, std::uint16_t layer, Failure failure, bool is_consequence);
  // Unlike ProposeFailure, keeps the code of `failure` although Job::NeedsStepFailed.
  bool AddFailure(const Job& job, std::uint16_t layer, Failure failure, bool is_consequence);
  // Returns when a finished call was submitted whose outcome is not recorded yet, or kNever.
  [[nodiscard]] Time FindUnrecordedSubmission(const CallId& call) const;
  void ScheduleJob(JobId job, Time time);
  void StartInquiry(const CallId& id, std::uint32_t version, PendingCall& call,
                    InquiryReason reason, Duration timeout);
  // Queues or schedules the next inquiry about a slow call that has none.
  void PollSlowInquiry(const Job& job, PendingCall& call);
  // Starts the queued ones in order, as far as their answers leave the links to the tokens.
  void StartSlowInquiries();
  // Returns nullptr unless `id` is the next call of its job.
  [[nodiscard]] PendingCall* FindNextCall(const CallId& id);

  const ClusterConfig& config_;
  LogProposal& proposal_;
  JobOutbox& outbox_;
  const Time& now_;
  std::map<JobId, JobReports> reports_;
  Time commit_start_time_ = kNever;  // While a transaction with a commit is in flight.
  Duration commit_duration_{};       // Of the latest one.
  std::vector<std::pair<CallId, Time>> committing_calls_;  // Its calls, with their submissions.
  Time inquiry_activity_time_{};  // Of the latest inquiry or answer, of any call.
  Time slow_inquiry_resume_time_{};
  std::deque<CallId> queued_slow_calls_;
  std::vector<CallId> inquired_slow_calls_;
  std::set<JobId> changed_jobs_;
  std::map<JobId, Time> deadlines_;
};

}  // namespace hulmesh
