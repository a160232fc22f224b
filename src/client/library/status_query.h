#pragma once

#include <filesystem>

#include "hulmesh/types.h"
#include "io/state_directory.h"
#include "protocol/cluster_status.h"

namespace hulmesh {

// Returns the root's view of the cluster of `state_directory`, through any live node of this host.
// Throws Unavailable if no node answers within `timeout`.
[[nodiscard]] ClusterStatus QueryClusterStatus(const std::filesystem::path& state_directory,
                                               Timeout timeout);
// Returns the content of cluster.json with the changes of `hulmesh configure` and with only the
// absent machines as deferred, or without them if the cluster does not serve.
[[nodiscard]] ClusterConfig QueryClusterConfig(const StateDirectory& state_directory);

}  // namespace hulmesh
