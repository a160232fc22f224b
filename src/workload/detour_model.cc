#include "workload/detour_model.h"

#include <algorithm>

#include "routing/link_graph.h"
#include "transport/detours.h"

namespace hulmesh {

void ModelDetours(const ClusterConfig& config, const NetworkView& view, PlannedTraffic& traffic) {
  if (config.policy != Policy::kAdaptive) return;
  const auto get_bytes = [&](LinkId link) {
    return static_cast<double>(traffic.dispatch_bytes[link] + traffic.combine_bytes[link]);
  };
  double step_bytes = 0;
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    if (view.link_capacities[link] == 1) step_bytes = std::max(step_bytes, get_bytes(link));
  }
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    const double sendable_bytes = view.link_capacities[link] * step_bytes;
    if (view.link_capacities[link] >= kMinUndetouredCapacity) continue;
    std::vector<Detour> detours = FindDetours(config.topology, view, GetSender(link));
    std::erase_if(detours,
                  [&](const Detour& detour) { return detour.degraded_port != GetPort(link); });
    if (detours.empty()) continue;
    const bool moves_all_dispatch = detours.front().takes_all_dispatch;
    const double offered_bytes =
        moves_all_dispatch ? static_cast<double>(traffic.combine_bytes[link]) : get_bytes(link);
    const double excess_share =
        offered_bytes > sendable_bytes ? 1 - sendable_bytes / offered_bytes : 0;
    for (const auto& [bytes, share] :
         {std::pair(&traffic.dispatch_bytes, moves_all_dispatch ? 1 : excess_share),
          std::pair(&traffic.combine_bytes, excess_share)}) {
      const auto moved_bytes = static_cast<std::uint64_t>(
          share * static_cast<double>((*bytes)[link]) / static_cast<double>(detours.size()));
      for (const Detour& detour : detours) {
        (*bytes)[link] -= moved_bytes;
        MachineId machine = GetSender(link);
        for (const Port port : detour.path) {
          (*bytes)[MakeLinkId(machine, port)] += moved_bytes;
          machine = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
        }
      }
    }
  }
}

}  // namespace hulmesh
