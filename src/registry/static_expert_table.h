#pragma once

#include <vector>

#include "registry/placement_table.h"

namespace hulmesh {

// The experts whose weights each worker without a callback has, as a function of the log: those of
// its machine at its first attachment, and those that explicit placements have assigned since. On a
// drained machine without experts, it has those that `undrain` restores.
class StaticExpertTable {
 public:
  // Returns whether `placement` gives `machine` an expert that `client` lacks and cannot load.
  [[nodiscard]] bool LacksExpert(ClientId client, MachineId machine, const Placement& placement,
                                 int machine_count) const;

  void AddWorker(ClientId client, const MachineSet& machines, const PlacementTable& placements);
  // Called after the switch to an explicit placement.
  void AddCurrentExperts(const PlacementTable& placements);
  void SetDraining(const MachineSet& drained) {
    reassigned_machines_ = reassigned_machines_ & drained;
  }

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

 public:
  HULMESH_FIELDS(workers_, reassigned_machines_)
};

}  // namespace hulmesh
