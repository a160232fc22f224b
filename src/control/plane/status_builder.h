#pragma once

#include "control/commit/log_replica.h"
#include "control/plane/cluster_state.h"
#include "control/plane/commit_times.h"
#include "control/plane/control_environment.h"

namespace hulmesh {

// Returns the cluster's status as this machine knows it. Requires ClusterState::IsServing.
[[nodiscard]] ClusterStatus BuildStatus(const ClusterState& state, const LogReplica& replica,
                                        const CommitTimes& commit_times,
                                        std::span<const MachineTelemetry> telemetry,
                                        const ControlEnvironment& environment);

}  // namespace hulmesh
