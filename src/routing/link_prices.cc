#include "routing/link_prices.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace hulmesh {
namespace {

// The price is about linear in the level up to this many hops.
constexpr float kPriceScale = 0.3F;

}  // namespace

float ConvertPriceToLevel(float price) { return std::log1p(price / kPriceScale); }

float ConvertLevelToPrice(float level) { return kPriceScale * std::expm1(level); }

std::uint8_t EncodePriceLevel(float level) {
  return static_cast<std::uint8_t>(
      std::lround(std::clamp(level, 0.0F, kMaxPriceLevel) * kLevelStepsPerUnit));
}

std::vector<float> DecodePrices(ByteView levels) {
  static const std::array<float, 256> kPrices = [] {
    std::array<float, 256> prices{};
    for (std::size_t code = 0; code < prices.size(); ++code) {
      prices[code] = ConvertLevelToPrice(static_cast<float>(code) / kLevelStepsPerUnit);
    }
    return prices;
  }();
  std::vector<float> prices(levels.size());
  std::ranges::transform(levels, prices.begin(), [](std::uint8_t code) { return kPrices[code]; });
  return prices;
}

}  // namespace hulmesh
