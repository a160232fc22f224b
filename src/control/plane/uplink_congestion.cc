#include "control/plane/uplink_congestion.h"

#include "dataplane/transport/link_monitor.h"

namespace hulmesh {
namespace {

// A starved link has no measured rate yet, or the lowest one, but it reports its backlog.
bool IsDeliveringSlowly(const LinkStateDatabase& link_states, LinkId link) {
  const float capacity = link_states.GetCapacity(link);
  return link_states.HasSlowBacklog(link) ||
         (capacity > 2 * LinkMonitor::kMaxStalledFraction && capacity < kMaxSlowCapacity);
}

}  // namespace

std::bitset<kPortCount> FindCongestedPorts(const ClusterConfig& config,
                                           const LinkStateDatabase& link_states,
                                           const EpochRecord& record, MachineId machine) {
  const std::vector<std::uint16_t>& hosts = config.host_indexes;
  if (hosts.empty() || record.epoch == 0) return {};
  const Topology& topology = config.topology;
  const auto get_receiver_host = [&](LinkId link) {
    return hosts[topology.GetEndpoint(link).machine];
  };
  const auto get_weight = [&](LinkId link) {
    if (!record.IsLive(link) || hosts[GetSender(link)] == get_receiver_host(link)) return 0;
    return IsDeliveringSlowly(link_states, link) ? 2 : -1;
  };
  std::vector<int> outbound_weights(std::ranges::max(hosts) + 1);  // By host.
  std::vector<int> inbound_weights(outbound_weights.size());
  for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
    if (const int weight = get_weight(link); weight != 0) {
      outbound_weights[hosts[GetSender(link)]] += weight;
      inbound_weights[get_receiver_host(link)] += weight;
    }
  }
  const auto is_congested = [&](LinkId link) {
    return std::max(outbound_weights[hosts[GetSender(link)]],
                    inbound_weights[get_receiver_host(link)]) > get_weight(link);
  };
  std::bitset<kPortCount> ports;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    // The acknowledgements take the reverse link's path.
    ports[port] = get_weight(link) != 0 &&
                  (is_congested(link) || is_congested(topology.GetReverseLink(link)));
  }
  return ports;
}

}  // namespace hulmesh
