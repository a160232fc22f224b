#include "registry/attached_hosts.h"

#include <set>
#include <string_view>

namespace hulmesh {

MachineSet FindAttachedHosts(const Registry& registry) {
  std::set<std::string_view> model_ids;
  for (const Job& job : registry.jobs.GetJobs()) {
    if (job.start && job.HasLiveClient()) model_ids.insert(job.start->model_id);
  }
  MachineSet hosts = registry.workers.GetAttachedMachines();
  MachineSet used_hosts;
  for (const MachineId host : hosts.ToVector()) {
    if (model_ids.contains(registry.workers.GetWorker(host).client.model_id))
      used_hosts.Insert(host);
  }
  return used_hosts.IsEmpty() ? hosts : used_hosts;
}

}  // namespace hulmesh
