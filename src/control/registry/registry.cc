#include "control/registry/registry.h"

#include <utility>

namespace hulmesh {
namespace {

struct EntryApplier {
  void operator()(const EpochRecord& record) const {
    const MachineSet previous_members = std::exchange(registry.members, record.GetMembers());
    registry.joined_machines = registry.joined_machines | registry.members;
    registry.cluster_id = record.cluster_id;
    registry.epoch = record.epoch;
    registry.repairs.AddEpoch(registry.epochs.GetLatestRecord(), record);
    registry.epochs.AppendEpoch(record);
    registry.static_experts.SetDraining(record.drained, registry.placements);
    registry.placements.SetDraining(record.drained, registry.workers);
    registry.retention.PinOutcomes(previous_members - registry.members,
                                   registry.decided_step_count);
    registry.jobs.EvictRanks(registry.members);
    for (const Job& job : registry.jobs.GetJobs())
      registry.jobs.abandoned_calls.UpdateReplacements(job);
    registry.results.AddEpoch(previous_members - registry.members, registry.decided_step_count);
    registry.results.HandleClientsChanged(registry.jobs);
    registry.workers.DetachWorkers(registry.workers.GetAttachedMachines() - registry.members,
                                   registry.position);
  }
  void operator()(const CallDecided& entry) const {
    HULMESH_CHECK(entry.outcome.step == registry.decided_step_count,
                  "step={} is decided after {} steps", entry.outcome.step,
                  registry.decided_step_count);
    ++registry.decided_step_count;
    registry.totals.failed_step_count += entry.outcome.IsCommitted() ? 0 : 1;
    if (entry.outcome.IsCommitted())
      registry.totals.token_count += entry.outcome.totals.token_count;
    registry.totals.refused_token_count += entry.outcome.totals.refused_count;
    registry.jobs.ApplyEntry(entry);
    registry.results.AddOutcome(entry.outcome, registry.jobs);
  }
  void operator()(const JobCreated& entry) const {
    registry.jobs.ApplyEntry(entry, registry.members);
  }
  void operator()(const ClientAttached& entry) const {
    const Job& job = registry.jobs.GetJob(entry.job);
    registry.jobs.abandoned_calls.AddReplacements(job, entry);
    registry.jobs.ApplyEntry(entry);
    registry.jobs.abandoned_calls.UpdateReplacements(job);
    registry.results.HandleClientsChanged(registry.jobs);
    const MachineSet machines = entry.connected_ranks.ToSet();
    if (entry.client.serves_experts)
      registry.workers.AttachWorker(entry.client, machines, registry.position);
    if (entry.client.IsWorkerWithoutCallback()) {
      // The worker has also started for those of its ranks whose machines are absent.
      registry.static_experts.AddWorker(
          entry.client.id,
          machines | (entry.owned_ranks.ToSet() - registry.workers.GetAttachedMachines()),
          registry.placements);
    }
  }
  void operator()(const RanksLost& entry) const {
    Job& job = registry.jobs.GetJob(entry.job);
    job.ApplyEntry(entry);
    registry.jobs.abandoned_calls.UpdateReplacements(job);
    registry.results.HandleClientsChanged(registry.jobs);
  }
  void operator()(const JobStarted& entry) const {
    registry.jobs.ApplyEntry(entry, registry.position);
  }
  void operator()(const CallRejected& entry) const {
    registry.jobs.GetJob(entry.call.job).ApplyEntry(entry);
  }
  void operator()(const JobDispatched& entry) const { registry.jobs.ApplyEntry(entry); }
  void operator()(const JobEnded& entry) const {
    registry.jobs.abandoned_calls.AddJobEnd(registry.jobs.GetJob(entry.job),
                                            registry.decided_step_count,
                                            registry.serving_milliseconds);
    registry.jobs.ApplyEntry(entry);
    registry.results.HandleClientsChanged(registry.jobs);
  }
  void operator()(const WorkersDetached& entry) const {
    registry.workers.DetachWorkers(entry.machines.ToSet(), registry.position);
  }
  void operator()(const ServingTimeAdvanced& entry) const {
    registry.serving_milliseconds += entry.milliseconds;
    registry.jobs.abandoned_calls.RemoveExpiredRecords(registry.retention,
                                                       registry.serving_milliseconds);
    registry.results.AdvanceServingTime(registry.serving_milliseconds, registry.decided_step_count,
                                        registry.jobs);
  }
  void operator()(const ResultRetentionUpdated& entry) const {
    registry.results.ApplyEntry(entry, registry.members);
  }
  void operator()(const ExpiredSteps& entry) const { registry.results.ApplyEntry(entry); }
  void operator()(const RepairCompleted& entry) const {
    registry.repairs.ApplyEntry(entry, registry.epochs.GetLatestRecord());
  }
  void operator()(const RepairResumed& /*entry*/) const { registry.repairs.MergePeriods(); }
  void operator()(const SettingsChanged& entry) const {
    registry.setting_overrides = entry.overrides;
  }
  void operator()(const CommitDelayed& /*entry*/) const {}
  void operator()(const RetentionAdvanced& entry) const {
    const ResultRetention& results = registry.results;
    const auto& skipped_ranges = results.skipped_steps.GetRanges();
    const StepId skipped_end = skipped_ranges.empty() ? 0 : skipped_ranges.back().end;
    // Skipped steps stay as long as their results, and as the first outcome after the recovery.
    const bool keeps_skipped_steps =
        entry.expired_step_count <= skipped_end || results.MayRetainSkippedStep();
    registry.retention.ApplyEntry(
        entry, {registry.position, registry.decided_step_count, registry.serving_milliseconds},
        registry.members, keeps_skipped_steps ? skipped_end : 0);
  }
  void operator()(const MemberOutcomesPinned& entry) const { registry.retention.ApplyEntry(entry); }
  void operator()(const FormatUpgraded& entry) const {
    registry.cluster_id = entry.cluster_id;
    registry.epoch = entry.epoch;
    registry.members = entry.members;
    registry.decided_step_count = entry.decided_step_count;
    registry.format1_step_count = entry.decided_step_count;
    registry.placements.ApplyEntry(entry, registry.position);
  }
  template <typename PlacementEntry>
  void operator()(const PlacementEntry& entry) const {
    registry.placements.ApplyEntry(entry, registry.position);
  }

  Registry& registry;
};

}  // namespace

void Registry::ApplyEntry(const LogEntry& entry) {
  ++position;
  std::visit(EntryApplier{*this}, entry);
}

}  // namespace hulmesh
