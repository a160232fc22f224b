#include "control/plane/uplink_congestion.h"

#include <utility>

namespace hulmesh {
namespace {

// A starved link has no measured rate yet, or the lowest one, but it reports its backlog.
bool IsDeliveringSlowly(const LinkStateDatabase& link_states, LinkId link) {
  const float capacity = link_states.GetCapacity(link);
  return link_states.HasSlowBacklog(link) ||
         (capacity > 2 * LinkMonitor::kMaxStalledFraction && capacity < kMaxSlowCapacity);
}

// Equal links behind token buckets pass bursts at any rate, and reach their backlogs one by one. So
// the upper quartile of all other cables' backlogs counts too, if at least three links have one.
std::optional<double> FindClusterRate(const Topology& topology,
                                      const LinkStateDatabase& link_states, LinkId link) {
  std::vector<double> rates;
  for (LinkId other = 0; std::cmp_less(other, topology.GetLinkIdCount()); ++other) {
    const float rate = link_states.GetBacklogRate(other);
    if (rate > 0 && other != link && other != topology.GetReverseLink(link)) rates.push_back(rate);
  }
  if (rates.size() < 3) return std::nullopt;
  std::ranges::sort(rates);
  return rates[rates.size() * 3 / 4];
}

// The links that leave, or that enter, one host.
class PeerGroup {
 public:
  void AddLink(float backlog_rate) {
    ++link_count_;
    if (backlog_rate > 0) rates_.push_back(backlog_rate);
  }
  [[nodiscard]] std::optional<double> SelectRate() {
    const std::size_t index = link_count_ > 2 ? 1 : 0;
    std::ranges::sort(rates_);
    return index < rates_.size() ? std::optional(rates_[index]) : std::nullopt;
  }

 private:
  int link_count_ = 0;
  std::vector<double> rates_;
};

std::optional<double> FindSharedRate(const ClusterConfig& config,
                                     const LinkStateDatabase& link_states,
                                     const EpochRecord& record, LinkId link,
                                     bool needs_steady_backlog) {
  const std::vector<std::uint16_t>& hosts = config.host_indexes;
  const Topology& topology = config.topology;
  const int sender_host = hosts[GetSender(link)];
  const int receiver_host = hosts[topology.GetEndpoint(link).machine];
  PeerGroup outbound_peers;
  PeerGroup inbound_peers;
  for (MachineId machine = 0; machine < hosts.size(); ++machine) {
    if (hosts[machine] != sender_host && hosts[machine] != receiver_host) continue;
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkId outbound_link = MakeLinkId(machine, port);
      if (!record.IsLive(outbound_link) ||
          hosts[topology.GetEndpoint(outbound_link).machine] == hosts[machine]) {
        continue;
      }
      const bool is_at_sender = hosts[machine] == sender_host;
      const LinkId peer = is_at_sender ? outbound_link : topology.GetReverseLink(outbound_link);
      if (peer == link) continue;
      const bool is_counted = !needs_steady_backlog || link_states.HasSteadyBacklog(peer);
      (is_at_sender ? outbound_peers : inbound_peers)
          .AddLink(is_counted ? link_states.GetBacklogRate(peer) : 0);
    }
  }
  const std::optional<double> outbound_rate = outbound_peers.SelectRate();
  const std::optional<double> inbound_rate = inbound_peers.SelectRate();
  if (outbound_rate && inbound_rate) return std::min(outbound_rate, inbound_rate);
  return outbound_rate ? outbound_rate : inbound_rate;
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

PeerRates FindPeerRates(const ClusterConfig& config, const LinkStateDatabase& link_states,
                        const EpochRecord& record, LinkId link) {
  if (config.host_indexes.empty() || record.epoch == 0 || link_states.GetBacklogRate(link) == 0)
    return {};
  const std::optional<double> rate =
      FindSharedRate(config, link_states, record, link, /*needs_steady_backlog=*/false);
  return {rate ? rate : FindClusterRate(config.topology, link_states, link),
          FindSharedRate(config, link_states, record, link, /*needs_steady_backlog=*/true)};
}

}  // namespace hulmesh
