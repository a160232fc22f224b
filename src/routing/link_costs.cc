#include "routing/link_costs.h"

#include <algorithm>

#include "base/hash.h"
#include "routing/link_prices.h"
#include "routing/load_model.h"

namespace hulmesh {

namespace {

// Returns the dispatch record's share of the bytes of a tree edge.
float GetDispatchShare(const ClusterConfig& config) {
  const float dispatch_load = GetDispatchLoad(config);
  return dispatch_load / (dispatch_load + kSumLoad);
}

std::vector<Cost> ComputeCapacityCosts(const ClusterConfig& config, const LinkGraph& graph) {
  constexpr float kMinCapacity = 1e-6F;
  const float dispatch_share = GetDispatchShare(config);
  const auto max_cost = static_cast<float>(graph.GetMaxLinkCost());
  std::vector<Cost> costs(graph.GetLinkIdCount());
  for (LinkId link = 0; link < costs.size(); ++link) {
    const float hops = dispatch_share / std::max(graph.GetCapacity(link), kMinCapacity) +
                       (1 - dispatch_share) /
                           std::max(graph.GetCapacity(graph.GetReverseLink(link)), kMinCapacity);
    costs[link] = static_cast<Cost>(std::min(hops * kHopCost + 0.5F, max_cost));
  }
  return costs;
}

}  // namespace

LinkCosts ComputeUnpricedCosts(const ClusterConfig& config, const LinkGraph& graph,
                               std::uint64_t seed) {
  if (config.policy == Policy::kAdaptive) {
    return AddPrices(graph, ComputeCapacityCosts(config, graph), {});
  }
  const Cost hop_cost = std::min<Cost>(kHopCost, graph.GetMaxLinkCost());
  return AddPrices(
      graph, std::vector<Cost>(graph.GetLinkIdCount(), hop_cost),
      config.policy == Policy::kStaticTree ? ByteView(config.static_link_prices) : ByteView{},
      seed);
}

Bytes EncodeEdgePrices(const ClusterConfig& config, const LinkGraph& graph,
                       std::span<const float> dispatch_prices,
                       std::span<const float> combine_prices) {
  const float dispatch_share = GetDispatchShare(config);
  Bytes encoded_prices(graph.GetLinkIdCount());
  for (LinkId link = 0; link < encoded_prices.size(); ++link) {
    encoded_prices[link] =
        EncodePrice(dispatch_share * dispatch_prices[link] +
                    (1 - dispatch_share) * combine_prices[graph.GetReverseLink(link)]);
  }
  return encoded_prices;
}

LinkCosts AddPrices(const LinkGraph& graph, std::vector<Cost> edge_costs, ByteView encoded_prices,
                    std::uint64_t seed) {
  const std::span<const Cost> price_costs = GetPriceCosts();
  const int max_cost = graph.GetMaxLinkCost();
  auto random = static_cast<std::uint32_t>(MixBits(seed));
  for (std::size_t link = 0; link < encoded_prices.size(); ++link) {
    random = random * 1664525 + 1013904223;
    const auto offset = static_cast<int>(std::uint64_t{random} * kPriceCostScale >> 32U);
    const int price_cost = (price_costs[encoded_prices[link]] + offset) / kPriceCostScale;
    edge_costs[link] = std::min(edge_costs[link] + price_cost, max_cost);
  }
  std::vector<Cost> backup_costs(edge_costs.size());
  for (LinkId link = 0; link < edge_costs.size(); ++link) {
    backup_costs[link] = edge_costs[graph.GetReverseLink(link)];
  }
  return {std::move(edge_costs), std::move(backup_costs)};
}

}  // namespace hulmesh
