#include "registry/registry.h"

namespace hulmesh {
namespace {

struct EntryApplier {
  void operator()(const EpochRecord& record) const {
    registry.epoch = record.epoch;
    registry.members = record.GetMembers();
    registry.jobs.EvictRanks(registry.members);
    registry.workers.DetachWorkers(registry.workers.GetAttachedMachines() - registry.members,
                                   registry.position);
  }
  void operator()(const CallDecided& entry) const {
    HULMESH_CHECK(entry.outcome.step == registry.decided_step_count,
                  "step={} is decided after {} steps", entry.outcome.step,
                  registry.decided_step_count);
    ++registry.decided_step_count;
    registry.jobs.GetJob(entry.outcome.call.job).ApplyEntry(entry);
  }
  void operator()(const JobCreated& entry) const {
    registry.jobs.ApplyEntry(entry, registry.members);
  }
  void operator()(const ClientAttached& entry) const {
    registry.jobs.GetJob(entry.job).ApplyEntry(entry);
    if (!entry.client.serves_experts) return;
    registry.workers.AttachWorker(entry.client, entry.connected_ranks.ToSet(), registry.position);
  }
  void operator()(const RanksLost& entry) const {
    registry.jobs.GetJob(entry.job).ApplyEntry(entry);
  }
  void operator()(const JobStarted& entry) const {
    registry.jobs.GetJob(entry.job).ApplyEntry(entry, registry.position);
  }
  void operator()(const CallRejected& entry) const {
    registry.jobs.GetJob(entry.call.job).ApplyEntry(entry);
  }
  void operator()(const JobEnded& entry) const { registry.jobs.ApplyEntry(entry); }
  void operator()(const WorkersDetached& entry) const {
    registry.workers.DetachWorkers(entry.machines.ToSet(), registry.position);
  }
  void operator()(const ServingTimeAdvanced& entry) const {
    registry.serving_milliseconds += entry.milliseconds;
  }

  Registry& registry;
};

}  // namespace

void Registry::ApplyEntry(const LogEntry& entry) {
  ++position;
  std::visit(EntryApplier{*this}, entry);
}

}  // namespace hulmesh
