// Runs the rebalancer on a workload or a trace, without processes. It prints each change, and
// writes the last placement and EPLB's for `hulmesh plan`.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "control/rebalancer/testing/rebalancer_driver.h"
#include "placer/host_lists.h"
#include "tools/workload/trace.h"
#include "topology/placement_file.h"

namespace hulmesh {
namespace {

constexpr int kExactTreeCount = 1000;

// Returns the links of the smallest tree that connects `source` to a host of each of `experts`, by
// the Dreyfus-Wagner algorithm. Row s of `lengths` has the trees from each machine to subset s.
int ComputeExactTreeLength(const MachineGraph& graph, const HostLists& hosts, MachineId source,
                           std::span<const ExpertId> experts) {
  const std::size_t size = graph.GetRowLength();
  using Row = std::vector<std::uint8_t>;
  std::vector<Row> lengths(std::size_t{1} << experts.size(), Row(size, MachineGraph::kMaxDistance));
  for (unsigned subset = 1; subset < lengths.size(); ++subset) {
    Row forks(size, MachineGraph::kMaxDistance);
    if (std::has_single_bit(subset)) {
      for (const MachineId host : hosts[experts[std::countr_zero(subset)]]) forks[host] = 0;
    }
    for (unsigned part = (subset - 1) & subset; part > subset / 2; part = (part - 1) & subset) {
      for (std::size_t machine = 0; machine < size; ++machine) {
        forks[machine] = std::min<std::uint8_t>(
            forks[machine], lengths[part][machine] + lengths[subset ^ part][machine]);
      }
    }
    Row& row = lengths[subset] = forks;
    for (const MachineId fork : graph.GetMembers()) {
      if (row[fork] < forks[fork] || forks[fork] == MachineGraph::kMaxDistance) continue;
      std::ranges::transform(row, std::span(graph.GetDistances(fork), size), row.begin(),
                             [length = forks[fork]](std::uint8_t least, std::uint8_t distance) {
                               return std::min<std::uint8_t>(least, length + distance);
                             });
    }
  }
  return lengths.back()[source];
}

double ComputeMeanExactLength(const ClusterConfig& config, const PlacementRows& rows,
                              const std::vector<LayerDemand>& demands) {
  const MachineSet members = MachineSet::MakeFull(config.GetMachineCount());
  const MachineGraph graph(config.topology, members);
  const Placement placement(rows, config.GetMachineCount(), config.expert_count,
                            config.layer_count);
  Random random(0, RandomStream::kBoundSample);
  double sum = 0;
  for (int sample = 0; sample < kExactTreeCount; ++sample) {
    const int layer = sample % config.layer_count;
    const LayerDemand& demand = demands[layer];
    const std::size_t index = random.DrawIndex(demand.sources.size());
    std::vector<ExpertId> experts(demand.GetToken(index).begin(), demand.GetToken(index).end());
    std::erase(experts, kNoExpert);
    sum += ComputeExactTreeLength(graph, placement.ListLiveHosts(layer, members),
                                  demand.sources[index], experts);
  }
  return sum / kExactTreeCount;
}

// EPLB's global policy: each further slot goes to the expert with the most load per replica, and
// the replicas, heaviest first, go to the least loaded machine that has room. With one slot a
// machine, they stay in the order of their creation.
std::vector<ExpertId> PlaceLikeEplb(const std::vector<double>& loads, int slot_count,
                                    int machine_count) {
  std::vector<ExpertId> replicas(loads.size());
  std::iota(replicas.begin(), replicas.end(), 0);
  std::vector<double> counts(loads.size(), 1);
  const auto get_load = [&](ExpertId expert) { return loads[expert] / counts[expert]; };
  while (std::ssize(replicas) < slot_count) {
    replicas.push_back(std::ranges::max(std::span(replicas).first(loads.size()), {}, get_load));
    ++counts[replicas.back()];
  }
  const std::size_t slots_per_machine = slot_count / machine_count;
  if (slots_per_machine == 1) return replicas;
  std::ranges::stable_sort(replicas, std::greater(), get_load);
  std::vector<std::pair<double, std::vector<ExpertId>>> machines(machine_count);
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
  CLI::App command("Runs the rebalancer without processes");
  WorkloadSpec spec;
  std::string trace_path;
  int expert_count = 256;
  int layer_count = 1;
  int step_count = 6;
  int slot_count = 512;
  bool computes_exact_trees = false;
  std::string output_prefix = "rebalanced";
  command.add_option("--workload", spec.name);
  command.add_option("--seed", spec.seed);
  command.add_option("--shift-period", spec.shift_period);
  command.add_option("--trace", trace_path, "For 8x8x8, with a layer axis");
  command.add_option("--experts", expert_count);
  command.add_option("--layers", layer_count);
  command.add_option("--steps", step_count);
  command.add_option("--slots", slot_count, "A multiple of the machine count");
  command.add_flag("--exact-trees", computes_exact_trees, "Prints the least links a token");
  command.add_option("--output-prefix", output_prefix);
  CLI11_PARSE(command, argc, argv);

  ClusterConfig config = MakeWorkloadConfig(spec);
  const std::optional<Trace> trace =
      trace_path.empty() ? std::nullopt : std::optional<Trace>(trace_path);
  config.top_k = trace ? trace->GetTopK() : config.top_k;
  config.layer_count = trace ? trace->GetLayerCount().value() : layer_count;
  config.expert_count = expert_count;
  config.placement = MakeDefaultPlacement(config.topology, expert_count, 1);
  config.rebalance_slot_count = slot_count;
  const std::shared_ptr<const Workload> workload =
      trace ? std::shared_ptr<const Workload>(trace->MakeWorkload(config))
            : MakeWorkload(spec, config);

  RebalancerDriver driver(config);
  double cpu_seconds = 0;
  for (int step = 0; step < step_count; ++step) {
    const StepTokens tokens = workload->GenerateStep(step);
    const std::size_t line_count = driver.GetLog().size();
    const std::clock_t start = std::clock();
    driver.RunStep(tokens);
    cpu_seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    for (const std::string& line : std::span(driver.GetLog()).subspan(line_count))
      fmt::print("step {}, {:.2f} CPU s: {}\n", step, cpu_seconds, line);
  }
  fmt::print("{:.2f} CPU s in all\n", cpu_seconds);

  const auto pass_length = static_cast<std::uint64_t>(config.layer_count);
  const std::vector<LayerDemand> demands =
      CollectDemands(*workload, {step_count - pass_length, pass_length}, config,
                     MachineSet::MakeFull(config.GetMachineCount()));
  PlacementRows eplb_rows;
  for (const LayerDemand& demand : demands)
    eplb_rows.push_back(PlaceLikeEplb(demand.pick_rates, slot_count, config.GetMachineCount()));
  WritePlacementFile(output_prefix + ".json", driver.GetPlacement().GetRows());
  WritePlacementFile(output_prefix + "-eplb.json", eplb_rows);
  if (computes_exact_trees) {
    fmt::print("exact trees: {:.2f} links a token; with EPLB's placement {:.2f}\n",
               ComputeMeanExactLength(config, driver.GetPlacement().GetRows(), demands),
               ComputeMeanExactLength(config, eplb_rows, demands));
  }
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
