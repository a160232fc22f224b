#pragma once

#include <optional>

#include "control/jobs/broadcast_log.h"
#include "control/jobs/call_tracker.h"
#include "control/jobs/client_sessions.h"
#include "control/jobs/non_durable_calls.h"
#include "control/jobs/non_durable_status.h"
#include "control/jobs/outcome_notifier.h"
#include "control/jobs/report_aggregator.h"
#include "control/jobs/root_role.h"
#include "control/jobs/serving_clock.h"
#include "control/jobs/usage_monitor.h"
#include "control/plane/cluster_state.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

// The job layer of one machine: its clients' sessions and calls and, on the root, the decisions on
// them. It carries the messages of these components between machines.
class JobService {
 public:
  // Takes the call of a SyncRequest.
  using SyncHandler = std::function<void(const CallId&)>;
  using SummaryHandler = std::function<void(const StepSummary&)>;

  // The references must outlive the service. `now` is the node's clock.
  JobService(const ClusterState& state, const LogLimits& limits, Transport& transport,
             Exchange& exchange, OutcomeFinder& outcomes, ClientChannel& clients,
             SyncHandler request_sync, SummaryHandler handle_summary, const Time& now);

  [[nodiscard]] ClientSessions& GetSessions() { return sessions_; }
  [[nodiscard]] CallTracker& GetCalls() { return calls_; }
  [[nodiscard]] NonDurableCalls& GetNonDurableCalls() { return non_durable_calls_; }
  void HandleCombine(const CallTracker::Caller& caller, const Combine& combine);
  void HandleOutcomeQuery(ConnectionId connection, const OutcomeQuery& query);
  void HandleConnectionClosed(ConnectionId connection);

  // Takes a control message of type kJobs, without that byte. `port` is set unless `sender` has
  // sent it by unicast. Throws CorruptData.
  void HandleMessages(std::optional<Port> port, MachineId sender, ByteView messages);
  void HandleOutcome(const Outcome& outcome) { notifier_.HandleOutcome(outcome); }
  void HandleRegistryChanged();
  void HandleEpochEnd();

  // Has the contract of ControlEnvironment::ProposeEntries. SendMessages must follow.
  void ProposeEntries(std::vector<LogEntry>& entries);
  void Poll(Duration scheduling_allowance);
  void SendMessages();
  [[nodiscard]] Time GetNextDeadline() const;
  void AddStatus(ClusterStatus& status) const;
  // Returns the number of messages on calls that have ever arrived.
  [[nodiscard]] std::uint64_t GetMessageCount() const { return message_count_; }
  // True if the acknowledgement of an undecided call passes through this machine.
  [[nodiscard]] bool IsRelayingCall() const {
    return aggregator_.HasPendingCall() || broadcasts_.HasSyncRequest();
  }

 private:
  struct ReceivedMessage {
    std::optional<Port> port;
    MachineId sender = 0;
    JobMessage message;
  };

  void HandleMessage(ReceivedMessage received);
  void HandleBroadcast(const Broadcast& broadcast);
  void HandleSummary(const StepSummary& summary);
  void AnswerInquiry(const Inquiry& inquiry);
  void SendReports();
  void ReportUsage();
  void HandleUsageReport(const UsageReport& report);
  // Returns nullptr unless this machine is the serving root.
  [[nodiscard]] RootRole* FindRootRole();

  const ClusterState& state_;
  Transport& transport_;
  Exchange& exchange_;
  const SyncHandler request_sync_;
  const SummaryHandler handle_summary_;
  const Time& now_;
  JobOutbox outbox_;
  CallTracker calls_;
  NonDurableCalls non_durable_calls_;
  ClientSessions sessions_;
  OutcomeNotifier notifier_;
  ReportAggregator aggregator_;
  BroadcastLog broadcasts_;
  std::optional<RootRole> root_;
  ServingClock serving_clock_;
  UsageMonitor usage_{state_.machine};
  NonDurableStatus non_durable_status_{state_, outbox_, now_};
  // Those of this epoch that arrived before the registry had reached it.
  std::vector<ReceivedMessage> early_messages_;
  std::uint64_t message_count_ = 0;
  std::uint64_t tree_version_ = 0;  // Of the aggregator's tree.
  bool are_waiters_outdated_ = false;
};

}  // namespace hulmesh
