#pragma once

#include <vector>

#include "base/types.h"

// A link's price is exponential in its level, which is one byte on the wire. Feedback adds to the
// level, so it moves a high price faster than a low one, as in multiplicative weights.
namespace hulmesh {

inline constexpr float kLevelStepsPerUnit = 48;
inline constexpr float kMaxPriceLevel = 255 / kLevelStepsPerUnit;

[[nodiscard]] float ConvertPriceToLevel(float price);
[[nodiscard]] float ConvertLevelToPrice(float level);
[[nodiscard]] std::uint8_t EncodePriceLevel(float level);
// Returns the prices, in hops, of encoded `levels`.
[[nodiscard]] std::vector<float> DecodePrices(ByteView levels);

}  // namespace hulmesh
