#pragma once

#include "control/registry/registry.h"

namespace hulmesh {

// Returns the machines of `owner`'s model that would load one of its experts from the checkpoint
// for the prepared placement. Returns none if `owner` has declared no WeightState, or if the model
// is inconsistent or has no attached worker.
[[nodiscard]] MachineSet FindCheckpointReceivers(const Registry& registry, MachineId owner,
                                                 int machine_count);

// Returns whether the worker of `machine` is detached, and may attach again with modified experts
// that it has not declared.
[[nodiscard]] bool MayReturnModified(const Registry& registry, MachineId machine);

// Returns the machines whose worker has modified experts, or may have some that it has not
// declared.
[[nodiscard]] MachineSet FindPossiblyModifiedHosts(const Registry& registry);

}  // namespace hulmesh
