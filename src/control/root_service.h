#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/step_coordinator.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// Everything that the root does within one epoch: it coordinates the steps, and answers the client
// requests that other machines forward.
class RootService {
 public:
  // The references must outlive the service.
  RootService(const ClusterState& state, RootHost& host, WeightController& weights,
              StatusRecorder& status);

  [[nodiscard]] StepCoordinator& GetSteps() { return steps_; }
  [[nodiscard]] const StepCoordinator& GetSteps() const { return steps_; }
  // Returns the placement that all workers have prepared and the next epoch should install, if any.
  [[nodiscard]] const PlacementRows* GetPreparedPlacement() const;

  // These three throw CorruptData.
  void HandleReport(const Report& report, Time now);
  void HandleProgress(const Report& report, Time now);
  void HandleRequest(MachineId sender, const RootRequest& request, Time now);
  void HandleOutcome(const Outcome& outcome, Time now);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Requester {
    MachineId machine = 0;
    std::uint64_t request_id = 0;
  };
  struct StatusQuery {
    Requester requester;
    StatusRequest request;
    Time telemetry_time{};  // StatusRecorder::GetExpectedTelemetryTime at its arrival.
  };
  struct PlacementProposal {
    Requester requester;
    ApplyPlacementRequest request;
    Time deadline = kNever;  // kNever once it is prepared.
    MachineSet prepared_machines;
  };

  void HandleOutcomeQuery(const Requester& requester, const OutcomeQuery& query, Time now);
  void HandleApplyPlacement(const Requester& requester, ApplyPlacementRequest request, Time now);
  void RejectProposal(const std::string& error);
  [[nodiscard]] bool IsCurrentProposal(const Report& report) const;
  // Answers or queues the queries whose link loads have arrived or are overdue.
  void ReleaseStatusQueries(Time now);
  // Both return the size of the reply.
  std::size_t AnswerStatusQuery(const StatusQuery& query);
  template <typename Message>
  std::size_t SendReply(const Requester& requester, const Message& message);

  const ClusterState& state_;
  RootHost& host_;
  WeightController& weights_;
  StatusRecorder& status_;
  StepCoordinator steps_;
  std::multimap<CallId, Requester> outcome_requesters_;
  std::deque<StatusQuery> queries_awaiting_telemetry_;
  std::deque<StatusQuery> status_queries_;  // From other machines.
  Time next_status_reply_time_{};
  std::optional<PlacementProposal> proposal_;
  std::uint32_t proposal_count_ = 0;
};

// The time that workers get to load the weights of a new placement.
inline constexpr Duration kPlacementTimeout = std::chrono::minutes(10);

}  // namespace hulmesh
