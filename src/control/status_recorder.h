#pragma once

#include <map>

#include "control/cluster_state.h"
#include "protocol/cluster_status.h"
#include "routing/weight_controller.h"

namespace hulmesh {

// Keeps the root's statistics for status reports.
class StatusRecorder {
 public:
  // The first call for a step counts, so that its time includes the attempts of earlier epochs.
  void RecordStart(const CallId& key, Time now);
  void RecordOutcome(const Outcome& outcome, Time now);
  void RecordDemand(int layer, std::vector<std::uint32_t> expert_counts);
  // Says that the step decided at `decision_time` will send loads that a status should wait for.
  void ExpectTelemetry(Time decision_time) { expected_decision_time_ = decision_time; }
  void RecordTelemetry(std::vector<LinkTelemetry> telemetry, Time decision_time);

  // Both are times of decisions: of the latest step expected to send telemetry, and that has sent
  // it.
  [[nodiscard]] Time GetExpectedTelemetryTime() const { return expected_decision_time_; }
  [[nodiscard]] Time GetRecordedTelemetryTime() const { return recorded_decision_time_; }

  [[nodiscard]] ClusterStatus MakeStatus(const ClusterState& state, const WeightController& weights,
                                         std::size_t pending_step_count) const;

 private:
  ClusterStatus totals_;
  std::map<CallId, Time> start_times_;
  int layer_ = 0;
  std::vector<LinkTelemetry> telemetry_;
  Time expected_decision_time_{};
  Time recorded_decision_time_{};
};

}  // namespace hulmesh
