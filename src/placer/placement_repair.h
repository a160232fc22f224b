#pragma once

#include <climits>

#include "base/machine_set.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "topology/redundancy_rule.h"
#include "topology/replica_set.h"

namespace hulmesh {

// Returns `config.placement` without the machines that are not `members`. Moves as few weights as
// possible: only an expert that has lost all hosts, or violates --min-replicas, gets a new one,
// where it adds least to the port loads. It takes an empty slot, or else that of a redundant
// replica; if there is neither, every machine gets one more slot. `counts` has one row, or one per
// row of the placement. `slot_limits` are as in RepairLimits, or empty; an expert for which they
// leave no room keeps its hosts. `kept_hosts` are not `members`, but keep their experts. An expert
// that loses its hosts in one of `groups` gets a new one there, or else keeps them.
// --min-replicas applies within each group too. `failing_replicas` are replaced like lost ones, and
// are used only for an expert that would otherwise have too few.
[[nodiscard]] PlacementRows RepairPlacement(const ClusterConfig& config, const MachineSet& members,
                                            const ExpertCounts& counts,
                                            const std::vector<int>& slot_limits = {},
                                            const MachineSet& kept_hosts = {},
                                            const std::vector<HostGroup>& groups = {},
                                            const ReplicaSet& failing_replicas = {});

struct RepairLimits {
  RedundancyRule redundancy;
  // A machine gets no further expert once it has its entry, so an expert may stay without a host.
  std::vector<int> slot_limits;
  int slots_per_machine = 1;  // Grows if necessary.
  int slot_count = INT_MAX;   // Is exceeded only if no replica is redundant.
};

// The same for one layer.
[[nodiscard]] HostLists RepairHosts(const MachineGraph& graph, const HostLists& hosts,
                                    const MachineSet& available_hosts,
                                    const std::vector<double>& counts, RepairLimits& limits,
                                    const HostLists& failing_hosts = {});

}  // namespace hulmesh
