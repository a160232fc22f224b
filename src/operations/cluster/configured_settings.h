#pragma once

#include "io/state_directory.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns `requested` with the value of the existing cluster.json for each setting that `hulmesh
// configure` has already set to the requested value. Links compare that file, so a change would
// only keep this host out. Returns `requested` unless etcd answers, and the root runs with that
// file.
// Removes those settings from `flag_keys`.
[[nodiscard]] ClusterConfig RevertConfiguredSettings(const StateDirectory& state_directory,
                                                     ClusterConfig requested,
                                                     std::vector<std::string>& flag_keys);

}  // namespace hulmesh
