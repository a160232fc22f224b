#include "control/registry/static_expert_table.h"

#include <algorithm>
#include <set>

#include "topology/expert_sets.h"

namespace hulmesh {

bool StaticExpertTable::LacksExpert(ClientId client, MachineId machine, const Placement& placement,
                                    int machine_count) const {
  if (machine >= workers_.size() || workers_[machine].client != client) return false;
  return !IncludesExperts(workers_[machine].experts,
                          ListHostedExperts(std::array{&placement}, machine, machine_count));
}

ReplicaSet StaticExpertTable::ListUnloadableReplicas(const PlacementTable& placements,
                                                     const WorkerTable& workers,
                                                     int layer_count) const {
  // A worker that has started since a machine left is in `workers` only for its other ranks.
  std::set<ClientId> latest_clients;
  for (const MachineId machine : workers.GetAssignedMachines().ToVector())
    latest_clients.insert(workers.GetWorker(machine).client.id);
  const std::shared_ptr<const Placement> placement = placements.BuildPlacementBeforeDrain();
  ReplicaSet unloadable;
  for (int layer = 0; layer < layer_count && !workers_.empty(); ++layer) {
    for (int expert = 0; expert < placement->GetExpertCount(); ++expert) {
      for (const MachineId host : placement->GetHosts(layer, expert)) {
        const auto& [client, loaded] = workers_[host];
        if (!placements.drained_machines.Contains(host) && latest_clients.contains(client) &&
            !std::ranges::binary_search(loaded[layer % loaded.size()], expert)) {
          unloadable.replicas.push_back(
              {static_cast<std::uint16_t>(layer), static_cast<ExpertId>(expert), host});
        }
      }
    }
  }
  return unloadable;
}

void StaticExpertTable::AddWorker(ClientId client, const MachineSet& machines,
                                  const PlacementTable& placements) {
  const int machine_count = placements.GetMachineCount();
  workers_.resize(machine_count);
  experts_at_drain_.resize(machine_count);
  std::shared_ptr<const Placement> before_drain;
  for (const MachineId machine : machines.ToVector()) {
    Worker& worker = workers_[machine];
    if (std::exchange(worker.client, client) == client) continue;
    PlacementRows experts = ListHostedExperts(std::array{placements.GetCurrent().placement.get()},
                                              machine, machine_count);
    const bool is_drained = placements.drained_machines.Contains(machine);
    if (!is_drained || !std::ranges::all_of(experts, std::ranges::empty)) {
      worker.experts = std::move(experts);
      if (is_drained) reassigned_machines_.Insert(machine);
    } else if (!reassigned_machines_.Contains(machine)) {
      if (!before_drain) before_drain = placements.BuildPlacementBeforeDrain();
      worker.experts = ListHostedExperts(std::array{before_drain.get()}, machine, machine_count);
      // A drain in a snapshot of version 0.3.0 is recorded only after it has emptied the machine.
      if (!std::ranges::all_of(experts_at_drain_[machine], std::ranges::empty)) {
        worker.experts = CombineExperts(worker.experts, experts_at_drain_[machine],
                                        std::ranges::set_intersection);
      }
    }
  }
}

void StaticExpertTable::SetDraining(const MachineSet& drained, const PlacementTable& placements) {
  reassigned_machines_ = reassigned_machines_ & drained;
  for (const MachineId machine : (placements.drained_machines - drained).ToVector()) {
    if (machine < experts_at_drain_.size()) experts_at_drain_[machine].clear();
  }
  for (const MachineId machine : (drained - placements.drained_machines).ToVector()) {
    experts_at_drain_.resize(placements.GetMachineCount());
    experts_at_drain_[machine] = ListHostedExperts(
        std::array{placements.GetCurrent().placement.get()}, machine, placements.GetMachineCount());
  }
}

}  // namespace hulmesh
