// Runs scenarios through the production routers with any RoutingOptions, and prints one row per
// scenario and a summary. The figures in the journal come from it:
//
//   ninja -C build routing_study
//   build/bin/routing_study reference many_hot --seeds 10 --set link_noise 0.03
//   build/bin/routing_study random --seeds 32 --optimize
//
// A scenario is a named workload, or a directory with trace.npy, placement.json and scenario.json,
// which has "torus" and may have "experts" and "achievable", a load ratio for each step.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/parallel.h"
#include "control/rebalancer/testing/rebalancer_driver.h"
#include "io/files.h"
#include "routing/link_graph.h"
#include "tools/workload/detour_model.h"
#include "tools/workload/plan_runner.h"
#include "tools/workload/random.h"
#include "tools/workload/static_weights.h"
#include "tools/workload/trace.h"
#include "topology/placement_file.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

const std::map<std::string, float RoutingOptions::*> kOptionFields{
    {"link_noise", &RoutingOptions::link_noise},
    {"lookahead_weight", &RoutingOptions::lookahead_weight},
    {"candidate_count", &RoutingOptions::candidate_count},
    {"turn_cost", &RoutingOptions::turn_cost},
    {"phase_rms", &RoutingOptions::phase_rms},
    {"overlap_rms", &RoutingOptions::overlap_rms},
    {"prior_exponent", &RoutingOptions::prior_exponent},
    {"elasticity", &RoutingOptions::elasticity},
    {"averaged_token_count", &RoutingOptions::averaged_token_count},
    {"sample_size", &RoutingOptions::sample_size},
    {"solver_gain", &RoutingOptions::solver_gain},
    {"known_batch_count", &RoutingOptions::known_batch_count},
    {"min_wave_milliseconds", &RoutingOptions::min_price_update_milliseconds},
    {"wave_spacing", &RoutingOptions::price_update_spacing},
    {"paced_share", &RoutingOptions::paced_share},
};

struct Settings {
  std::string topology;
  std::string policy = "adaptive";
  std::string link_rate = "50Mbit";
  std::optional<int> token_count;
  int first_seed = 1;
  int seed_count = 1;
  int job_count = 1;
  std::optional<int> odd_source_count;
  std::optional<std::size_t> step_count;  // By default 4, or the whole trace.
  double hop_milliseconds = 1.5;
  double skew_milliseconds = 0;
  // From step 1: "random", or "both", "outbound", "inbound" or "undetected" for a slow link at the
  // busiest host.
  std::string fault;
  double slow_fraction = 0.1;
  int steiner_sample_count = 0;
  int rebalance_slot_count = 0;
  bool compresses_rows = false;
  bool optimizes = false;
  bool is_quiet = false;
  RoutingOptions options;
};

struct StepResult {
  double load_ratio = 0;
  double overlapped_ratio = 0;
  double peak_over_mean = 0;
  double achievable_ratio = kUndefined;
  double busiest_link_seconds = 0;
  double exact_tree_size = 0;
  PlannedTraffic traffic;

  [[nodiscard]] double GetSeconds() const {
    return std::max(busiest_link_seconds, traffic.send_seconds);
  }
  [[nodiscard]] double GetExcess() const {
    return load_ratio / std::fmax(kPromisedLoadRatio, 1.1 * achievable_ratio);
  }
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

// Requires equal batches without padding.
double SampleExactTreeSize(const LinkGraph& graph, const Placement& placement,
                           const StepTokens& tokens, int sample_count) {
  double sum = 0;
  for (int sample = 0; sample < sample_count; ++sample) {
    const auto source = static_cast<MachineId>(sample % tokens.GetMachineCount());
    const std::size_t index = sample / tokens.GetMachineCount() % tokens.GetTokenCount(source);
    sum += ComputeExactTreeSize(graph, placement, tokens.layer, source,
                                tokens.GetToken(source, index));
  }
  return sum / std::max(sample_count, 1);
}

Fault DrawFault(const Settings& settings, const ClusterConfig& config, const Placement& placement,
                const StepTokens& tokens, std::uint64_t seed) {
  std::vector<double> copy_counts(tokens.GetMachineCount());
  for (const std::vector<ExpertId>& batch : tokens.expert_ids) {
    for (const ExpertId expert : batch) {
      if (expert == kNoExpert) continue;
      const std::span<const MachineId> hosts = placement.GetHosts(tokens.layer, expert);
      for (const MachineId host : hosts)
        copy_counts[host] += 1.0 / static_cast<double>(hosts.size());
    }
  }
  Fault fault{.kind = FaultKind::kSlowLink,
              .machine = static_cast<MachineId>(std::ranges::max_element(copy_counts) -
                                                copy_counts.begin()),
              .port = 2,
              .fraction = settings.slow_fraction,
              .is_one_way = settings.fault == "outbound" || settings.fault == "inbound"};
  if (settings.fault == "inbound") {
    const Endpoint far_end = config.topology.GetEndpoint(MakeLinkId(fault.machine, fault.port));
    fault.machine = far_end.machine;
    fault.port = far_end.port;
  } else if (settings.fault == "random") {  // Half of these are at the busiest host.
    Random random(seed, RandomStream::kScenario, {1});
    fault.kind = std::array{FaultKind::kSlowLink, FaultKind::kCutLink,
                            FaultKind::kKill}[random.DrawIndex(3)];
    fault.port = random.DrawIndex(kPortCount);
    fault.fraction = std::array{0.1, 0.1, 0.25, 0.5}[random.DrawIndex(4)];
    if (random.DrawIndex(2) == 0) fault.machine = random.DrawIndex(config.GetMachineCount());
  }
  return fault;
}

std::vector<StepResult> RunScenario(const Settings& settings, const std::string& name,
                                    std::uint64_t seed) {
  ClusterConfig config;
  std::unique_ptr<Workload> workload;
  std::vector<double> achievable_ratios;
  std::size_t step_count = settings.step_count.value_or(4);
  if (std::filesystem::is_directory(name)) {
    const auto scenario = nlohmann::json::parse(ReadWholeFile(name + "/scenario.json"));
    const Trace trace(name + "/trace.npy");
    config = {.topology = MakeTopology(scenario.at("torus").get<std::string>()),
              .expert_count = scenario.value("experts", config.expert_count),
              .top_k = trace.GetTopK(),
              .layer_count = trace.GetLayerCount().value_or(1),
              .dispatch_dtype = DispatchDtype::kFp8};
    config.placement =
        LoadPlacementFileFor(name + "/placement.json", config.topology, config.layer_count);
    workload = trace.MakeWorkload(config);
    step_count = settings.step_count.value_or(trace.GetStepCount());
    if (settings.fault.empty()) achievable_ratios = scenario.value("achievable", achievable_ratios);
  } else {
    const WorkloadSpec spec{name, settings.token_count, seed};
    config = MakeWorkloadConfig(spec);
    if (!settings.topology.empty()) config.topology = MakeTopology(settings.topology);
    config.layer_count = 1;
    config.placement = MakeWorkloadPlacement(spec, config);
    workload = MakeWorkload(spec, config);
  }
  config.compresses_rows = settings.compresses_rows;
  config.policy = ParsePolicy(settings.policy);
  config.link_bytes_per_second = ParseLinkRate(settings.link_rate);
  TuneStaticWeights(config);
  config.rebalance_slot_count = settings.rebalance_slot_count;
  RebalancerDriver rebalancer(config);
  Placement placement = config.MakePlacement();
  const auto convert_milliseconds = [](double count) {
    return Duration(static_cast<std::int64_t>(1e6 * count));
  };
  StepAccounting accounting(config, {.hop_latency = convert_milliseconds(settings.hop_milliseconds),
                                     .start_skew = convert_milliseconds(settings.skew_milliseconds),
                                     .job_count = settings.job_count,
                                     .routing = settings.options});
  FaultState faults(config.topology);
  std::vector<StepResult> results(step_count);
  for (std::size_t step = 0; step < step_count; ++step) {
    StepTokens tokens = workload->GenerateStep(step);
    if (step == 1 && !settings.fault.empty()) {
      faults.ApplyFault(
          DrawFault(settings, config, placement, tokens, seed + std::hash<std::string>()(name)));
      accounting.SetView(faults.ComputeView(), settings.fault == "undetected");
    }
    const NetworkView view = faults.ComputeView();
    RemoveTokensOfDeadMachines(view.members, tokens);
    if (settings.odd_source_count && step % 2 == 1)
      RemoveTokensOfDeadMachines(MachineSet::MakeFull(*settings.odd_source_count), tokens);
    StepResult& result = results[step];
    PlannedTraffic& traffic = result.traffic = accounting.RunStep(tokens.layer, tokens.GetSpans());
    if (settings.fault != "undetected") ModelDetours(config, view, traffic);
    ClearRefusedTokens(placement, view.members, tokens);
    const StepMetrics metrics = ComputeStepMetrics(config, placement, view, tokens,
                                                   {traffic.dispatch_bytes, traffic.combine_bytes});
    result.load_ratio = metrics.load_ratio;
    result.overlapped_ratio = metrics.overlapped_ratio;
    result.peak_over_mean = metrics.busiest_link_load / metrics.mean_link_bytes;
    result.busiest_link_seconds =
        DivideOrNan(metrics.busiest_link_load, config.link_bytes_per_second);
    if (settings.optimizes && metrics.load_ratio > kPromisedLoadRatio) {
      result.achievable_ratio = ComputeAchievableRatio(config, *metrics.problem);
    } else if (step < achievable_ratios.size()) {
      result.achievable_ratio = achievable_ratios[step];
    }
    result.exact_tree_size = SampleExactTreeSize(LinkGraph(config.topology, view), placement,
                                                 tokens, settings.steiner_sample_count);
    if (config.rebalance_slot_count == 0) continue;
    // A change takes one step to load.
    if (placement.GetRows() != rebalancer.GetPlacement().GetRows()) {
      placement = rebalancer.GetPlacement();
      accounting.SetPlacement(std::make_shared<Placement>(placement));
    }
    rebalancer.RunStep(tokens);
  }
  return results;
}

template <typename Getter>
std::vector<double> Collect(std::span<const StepResult> results, Getter get_value) {
  std::vector<double> values;
  for (const StepResult& result : results)
    values.push_back(static_cast<double>(std::invoke(get_value, result)));
  return values;
}

template <typename Getter>
double ComputeMean(std::span<const StepResult> results, Getter get_value) {
  const std::vector<double> values = Collect(results, get_value);
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

std::string FormatMeans(std::span<const StepResult> results) {
  const auto get_mean = [&](auto get_value) { return ComputeMean(results, get_value); };
  const auto get_traffic_mean = [&](auto field) {
    return get_mean([&](const StepResult& result) { return result.traffic.*field; });
  };
  const double token_count = get_traffic_mean(&PlannedTraffic::token_count);
  return fmt::format(
      "load {:.3f} overlapped {:.3f} peak/mean {:.3f} links {:.2f} (exact {:.2f}) depth {:.1f} "
      "link {:.3f} s, sent {:.3f} s, price updates {:.0f} control {:.1f} MB cpu {:.2f} s",
      get_mean(&StepResult::load_ratio), get_mean(&StepResult::overlapped_ratio),
      get_mean(&StepResult::peak_over_mean),
      get_traffic_mean(&PlannedTraffic::tree_link_count) / token_count,
      get_mean(&StepResult::exact_tree_size),
      get_traffic_mean(&PlannedTraffic::tree_depth_sum) / token_count,
      get_mean(&StepResult::busiest_link_seconds), get_traffic_mean(&PlannedTraffic::send_seconds),
      get_traffic_mean(&PlannedTraffic::price_update_count),
      get_traffic_mean(&PlannedTraffic::control_bytes) / 1e6,
      get_traffic_mean(&PlannedTraffic::planner_seconds));
}

// "Top" is the mean excess of the worst quarter.
std::string FormatMisses(std::span<const StepResult> results) {
  std::vector<double> excesses = Collect(results, &StepResult::GetExcess);
  std::ranges::sort(excesses, std::greater());
  const std::size_t top_count = (excesses.size() + 3) / 4;
  return fmt::format(
      "{} of {} above the limit, worst {:.3f}, top {:.3f}",
      std::ranges::count_if(excesses, [](double excess) { return excess > 1; }), excesses.size(),
      excesses.front(),
      std::reduce(excesses.begin(), excesses.begin() + static_cast<std::ptrdiff_t>(top_count)) /
          static_cast<double>(top_count));
}

void RunStudy(const Settings& settings, const std::vector<std::string>& names) {
  std::vector<std::vector<StepResult>> runs(names.size() * settings.seed_count);
  RunInParallel(runs.size(), [&](std::size_t index) {
    runs[index] = RunScenario(settings, names[index / settings.seed_count],
                              settings.first_seed + index % settings.seed_count);
  });
  std::vector<StepResult> first_steps;
  std::vector<StepResult> later_steps;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const std::vector<StepResult>& run = runs[index];
    first_steps.push_back(run.front());
    later_steps.insert(later_steps.end(), run.begin() + 1, run.end());
    if (settings.is_quiet) continue;
    fmt::print("{} {}: {:.3f} excess {:.2f} {}\n", names[index / settings.seed_count],
               settings.first_seed + index % settings.seed_count,
               fmt::join(Collect(run, &StepResult::load_ratio), " "),
               fmt::join(Collect(run, &StepResult::GetExcess), " "), FormatMeans(run));
    fmt::print("  seconds {:.3f}\n", fmt::join(Collect(run, &StepResult::GetSeconds), " "));
    if (settings.optimizes)
      fmt::print("  achievable {:.3f}\n",
                 fmt::join(Collect(run, &StepResult::achievable_ratio), " "));
  }
  fmt::print("first steps: {}", FormatMisses(first_steps));
  if (!later_steps.empty()) fmt::print("; later: {}", FormatMisses(later_steps));
  later_steps.insert(later_steps.end(), first_steps.begin(), first_steps.end());
  fmt::print("; {}\n", FormatMeans(later_steps));
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) try {
  hulmesh::Settings settings;
  std::vector<std::string> names;
  std::vector<std::pair<std::string, std::string>> assignments;
  CLI::App app("Compares variants of the router");
  app.add_option("scenarios", names)->required();
  app.add_option("--set", assignments, "A field of RoutingOptions and its value")
      ->allow_extra_args(false);
  app.add_option("--topology", settings.topology);
  app.add_option("--policy", settings.policy);
  app.add_option("--link-rate", settings.link_rate);
  app.add_option("--tokens", settings.token_count);
  app.add_option("--first-seed", settings.first_seed);
  app.add_option("--seeds", settings.seed_count);
  app.add_option("--jobs", settings.job_count);
  app.add_option("--odd-sources", settings.odd_source_count, "Machines with tokens in odd steps");
  app.add_option("--steps", settings.step_count);
  app.add_option("--hop-ms", settings.hop_milliseconds, "Latency of a routing message on one hop");
  app.add_option("--skew-ms", settings.skew_milliseconds, "Time within which the sources start");
  app.add_option("--fault", settings.fault)
      ->check(CLI::IsMember({"random", "both", "outbound", "inbound", "undetected"}));
  app.add_option("--fraction", settings.slow_fraction);
  app.add_option("--steiner-samples", settings.steiner_sample_count);
  app.add_option("--rebalance-slots", settings.rebalance_slot_count);
  app.add_flag("--optimize", settings.optimizes, "Take the limit from the offline optimizer");
  app.add_flag("--compress", settings.compresses_rows);
  app.add_flag("--quiet", settings.is_quiet, "Print only the summary");
  CLI11_PARSE(app, argc, argv);
  for (const auto& [name, value] : assignments) {
    hulmesh::Require(hulmesh::kOptionFields.contains(name),
                     "--set {} is not a field of RoutingOptions", name);
    settings.options.*hulmesh::kOptionFields.at(name) = std::stof(value);
  }
  hulmesh::RunStudy(settings, names);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "routing_study: {}\n", error.what());
  return 1;
}
