#include "control/registry/replica_approval.h"

#include <algorithm>

namespace hulmesh {
namespace {

// Returns the machines that gain one of `owner`'s current experts in the prepared placement.
MachineSet FindNewReplicaHosts(const PlacementTable& table, MachineId owner, int machine_count) {
  const Placement& current = *table.GetCurrent().placement;
  const Placement& prepared = *table.FindPrepared()->placement;
  const PlacementRows rows = ListHostedExperts({{&current, &prepared}}, owner, machine_count);
  MachineSet new_hosts;
  for (int layer = 0; layer < std::ssize(rows); ++layer) {
    for (const ExpertId expert : rows[layer]) {
      const MachineSet hosts(current.GetHosts(layer, expert));
      if (hosts.Contains(owner))
        new_hosts = new_hosts | (MachineSet(prepared.GetHosts(layer, expert)) - hosts);
    }
  }
  return new_hosts;
}

}  // namespace

MachineSet FindCheckpointReceivers(const Registry& registry, MachineId owner, int machine_count) {
  const WorkerTable& workers = registry.workers;
  if (registry.placements.FindPrepared() == nullptr ||
      workers.GetWeightState(owner) == WeightState::kUndeclared)
    return {};
  const std::string& model_id = workers.GetWorker(owner).client.model_id;
  // An inconsistent model serves nothing, and needs its previous placement.
  if (!workers.FindMachinesInState(model_id, WeightState::kInconsistent).IsEmpty()) return {};
  // An absent receiver may restart and load the checkpoint while the change remains in force.
  // Without any attached process, a restart discards the change instead.
  if (!workers.IsModelRunning(model_id)) return {};
  MachineSet hosts;
  for (const MachineId host :
       FindNewReplicaHosts(registry.placements, owner, machine_count).ToVector()) {
    if (workers.GetWorker(host).client.model_id == model_id) hosts.Insert(host);
  }
  return hosts;
}

bool MayReturnModified(const Registry& registry, MachineId machine) {
  const WorkerRecord& worker = registry.workers.GetWorker(machine);
  const WeightState state = registry.workers.GetWeightState(machine);
  if (worker.is_attached || state == WeightState::kUndeclared || state == WeightState::kUnaccessed)
    return false;
  return std::ranges::any_of(registry.jobs.GetJobs(), [&](const Job& job) {
    const JobClient* client = job.FindClient(worker.client.id);
    return client != nullptr && !client->has_left;
  });
}

MachineSet FindPossiblyModifiedHosts(const Registry& registry) {
  MachineSet hosts;
  for (const MachineId host : registry.workers.GetAssignedMachines().ToVector()) {
    const WeightState state = registry.workers.GetWeightState(host);
    if (state == WeightState::kModified || MayReturnModified(registry, host) ||
        (state != WeightState::kUndeclared && registry.workers.GetWorker(host).is_attached))
      hosts.Insert(host);
  }
  return hosts;
}

}  // namespace hulmesh
