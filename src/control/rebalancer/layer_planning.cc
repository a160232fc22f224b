#include "control/rebalancer/layer_planning.h"

#include "placer/host_lists.h"
#include "placer/link_time_model.h"
#include "placer/placement_repair.h"
#include "placer/placement_search.h"

namespace hulmesh {
namespace {

// One of this many sampled tokens is hidden from the search, and judges its result. The search also
// fits the noise of its own tokens, and would otherwise never stop moving experts.
constexpr std::size_t kValidationStride = 4;
// The predicted gain that pays for a change, and for each share of the slots that it moves;
// journal/rebalancing.md has the measurements behind these constants.
constexpr double kChangeCost = 0.01;
constexpr double kCostOfMovingAllSlots = 0.02;
// Experts that are picked together gain only if many move at once, which a search that charges for
// each move never begins. So a second search moves them freely.
constexpr int kReorganizationSweepCount = 40;

int GetSlotsPerMachine(const HostConstraints& constraints) {
  const auto machine_count = static_cast<int>(constraints.slot_limits.size());
  return (constraints.slot_count + machine_count - 1) / machine_count;
}

}  // namespace

double LayerProposal::GetNetGain() const {
  return GetGain() - kChangeCost - kCostOfMovingAllSlots * move_count / CountReplicas(hosts);
}

std::vector<double> ComputePickRates(const DemandStatistics& statistics) {
  std::vector<double> rates(statistics.pick_counts.size());
  std::ranges::transform(statistics.pick_counts, rates.begin(),
                         [&](float count) { return count / statistics.token_count; });
  return rates;
}

HostLists ReplaceLostHosts(const MachineGraph& graph, const HostLists& hosts,
                           const std::vector<double>& pick_counts,
                           const HostConstraints& constraints, const HostLists& failing_hosts) {
  RepairLimits limits{constraints.redundancy, constraints.slot_limits,
                      GetSlotsPerMachine(constraints), constraints.slot_count};
  HostLists repaired =
      RepairHosts(graph, hosts, constraints.available_hosts,
                  pick_counts.empty() ? std::vector<double>(hosts.size(), 1) : pick_counts, limits,
                  failing_hosts);
  if (CountMoves(hosts, repaired) == 0 && CountReplicas(hosts) <= constraints.slot_count)
    return hosts;
  return repaired;
}

std::optional<LayerProposal> ProposeHosts(const ClusterConfig& config, const MachineGraph& graph,
                                          const HostLists& hosts,
                                          const DemandStatistics& statistics,
                                          const HostConstraints& constraints, SearchEffort effort,
                                          std::uint64_t seed, const std::stop_token& stop) {
  const HostLists available = RemoveUnavailableHosts(hosts, constraints.available_hosts);
  if (statistics.sources.size() < kValidationStride ||
      std::ranges::any_of(available, &std::vector<MachineId>::empty)) {
    return std::nullopt;
  }
  LayerDemand training{.pick_rates = ComputePickRates(statistics),
                       .top_k = config.top_k,
                       .row_costs = constraints.row_costs};
  LayerDemand validation = training;
  for (std::size_t index = 0; index < statistics.sources.size(); ++index) {
    LayerDemand& demand = index % kValidationStride == 0 ? validation : training;
    const auto token = std::span(statistics.expert_ids).subspan(index * config.top_k, config.top_k);
    demand.sources.push_back(statistics.sources[index]);
    demand.expert_ids.insert(demand.expert_ids.end(), token.begin(), token.end());
  }
  const double bytes_before = PredictBusiestLinkBytes(config, graph, validation, available);
  const auto judge_hosts = [&](const HostLists& candidate) {
    return LayerProposal{candidate, CountMoves(available, candidate), bytes_before,
                         PredictBusiestLinkBytes(config, graph, validation, candidate)};
  };

  RefinementOptions options{
      {constraints.slot_count, {}, constraints.max_move_count, constraints.redundancy}};
  options.seed = seed;
  options.stop = stop;
  for (const int limit : constraints.slot_limits)
    options.capacities.push_back(std::min(limit, GetSlotsPerMachine(constraints)));
  LayerProposal best =
      judge_hosts(effort == SearchEffort::kFull ? RefineHosts(graph, training, available, options)
                                                : AddReplicas(graph, training.pick_rates, available,
                                                              options, /*takes_replicas=*/true));
  if (effort == SearchEffort::kFull && constraints.max_move_count >= constraints.slot_count) {
    options.relative_move_cost = 0;
    options.sweep_count = kReorganizationSweepCount;
    LayerProposal reorganized = judge_hosts(RefineHosts(graph, training, available, options));
    if (reorganized.GetNetGain() > best.GetNetGain()) best = std::move(reorganized);
  }
  return stop.stop_requested() ? std::nullopt : std::optional(std::move(best));
}

PlacementRows MakePlacementRows(std::span<const HostLists> layers, int machine_count) {
  int slots_per_machine = 1;
  for (const HostLists& hosts : layers) {
    slots_per_machine =
        std::max(slots_per_machine, std::ranges::max(CountHostedExperts(hosts, machine_count)));
  }
  PlacementRows rows;
  for (const HostLists& hosts : layers)
    rows.push_back(MakePlacementRow(hosts, machine_count, slots_per_machine));
  return rows;
}

std::vector<ExpertId> RemoveEmptySlots(std::span<const ExpertId> row, int machine_count) {
  PlacementRows machines(machine_count);
  const std::size_t slot_count = row.size() / machine_count;
  std::size_t max_count = 1;
  for (int machine = 0; machine < machine_count; ++machine) {
    std::ranges::remove_copy(row.subspan(machine * slot_count, slot_count),
                             std::back_inserter(machines[machine]), kNoExpert);
    max_count = std::max(max_count, machines[machine].size());
  }
  std::vector<ExpertId> short_row(machine_count * max_count, kNoExpert);
  for (int machine = 0; machine < machine_count; ++machine)
    std::ranges::copy(machines[machine], &short_row[machine * max_count]);
  return short_row;
}

}  // namespace hulmesh
