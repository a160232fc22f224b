#pragma once

#include <climits>

#include "placer/machine_graph.h"
#include "topology/redundancy_rule.h"

namespace hulmesh {

// The slots that one layer may use.
struct SlotBudget {
  int slot_count = 0;
  // Per machine: the slots that may be filled. With 0, the machine keeps its experts.
  std::vector<int> capacities;
  int max_move_count = INT_MAX;  // A move is a replica that a machine must load.
  RedundancyRule redundancy;
};

// Gives further replicas to the experts with the most load per replica, each as far from its others
// as possible. They take empty slots and then, with `takes_replicas`, the slots of much less loaded
// replicas. It needs no sampled tokens.
[[nodiscard]] HostLists AddReplicas(const MachineGraph& graph, std::span<const double> pick_rates,
                                    HostLists hosts, const SlotBudget& budget, bool takes_replicas);

}  // namespace hulmesh
