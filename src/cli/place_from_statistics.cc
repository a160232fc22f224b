#include "cli/place_from_statistics.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "client/library/cluster_requests.h"
#include "control/rebalancer/layer_planning.h"

namespace hulmesh {
namespace {

double ComputeMeanTokenCount(const ClusterStatus& status) {
  double token_count = 0;
  double step_count = 0;
  for (const StepStatus& step : status.recent_steps) {
    token_count += step.token_count;
    step_count += step.is_committed ? 1 : 0;
  }
  if (step_count == 0) {
    token_count = static_cast<double>(status.non_durable_steps.totals.token_count);
    step_count = static_cast<double>(status.non_durable_steps.totals.step_count);
  }
  return token_count / std::max(1.0, step_count);
}

std::string FormatLinkTime(const ClusterConfig& config, double bytes) {
  return config.link_bytes_per_second == 0
             ? fmt::format("{:.3g} MB", bytes / 1e6)
             : fmt::format("{:.3g} s", bytes / config.link_bytes_per_second);
}

}  // namespace

PlacementRows PlaceFromStatistics(const std::filesystem::path& state_directory,
                                  const Snapshot& snapshot,
                                  const StatisticsPlacementOptions& options) {
  const ClusterConfig& config = snapshot.config;
  const ClusterStatus& status = snapshot.status.value();
  const int machine_count = config.GetMachineCount();
  ValidateSlotCount("--slots", options.slot_count, config);
  internal::ClusterRequests requests{StateDirectory(state_directory)};
  std::vector<DemandStatistics> statistics;
  statistics.reserve(config.layer_count);
  for (int layer = 0; layer < config.layer_count; ++layer) {
    statistics.push_back(requests.GetDemand(layer, {internal::MakeDeadline(options.timeout)}));
  }
  Require(
      std::ranges::any_of(statistics, [](const auto& layer) { return layer.token_count > 0; }),
      "the cluster has served no tokens since it started; give --trace, --workload or --counts");

  const MachineSet& hosts = options.available_hosts;
  HostConstraints constraints{hosts, std::vector<int>(machine_count), options.slot_count,
                              RedundancyRule(config, hosts, options.host_groups),
                              options.max_move_count};
  for (const MachineId machine : hosts.ToVector())
    constraints.slot_limits[machine] =
        options.slot_limits.empty() ? INT_MAX : options.slot_limits[machine];
  const MachineGraph graph(config.topology, status.members);
  const Placement placement = config.MakePlacement();
  std::vector<HostLists> layers(config.layer_count);
  std::vector<std::optional<LayerProposal>> proposals(config.layer_count);
  RunInParallel(layers.size(), [&](std::size_t layer) {
    const std::vector<float>& counts = statistics[layer].pick_counts;
    layers[layer] = ReplaceLostHosts(
        graph,
        placement.ListLiveHosts(static_cast<int>(layer), MachineSet::MakeFull(machine_count)),
        {counts.begin(), counts.end()}, constraints,
        status.failing_replicas.ListHosts(static_cast<int>(layer)));
    proposals[layer] = ProposeHosts(config, graph, layers[layer], statistics[layer], constraints,
                                    SearchEffort::kFull, options.seed);
  });

  const double token_count = ComputeMeanTokenCount(status);
  fmt::print("Predicted step time of the busiest link, for {:.0f} uncompressed tokens:\n",
             token_count);
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const std::optional<LayerProposal>& proposal = proposals[layer];
    if (!proposal) {
      fmt::print("Layer {}: no tokens.\n", layer);
      continue;
    }
    if (proposal->IsWorthwhile()) layers[layer] = proposal->hosts;
    const std::string before = FormatLinkTime(config, token_count * proposal->bytes_before);
    fmt::print("Layer {}: {} before, {} after {} moves.\n", layer, before,
               proposal->IsWorthwhile()
                   ? FormatLinkTime(config, token_count * proposal->bytes_after)
                   : before,
               proposal->IsWorthwhile() ? proposal->move_count : 0);
  }
  return MakePlacementRows(layers, machine_count);
}

}  // namespace hulmesh
