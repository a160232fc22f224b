#include "routing/link_prices.h"

#include <algorithm>
#include <cmath>

#include "routing/integer_packing.h"

namespace hulmesh {
namespace {

// A code is the logarithm of 1 + surcharge / kLinearRange, in fixed point.
constexpr float kLinearRange = 0.3F;
constexpr float kStaticCodesPerLevel = 51;
constexpr std::size_t kStaticCodeCount = 256;
// One step of 0.6% moves about 5% of a busy link's load.
constexpr float kMessageCodesPerLevel = 160;
constexpr std::size_t kMessageCodeCount = 1024;
// A token that takes a link with one very slow direction may need a detour of this many extra hops.
constexpr float kDetourHopCount = 4;
// What an edge into a machine that is about to stop costs more, which keeps transit traffic off it.
constexpr int kDrainedHopCount = 8;

float Encode(float surcharge, float codes_per_level, std::size_t code_count) {
  if (surcharge <= 0) return 0;
  return std::min(static_cast<float>(code_count - 1),
                  codes_per_level * std::log(1 + surcharge / kLinearRange) + 0.5F);
}

std::vector<float> MakeDecodingTable(float codes_per_level, std::size_t code_count) {
  std::vector<float> table(code_count);
  for (std::size_t code = 0; code < table.size(); ++code) {
    table[code] = kLinearRange * std::expm1(static_cast<float>(code) / codes_per_level);
  }
  return table;
}

}  // namespace

Bytes EncodeSurcharges(std::span<const float> surcharges) {
  std::vector<std::int32_t> codes;
  codes.reserve(surcharges.size());
  for (const float surcharge : surcharges) {
    codes.push_back(
        static_cast<std::int32_t>(Encode(surcharge, kMessageCodesPerLevel, kMessageCodeCount)));
  }
  return PackIntegers(codes);
}

std::vector<float> DecodeSurcharges(ByteView encoded, int link_id_count) {
  static const std::vector<float> kTable =
      MakeDecodingTable(kMessageCodesPerLevel, kMessageCodeCount);
  std::vector<std::int32_t> codes(link_id_count);
  AddPackedIntegers(encoded, codes);
  std::vector<float> surcharges(link_id_count);
  std::ranges::transform(codes, surcharges.begin(), [](std::int32_t code) {
    return kTable[static_cast<std::uint32_t>(code) % kMessageCodeCount];
  });
  return surcharges;
}

Bytes EncodeStaticSurcharges(std::span<const float> surcharges) {
  Bytes codes;
  for (const float surcharge : surcharges) {
    codes.push_back(
        static_cast<std::uint8_t>(Encode(surcharge, kStaticCodesPerLevel, kStaticCodeCount)));
  }
  return codes;
}

std::vector<Cost> ComputeLinkCosts(const ClusterConfig& config, const LinkGraph& graph,
                                   std::span<const float> surcharges) {
  const auto convert_to_cost = [](float hop_count) {
    return static_cast<Cost>(std::min<float>(kMaxLinkCost, kHopCost * hop_count + 0.5F));
  };
  std::vector<Cost> costs(graph.GetLinkIdCount(), kHopCost);
  if (config.policy == Policy::kStaticTree) {
    static const std::vector<float> kTable =
        MakeDecodingTable(kStaticCodesPerLevel, kStaticCodeCount);
    std::ranges::transform(config.static_link_prices, costs.begin(),
                           [&](std::uint8_t code) { return convert_to_cost(1 + kTable[code]); });
  }
  if (config.policy == Policy::kEcmp || config.policy == Policy::kDimensionOrder) return costs;
  if (config.policy == Policy::kAdaptive) {
    std::ranges::transform(surcharges, costs.begin(),
                           [&](float surcharge) { return convert_to_cost(1 + surcharge); });
    for (const LinkId edge : graph.GetSlowEdges()) {
      const std::vector<float>& measured = graph.GetView().link_capacities;
      const float capacity = graph.GetEdgeCapacity(edge);
      const bool has_detour =
          std::min(measured[edge], measured[graph.GetReverseLink(edge)]) < capacity;
      const float surcharge = surcharges.empty() ? 0 : surcharges[edge];
      costs[edge] =
          convert_to_cost((1 + surcharge) / capacity + (has_detour ? kDetourHopCount : 0));
    }
  }
  for (const MachineId machine : graph.GetView().drained.ToVector()) {
    for (int port = 0; port < kPortCount; ++port) {
      Cost& cost = costs[graph.GetReverseLink(MakeLinkId(machine, port))];
      cost = static_cast<Cost>(std::min(kMaxLinkCost, cost + kDrainedHopCount * kHopCost));
    }
  }
  return costs;
}

}  // namespace hulmesh
