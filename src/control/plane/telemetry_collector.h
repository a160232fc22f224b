#pragma once

#include <bitset>
#include <vector>

#include "control/plane/control_channel.h"

namespace hulmesh {

struct TelemetryResult {
  std::uint64_t version = 0;  // The root's epoch and round. 0 before the first round.
  std::vector<MachineTelemetry> machines;
  std::uint64_t step_count = 0;  // The root's `decided_step_count` at the round's start.
  HULMESH_FIELDS(version, machines, step_count)
};

// Collects all members' loads in the latest committed step, in rounds that the root starts. A round
// follows the log down the spanning tree, so all members describe the same step.
class TelemetryCollector {
 public:
  // The references must outlive the collector. `local_telemetry` is that of the latest step.
  TelemetryCollector(const ClusterState& state, ControlChannel& channel,
                     const StepTelemetry& local_telemetry)
      : state_(state), channel_(channel), local_telemetry_(local_telemetry) {}

  // On the root. Supersedes an incomplete round.
  void StartRound() { HandleRequest({report_.round + 1}); }
  [[nodiscard]] bool IsRoundOpen() const { return awaited_ports_.any(); }
  // Returns the latest result that this machine has completed as the root, or has been sent.
  [[nodiscard]] const TelemetryResult& GetResult() const { return result_; }
  // Throws CorruptData.
  void SetResult(TelemetryResult result);

  void SetComputeLoad(const ComputeLoad& load) { compute_load_ = load; }
  void HandleEpochEnd() { awaited_ports_.reset(); }
  void HandleRequest(const TelemetryRequest& request);
  void HandleReport(Port port, TelemetryReport report);

 private:
  void FinishRoundIfComplete();

  const ClusterState& state_;
  ControlChannel& channel_;
  const StepTelemetry& local_telemetry_;
  ComputeLoad compute_load_;
  TelemetryReport report_;
  std::bitset<kPortCount> awaited_ports_;
  std::uint64_t round_step_count_ = 0;
  TelemetryResult result_;
};

}  // namespace hulmesh
