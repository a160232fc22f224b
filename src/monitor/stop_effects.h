#pragma once

#include <string>
#include <vector>

#include "monitor/snapshot.h"

namespace hulmesh {

// True if etcd has a quorum, and has none without the host.
[[nodiscard]] bool HoldsEtcdQuorum(const Snapshot& snapshot, int host_index);

// Returns one sentence for each thing that the cluster loses for as long as this host is stopped,
// and that other hosts cannot replace: etcd's quorum, an expert's last host, or a result's last
// copy.
[[nodiscard]] std::vector<std::string> ListStopEffects(const Snapshot& snapshot);

}  // namespace hulmesh
