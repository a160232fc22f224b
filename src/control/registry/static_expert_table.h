#pragma once

#include <vector>

#include "control/registry/placement_table.h"
#include "topology/replica_set.h"

namespace hulmesh {

// The experts whose weights each worker without a callback has, as a function of the log: those of
// its machine at its first attachment. On a
// drained machine without experts, it has those that the machine had at its drain and that
// `undrain` restores. The two differ after overlapping drains, and it may have started for either.
class StaticExpertTable {
 public:
  // Returns whether `placement` gives `machine` an expert that `client` lacks and cannot load.
  [[nodiscard]] bool LacksExpert(ClientId client, MachineId machine, const Placement& placement,
                                 int machine_count) const;
  // Returns the replicas of PlacementTable::GetRowsBeforeDrain that the latest worker of an
  // undrained machine lacks and cannot load.
  [[nodiscard]] ReplicaSet ListUnloadableReplicas(const PlacementTable& placements,
                                                  const WorkerTable& workers,
                                                  int layer_count) const;

  void AddWorker(ClientId client, const MachineSet& machines, const PlacementTable& placements);
  // Must precede PlacementTable::SetDraining.
  void SetDraining(const MachineSet& drained, const PlacementTable& placements);

 private:
  struct Worker {
    ClientId client = 0;
    PlacementRows experts;  // As ListHostedExperts returns them.
    HULMESH_FIELDS(client, experts)
  };

  std::vector<Worker> workers_;  // Per machine; empty until the first one attaches.
  // The drained machines that had experts when a worker attached. These may differ from the ones
  // before the drain, and a successor on the emptied machine is assumed to have the same ones.
  MachineSet reassigned_machines_;
  std::vector<PlacementRows> experts_at_drain_;  // Per machine; no rows unless it is drained.

 public:
  HULMESH_FIELDS(workers_, reassigned_machines_, experts_at_drain_)
};

}  // namespace hulmesh
