#pragma once

#include <filesystem>

#include "io/file_descriptor.h"
#include "io/state_directory.h"

namespace hulmesh {

// What is deleted after the processes have ended. kUnusedCluster keeps the log, and keeps
// everything once a client has connected.
enum class Removal : std::uint8_t { kNothing, kUnusedCluster, kAll };

// Ends the cluster's processes on this host and deletes its files, but no others. Returns the
// number of processes.
int CleanUpCluster(const StateDirectory& state_directory, Removal removal);

// Returns a value that changes before CleanUpCluster ends any process.
[[nodiscard]] std::filesystem::file_time_type ReadLatestStopTime(
    const StateDirectory& state_directory);

// Cleans up a cluster when the guard is destroyed or its process ends, even by SIGKILL. The work is
// done by a helper process, `hulmesh down --guard`, when its stdin reaches the end. SIGINT, SIGTERM
// and SIGHUP wait for it, unless the program handles or ignores them.
//
// The helper shares `state_lock`, the descriptor of a StateLock, so no other command starts a
// cluster there before it has ended. Only Removal::kAll, for a temporary directory, needs no lock.
class ClusterGuard {
 public:
  ClusterGuard(const StateDirectory& state_directory, Removal removal,
               const std::filesystem::path& executable, const FileDescriptor& state_lock = {});
  ClusterGuard(const ClusterGuard&) = delete;
  ClusterGuard& operator=(const ClusterGuard&) = delete;
  ~ClusterGuard();

  // Leaves the cluster running.
  void Dismiss();

 private:
  FileDescriptor socket_;
  std::size_t slot_ = 0;
};

// The body of the helper process.
void RunGuardProcess(const StateDirectory& state_directory, Removal removal);

}  // namespace hulmesh
