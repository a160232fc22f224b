// Tunes fields of RoutingOptions with an evolution strategy. Each generation draws mirrored pairs
// of candidates, scores them on a new seed, and moves towards the better ones:
//
//   ninja -C build routing_tuner
//   build/bin/routing_tuner many_hot:1 reference:2:4x8x16 --tune cold_round_gain 0.4

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/parallel.h"
#include "routing/step_accounting.h"
#include "routing_option_names.h"
#include "topology/topology_builders.h"
#include "workload/ideal_switch.h"
#include "workload/plan_runner.h"
#include "workload/workload.h"

namespace hulmesh {
namespace {

struct TunerSettings {
  std::vector<std::string> cases;  // WORKLOAD:STEPS or WORKLOAD:STEPS:TOPOLOGY
  std::vector<std::pair<std::string, float>> deviations;
  int first_seed = 1000;  // Far from the seeds on which results are reported.
  int generation_count = 10;
  int pair_count = 6;
  RoutingOptions options;
};

struct TuningCase {
  std::string workload;
  ClusterConfig config;
  std::vector<StepTokens> steps;
  std::vector<SwitchLoads> switch_loads;
};

TuningCase MakeCase(const std::string& text, std::uint64_t seed) {
  const std::vector<std::string> parts = CLI::detail::split(text, ':');
  const WorkloadSpec spec{parts.at(0), std::nullopt, seed};
  TuningCase result{parts[0], MakeWorkloadConfig(spec)};
  ClusterConfig& config = result.config;
  if (parts.size() > 2) config.topology = MakeTopology(parts[2]);
  config.layer_count = 1;
  config.placement = MakeWorkloadPlacement(spec, config);
  const std::unique_ptr<Workload> workload = MakeWorkload(spec, config);
  for (int step = 0; step < std::stoi(parts.at(1)); ++step) {
    result.steps.push_back(workload->GenerateStep(step));
    result.switch_loads.push_back(ComputeSwitchLoads(
        config, config.MakePlacement(), MakeHealthyView(config.topology), result.steps.back()));
  }
  return result;
}

// Lower is better: the logarithms of step time, volume and load ratio, and a penalty for each
// figure that comes close to its target.
double ScoreStep(const TuningCase& tuning_case, std::size_t step, const PlannedTraffic& traffic) {
  constexpr double kPenalty = 4;
  const SwitchLoads& switch_loads = tuning_case.switch_loads[step];
  std::vector<std::uint64_t> bytes = traffic.dispatch_bytes;
  std::ranges::transform(bytes, traffic.combine_bytes, bytes.begin(), std::plus());
  const auto busiest = static_cast<double>(std::ranges::max(bytes));
  const double mean = std::reduce(bytes.begin(), bytes.end(), 0.0) / std::ssize(bytes);
  const double load_ratio =
      std::max(std::ranges::max(traffic.dispatch_bytes) / switch_loads.dispatch,
               std::ranges::max(traffic.combine_bytes) / switch_loads.combine);
  const double score =
      std::log(busiest / switch_loads.overlapped) + 0.3 * std::log(mean / switch_loads.overlapped);
  const std::string& name = tuning_case.workload;
  if (name == "uniform" || name == "balanced") {
    return score + (step >= 2 ? kPenalty * std::max(0.0, busiest / mean - 1.07) : 0);
  }
  const bool is_strict = name == "reference" || name == "layer_cycle" || name == "incast";
  const double threshold = is_strict ? 1.05 : name == "hot_ring" ? 1.23 : 1.12;
  return score + 0.5 * std::log(load_ratio) + kPenalty * std::max(0.0, load_ratio - threshold);
}

double ScoreCase(const TuningCase& tuning_case, const RoutingOptions& options) {
  const ClusterConfig& config = tuning_case.config;
  StepAccounting accounting(config, EstimateSumSizes(config), 1, options);
  double score = 0;
  for (std::size_t step = 0; step < tuning_case.steps.size(); ++step) {
    score +=
        ScoreStep(tuning_case, step, accounting.RunStep(0, tuning_case.steps[step].GetSpans()));
  }
  return score / static_cast<double>(tuning_case.steps.size());
}

void RunGeneration(TunerSettings& settings, std::uint64_t seed) {
  std::vector<TuningCase> cases(settings.cases.size());
  RunInParallel(cases.size(),
                [&](std::size_t index) { cases[index] = MakeCase(settings.cases[index], seed); });
  std::mt19937 random(seed);
  std::vector<RoutingOptions> candidates(std::size_t{2} * settings.pair_count, settings.options);
  for (std::size_t index = 0; index < candidates.size(); index += 2) {
    for (const auto& [name, deviation] : settings.deviations) {
      const float change = std::normal_distribution<float>(0, deviation)(random);
      FindOption(candidates[index], name) *= std::exp(change);
      FindOption(candidates[index + 1], name) *= std::exp(-change);
    }
  }
  std::vector<double> case_scores(candidates.size() * cases.size());
  RunInParallel(case_scores.size(), [&](std::size_t index) {
    case_scores[index] = ScoreCase(cases[index % cases.size()], candidates[index / cases.size()]);
  });
  std::vector<std::pair<double, std::size_t>> ranking;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const auto scores = std::span(case_scores).subspan(index * cases.size(), cases.size());
    ranking.emplace_back(std::reduce(scores.begin(), scores.end()), index);
  }
  std::ranges::sort(ranking);
  fmt::print("best {:.3f} median {:.3f}:", ranking.front().first,
             ranking[ranking.size() / 2].first);
  for (const auto& [name, deviation] : settings.deviations) {
    double logarithm_sum = 0;
    double weight_sum = 0;
    for (int rank = 0; rank < settings.pair_count; ++rank) {
      const double weight = std::log((settings.pair_count + 0.5) / (rank + 1));
      logarithm_sum += weight * std::log(FindOption(candidates[ranking[rank].second], name));
      weight_sum += weight;
    }
    float& value = FindOption(settings.options, name);
    value = static_cast<float>(std::exp(logarithm_sum / weight_sum));
    fmt::print(" --set {} {:.3g}", name, value);
  }
  fmt::print("\n");
  std::fflush(stdout);
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) try {
  hulmesh::TunerSettings settings;
  std::vector<std::pair<std::string, float>> overrides;
  CLI::App app("Tunes the routing options on named workloads");
  app.add_option("cases", settings.cases, "WORKLOAD:STEPS[:TOPOLOGY]")->required();
  app.add_option("--tune", settings.deviations, "A positive field and the deviation of its log");
  app.add_option("--set", overrides, "A field of RoutingOptions and its first value");
  app.add_option("--first-seed", settings.first_seed);
  app.add_option("--generations", settings.generation_count);
  app.add_option("--pairs", settings.pair_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const auto& [name, value] : overrides) hulmesh::FindOption(settings.options, name) = value;
  for (int generation = 0; generation < settings.generation_count; ++generation) {
    hulmesh::RunGeneration(settings, settings.first_seed + generation);
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
