#pragma once

#include <map>

#include "control/jobs/call_tracker.h"
#include "control/plane/cluster_state.h"

namespace hulmesh {

// Takes this rank's calls of non-durable jobs from their submission to a CallEnded. The job's only
// client decides them, so the log has none of them, and they need the root only for the job's
// start. The reasons are in journal/non-durable-jobs.md.
class NonDurableCalls {
 public:
  // The references must outlive the object. `now` is the node's clock.
  NonDurableCalls(const ClusterState& state, Exchange& exchange, ClientChannel& clients,
                  JobOutbox& outbox, const Time& now)
      : state_(state), exchange_(exchange), clients_(clients), outbox_(outbox), now_(now) {}

  using Caller = CallTracker::Caller;
  // These ignore a call that has ended, and throw CorruptData if the message violates the protocol.
  void HandleMessage(const Caller& caller, Submit submit);
  void HandleMessage(const Caller& caller, const TokenRows& rows);
  void HandleMessage(const Caller& caller, const Cancel& cancel);
  void HandleMessage(const Caller& caller, const CallsRetired& message);
  void HandleMessage(MachineId rank, const HostInquiry& inquiry);
  void HandleMessage(MachineId host, const HostAnswer& answer);
  void HandleReport(const SummaryReport& report);

  void HandleConnectionClosed(ConnectionId connection);
  void HandleEpochEnd();
  void HandleRegistryChanged();
  // Requires that this machine is serving.
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] std::size_t GetOpenCallCount(JobId job) const;

 private:
  // Finds out what a slow or expired call waits for. It needs neither the root nor etcd.
  struct CallInquiry {
    bool is_expired = false;
    Time deadline = kNever;
    std::optional<CallWait> wait;  // This machine's. Its awaited hosts have been asked.
    std::map<MachineId, CallProgress> answers;
  };
  struct OpenCall {
    ConnectionId connection = 0;
    ClientId client = 0;
    std::uint16_t layer = 0;
    std::uint32_t token_count = 0;
    LogPosition min_start_position = 0;
    Time deadline = kNever;  // kNever once it has passed.
    Time start_time = kNever;
    LogPosition start_position = 0;  // Of the job's start under which it runs.
    std::optional<Failure> failure;
    ResourceCounters start_counters;
    bool awaits_confirmation = false;  // Of the epoch, before its refusals count.
    Time submission_time{};
    Time slow_time = kNever;  // Of the next inquiry for the status.
    Duration inquiry_timeout{};
    std::optional<CallInquiry> inquiry;
  };
  struct JobState {
    Time worker_deadline{};
    CallIndex end_index = 0;
    ConnectionId connection = 0;                     // Of the latest call.
    std::optional<std::uint32_t> requested_version;  // Of the StartRequest in this epoch.
    std::map<CallIndex, OpenCall> calls;
    RankReport report;
    bool is_report_due = false;
    Time min_deadline = kNever;     // No call has an earlier one.
    bool has_polled_calls = false;  // Some wait for something other than their tokens.
  };

  // Returns nullptr unless `client` has this rank, and it is active.
  [[nodiscard]] const Job* FindActiveJob(JobId id, ClientId client) const;
  [[nodiscard]] OpenCall* FindCall(const CallId& id);
  // Ends the calls of `job` that `is_lost` selects, as those of a lost rank.
  template <typename Predicate>
  void AbandonCalls(JobId job, Predicate is_lost);
  // Advances the call and erases it if it has ended. Returns the next one.
  std::map<CallIndex, OpenCall>::iterator PollCall(JobId job, JobState& job_state,
                                                   std::map<CallIndex, OpenCall>::iterator call);
  // Returns whether the call has ended.
  [[nodiscard]] bool AdvanceCall(const CallId& id, OpenCall& call, JobState& job_state);
  void StartCall(const Job& job, const CallId& id, OpenCall& call, JobState& job_state);
  void StartInquiry(const CallId& id, OpenCall& call, bool is_expired);
  // Returns nullptr if the inquiry has ended.
  [[nodiscard]] CallInquiry* FindInquiry(const HostInquiry& request);
  [[nodiscard]] bool CanEndInquiry(const CallInquiry& inquiry) const;
  void EndInquiry(const CallId& id, OpenCall& call, JobState& job_state);
  [[nodiscard]] std::string DescribeWait(const OpenCall& call, const CallInquiry& inquiry) const;
  // Sends the job's RankReport if it has changed.
  void SendReport(JobId job, JobState& job_state);
  void EndCall(ConnectionId connection, const CallEnded& message);
  // Returns the summary that is sent next.
  [[nodiscard]] StepSummary& EditSummary();

  const ClusterState& state_;
  Exchange& exchange_;
  ClientChannel& clients_;
  JobOutbox& outbox_;
  const Time& now_;
  std::map<JobId, JobState> jobs_;
  Epoch epoch_ = 0;      // Of the registry at its latest change.
  StepSummary summary_;  // On the root, it includes the reports of other machines.
  Time summary_time_ = kNever;
};

}  // namespace hulmesh
