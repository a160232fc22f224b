#include "placer/port_load_model.h"

#include <algorithm>
#include <cmath>

namespace hulmesh {
namespace {

// A machine bears this share of another's load, divided by their distance: traffic to a host
// crosses every cut around it. journal/placement-search.md compares other functions.
constexpr double kNeighborShare = 0.26;

// Returns the port load, relative to the mean link load, at which ports and tree size weigh
// equally. It grows with the replica count, since routes then avoid a busy host by using another.
double ComputePortLoadFactor(double replicas_per_expert, double picks_per_tree_link) {
  constexpr double kSingleReplicaFactor = 1.2;
  constexpr double kExponent = 0.6;
  constexpr double kMaxFactor = 3;
  // Beyond two replicas, it stops at this multiple of the mean port's load. Otherwise the search
  // would crowd the experts of one topic, whose share of the tokens drifts.
  constexpr double kMaxMeanPortRatio = 3;
  const auto compute_factor = [](double replica_count) {
    return kSingleReplicaFactor * std::pow(replica_count, kExponent);
  };
  return std::min({kMaxFactor, compute_factor(replicas_per_expert),
                   std::max(compute_factor(2), kMaxMeanPortRatio * picks_per_tree_link)});
}

double RaiseToSeventhPower(double value) {
  static_assert(PortLoadModel::kExponent == 8);
  const double cube = value * value * value;
  return cube * cube * value;
}

}  // namespace

PortLoadModel::PortLoadModel(const MachineGraph& graph, double reference_load,
                             std::vector<double> compute_scales)
    : graph_(graph),
      scales_(graph.GetMachineCount()),
      loads_(graph.GetMachineCount()),
      compute_scales_(std::move(compute_scales)),
      own_loads_(loads_.size()) {
  for (std::size_t distance = 2; distance < shares_.size(); ++distance) {
    shares_[distance] = kNeighborShare / static_cast<double>(distance);
  }
  // Routes avoid hot ports, so only a region's excess over an even distribution adds to their load.
  double share_sum = 0;
  for (const MachineId machine : graph.GetMembers()) {
    share_sum += shares_[graph.GetDistances(graph.GetMembers().front())[machine]];
    const auto link_count = static_cast<double>(graph.GetNeighbors(machine).size());
    scales_[machine] = 1 / (reference_load * std::max(1.0, link_count));
  }
  shares_[0] = 1;
  shares_[1] = kNeighborShare;
  for (double& share : shares_) share -= share_sum / static_cast<double>(graph.GetMembers().size());
}

void PortLoadModel::AddLoad(MachineId machine, double load) {
  own_loads_[machine] += load;
  const std::uint8_t* distances = graph_.GetDistances(machine);
  for (std::size_t target = 0; target < loads_.size(); ++target) {
    loads_[target] += load * shares_[distances[target]];
  }
}

void PortLoadModel::SpreadLoad(std::span<const MachineId> machines, double load) {
  for (const MachineId machine : machines) {
    AddLoad(machine, load / static_cast<double>(machines.size()));
  }
}

double PortLoadModel::ComputePenalty() const {
  double penalty = 0;
  for (std::size_t machine = 0; machine < loads_.size(); ++machine) {
    const double utilization = GetUtilization(machine);
    penalty += RaiseToSeventhPower(utilization) * utilization;
  }
  for (std::size_t machine = 0; machine < compute_scales_.size(); ++machine) {
    const double utilization = own_loads_[machine] * compute_scales_[machine];
    penalty += RaiseToSeventhPower(utilization) * utilization;
  }
  return penalty;
}

std::vector<double> PortLoadModel::ComputePrices() const {
  std::vector<double> prices(loads_.size());
  for (const MachineId target : graph_.GetMembers()) {
    const double slope = kExponent * RaiseToSeventhPower(GetUtilization(target)) * scales_[target];
    const std::uint8_t* distances = graph_.GetDistances(target);
    for (std::size_t machine = 0; machine < prices.size(); ++machine) {
      prices[machine] += slope * shares_[distances[machine]];
    }
  }
  for (std::size_t machine = 0; machine < compute_scales_.size(); ++machine) {
    const double scale = compute_scales_[machine];
    prices[machine] += kExponent * RaiseToSeventhPower(own_loads_[machine] * scale) * scale;
  }
  return prices;
}

PortLoadModel MakePortLoadModel(const MachineGraph& graph, const HostLists& hosts,
                                const LayerDemand& demand, double tree_length) {
  const double factor = ComputePortLoadFactor(
      CountReplicas(hosts) / static_cast<double>(hosts.size()), demand.top_k / tree_length);
  const double mean_link_load = tree_length / std::max(1, graph.GetLinkCount());
  std::vector<double> compute_scales = demand.row_costs;
  for (double& scale : compute_scales) scale /= mean_link_load;
  PortLoadModel model(graph, factor * mean_link_load, std::move(compute_scales));
  for (std::size_t expert = 0; expert < hosts.size(); ++expert)
    model.SpreadLoad(hosts[expert], demand.pick_rates[expert]);
  return model;
}

}  // namespace hulmesh
