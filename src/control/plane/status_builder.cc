#include "control/plane/status_builder.h"

#include "control/plane/compute_speeds.h"
#include "control/registry/attached_hosts.h"

namespace hulmesh {
namespace {

constexpr std::ptrdiff_t kMaxRecentStepCount = CommitTimes::kMaxStepCount;

MachineSet FindSlowWorkers(int machine_count, std::span<const MachineTelemetry> telemetry) {
  std::vector<ComputeLoad> loads(machine_count);
  for (const MachineTelemetry& machine : telemetry) loads[machine.machine] = machine.compute_load;
  return EstimateComputeSpeeds(loads).slow_hosts;
}

std::vector<StepStatus> ListRecentSteps(const std::deque<Outcome>& outcomes,
                                        const CommitTimes& commit_times) {
  std::vector<StepStatus> steps;
  for (auto outcome = outcomes.end() - std::min(std::ssize(outcomes), kMaxRecentStepCount);
       outcome != outcomes.end(); ++outcome) {
    steps.push_back({outcome->step, outcome->epoch, outcome->layer, outcome->IsCommitted(),
                     outcome->totals.token_count, outcome->totals.refused_count,
                     ConvertToSeconds(std::chrono::microseconds(outcome->timing.total) +
                                      commit_times.GetDuration(outcome->step)),
                     outcome->timing});
  }
  return steps;
}

void AddDisks(const ClusterState& state, const std::deque<Outcome>& outcomes,
              ClusterStatus& status) {
  status.full_disks = state.link_states.SelectMachines(status.members, &LinkState::has_full_disk);
  status.stalled_disks =
      state.link_states.SelectMachines(status.members, &LinkState::has_stalled_disk);
  for (auto outcome = outcomes.rbegin(); outcome != outcomes.rend() && outcome->failure; ++outcome)
    status.has_capacity_failure |= outcome->failure->code == FailureCode::kNoCapacity;
}

void AddLoads(const ClusterState& state, std::span<const MachineTelemetry> telemetry,
              ClusterStatus& status) {
  std::vector<LinkLoad> link_loads(state.view.link_capacities.size());
  for (const auto& [machine, step, compute_load] : telemetry) {
    std::ranges::copy(step.links, &link_loads[MakeLinkId(machine, 0)]);
    if (!step.experts.empty()) status.expert_counts.resize(state.config.expert_count);
    for (const ExpertLoad& load : step.experts)
      status.expert_counts[load.expert] += load.token_count;
  }
  for (LinkId link = 0; link < link_loads.size(); ++link) {
    if (!state.config.topology.HasLink(link)) continue;
    const LinkState& sender = state.link_states.GetState(GetSender(link));
    const bool is_live = state.view.link_capacities[link] > 0;
    if (is_live && sender.forwarding_capacity < 1) status.slow_machines.Insert(GetSender(link));
    status.links.push_back(
        {.link = link,
         .is_live = is_live,
         .measured_fraction = is_live ? sender.capacities[GetPort(link)] : 1,
         .step_bytes = link_loads[link].step_bytes,
         .peak_queue_bytes = link_loads[link].peak_queue_bytes,
         .step_fraction = static_cast<float>(link_loads[link].rate_permille) / 1000});
  }
}

}  // namespace

ClusterStatus BuildStatus(const ClusterState& state, const LogReplica& replica,
                          const CommitTimes& commit_times,
                          std::span<const MachineTelemetry> telemetry,
                          const ControlEnvironment& environment) {
  const Registry& registry = state.registry;
  ClusterStatus status{
      .epoch = state.record.epoch,
      .root = state.record.root,
      .members = state.view.members,
      .suspected = state.view.members - state.link_states.FindComponent(),
      .drained = state.record.drained,
      .decided_step_count = registry.decided_step_count,
      .placement_version = registry.placements.GetCurrent().version,
      .available_workers = state.view.members - state.absent_workers,
      .absent_workers =
          state.absent_workers &
          (registry.placements.GetCurrent().placement->GetAllHosts() | state.busy_workers),
      .failing_hosts = state.failing_hosts,
      .slow_workers =
          FindSlowWorkers(state.config.GetMachineCount(), telemetry) & state.view.members,
      .failed_step_count = registry.totals.failed_step_count,
      .token_count = registry.totals.token_count,
      .refused_token_count = registry.totals.refused_token_count,
      .step_times =
          replica.MakeHistogram(commit_times.GetDuration(registry.decided_step_count - 1)),
      .recent_steps = ListRecentSteps(replica.GetRecentOutcomes(), commit_times),
      .required_hosts = registry.placements.GetRequiredHosts(),
      .stoppable_machines = registry.placements.stoppable_machines,
      .cluster_id = state.cluster_id,
      .absent_machines = state.GetAbsentMachines(),
      .setting_overrides = registry.setting_overrides,
      .attached_workers = registry.workers.GetAttachedMachines() & state.view.members,
      .awaited_workers =
          state.link_states.SelectMachines(state.view.members, &LinkState::has_awaited_worker),
      .failing_replicas = state.failing_replicas};
  for (const RangeSet::Range& range : registry.results.skipped_steps.GetRanges())
    status.skipped_step_count += range.end - range.begin;
  for (const ModelHosts& model : ListRequiredModels(registry)) {
    // A model with fewer experts than the cluster lacks none unless a token picks one.
    status.model_groups.push_back({model.group.machines,
                                   model.group.serving_hosts & status.available_workers,
                                   model.has_mismatched_job});
  }
  if (HasJobWithoutWorkers(registry)) status.model_groups.push_back({.needs_all_experts = true});
  AddDisks(state, replica.GetRecentOutcomes(), status);
  AddLoads(state, telemetry, status);
  environment.AddStatus(status);
  // The counts include the copies on the suspected machines.
  if (!status.suspected.IsEmpty()) status.result_counts.reset();
  return status;
}

}  // namespace hulmesh
