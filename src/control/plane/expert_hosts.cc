#include "control/plane/expert_hosts.h"

#include "control/registry/attached_hosts.h"

namespace hulmesh {

MachineSet FindWorkingHosts(const ClusterState& state) {
  const MachineSet hosts = state.view.members - state.absent_workers;
  return state.config.expert_mode == ExpertMode::kBuiltin
             ? hosts
             : hosts & FindAttachedHosts(state.registry);
}

HostSnapshot MakeHostSnapshot(const ClusterState& state) {
  const MachineSet failing_workers = state.failing_hosts & state.busy_workers;
  return {state.absent_workers - failing_workers, state.busy_workers - failing_workers,
          state.compute_loads, failing_workers};
}

std::vector<HostGroup> ListModelGroups(const ClusterState& state) {
  std::vector<HostGroup> groups;
  for (const ModelHosts& model : ListRequiredModels(state.registry)) {
    groups.push_back({model.group.machines,
                      model.group.serving_hosts & (state.view.members - state.absent_workers),
                      model.has_running_job});
  }
  return groups;
}

std::vector<int> ListSlotLimits(const ClusterState& state) {
  const WorkerTable& workers = state.registry.workers;
  // While no worker is attached, no step needs one.
  const bool needs_worker =
      state.config.expert_mode == ExpertMode::kClient && !workers.GetAttachedMachines().IsEmpty();
  std::vector<int> limits(state.config.GetMachineCount());
  for (const MachineId host :
       (needs_worker ? FindWorkingHosts(state) : state.view.members).ToVector()) {
    const int slot_count =
        needs_worker ? workers.GetWorker(host).client.expert_slot_count : kCallbackSlotCount;
    limits[host] = slot_count == kCallbackSlotCount ? kUnlimitedSlotCount : slot_count;
  }
  return limits;
}

}  // namespace hulmesh
