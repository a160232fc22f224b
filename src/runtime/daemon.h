#pragma once

#include "io/state_directory.h"
#include "runtime/cpu_contention.h"
#include "runtime/start_barrier.h"

namespace hulmesh {

// The limit on open files that a node needs for its maximum of clients and files.
inline constexpr int kDaemonDescriptorCount = 1024;

// The first `up` creates this file, and a node deletes it before it reads from any client. Only
// while it exists may a failed start delete the cluster.
[[nodiscard]] inline std::filesystem::path GetUnusedMarkerPath(
    const StateDirectory& state_directory) {
  return state_directory.GetRoot() / "is_unused";
}

// Runs one machine of the cluster in `state_directory`, and logs to stderr. It has no shutdown
// procedure, since a crash loses nothing: any signal may end it. Throws if it cannot start. If the
// machine must stop, it logs the reason before it closes any link, and returns.
void RunDaemon(const StateDirectory& state_directory, const ClusterConfig& config,
               MachineId machine, CpuContention& contention, StartBarrier& barrier);

}  // namespace hulmesh
