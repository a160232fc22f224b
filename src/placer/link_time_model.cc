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
  const double mean_bytes = (static_cast<double>(config.GetDispatchRowBytes()) + result_bytes) *
                            tree_length / std::max(1, graph.GetLinkCount());
  const double port_bytes =
      result_bytes *
      ComputePeakPortLoad(hosts, demand.pick_rates, graph.GetMachineCount(),
                          [&](MachineId machine) { return graph.GetNeighbors(machine).size(); });
  const double region_penalty =
      MakePortLoadModel(graph, hosts, demand.pick_rates, std::max(1.0, tree_length))
          .ComputePenalty() /
      static_cast<double>(graph.GetMembers().size());
  constexpr double kExponent = PortLoadModel::kExponent;
  return std::pow(
      std::pow(mean_bytes, kExponent) * (1 + region_penalty) + std::pow(port_bytes, kExponent),
      1 / kExponent);
}

}  // namespace hulmesh
