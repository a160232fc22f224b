#pragma once

#include <span>

#include "base/types.h"
#include "routing/link_graph.h"

// A price, in hops, is exponential in its level. Feedback adds to the level, so it moves a high
// price faster than a low one, as in multiplicative weights. A price is one byte on the wire.
namespace hulmesh {

inline constexpr float kMaxPriceLevel = 5;
inline constexpr int kPriceCostScale = 16;

[[nodiscard]] float ConvertPriceToLevel(float price);
[[nodiscard]] float ConvertLevelToPrice(float level);
// Returns the derivative of the price by the level.
[[nodiscard]] float GetPriceSlope(float level);
[[nodiscard]] std::uint8_t EncodePrice(float price);
// Returns the cost of each encoded price, multiplied by kPriceCostScale.
[[nodiscard]] std::span<const Cost> GetPriceCosts();

}  // namespace hulmesh
