#include "routing/unicast_planner.h"

#include <limits>

namespace hulmesh {

UnicastPlanner::UnicastPlanner(SourceState& state, const BatchRequest& request)
    : BatchPlannerBase(state, request),
      random_(ComputeSeed()),
      use_counts_(GetGraph().GetLinkIdCount()) {}

void UnicastPlanner::PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) {
  const MachineId source = GetBatch().source;
  while (!terminals.empty()) {
    const DistanceTable::Column distances = terminals.back().distances;
    MachineId machine = source;
    while (distances[machine] > 0) {
      const LinkId link = SelectLink(distances, machine);
      route.nodes.push_back({.child_ports = static_cast<std::uint8_t>(1U << GetPort(link))});
      machine = GetGraph().GetReceiver(link);
    }
    // The host also serves the token's other experts of which it is a nearest replica.
    SlotMask slots = 0;
    std::erase_if(terminals, [&](const Terminal& terminal) {
      const bool is_served =
          terminal.distances[machine] == 0 && terminal.distances[source] == distances[source];
      if (is_served) slots |= terminal.slots;
      return is_served;
    });
    route.nodes.push_back({.slots = slots});
  }
}

void UnicastPlanner::PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) {
  for (MachineId machine = GetBatch().source; distances[machine] > 0;) {
    const LinkId link = SelectLink(distances, machine);
    path.push_back(GetPort(link));
    machine = GetGraph().GetReceiver(link);
  }
}

LinkId UnicastPlanner::SelectLink(DistanceTable::Column distances, MachineId machine) {
  constexpr std::uint64_t kNoKey = std::numeric_limits<std::uint64_t>::max();
  const bool is_dimension_order = GetState().config.policy == Policy::kDimensionOrder;
  std::uint64_t tie_breakers = random_.DrawBits();
  std::uint64_t best_key = kNoKey;
  for (int port = 0; port < kPortCount; ++port, tie_breakers >>= 8U) {
    const LinkId link = MakeLinkId(machine, port);
    const std::uint64_t dimension = is_dimension_order ? port / 2 : 0;
    const std::uint64_t key = dimension << 48U | std::uint64_t{use_counts_[link]} << 16U |
                              (tie_breakers & 0xFFU) << 8U | port;
    const bool is_closer = distances[GetGraph().GetReceiver(link)] < distances[machine];
    best_key = std::min(best_key, is_closer ? key : kNoKey);
  }
  const LinkId link = MakeLinkId(machine, static_cast<Port>(best_key));
  ++use_counts_[link];
  return link;
}

}  // namespace hulmesh
