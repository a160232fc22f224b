#include "routing/next_hop_selector.h"

#include <cmath>

namespace hulmesh {
namespace {

constexpr int kOffsetCount = 64;

std::int16_t ComputeTurnCost(float temperature, float turn_count) {
  return static_cast<std::int16_t>(kLaneCount *
                                   std::lround(temperature * kHopCost * std::log(turn_count)));
}

}  // namespace

NextHopSelector::NextHopSelector(int machine_count, float temperature, std::uint64_t seed)
    : random_(seed), ports_(machine_count) {
  for (int count = 0; count <= kMaxTurnCount; ++count) {
    turn_costs_[count] = ComputeTurnCost(temperature, static_cast<float>(count) + 0.5F);
  }
  // The first turn of each port comes at a random offset in (0, 1).
  std::array<std::int16_t, kOffsetCount + kLaneCount> offset_costs;
  for (std::int16_t& cost : offset_costs) {
    cost = ComputeTurnCost(temperature, static_cast<float>(1 + random_.DrawIndex(63)) / 64);
  }
  for (PortStates& ports : ports_) {
    ports.turn_costs = LoadLanes(&offset_costs[random_.DrawIndex(kOffsetCount)]);
  }
}

void NextHopSelector::HalveTurnCounts(PortStates& ports) const {
  for (int port = 0; port < kPortCount; ++port) {
    ports.turn_counts[port] /= 2;
    ports.turn_costs[port] = turn_costs_[ports.turn_counts[port]];
  }
}

}  // namespace hulmesh
