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
  void RecordStart(const StepKey& key, Time now);
  void RecordOutcome(const Outcome& outcome, Time now);
  void RecordDemand(int layer, std::vector<std::uint32_t> expert_counts);
  void RecordTelemetry(std::vector<LinkTelemetry> telemetry) { telemetry_ = std::move(telemetry); }

  [[nodiscard]] ClusterStatus MakeStatus(const ClusterState& state, const WeightController& weights,
                                         std::size_t pending_step_count) const;

 private:
  ClusterStatus totals_;
  std::map<StepKey, Time> start_times_;
  int layer_ = 0;
  std::vector<LinkTelemetry> telemetry_;
};

}  // namespace hulmesh
