// Runs the rebalancer's search after each step of a workload's first layer, without processes.
// It prints each proposal, and writes the last placement and EPLB's for `hulmesh plan`.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "placer/host_lists.h"
#include "rebalancer/demand_recorder.h"
#include "rebalancer/layer_planning.h"
#include "topology/placement_file.h"
#include "workload/workload.h"

namespace hulmesh {
namespace {

DemandStatistics MeasureStep(const Workload& workload, const ClusterConfig& config,
                             std::uint64_t step) {
  ClusterConfig one_layer = config;
  one_layer.layer_count = 1;
  const LayerDemand demand = CollectDemands(workload, {step, 1}, one_layer,
                                            MachineSet::MakeFull(config.GetMachineCount()))[0];
  DemandStatistics statistics{1, {demand.pick_rates.begin(), demand.pick_rates.end()}};
  const std::size_t count = std::min(GetDemandSampleSize(config), demand.sources.size());
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t token = index * demand.sources.size() / count;
    statistics.sources.push_back(demand.sources[token]);
    std::ranges::copy(demand.GetToken(token), std::back_inserter(statistics.expert_ids));
  }
  return statistics;
}

// EPLB's global policy: each further slot goes to the expert with the most load per replica, and
// the replicas, heaviest first, go to the least loaded machine that has room. With one slot a
// machine, they stay in the order of their creation.
std::vector<ExpertId> PlaceLikeEplb(const std::vector<float>& loads, int slot_count,
                                    int machine_count) {
  std::vector<ExpertId> replicas(loads.size());
  std::iota(replicas.begin(), replicas.end(), 0);
  std::vector<float> counts(loads.size(), 1);
  const auto get_load = [&](ExpertId expert) { return loads[expert] / counts[expert]; };
  while (std::ssize(replicas) < slot_count) {
    replicas.push_back(std::ranges::max(std::span(replicas).first(loads.size()), {}, get_load));
    ++counts[replicas.back()];
  }
  const std::size_t slots_per_machine = slot_count / machine_count;
  if (slots_per_machine == 1) return replicas;
  std::ranges::stable_sort(replicas, std::greater(), get_load);
  std::vector<std::pair<float, std::vector<ExpertId>>> machines(machine_count);
  for (const ExpertId expert : replicas) {
    auto& machine = *std::ranges::min_element(machines, {}, [&](const auto& candidate) {
      return std::pair(candidate.second.size() == slots_per_machine, candidate.first);
    });
    machine.first += get_load(expert);
    machine.second.push_back(expert);
  }
  replicas.clear();
  for (const auto& machine : machines)
    std::ranges::copy(machine.second, std::back_inserter(replicas));
  return replicas;
}

int RunStudy(int argc, char** argv) {
  CLI::App command("Runs the rebalancer's search without processes");
  WorkloadSpec spec;
  int step_count = 6;
  bool starts_quickly = false;
  int slot_count = 512;
  std::string output_prefix = "rebalanced";
  command.add_option("--workload", spec.name);
  command.add_option("--seed", spec.seed);
  command.add_flag("--alternate", starts_quickly, "Even steps change only replica counts");
  command.add_option("--steps", step_count);
  command.add_option("--slots", slot_count, "A multiple of the machine count");
  command.add_option("--output-prefix", output_prefix);
  CLI11_PARSE(command, argc, argv);

  const ClusterConfig config = MakeWorkloadConfig(spec);
  const int machine_count = config.GetMachineCount();
  const MachineSet members = MachineSet::MakeFull(machine_count);
  const MachineGraph graph(config.topology, members);
  const std::unique_ptr<Workload> workload = MakeWorkload(spec, config);
  HostLists hosts = config.MakePlacement().ListLiveHosts(0, members);
  DemandStatistics statistics;
  for (int step = 0; step < step_count; ++step) {
    statistics = MeasureStep(*workload, config, std::uint64_t{1} * step * config.layer_count);
    const std::clock_t start = std::clock();
    const LayerProposal proposal =
        ProposeHosts(
            config, graph, hosts, statistics,
            {members, std::vector<int>(machine_count, INT_MAX), slot_count},
            step % 2 == 0 && starts_quickly ? SearchEffort::kReplicaCounts : SearchEffort::kFull,
            step)
            .value();
    fmt::print("step {}: {} moves, {:.2f} to {:.2f} bytes a token, {}, {:.2f} CPU s\n", step,
               proposal.move_count, proposal.bytes_before, proposal.bytes_after,
               proposal.IsWorthwhile() ? "applied" : "not applied",
               static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    if (proposal.IsWorthwhile()) hosts = proposal.hosts;
  }
  WritePlacementFile(output_prefix + ".json", MakePlacementRows({&hosts, 1}, machine_count));
  WritePlacementFile(output_prefix + "-eplb.json",
                     {PlaceLikeEplb(statistics.pick_counts, slot_count, machine_count)});
  return 0;
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) try {
  return hulmesh::RunStudy(argc, argv);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
