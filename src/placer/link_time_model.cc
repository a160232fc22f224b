#include "placer/link_time_model.h"

#include <cmath>

#include "placer/port_load_model.h"
#include "placer/tree_cost_sampler.h"

namespace hulmesh {
namespace {

constexpr std::size_t kTreeCount = 8192;  // The mean tree length then has an error of about 0.2%.

}  // namespace

double PredictBusiestLinkBytes(const ClusterConfig& config, const MachineGraph& graph,
                               const LayerDemand& demand, const HostLists& hosts) {
  Random random(0, RandomStream::kPlacement);
  const double tree_length =
      TreeCostSampler(graph, demand, random).EstimateTreeLength(hosts, kTreeCount);
  const auto result_bytes = static_cast<double>(config.GetResultRowBytes());
  const double token_bytes = static_cast<double>(config.GetDispatchRowBytes()) + result_bytes;
  const double mean_bytes = token_bytes * tree_length / std::max(1, graph.GetLinkCount());
  const std::vector<double> loads =
      ComputeHostLoads(hosts, demand.pick_rates, graph.GetMachineCount());
  double host_bytes = 0;
  for (const MachineId machine : graph.GetMembers()) {
    const double link_count = std::max<double>(1, graph.GetNeighbors(machine).size());
    const double row_cost = demand.row_costs.empty() ? 0 : demand.row_costs[machine];
    host_bytes = std::max(
        host_bytes, loads[machine] * std::max(result_bytes / link_count, row_cost * token_bytes));
  }
  const double region_penalty =
      MakePortLoadModel(graph, hosts, demand, std::max(1.0, tree_length)).ComputePenalty() /
      static_cast<double>(graph.GetMembers().size());
  constexpr double kExponent = PortLoadModel::kExponent;
  return std::pow(
      std::pow(mean_bytes, kExponent) * (1 + region_penalty) + std::pow(host_bytes, kExponent),
      1 / kExponent);
}

}  // namespace hulmesh
