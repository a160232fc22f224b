#include "control/status_recorder.h"

namespace hulmesh {

void StatusRecorder::RecordStart(const CallId& key, Time now) {
  // A step whose ranks have all died gets no outcome, and would stay forever.
  constexpr std::size_t kMaxStartTimeCount = 1024;
  if (start_times_.size() >= kMaxStartTimeCount) start_times_.clear();
  start_times_.emplace(key, now);
}

void StatusRecorder::RecordOutcome(const Outcome& outcome, Time now) {
  const auto start = start_times_.extract(outcome.key);
  const Duration duration = start.empty() ? Duration{} : now - start.mapped();
  StepStatus step{outcome.step, outcome.epoch, outcome.layer, outcome.is_committed};
  step.seconds = ConvertToSeconds(duration);
  for (const RankResult& result : outcome.results) {
    step.token_count += result.token_count;
    step.refused_count += result.refused_count;
  }
  totals_.failed_step_count += outcome.is_committed ? 0 : 1;
  totals_.token_count += step.token_count;
  totals_.refused_token_count += step.refused_count;
  std::vector<StepStatus>& steps = totals_.recent_steps;
  if (steps.size() == OutcomeHistory::kLength) steps.erase(steps.begin());
  steps.push_back(step);
}

void StatusRecorder::RecordDemand(int layer, std::vector<std::uint32_t> expert_counts) {
  layer_ = layer;
  totals_.expert_counts = std::move(expert_counts);
}

void StatusRecorder::RecordTelemetry(std::vector<LinkTelemetry> telemetry, Time decision_time) {
  if (decision_time < recorded_decision_time_) return;
  recorded_decision_time_ = decision_time;
  telemetry_ = std::move(telemetry);
}

ClusterStatus StatusRecorder::MakeStatus(const ClusterState& state, const WeightController& weights,
                                         std::size_t pending_step_count) const {
  ClusterStatus status = totals_;
  status.epoch = state.record.epoch;
  status.root = state.record.root;
  status.members = state.view.members;
  status.decided_step_count = state.history.GetDecidedStepCount();
  status.pending_step_count = pending_step_count;
  status.placement_version = state.record.placement_version;
  for (const MachineId machine : status.members.ToVector()) {
    status.under_replicated_result_count +=
        state.link_states.GetState(machine).under_replicated_count;
  }
  const std::vector<float> link_weights = weights.GetLinkWeights(layer_);
  for (LinkId link = 0; link < state.view.link_capacities.size(); ++link) {
    if (!state.config.topology.HasLink(link)) continue;
    const float capacity = state.view.link_capacities[link];
    const LinkTelemetry load = telemetry_.empty() ? LinkTelemetry{} : telemetry_[link];
    status.links.push_back({link, capacity > 0, capacity > 0 ? capacity : 1, link_weights[link],
                            load.dispatch_bytes + load.combine_bytes, load.peak_queue_bytes});
  }
  return status;
}

}  // namespace hulmesh
