#include "control/plane/telemetry_collector.h"

namespace hulmesh {
namespace {

void ValidateTelemetry(const ClusterConfig& config, std::span<const MachineTelemetry> machines) {
  for (const MachineTelemetry& telemetry : machines) {
    const bool has_valid_experts =
        std::ranges::all_of(telemetry.step.experts, [&](const ExpertLoad& load) {
          return load.expert >= 0 && load.expert < config.expert_count;
        });
    Require<CorruptData>(telemetry.machine < config.GetMachineCount() && has_valid_experts,
                         "the telemetry of machine={} is malformed", telemetry.machine);
  }
}

}  // namespace

void TelemetryCollector::SetResult(TelemetryResult result) {
  ValidateTelemetry(state_.config, result.machines);
  result_ = std::move(result);
}

void TelemetryCollector::HandleRequest(const TelemetryRequest& request) {
  channel_.SendToChildren(EncodeControlMessage(request));
  round_step_count_ = state_.registry.decided_step_count;
  report_ = {request.round, {{state_.machine, local_telemetry_, compute_load_}}};
  for (const Port port : state_.child_ports) awaited_ports_.set(port);
  FinishRoundIfComplete();
}

void TelemetryCollector::HandleReport(Port port, TelemetryReport report) {
  if (report.round != report_.round || !awaited_ports_[port]) return;
  ValidateTelemetry(state_.config, report.machines);
  std::ranges::move(report.machines, std::back_inserter(report_.machines));
  awaited_ports_.reset(port);
  FinishRoundIfComplete();
}

void TelemetryCollector::FinishRoundIfComplete() {
  if (IsRoundOpen()) return;
  if (state_.parent_port) {
    channel_.SendToNeighbor(*state_.parent_port, EncodeControlMessage(report_));
  } else {
    result_ = {(std::uint64_t{state_.record.epoch} << 32U) | report_.round,
               std::move(report_.machines), round_step_count_};
  }
  report_.machines = {};
}

}  // namespace hulmesh
