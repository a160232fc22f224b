#pragma once

#include <map>
#include <memory>
#include <optional>

#include "control/cluster_state.h"
#include "control/root_host.h"
#include "control/status_recorder.h"

namespace hulmesh {

// The root's record of the undecided steps of one epoch. It guides the sources, and says when a
// step can commit or must fail. Nothing in it outlives the epoch: the sources report again.
class StepCoordinator {
 public:
  // The references must outlive the coordinator.
  StepCoordinator(const ClusterState& state, RootHost& host, WeightController& weights,
                  StatusRecorder& status);

  // Takes a report of all ranks. Throws CorruptData.
  void HandleReport(const Report& report, Time now);
  void HandleProgress(const Report& report, Time now);
  // Makes sure that the step gets an outcome, even if no machine has it in flight.
  void RequireOutcome(const CallId& key, Time now);

  // While set, new steps get no guidance, so that an epoch can begin between two steps.
  void SetHoldsNewSteps(bool holds_new_steps, Time now);
  // No step starts any more, two-call steps included: the next placement is being recorded.
  void HoldAllNewSteps() { holds_all_new_steps_ = true; }
  [[nodiscard]] bool HasStartedSteps() const;
  [[nodiscard]] std::size_t GetPendingStepCount() const { return steps_.size(); }

  // Returns the next outcome to record. The steps of a group are decided in order.
  [[nodiscard]] std::optional<Outcome> FindNextOutcome(Time now) const;
  void HandleOutcome(const Outcome& outcome, Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct PendingStep {
    Time start_time{};
    Time deadline = kNever;
    Time decision_time{};
    Report summary;  // The ranks known to have submitted, and their first error.
    bool is_submitted = false;
    std::optional<PackedCounts> held_demand;
    std::unique_ptr<StepController> controller;
    bool needs_telemetry = false;
    std::uint32_t minimum_microseconds = 0;
    bool is_delivered = false;
    MachineSet delivered_ranks;
    MachineSet finished_ranks;
    std::optional<std::vector<RankResult>> results;
  };

  // Returns nullptr if the step is decided.
  PendingStep* OpenStep(const CallId& key, Time now);
  PendingStep* RecordReport(const Report& report, Time now);
  // True if the first guidance of `step` must wait.
  [[nodiscard]] bool IsHeld(const PendingStep& step) const;
  void ReleaseHeldSteps(Time now);
  void SendGuidance(const CallId& key, PendingStep& step, const PackedCounts& counts, Time now);
  [[nodiscard]] bool HasDegradedLink() const;
  void HandleTelemetry(const Report& report);
  [[nodiscard]] std::string DescribeTimeout(const PendingStep& step) const;
  // Visits the oldest step of each group, or none while a member lags too far behind.
  template <typename Visitor>
  void VisitDecidableSteps(Visitor visit) const;

  const ClusterState& state_;
  RootHost& host_;
  WeightController& weights_;
  StatusRecorder& status_;
  std::uint64_t step_count_limit_;
  std::map<CallId, PendingStep> steps_;
  std::map<CallId, PendingStep> steps_awaiting_telemetry_;
  bool holds_new_steps_ = false;
  bool holds_all_new_steps_ = false;
  Time next_status_telemetry_time_{};
};

}  // namespace hulmesh
