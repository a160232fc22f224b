#include "storage/replication/sole_holders.h"

#include "storage/replication/holder_policy.h"

namespace hulmesh {

MachineSet ComputeSoleHolders(const ClusterConfig& config, const Registry& registry) {
  MachineSet holders = registry.repairs.GetSoleHolders();
  HolderPolicy policy(config);
  for (const RepairHistory::Period& period : registry.repairs.GetPeriods()) {
    if (period.is_degraded) {
      holders = holders | period.departed;
      continue;
    }
    policy.SetMembers(period.members, period.drained);
    const std::vector<MachineId> departed =
        policy.RemoveExcluded((period.departed & period.members).ToVector());
    if (policy.IsSufficient(departed)) holders = holders | MachineSet(departed);
  }
  return holders - registry.members;
}

MachineSet FindHoldersOfUntrackedResults(const Registry& registry, const MachineSet& sole_holders) {
  const ResultRetention& results = registry.results;
  const std::optional<StepId> oldest_step =
      results.FindOldestUnlistedStep(registry.decided_step_count);
  if (!oldest_step) return {};
  MachineSet holders;
  for (const MachineId machine : sole_holders.ToVector()) {
    if (results.WasMemberSince(machine, *oldest_step)) holders.Insert(machine);
  }
  return holders;
}

}  // namespace hulmesh
