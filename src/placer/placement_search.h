#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "placer/layer_demand.h"
#include "placer/replica_allocation.h"
#include "topology/placement.h"

namespace hulmesh {

struct SearchOptions {
  int slot_count = 0;     // Replicas of all experts together, in each layer.
  int sweep_count = 300;  // The search takes time in proportion to it.
  std::uint64_t seed = 1;
  // Optional. Called on several threads at once.
  std::function<void(std::size_t layer)> on_layer_placed;
  MachineSet excluded_hosts;  // Members that only relay.
};

// Returns one row per demand, with hosts among `members` only and as few slots on a machine as
// `slot_count` allows. Chooses replica counts and positions that make trees small and keep the
// busiest ports near the mean link load, within `config.min_replica_count`. Deterministic. Throws
// InvalidArgument.
[[nodiscard]] PlacementRows SearchPlacement(const ClusterConfig& config, const MachineSet& members,
                                            std::span<const LayerDemand> demands,
                                            const SearchOptions& options);

// Returns the union of a SearchPlacement on the serving hosts of each of the disjoint `groups`,
// which share the slots equally. A group whose hosts are all excluded gets no expert.
[[nodiscard]] PlacementRows SearchGroupPlacement(const ClusterConfig& config,
                                                 const MachineSet& members,
                                                 std::span<const LayerDemand> demands,
                                                 const SearchOptions& options,
                                                 std::span<const HostGroup> groups);

struct RefinementOptions : SlotBudget {
  // What a move must gain, as a share of the predicted step time; journal/rebalancing.md.
  double relative_move_cost = 2e-4;
  int sweep_count = 10;
  std::uint64_t seed = 1;
  std::stop_token stop;
};

// Returns hosts that suit `demand` better than `original_hosts`, and differ from them only where
// that pays. Each expert needs a host, and all hosts must be members of `graph`.
[[nodiscard]] HostLists RefineHosts(const MachineGraph& graph, const LayerDemand& demand,
                                    const HostLists& original_hosts,
                                    const RefinementOptions& options);

}  // namespace hulmesh
