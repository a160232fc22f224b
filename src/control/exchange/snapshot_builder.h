#pragma once

#include "control/registry/registry.h"
#include "dataplane/api/forwarding_snapshot.h"

namespace hulmesh {

// Sets the fields of `snapshot` that follow from the log, other than those of the worker. It keeps
// the shared parts that have not changed.
void UpdateSnapshot(const Registry& registry, MachineId machine, ForwardingSnapshot& snapshot);

}  // namespace hulmesh
