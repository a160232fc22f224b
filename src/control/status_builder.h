#pragma once

#include "commit/log_replica.h"
#include "control/cluster_state.h"
#include "control/commit_times.h"
#include "control/control_host.h"

namespace hulmesh {

// Returns the cluster's status as this machine knows it. Requires ClusterState::IsServing.
[[nodiscard]] ClusterStatus BuildStatus(const ClusterState& state, const LogReplica& replica,
                                        const CommitTimes& commit_times,
                                        std::span<const MachineTelemetry> telemetry,
                                        const ControlHost& host);

}  // namespace hulmesh
