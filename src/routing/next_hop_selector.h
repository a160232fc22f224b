#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/split_mix.h"
#include "routing/distance_table.h"
#include "routing/lanes.h"

namespace hulmesh {

// Weighted round robin among the next hops that get closer to a destination, by stride scheduling:
// the hop with the least (turns taken + offset) / weight goes next. A hop's weight is
// exp(-cost / temperature), so in logarithms that is one addition and one minimum over the ports.
class NextHopSelector {
 public:
  static constexpr int kMaxExtraCost = 512;

  // `temperature` is in hops, at most 1; 0 always selects a cheapest hop. `seed` selects the
  // offsets, which stagger the sources.
  NextHopSelector(int machine_count, float temperature, std::uint64_t seed);

  // `extra_costs` has one lane per port, in [-kMaxExtraCost, kMaxExtraCost]. Requires that
  // distances[machine] > 0.
  LinkId SelectLink(const LinkGraph& graph, std::span<const Cost> link_costs, MachineId machine,
                    DistanceTable::Column distances, Lanes extra_costs) {
    const LinkId first_link = MakeLinkId(machine, 0);
    const MachineId* const neighbors = &graph.GetReceivers()[first_link];
    const Lanes changes =
        GatherPorts([&](int port) { return distances[neighbors[port]]; }, kMaxCost) -
        Broadcast(distances[machine]);
    const Lanes hop_costs = GatherPorts([&](int port) { return link_costs[first_link + port]; }, 0);
    const Lanes costs = changes < 0 ? Min(changes + hop_costs, Broadcast(kMaxExcessCost))
                                    : Broadcast(2 * kMaxExcessCost);
    PortStates& ports = ports_[machine];
    // The low bits of a key are its port, permuted so that no port wins all ties.
    const auto permutation = static_cast<unsigned>(random_.DrawBits() % kLaneCount);
    const Lanes keys =
        (costs + extra_costs) * kLaneCount +
        (ports.turn_costs | (kLaneIndexes ^ Broadcast(static_cast<int>(permutation))));
    const unsigned port = (static_cast<unsigned>(ReduceMin(keys)[0]) ^ permutation) % kLaneCount;

    if (ports.turn_counts[port] == kMaxTurnCount) HalveTurnCounts(ports);
    ports.turn_costs[port] = turn_costs_[++ports.turn_counts[port]];
    return first_link + port;
  }

 private:
  static constexpr int kMaxExcessCost = 1536;
  static constexpr int kMaxTurnCount = 63;

  struct PortStates {
    Lanes turn_costs;  // kLaneCount * temperature * log(turns taken + offset)
    std::array<std::uint8_t, kLaneCount> turn_counts;
  };

  template <typename Function>
  static Lanes GatherPorts(Function get_value, std::int16_t padding) {
    static_assert(kPortCount == 6);
    const auto get = [&](int port) { return static_cast<std::int16_t>(get_value(port)); };
    return Lanes{get(0), get(1), get(2), get(3), get(4), get(5), padding, padding};
  }

  void HalveTurnCounts(PortStates& ports) const;

  SplitMix random_;
  std::array<std::int16_t, kMaxTurnCount + 1> turn_costs_;  // By turn count.
  std::vector<PortStates> ports_;                           // Per machine.
};

}  // namespace hulmesh
