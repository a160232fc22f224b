#include "routing/link_prices.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "routing/integer_packing.h"

namespace hulmesh {
namespace {

// A code is the logarithm of 1 + link penalty / kLinearRange, in fixed point.
constexpr float kLinearRange = 0.3F;
constexpr float kStaticCodesPerLevel = 51;
constexpr std::size_t kStaticCodeCount = 256;
// One step of 0.6% moves about 5% of a busy link's load.
constexpr float kMessageCodesPerLevel = 160;
constexpr std::size_t kMessageCodeCount = 1024;
// The defect of an edge that routes avoid. A step of 1 is less than any flooded change of capacity.
constexpr std::int32_t kMaxDefect = 63;
// A token that takes a link with one very slow direction may need a detour of this many extra hops.
constexpr float kDetourHopCount = 4;
// A very slow edge costs at least this many times its most expensive alternative. Prices would make
// the two a near-tie, in which noise or a small price error multiplies the slow edge's load.
constexpr float kMinSlowEdgeCostRatio = 1.5F;
// What an edge into a machine that is about to stop, or seems to have, costs more. That keeps
// transit traffic off it.
constexpr int kAvoidedHopCount = 8;

float Encode(float penalty, float codes_per_level, std::size_t code_count) {
  if (penalty <= 0) return 0;
  return std::min(static_cast<float>(code_count - 1),
                  codes_per_level * std::log(1 + penalty / kLinearRange) + 0.5F);
}

std::vector<float> MakeDecodingTable(float codes_per_level, std::size_t code_count) {
  std::vector<float> table(code_count);
  for (std::size_t code = 0; code < table.size(); ++code) {
    table[code] = kLinearRange * std::expm1(static_cast<float>(code) / codes_per_level);
  }
  return table;
}

float GetMeasuredEdgeCapacity(const LinkGraph& graph, LinkId edge) {
  const std::vector<float>& capacities = graph.GetView().link_capacities;
  return std::min(capacities[edge], capacities[graph.GetReverseLink(edge)]);
}

// Returns the largest cost of the healthy edges out of the sender of `edge` and into its receiver.
Cost FindMaxAlternativeCost(const LinkGraph& graph, std::span<const Cost> costs, LinkId edge) {
  Cost max_cost = 0;
  for (int port = 0; port < kPortCount; ++port) {
    for (const LinkId other : {MakeLinkId(GetSender(edge), port),
                               graph.GetReverseLink(MakeLinkId(graph.GetReceiver(edge), port))}) {
      if (GetMeasuredEdgeCapacity(graph, other) >= kMinUndetouredCapacity)
        max_cost = std::max(max_cost, costs[other]);
    }
  }
  return max_cost;
}

}  // namespace

std::vector<std::int32_t> RateEdgeDefects(const LinkGraph& graph) {
  std::vector<std::int32_t> defects(graph.GetLinkIdCount());
  for (const LinkId edge : graph.GetSlowEdges()) {
    const float capacity = (graph.GetEdgeCapacity(edge) + GetMeasuredEdgeCapacity(graph, edge)) / 2;
    defects[edge] = static_cast<std::int32_t>(std::ceil((1 - capacity) * (kMaxDefect - 1)));
  }
  const MachineSet& drained = graph.GetView().drained;
  for (LinkId edge = 0; edge < defects.size(); ++edge) {
    if (!graph.IsUsable(edge) || drained.Contains(GetSender(edge)) ||
        drained.Contains(graph.GetReceiver(edge))) {
      defects[edge] = kMaxDefect;
    }
  }
  return defects;
}

void RaiseRecoveredPrices(const LinkGraph& graph, std::span<const std::int32_t> priced_defects,
                          const Placement* placement, int layer, std::span<float> prices) {
  if (std::ranges::max(priced_defects) <= 0) return;
  const std::vector<std::int32_t> defects = RateEdgeDefects(graph);
  // Returns the mean over the edges of `machine` that were healthy, or kNoPrice without any.
  constexpr float kNoPrice = std::numeric_limits<float>::lowest();
  const auto compute_mean_price = [&](MachineId machine, bool is_inbound) {
    float sum = 0;
    float count = 0;
    for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
      const LinkId edge = is_inbound ? graph.GetReverseLink(link) : link;
      if (!graph.IsUsable(edge) || priced_defects[edge] != 0) continue;
      sum += prices[edge];
      ++count;
    }
    return count > 0 ? sum / count : kNoPrice;
  };
  for (MachineId machine = 0; machine < graph.GetMachineCount(); ++machine) {
    std::vector<LinkId> edges;
    for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
      const LinkId edge = graph.GetReverseLink(link);
      if (defects[edge] < priced_defects[edge]) edges.push_back(edge);
    }
    if (edges.empty()) continue;
    float price = compute_mean_price(machine, true);
    const auto get_raised_price = [&](LinkId edge) {
      return std::max({price, prices[edge], compute_mean_price(GetSender(edge), false)});
    };
    // A machine that has recovered as a whole gets one price, at least that of its replicas.
    if (price == kNoPrice) {
      for (const LinkId edge : edges) price = get_raised_price(edge);
      for (int expert = 0; placement != nullptr && expert < placement->GetExpertCount(); ++expert) {
        const std::span<const MachineId> hosts = placement->GetHosts(layer, expert);
        if (!std::ranges::binary_search(hosts, machine)) continue;
        for (const MachineId host : hosts) price = std::max(price, compute_mean_price(host, true));
      }
    }
    for (const LinkId edge : edges) prices[edge] = get_raised_price(edge);
  }
}

Bytes EncodeLinkPenalties(std::span<const float> link_penalties, const LinkGraph& graph) {
  std::vector<std::int32_t> codes = RateEdgeDefects(graph);
  for (LinkId edge = 0; edge < codes.size(); ++edge) {
    codes[edge] = static_cast<std::int32_t>(kMessageCodeCount * codes[edge]) +
                  static_cast<std::int32_t>(
                      Encode(link_penalties[edge], kMessageCodesPerLevel, kMessageCodeCount));
  }
  return PackIntegers(codes);
}

std::vector<float> DecodeLinkPenalties(ByteView encoded, const LinkGraph& graph,
                                       const Placement* placement, int layer) {
  static const std::vector<float> kTable =
      MakeDecodingTable(kMessageCodesPerLevel, kMessageCodeCount);
  std::vector<std::int32_t> codes(graph.GetLinkIdCount());
  AddPackedIntegers(encoded, codes);
  std::vector<float> link_penalties(codes.size());
  for (LinkId edge = 0; edge < codes.size(); ++edge) {
    const auto code = static_cast<std::uint32_t>(codes[edge]);
    link_penalties[edge] = kTable[code % kMessageCodeCount];
    codes[edge] = static_cast<std::int32_t>(code / kMessageCodeCount);
  }
  RaiseRecoveredPrices(graph, codes, placement, layer, link_penalties);
  return link_penalties;
}

Bytes EncodeStaticLinkPenalties(std::span<const float> link_penalties) {
  Bytes codes;
  for (const float penalty : link_penalties) {
    codes.push_back(
        static_cast<std::uint8_t>(Encode(penalty, kStaticCodesPerLevel, kStaticCodeCount)));
  }
  return codes;
}

std::vector<Cost> ComputeLinkCosts(const ClusterConfig& config, const LinkGraph& graph,
                                   std::span<const float> link_penalties) {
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
    std::ranges::transform(link_penalties, costs.begin(),
                           [&](float penalty) { return convert_to_cost(1 + penalty); });
    for (const LinkId edge : graph.GetSlowEdges()) {
      const float capacity = graph.GetEdgeCapacity(edge);
      const bool has_detour = GetMeasuredEdgeCapacity(graph, edge) < capacity;
      const float penalty = link_penalties.empty() ? 0 : link_penalties[edge];
      costs[edge] = convert_to_cost((1 + penalty) / capacity + (has_detour ? kDetourHopCount : 0));
    }
    for (const LinkId edge : graph.GetSlowEdges()) {
      // An edge with one healthy direction stays useful, and detours take the other one's tokens.
      if (graph.GetEdgeCapacity(edge) >= kMinUndetouredCapacity) continue;
      const float alternative_cost = FindMaxAlternativeCost(graph, costs, edge);
      costs[edge] = std::max(costs[edge],
                             convert_to_cost(kMinSlowEdgeCostRatio * alternative_cost / kHopCost));
    }
  }
  MachineSet avoided_machines = graph.GetView().drained;
  for (const LinkId link : graph.GetView().unresponsive_links) {
    costs[link] = costs[graph.GetReverseLink(link)] = kMaxLinkCost;
    avoided_machines.Insert(graph.GetReceiver(link));
  }
  for (const MachineId machine : avoided_machines.ToVector()) {
    for (int port = 0; port < kPortCount; ++port) {
      Cost& cost = costs[graph.GetReverseLink(MakeLinkId(machine, port))];
      cost = static_cast<Cost>(std::min(kMaxLinkCost, cost + kAvoidedHopCount * kHopCost));
    }
  }
  return costs;
}

}  // namespace hulmesh
