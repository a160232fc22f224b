#include "control/registry/attached_hosts.h"

#include <algorithm>
#include <map>
#include <string>

namespace hulmesh {
namespace {

bool HostsAllExperts(const Placement& placement, const MachineSet& machines) {
  for (int layer = 0; layer < std::ssize(placement.GetRows()); ++layer) {
    for (int expert = 0; expert < placement.GetExpertCount(); ++expert) {
      if (!HasHostIn(placement.GetHosts(layer, expert), machines)) return false;
    }
  }
  return true;
}

// Groups the machines by the model of their latest worker.
std::map<std::string, HostGroup> GroupHostsByModel(const WorkerTable& workers) {
  std::map<std::string, HostGroup> groups;
  for (const MachineId host : workers.GetAssignedMachines().ToVector()) {
    const WorkerRecord& worker = workers.GetWorker(host);
    HostGroup& group = groups[worker.client.GetModelKey()];
    group.machines.Insert(host);
    if (worker.is_attached) group.serving_hosts.Insert(host);
  }
  return groups;
}

}  // namespace

std::vector<HostGroup> ListDetachedModels(const Registry& registry) {
  std::vector<HostGroup> groups;
  for (const auto& [model_id, group] : GroupHostsByModel(registry.workers)) {
    if (group.serving_hosts.IsEmpty() &&
        HostsAllExperts(*registry.placements.GetCurrent().placement, group.machines))
      groups.push_back(group);
  }
  return groups;
}

std::vector<ModelHosts> ListRequiredModels(const Registry& registry) {
  std::map<std::string, HostGroup> groups = GroupHostsByModel(registry.workers);
  std::erase_if(groups, [](const auto& entry) { return entry.second.serving_hosts.IsEmpty(); });
  if (groups.size() < 2) return {};
  const Placement& placement = *registry.placements.GetCurrent().placement;
  const MachineSet& drained = registry.epochs.GetLatestRecord().drained;
  std::vector<ModelHosts> models;
  for (const auto& [model_id, group] : groups) {
    ModelHosts model{.group = group, .has_all_experts = HostsAllExperts(placement, group.machines)};
    for (const Job& job : registry.jobs.GetJobs()) {
      if (!job.start || job.start->model_id != model_id || !job.HasLiveClient()) continue;
      model.has_running_job = true;
      const bool has_recovered = job.is_running && job.next_index > job.start->index;
      model.has_mismatched_job |=
          !has_recovered && job.failure && job.failure->failure.code == FailureCode::kModelMismatch;
    }
    if (model.has_running_job ||
        (model.has_all_experts && !group.serving_hosts.IsSubsetOf(drained)))
      models.push_back(model);
  }
  return models;
}

bool HasJobWithoutWorkers(const Registry& registry) {
  if (registry.workers.GetAttachedMachines().IsEmpty()) return false;
  const std::map<std::string, HostGroup> groups = GroupHostsByModel(registry.workers);
  return std::ranges::any_of(registry.jobs.GetJobs(), [&](const Job& job) {
    if (!job.start || !job.HasLiveClient() || registry.jobs.HasDispatched(job.id)) return false;
    const auto group = groups.find(job.start->model_id);
    const bool is_known = group != groups.end();
    if (is_known && !group->second.serving_hosts.IsEmpty()) return false;
    // A job that names no model, or has changed it with its workers, starts again.
    return std::ranges::any_of(job.clients, [&](const JobClient& client) {
      const std::string& model_id = client.description.model_id;
      return !client.has_left && !model_id.empty() && (is_known || model_id == job.start->model_id);
    });
  });
}

MachineSet FindAttachedHosts(const Registry& registry) {
  MachineSet hosts;
  for (const ModelHosts& model : ListRequiredModels(registry))
    hosts = hosts | model.group.serving_hosts;
  return hosts.IsEmpty() ? registry.workers.GetAttachedMachines() : hosts;
}

}  // namespace hulmesh
