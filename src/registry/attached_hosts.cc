#include "registry/attached_hosts.h"

#include <algorithm>
#include <map>
#include <string_view>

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

bool HasRunningJob(const JobTable& jobs, std::string_view model_id) {
  return std::ranges::any_of(jobs.GetJobs(), [&](const Job& job) {
    return job.start && job.start->model_id == model_id && job.HasLiveClient();
  });
}

}  // namespace

std::vector<ModelHosts> ListRequiredModels(const Registry& registry) {
  std::map<std::string_view, HostGroup> groups;
  for (const MachineId host : registry.workers.GetAttachedMachines().ToVector()) {
    HostGroup& group = groups[registry.workers.GetWorker(host).client.model_id];
    group.machines.Insert(host);
    group.serving_hosts.Insert(host);
  }
  if (groups.size() < 2) return {};
  const Placement& placement = *registry.placements.GetCurrent().placement;
  for (const MachineId host : registry.workers.GetAssignedMachines().ToVector()) {
    const auto group = groups.find(registry.workers.GetWorker(host).client.model_id);
    if (group != groups.end()) group->second.machines.Insert(host);
  }
  const MachineSet& drained = registry.epochs.GetLatestRecord().drained;
  std::vector<ModelHosts> models;
  for (const auto& [model_id, group] : groups) {
    const ModelHosts model{group, HasRunningJob(registry.jobs, model_id),
                           HostsAllExperts(placement, group.machines)};
    if (model.has_running_job ||
        (model.has_all_experts && !group.serving_hosts.IsSubsetOf(drained)))
      models.push_back(model);
  }
  return models;
}

MachineSet FindAttachedHosts(const Registry& registry) {
  MachineSet hosts;
  for (const ModelHosts& model : ListRequiredModels(registry))
    hosts = hosts | model.group.serving_hosts;
  return hosts.IsEmpty() ? registry.workers.GetAttachedMachines() : hosts;
}

}  // namespace hulmesh
