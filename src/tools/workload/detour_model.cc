#include "tools/workload/detour_model.h"

#include <algorithm>

#include "dataplane/transport/detours.h"
#include "routing/link_graph.h"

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
    const double kept_bytes = detours.front().takes_all_tokens ? 0 : sendable_bytes;
    const double share = get_bytes(link) > kept_bytes ? 1 - kept_bytes / get_bytes(link) : 0;
    for (auto* bytes : {&traffic.dispatch_bytes, &traffic.combine_bytes}) {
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
