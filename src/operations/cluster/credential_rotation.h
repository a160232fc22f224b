#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/state_directory.h"

namespace hulmesh {

struct RotationOptions {
  std::filesystem::path credentials_directory;  // The new credentials.
  std::filesystem::path executable = "/proc/self/exe";
  Duration timeout = std::chrono::minutes(10);
  std::vector<std::string> ignored_hosts;  // Names of hosts that never return.
  std::function<void(const std::string&)> report_progress;
};

// Takes this host through the stages of a rotation: it accepts the new credentials, presents them,
// and deletes the old ones. No stage begins before each host with a member of the epoch or of etcd
// has finished the previous one, so all of them must call this together. No node restarts.
//
// Returns the names of the hosts that were absent. Throws Error at the timeout, and the cluster
// then serves in a stage from which another call continues. Also throws Error if an absent host,
// other than `ignored_hosts`, accepts both credentials. The process must ignore SIGPIPE.
std::vector<std::string> RotateCredentials(const StateDirectory& state_directory,
                                           const RotationOptions& options);

// Holds credentials while they are being installed or deleted.
[[nodiscard]] std::filesystem::path GetRotationScratchDirectory(
    const StateDirectory& state_directory);

}  // namespace hulmesh
