#pragma once

#include <string>
#include <vector>

#include "operations/monitor/snapshot.h"

namespace hulmesh {

// True if the host has an etcd member, unless two on other hosts are known to be healthy.
[[nodiscard]] bool HoldsEtcdQuorum(const Snapshot& snapshot, int host_index);

// Returns those of `machines` that `origin` reaches over the live links between them.
[[nodiscard]] MachineSet FindComponent(const Topology& topology, const ClusterStatus& status,
                                       const MachineSet& machines, MachineId origin);

// Returns one sentence for each thing that the cluster loses for as long as this host is stopped,
// and that other hosts cannot replace: etcd's quorum, the path between two members, an expert's
// last host, or a result's last copy. With `deletes_data`, the data of stopped processes counts
// too.
[[nodiscard]] std::vector<std::string> ListStopEffects(const Snapshot& snapshot, bool deletes_data);

// Returns a message if `machines` may have a last readable copy although ResultCounts shows none:
// one that waits for the import of its outcome, or one whose other holders have stalled disks.
[[nodiscard]] std::optional<std::string> DescribeUncountedRisk(const ClusterConfig& config,
                                                               const ClusterStatus& status,
                                                               const MachineSet& machines);

}  // namespace hulmesh
