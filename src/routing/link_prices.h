#pragma once

#include <span>
#include <vector>

#include "routing/distance_table.h"
#include "topology/cluster_config.h"

// An edge costs one hop plus its *link penalty*, divided by its capacity. All vectors have one
// entry per LinkId.
namespace hulmesh {

// Returns a number for each edge that is 0 if it is healthy, and falls whenever a change of the
// view makes the edge cheaper.
[[nodiscard]] std::vector<std::int32_t> RateEdgeDefects(const LinkGraph& graph);

// The price of an edge that was down or slow has decayed, and would draw all tokens of a busy host
// to it. This raises `prices`, which were computed with `priced_defects`, to those of the
// alternatives on each edge that has recovered since. `placement` may be null.
void RaiseRecoveredPrices(const LinkGraph& graph, std::span<const std::int32_t> priced_defects,
                          const Placement* placement, int layer, std::span<float> prices);

// Returns the link penalties of a message, with the defects of the `graph` for which they are.
[[nodiscard]] Bytes EncodeLinkPenalties(std::span<const float> link_penalties,
                                        const LinkGraph& graph);
// Returns them for `graph`, as RaiseRecoveredPrices. Empty `encoded` gives zeros. Throws
// CorruptData.
[[nodiscard]] std::vector<float> DecodeLinkPenalties(ByteView encoded, const LinkGraph& graph,
                                                     const Placement* placement, int layer);

// Returns `link_penalties` in the format of ClusterConfig::static_link_prices.
[[nodiscard]] Bytes EncodeStaticLinkPenalties(std::span<const float> link_penalties);

// Returns the cost of each edge. Only Policy::kAdaptive follows `link_penalties`, which may be
// empty, and the measured capacities.
[[nodiscard]] std::vector<Cost> ComputeLinkCosts(const ClusterConfig& config,
                                                 const LinkGraph& graph,
                                                 std::span<const float> link_penalties);

}  // namespace hulmesh
