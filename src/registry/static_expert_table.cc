#include "registry/static_expert_table.h"

#include <algorithm>
#include <iterator>

namespace hulmesh {

bool StaticExpertTable::LacksExpert(ClientId client, MachineId machine, const Placement& placement,
                                    int machine_count) const {
  if (machine >= workers_.size() || workers_[machine].client != client) return false;
  const PlacementRows& loaded = workers_[machine].experts;
  const PlacementRows required = ListHostedExperts(std::array{&placement}, machine, machine_count);
  for (std::size_t row = 0; row < std::max(loaded.size(), required.size()); ++row) {
    if (!std::ranges::includes(loaded[row % loaded.size()], required[row % required.size()]))
      return true;
  }
  return false;
}

void StaticExpertTable::AddWorker(ClientId client, const MachineSet& machines,
                                  const PlacementTable& placements) {
  const int machine_count = placements.GetMachineCount();
  workers_.resize(machine_count);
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
    }
  }
}

void StaticExpertTable::AddCurrentExperts(const PlacementTable& placements) {
  for (std::size_t machine = 0; machine < workers_.size(); ++machine) {
    if (workers_[machine].client == 0) continue;
    PlacementRows& loaded = workers_[machine].experts;
    const PlacementRows added = ListHostedExperts(
        std::array{placements.GetCurrent().placement.get()}, machine, placements.GetMachineCount());
    PlacementRows merged(std::max(loaded.size(), added.size()));
    for (std::size_t row = 0; row < merged.size(); ++row) {
      std::ranges::set_union(loaded[row % loaded.size()], added[row % added.size()],
                             std::back_inserter(merged[row]));
    }
    loaded = std::move(merged);
  }
}

}  // namespace hulmesh
