#pragma once

#include "control/registry/registry.h"

// No tracker knows a result whose copies are all on absent machines, unless the log lists its step.
// These functions return the machines that may have such a result.
namespace hulmesh {

// Returns RepairCompleted::sole_holders for a repair that is complete in the registry's epoch.
[[nodiscard]] MachineSet ComputeSoleHolders(const ClusterConfig& config, const Registry& registry);

// Returns those of `sole_holders` that were members during a step that is neither listed, nor
// released, nor expired.
[[nodiscard]] MachineSet FindHoldersOfUntrackedResults(const Registry& registry,
                                                       const MachineSet& sole_holders);

}  // namespace hulmesh
