// Runs named workloads through the production planner with any RoutingOptions, over several seeds,
// and prints one row per workload. The figures in docs/routing.md and journal/ come from it:
//
//   ninja -C build routing_study
//   build/bin/routing_study reference many_hot --seeds 10 --set feed_forward_gain 0

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "routing/link_graph.h"
#include "routing/step_accounting.h"
#include "routing_option_names.h"
#include "topology/topology_builders.h"
#include "workload/detour_model.h"
#include "workload/plan_runner.h"
#include "workload/static_weights.h"
#include "workload/step_metrics.h"
#include "workload/workload.h"

namespace hulmesh {
namespace {

struct StudySettings {
  std::string topology;
  std::string policy = "adaptive";
  std::optional<int> token_count;
  std::optional<int> layer_count;
  int first_seed = 1;
  int seed_count = 2;
  int step_count = 5;
  int thread_count = 1;
  int steiner_sample_count = 0;
  float slow_link_fraction = 0;
  bool is_undetected = false;
  bool is_one_way = false;
  bool is_inbound = false;
  bool has_equal_weights = false;
  bool print_steps = false;
  RoutingOptions options;
};

struct StepResult {
  StepMetrics metrics;
  PlannedTraffic traffic;
  double other_link_ratio = 0;  // The busiest link that leaves no busy host, over the switch.
  double exact_tree_size = 0;
};

// Returns the link count of the smallest tree from `source` to any host of each of `experts`
// (Dreyfus-Wagner).
int ComputeExactTreeSize(const LinkGraph& graph, const Placement& placement, int layer,
                         MachineId source, std::span<const ExpertId> experts) {
  constexpr int kUnreached = 1 << 20;
  std::vector<std::vector<int>> sizes(1U << experts.size(),
                                      std::vector<int>(graph.GetMachineCount(), kUnreached));
  for (std::size_t slot = 0; slot < experts.size(); ++slot) {
    for (const MachineId host : placement.GetHosts(layer, experts[slot]))
      sizes[1U << slot][host] = 0;
  }
  for (unsigned subset = 1; subset < sizes.size(); ++subset) {
    std::vector<int>& row = sizes[subset];
    for (unsigned part = (subset - 1) & subset; part > subset / 2; part = (part - 1) & subset) {
      for (std::size_t machine = 0; machine < row.size(); ++machine) {
        row[machine] = std::min(row[machine], sizes[part][machine] + sizes[subset ^ part][machine]);
      }
    }
    for (std::vector<int> previous; previous != row;) {
      previous = row;
      for (int link = 0; link < graph.GetLinkIdCount(); ++link) {
        row[GetSender(link)] = std::min(row[GetSender(link)], row[graph.GetReceiver(link)] + 1);
      }
    }
  }
  return sizes.back()[source];
}

double SampleExactTreeSize(const LinkGraph& graph, const Placement& placement,
                           const StepTokens& tokens, int sample_count) {
  double sum = 0;
  for (int sample = 0; sample < sample_count; ++sample) {
    const auto source = static_cast<MachineId>(sample % tokens.GetMachineCount());
    const std::size_t index = sample / tokens.GetMachineCount();
    Require(index < tokens.GetTokenCount(source), "machine {} has too few tokens to sample",
            source);
    sum += ComputeExactTreeSize(graph, placement, tokens.layer, source,
                                tokens.GetToken(source, index));
  }
  return sum / std::max(sample_count, 1);
}

// Returns the copies that each machine receives if replicas share them equally.
std::vector<double> CountCopies(const Placement& placement, const StepTokens& tokens) {
  std::vector<double> copy_counts(tokens.GetMachineCount());
  for (const std::vector<ExpertId>& batch : tokens.expert_ids) {
    for (const ExpertId expert : batch) {
      const std::span<const MachineId> hosts = placement.GetHosts(tokens.layer, expert);
      for (const MachineId host : hosts)
        copy_counts[host] += 1.0 / static_cast<double>(hosts.size());
    }
  }
  return copy_counts;
}

LinkId FindBusiestPort(const Placement& placement, const StepTokens& tokens) {
  const std::vector<double> copy_counts = CountCopies(placement, tokens);
  return MakeLinkId(std::ranges::max_element(copy_counts) - copy_counts.begin(), 2);
}

// Returns the bytes of the busiest link whose sender's own results fill less than half of the
// busiest such port.
double FindOtherLinkBytes(const Placement& placement, const StepTokens& tokens,
                          const PlannedTraffic& traffic) {
  const std::vector<double> copy_counts = CountCopies(placement, tokens);
  const double threshold = std::ranges::max(copy_counts) / 2;
  std::uint64_t bytes = 0;
  for (LinkId link = 0; link < traffic.dispatch_bytes.size(); ++link) {
    if (copy_counts[GetSender(link)] >= threshold) continue;
    bytes = std::max(bytes, traffic.dispatch_bytes[link] + traffic.combine_bytes[link]);
  }
  return static_cast<double>(bytes);
}

std::vector<StepResult> RunWorkload(const StudySettings& settings, const WorkloadSpec& spec) {
  ClusterConfig config = MakeWorkloadConfig(spec);
  config.policy = ParsePolicy(settings.policy);
  if (!settings.topology.empty()) config.topology = MakeTopology(settings.topology);
  config.layer_count = settings.layer_count.value_or(config.layer_count);
  config.placement = MakeWorkloadPlacement(spec, config);
  if (!settings.has_equal_weights) TuneStaticWeights(config);
  const Placement placement = config.MakePlacement();
  const std::unique_ptr<Workload> workload = MakeWorkload(spec, config);
  StepAccounting accounting(config, EstimateSumSizes(config), settings.thread_count,
                            settings.options);
  NetworkView view = MakeHealthyView(config.topology);
  std::vector<StepResult> results;
  for (int step = 0; step < settings.step_count; ++step) {
    if (settings.slow_link_fraction > 0 && step == settings.step_count / 3) {
      const LinkId link = FindBusiestPort(placement, workload->GenerateStep(step));
      if (!settings.is_inbound) view.link_capacities[link] = settings.slow_link_fraction;
      if (!settings.is_one_way) {
        view.link_capacities[config.topology.GetReverseLink(link)] = settings.slow_link_fraction;
      }
      accounting.SetView(view, settings.is_undetected);
    } else if (settings.slow_link_fraction > 0 && step == 2 * settings.step_count / 3 &&
               !settings.is_undetected) {
      view = MakeHealthyView(config.topology);
      accounting.SetView(view);
    }
    const StepTokens tokens = workload->GenerateStep(step);
    StepResult& result = results.emplace_back();
    PlannedTraffic& traffic = result.traffic = accounting.RunStep(tokens.layer, tokens.GetSpans());
    ModelDetours(config, view, traffic);
    result.metrics = ComputeStepMetrics(
        config, placement, view, tokens,
        {traffic.dispatch_bytes, traffic.combine_bytes, traffic.tree_link_count});
    result.other_link_ratio =
        FindOtherLinkBytes(placement, tokens, traffic) / result.metrics.switch_loads.overlapped;
    result.exact_tree_size = SampleExactTreeSize(LinkGraph(config.topology, view), placement,
                                                 tokens, settings.steiner_sample_count);
    result.traffic.dispatch_bytes = result.traffic.combine_bytes = std::vector<std::uint64_t>();
  }
  return results;
}

void PrintRow(const std::string& label, std::span<const StepResult> results) {
  // Formats the mean of `get_value` over the steps, and optionally its maximum.
  const auto format_column = [&](int precision, bool with_maximum, auto get_value) {
    std::vector<double> values;
    for (const StepResult& result : results) {
      values.push_back(static_cast<double>(get_value(result.metrics, result.traffic, result)));
    }
    const double mean =
        std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    fmt::print(" {:5.{}f}", mean, precision);
    if (with_maximum) fmt::print("/{:.{}f}", std::ranges::max(values), precision);
  };
  fmt::print("{:18}", label);
  format_column(3, true, [](auto& metrics, auto&, auto&) { return metrics.load_ratio; });
  format_column(3, true, [](auto& metrics, auto&, auto&) {
    return metrics.load_ratio / metrics.bound.ratio;
  });
  format_column(3, true, [](auto& metrics, auto&, auto&) { return metrics.overlapped_ratio; });
  format_column(3, false, [](auto& metrics, auto&, auto&) { return metrics.dispatch_ratio; });
  format_column(3, false, [](auto&, auto&, auto& result) { return result.other_link_ratio; });
  format_column(3, true, [](auto& metrics, auto&, auto&) {
    return metrics.busiest_link_load / metrics.mean_link_bytes;
  });
  format_column(2, false, [](auto& metrics, auto&, auto&) { return metrics.links_per_token; });
  format_column(2, false, [](auto&, auto&, auto& result) { return result.exact_tree_size; });
  format_column(1, false, [](auto&, auto& traffic, auto&) {
    return 1.0 * traffic.tree_depth_sum / traffic.token_count;
  });
  format_column(0, false, [](auto&, auto& traffic, auto&) { return traffic.max_tree_depth; });
  format_column(1, false, [](auto&, auto& traffic, auto&) { return traffic.round_count; });
  format_column(2, false, [](auto&, auto& traffic, auto&) {
    return 1e6 * traffic.planner_seconds / traffic.token_count;
  });
  format_column(2, false,
                [](auto&, auto& traffic, auto&) { return 1e3 * traffic.controller_seconds; });
  fmt::print("\n");
}

void RunStudy(const StudySettings& settings, const std::vector<std::string>& workloads) {
  const std::size_t seed_count = settings.seed_count;
  std::vector<std::vector<StepResult>> runs(workloads.size() * seed_count);
  RunInParallel(runs.size(), [&](std::size_t index) {
    runs[index] = RunWorkload(settings, {workloads[index / seed_count], settings.token_count,
                                         settings.first_seed + index % seed_count});
  });
  fmt::print(
      "{:18} {:>11} {:>11} {:>11} dispt other {:>11} links exact depth  max rounds us/token "
      "root_ms\n",
      "mean/max", "load_ratio", "load/bound", "overlapped", "busy/mean");
  for (std::size_t workload = 0; workload < workloads.size(); ++workload) {
    const auto seeds = std::span(runs).subspan(workload * seed_count, seed_count);
    std::vector<StepResult> all_results;
    for (int step = 0; step < settings.step_count; ++step) {
      for (const std::vector<StepResult>& run : seeds) all_results.push_back(run[step]);
      if (settings.print_steps) {
        PrintRow(fmt::format("  step {}", step), std::span(all_results).last(seed_count));
      }
    }
    PrintRow(workloads[workload], all_results);
  }
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) try {
  hulmesh::StudySettings settings;
  std::vector<std::string> workloads;
  std::vector<std::pair<std::string, float>> overrides;
  CLI::App app("Measures the routing policies on named workloads");
  app.add_option("workloads", workloads)->required();
  app.add_option("--topology", settings.topology, "Replaces the workload's torus");
  app.add_option("--policy", settings.policy);
  app.add_option("--tokens", settings.token_count);
  app.add_option("--layers", settings.layer_count);
  app.add_option("--first-seed", settings.first_seed);
  app.add_option("--seeds", settings.seed_count)->check(CLI::PositiveNumber);
  app.add_option("--steps", settings.step_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", settings.thread_count, "Threads for each workload and seed");
  app.add_option("--steiner-samples", settings.steiner_sample_count, "Exact trees per step");
  app.add_option("--slow-link", settings.slow_link_fraction,
                 "Capacity of a link of the busiest host in the second third of the steps");
  app.add_flag("--one-way", settings.is_one_way, "Slows only the link that leaves the host");
  app.add_flag("--inbound", settings.is_inbound, "Slows only the link that enters the host")
      ->excludes("--one-way");
  app.add_flag("--undetected", settings.is_undetected,
               "The slow link stays slow, and only its queue shows it");
  app.add_flag("--equal-weights", settings.has_equal_weights, "Does not tune static_tree");
  app.add_flag("--print-steps", settings.print_steps);
  app.add_option("--set", overrides, "A field of RoutingOptions and its value");
  CLI11_PARSE(app, argc, argv);
  for (const auto& [name, value] : overrides) hulmesh::FindOption(settings.options, name) = value;
  hulmesh::RunStudy(settings, workloads);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
