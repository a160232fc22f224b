#pragma once

#include "control/plane/cluster_state.h"
#include "dataplane/api/forwarding_snapshot.h"

namespace hulmesh {

[[nodiscard]] LinkSnapshot MakeLinkSnapshot(const ClusterState& state);

// Returns the suspects, and the machines to which this one's unicast messages pass through one.
[[nodiscard]] MachineSet FindDelayedMachines(const ClusterState& state);

}  // namespace hulmesh
