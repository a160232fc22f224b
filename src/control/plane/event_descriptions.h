#pragma once

#include <string>
#include <vector>

#include "base/log_level.h"
#include "control/commit/log_format.h"
#include "control/plane/cluster_state.h"

// Words the changes of a cluster, for the root's log and for the history in etcd.
namespace hulmesh {

struct EventDescription {
  EventKind kind = EventKind::kEpoch;
  LogLevel level = LogLevel::kInfo;
  std::string message;
};

// Compares `record`, which the link states of `state` have led to, with the previous epoch.
[[nodiscard]] EventDescription DescribeEpoch(const ClusterState& state, const EpochRecord& record);

// Describes those of `entries` that an operator should know. They are the next for `registry`.
[[nodiscard]] std::vector<EventDescription> DescribeEntries(const Registry& registry,
                                                            const std::vector<LogEntry>& entries);

// Describes the links that have become degraded or have recovered.
[[nodiscard]] std::vector<EventDescription> DescribeLinkChanges(const NetworkView& previous_view,
                                                                const NetworkView& view);

// Both sets are of machines with an available worker.
[[nodiscard]] std::vector<EventDescription> DescribeWorkerChanges(
    const MachineSet& previous_workers, const MachineSet& workers);

}  // namespace hulmesh
