#include "routing/link_prices.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace hulmesh {
namespace {

// The price is about linear in the level up to this many hops.
constexpr float kPriceScale = 0.3F;
constexpr float kCodesPerLevel = 255 / kMaxPriceLevel;

}  // namespace

float ConvertPriceToLevel(float price) { return std::log(1 + price / kPriceScale); }

float ConvertLevelToPrice(float level) {
  return level > 0 ? kPriceScale * (std::exp(level) - 1) : 0;
}

float GetPriceSlope(float level) { return kPriceScale * std::exp(level); }

std::uint8_t EncodePrice(float price) {
  if (price <= 0) return 0;
  return static_cast<std::uint8_t>(
      std::lround(std::min(ConvertPriceToLevel(price), kMaxPriceLevel) * kCodesPerLevel));
}

std::span<const Cost> GetPriceCosts() {
  static const std::array<Cost, 256> kCosts = [] {
    std::array<Cost, 256> costs{};
    for (std::size_t code = 0; code < costs.size(); ++code) {
      costs[code] = static_cast<Cost>(
          std::lround(kPriceCostScale * kHopCost *
                      ConvertLevelToPrice(static_cast<float>(code) / kCodesPerLevel)));
    }
    return costs;
  }();
  return kCosts;
}

}  // namespace hulmesh
