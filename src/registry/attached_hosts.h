#pragma once

#include "registry/registry.h"

namespace hulmesh {

// Returns the machines with an attached worker. If a running job's model has one, the workers of
// the models that no running job has are left out.
[[nodiscard]] MachineSet FindAttachedHosts(const Registry& registry);

}  // namespace hulmesh
