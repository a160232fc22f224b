#pragma once

#include <span>
#include <vector>

#include "routing/distance_table.h"
#include "topology/cluster_config.h"

// An edge costs one hop plus its *surcharge*, divided by its capacity. All vectors have one entry
// per LinkId.
namespace hulmesh {

// The surcharges of a message.
[[nodiscard]] Bytes EncodeSurcharges(std::span<const float> surcharges);
// Empty `encoded` gives zeros. Throws CorruptData.
[[nodiscard]] std::vector<float> DecodeSurcharges(ByteView encoded, int link_id_count);

// Returns `surcharges` in the format of ClusterConfig::static_link_prices.
[[nodiscard]] Bytes EncodeStaticSurcharges(std::span<const float> surcharges);

// Returns the cost of each edge. Only Policy::kAdaptive follows `surcharges`, which may be empty,
// and the measured capacities.
[[nodiscard]] std::vector<Cost> ComputeLinkCosts(const ClusterConfig& config,
                                                 const LinkGraph& graph,
                                                 std::span<const float> surcharges);

}  // namespace hulmesh
