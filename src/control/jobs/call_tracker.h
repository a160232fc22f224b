#pragma once

#include <map>
#include <set>

#include "control/exchange/exchange.h"
#include "control/jobs/client_channel.h"
#include "control/jobs/job_messages.h"
#include "control/registry/job_table.h"
#include "protocol/call_times.h"

namespace hulmesh {

// Takes this rank's calls from their submission to their outcome: it holds a call until it may run,
// starts its source in the exchange, and tells the root when it is finished, must fail or is late.
class CallTracker {
 public:
  // The references must outlive the tracker. `now` is the node's clock.
  CallTracker(MachineId machine, const ClusterConfig& config, const JobTable& jobs,
              Exchange& exchange, ClientChannel& clients, JobOutbox& outbox, const Time& now);

  // Who sends a message about a call.
  struct Caller {
    ConnectionId connection = 0;
    ClientId client = 0;
    JobId job = 0;
  };

  // These ignore a call that is decided, or in which the caller's rank is lost. They throw
  // CorruptData if the message violates the protocol.
  void HandleMessage(const Caller& caller, Submit submit);
  void HandleMessage(const Caller& caller, const TokenRows& rows);
  void HandleMessage(const Caller& caller, const Combine& combine);
  void HandleMessage(const Caller& caller, const Cancel& cancel);
  void HandleMessage(const Caller& caller, const Skip& skip);
  void HandleMessage(const Caller& caller, const AwaitOutcomes& message);

  void HandleBarrier(const CallId& call);
  void HandleEpochEnd();
  void HandleRegistryChanged();
  // Requires that this machine is serving.
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;

  [[nodiscard]] CallProgress MakeProgress(const Inquiry& inquiry, const CallWait& wait) const;
  [[nodiscard]] std::size_t GetOpenCallCount(JobId job) const;
  // Returns the first call of `job` that this node cannot finish without its client.
  [[nodiscard]] CallIndex FindFirstIncompleteCall(const Job& job) const;
  // Returns one more than the latest call of `job` that this process has accepted, or 0.
  [[nodiscard]] CallIndex GetUsedEndIndex(JobId job) const;
  [[nodiscard]] const CallTimes& GetLatestTimes() const { return latest_times_; }

 private:
  enum class Stage : std::uint8_t { kHeld, kStarted, kAfterBarrier };
  // The messages on a call that the root has for the job's version in this epoch.
  struct SentMessages {
    std::array<bool, kReportKindCount> has_report{};
    bool has_failure_request = false;
    bool has_unnoticed_call = false;
    bool has_inquiry_request = false;
  };
  struct OpenCall {
    ConnectionId connection = 0;
    CallShape shape;
    CallIndex error_end_index = 0;
    CallIndex failed_end_index = 0;
    Time submission_time{};
    Time deadline = kNever;
    Duration inquiry_timeout{};
    Time slow_time = kNever;  // When the root is next told that the call is slow.
    // After the barrier or the combine: the dispatch's deadline, and then the next check's time.
    Time pause_check_time = kNever;
    Stage stage = Stage::kHeld;
    bool allows_delay = false;  // Of its commit.
    bool is_combined = false;
    bool has_sent_rejection = false;
    std::optional<Failure> failure;  // Once it is set, the call has no source.
    SentMessages sent;
    // For the step's history: when its source first started, finished and was confirmed.
    Time start_time = kNever;
    Time tokens_time = kNever;
    Time confirmation_time = kNever;
    std::uint8_t timing_flags = 0;
    CallIndex unresolved_end_index = 0;
    bool needs_join = false;
    bool needs_model = true;
    std::uint32_t token_count = 0;
    Time barrier_time = kNever;
    Time combine_time = kNever;
    ResourceCounters start_counters;
  };
  struct JobCalls {
    ClientId client = 0;
    Time worker_deadline{};
    CallIndex used_end_index = 0;
    CallIndex undelayed_end_index = 0;     // No earlier call allows a delay.
    std::optional<std::uint32_t> version;  // For which messages were sent in this epoch.
    std::optional<CallIndex> skip_index;   // Skip::next_index, until the next submission.
    std::optional<CallIndex> skipped_call;
    // With `skip_index`: the caller's next call, which has no index yet. Only its times are set.
    std::optional<OpenCall> waiting_call;
    // As of the latest UpdateJob: each call runs by itself, whatever the other ones do.
    bool is_steady = false;
    bool has_blocked_call = false;  // Since then, a call has been left held or failed.
    std::map<CallIndex, OpenCall> calls;
  };

  // Returns nullptr unless the caller owns this rank in its job.
  [[nodiscard]] JobCalls* OpenJob(const Caller& caller);
  [[nodiscard]] OpenCall* FindCall(const Caller& caller, CallIndex index);
  void SetTimeout(OpenCall& call, std::uint32_t milliseconds) const;
  void EndDelay(const Job& job, JobCalls& job_calls);
  void FailCall(const CallId& id, OpenCall& call, Failure failure);
  void DropLostCalls(const Job& job, JobCalls& job_calls);
  [[nodiscard]] static bool IsSteady(const Job& job, const JobCalls& job_calls);
  // True if the open calls need no UpdateJob after a change of the registry, such as a commit.
  [[nodiscard]] static bool IsUnaffected(const Job& job, const JobCalls& job_calls);
  // Takes a time that does not depend on the open calls. Returns false if UpdateJob must follow.
  [[nodiscard]] bool UpdateCall(const CallId& id);
  void UpdateJob(const Job& job, JobCalls& job_calls);
  // Returns whether the call must fail.
  bool UpdateFailure(const Job& job, const CallId& id, OpenCall& call, bool follows_open_dispatch);
  void AdvanceCall(const Job& job, const JobCalls& job_calls, const CallId& id, OpenCall& call);
  void RequestFailure(const Job& job, const CallId& id, OpenCall& call, const Failure& failure,
                      bool follows_open_dispatch);
  void SendReport(const Job& job, const CallId& id, OpenCall& call, ReportKind kind,
                  const ResultSummary& summary = {});
  [[nodiscard]] StepTiming MakeTiming(const OpenCall& call, ReportKind kind) const;
  // Returns whether the rank skips the calls up to a start that is still to come.
  [[nodiscard]] bool AwaitsStart(const Job& job, const JobCalls& job_calls) const;
  void SendSkipReport(const Job& job, JobCalls& job_calls);
  // Returns whether the caller may have made `call` at another position than its peers.
  [[nodiscard]] static bool MayBeOutOfStep(const Job& job, const OpenCall& call);
  // Returns the failure that the job's state, and not the call's own tokens, demands for `call`.
  [[nodiscard]] std::optional<Failure> FindJobFailure(const Job& job, const CallId& id,
                                                      const OpenCall& call) const;
  // Returns when the root must be told that the job's next call is slow or late, or kNever.
  [[nodiscard]] Time GetInquiryTime(JobId job, const JobCalls& job_calls) const;
  // If `job` delays the Retire of a placement, and thus every later change, has the root fail the
  // job's next call if one of its clients is paused. `call` is this rank's first open one.
  void CheckPausedClients(const Job& job, OpenCall& call);

  const MachineId machine_;
  const ClusterConfig& config_;
  const JobTable& jobs_;
  Exchange& exchange_;
  ClientChannel& clients_;
  JobOutbox& outbox_;
  const Time& now_;
  std::map<JobId, JobCalls> job_calls_;
  std::set<JobId> changed_jobs_;
  CallTimes latest_times_;
};

}  // namespace hulmesh
