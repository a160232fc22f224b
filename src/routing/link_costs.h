#pragma once

#include <span>
#include <vector>

#include "routing/link_graph.h"
#include "topology/cluster_config.h"

// What a route pays for each link. All vectors have one entry per LinkId.
namespace hulmesh {

struct LinkCosts {
  // As a tree edge: the dispatch on the link and the combine on its reverse.
  std::vector<Cost> edge_costs;
  // For a backup, which loads the link as the combine of the reverse edge does.
  std::vector<Cost> backup_costs;
};

// Returns the costs of `config.policy` before any price of a step. Only Policy::kAdaptive divides
// a hop by the measured capacity.
[[nodiscard]] LinkCosts ComputeUnpricedCosts(const ClusterConfig& config, const LinkGraph& graph,
                                             std::uint64_t seed);

// Returns the price of each edge, from the prices of dispatch and of combine on each link.
[[nodiscard]] Bytes EncodeEdgePrices(const ClusterConfig& config, const LinkGraph& graph,
                                     std::span<const float> dispatch_prices,
                                     std::span<const float> combine_prices);

// Returns `edge_costs` plus `encoded_prices`, which is empty or a result of EncodeEdgePrices.
// Most prices are a few units of Cost, so each source rounds them by its own `seed`.
[[nodiscard]] LinkCosts AddPrices(const LinkGraph& graph, std::vector<Cost> edge_costs,
                                  ByteView encoded_prices, std::uint64_t seed = 0);

}  // namespace hulmesh
