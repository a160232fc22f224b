#include "routing/load_model.h"

#include <algorithm>
#include <cmath>

#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

// Each hot machine adds up to kPortCount columns to the distance tables.
constexpr std::size_t kMaxHotMachineCount = 64;
constexpr int kReplicaBalancingIterationCount = 8;
// A typical subtree in a dispatch record.
constexpr std::size_t kTypicalRouteBytes = 8 * kRouteNodeBytes + 3 * kRouteSlotBytes;

// Splits each expert's copies among its live hosts, repeatedly in inverse proportion to their
// loads, which approaches the split with the least busiest port.
DemandEstimate EstimatePortLoads(const LinkGraph& graph, const Placement& placement, int layer,
                                 std::span<const std::uint32_t> expert_counts) {
  struct Replica {
    MachineId host;
    float load_per_copy;
    float share;
  };
  std::vector<float> fixed_loads(graph.GetMachineCount());
  std::vector<std::pair<float, std::vector<Replica>>> replicated_experts;
  for (int expert = 0; expert < std::ssize(expert_counts); ++expert) {
    if (expert_counts[expert] == 0) continue;
    const auto copy_count = static_cast<float>(expert_counts[expert]);
    const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
    std::vector<Replica> replicas;
    for (const MachineId host : hosts) {
      const float capacity = graph.GetPortCapacity(host);
      if (capacity == 0) continue;
      if (hosts.size() == 1) {
        fixed_loads[host] += copy_count * kTermLoad / capacity;
      } else {
        replicas.push_back({host, kTermLoad / capacity, 1});
      }
    }
    if (!replicas.empty()) replicated_experts.emplace_back(copy_count, std::move(replicas));
  }
  if (replicated_experts.empty()) return {fixed_loads, fixed_loads, fixed_loads};

  std::vector<float> loads(fixed_loads.size(), 1);
  std::vector<float> even_split_loads;
  for (int iteration = 0; iteration < kReplicaBalancingIterationCount; ++iteration) {
    std::vector<float> next_loads = fixed_loads;
    for (auto& [copy_count, replicas] : replicated_experts) {
      float share_sum = 0;
      for (Replica& replica : replicas) {
        replica.share /= std::max(loads[replica.host], 1e-3F);
        share_sum += replica.share;
      }
      for (Replica& replica : replicas) {
        replica.share /= share_sum;
        next_loads[replica.host] += copy_count * replica.share * replica.load_per_copy;
      }
    }
    loads = std::move(next_loads);
    if (iteration == 0) even_split_loads = loads;
  }
  return {std::move(loads), std::move(fixed_loads), std::move(even_split_loads)};
}

}  // namespace

float GetBytesPerLoadUnit(const ClusterConfig& config) {
  return static_cast<float>(kCombineHeaderBytes + config.GetResultRowBytes()) / kTermLoad;
}

float GetDispatchLoad(const ClusterConfig& config) {
  const auto bytes =
      static_cast<float>(kDispatchHeaderBytes + kTypicalRouteBytes + config.GetDispatchRowBytes());
  return bytes / GetBytesPerLoadUnit(config);
}

DemandEstimate EstimateDemand(const ClusterConfig& config, const LinkGraph& graph,
                              const Placement& placement, int layer, std::uint32_t token_count,
                              std::span<const std::uint32_t> counts) {
  const auto shared_counts = counts.subspan(config.expert_count);
  std::vector<std::uint32_t> expert_counts(counts.begin(), counts.begin() + config.expert_count);
  for (std::size_t expert = 0; expert < shared_counts.size(); ++expert) {
    expert_counts[expert] -= std::min(expert_counts[expert], shared_counts[expert]);
  }
  DemandEstimate demand = EstimatePortLoads(graph, placement, layer, expert_counts);
  demand.max_port_load = std::ranges::max(demand.port_loads);
  float copy_count = 0;
  float replica_count_sum = 0;
  for (int expert = 0; expert < std::ssize(expert_counts); ++expert) {
    const auto count = static_cast<float>(expert_counts[expert]);
    copy_count += count;
    replica_count_sum += count * static_cast<float>(placement.GetHosts(layer, expert).size());
  }
  if (token_count == 0 || demand.max_port_load == 0) return demand;

  // In three dimensions a Steiner tree to k terminals with r replicas each has about
  // mean distance * (k * k / r)^(1/3) links.
  const float terminal_count = copy_count / static_cast<float>(token_count);
  demand.mean_replica_count = replica_count_sum / copy_count;
  const float tree_size = graph.GetMeanDistance() *
                          std::cbrt(terminal_count * terminal_count / demand.mean_replica_count);
  demand.mean_link_load = static_cast<float>(token_count) * tree_size *
                          (GetDispatchLoad(config) + kSumLoad) / graph.GetTotalCapacity();
  return demand;
}

float GetReferenceLoad(const DemandEstimate& demand, const RoutingOptions& options) {
  return std::max({demand.mean_link_load, options.reference_fraction * demand.max_port_load, 1.0F});
}

std::vector<float> ComputeFeedForwardPrices(const LinkGraph& graph, const DemandEstimate& demand,
                                            const MachineSet& hot_machines,
                                            const RoutingOptions& options) {
  const float reference = GetReferenceLoad(demand, options);
  std::vector<float> prices(demand.port_loads.size() * kPortCount);
  for (int machine = 0; machine < std::ssize(demand.port_loads); ++machine) {
    const float load =
        demand.port_loads[machine] + options.transit_fraction * demand.mean_link_load;
    if (load <= reference) continue;
    // A host with replicas needs a higher price, since trees prefer a replica that they pass.
    const float replicated_share = demand.GetReplicatedShare(machine);
    float price = options.feed_forward_gain * (1 + replicated_share) * (load / reference - 1);
    if (hot_machines.Contains(machine)) {
      // Equal prices would split evenly, also where one replica has less capacity to spare.
      const float excess = demand.even_split_port_loads[machine] / demand.port_loads[machine] - 1;
      price +=
          options.replica_price_gain * graph.GetMeanDistance() * std::clamp(excess, 0.0F, 1.0F);
    }
    std::fill_n(&prices[MakeLinkId(machine, 0)], kPortCount, price);
    if (!hot_machines.Contains(machine)) continue;
    // Adjacent hot machines share a cut, whose links are worth more than those between them.
    std::vector<LinkId> cut_links;
    int hot_neighbor_count = 0;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (!graph.IsUsable(link)) continue;
      if (hot_machines.Contains(graph.GetReceiver(link))) {
        ++hot_neighbor_count;
      } else {
        cut_links.push_back(link);
      }
    }
    // Load that has a replica elsewhere would leave instead.
    const float cut_gain = options.cut_price_gain * (1 - replicated_share);
    for (const LinkId link : cut_links) {
      prices[link] *= 1 + cut_gain * static_cast<float>(hot_neighbor_count);
    }
  }
  return prices;
}

MachineSet SelectHotMachines(const DemandEstimate& demand, const RoutingOptions& options) {
  const float threshold = std::max(options.hot_port_fraction * demand.max_port_load,
                                   options.hot_mean_fraction * demand.mean_link_load);
  std::vector<MachineId> machines;
  for (int machine = 0; machine < std::ssize(demand.port_loads); ++machine) {
    if (demand.port_loads[machine] > threshold) machines.push_back(machine);
  }
  std::ranges::stable_sort(machines, std::greater(),
                           [&](MachineId machine) { return demand.port_loads[machine]; });
  machines.resize(std::min(machines.size(), kMaxHotMachineCount));
  return MachineSet(machines);
}

}  // namespace hulmesh
