#include "workload/torus_bound.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "workload/cut_bound.h"
#include "workload/random.h"
#include "workload/tree_size_bound.h"

namespace hulmesh {
namespace {

// A tree costs about 0.1 ms, so the full sample is drawn only if volume may be the limit.
constexpr std::size_t kPilotSampleCount = 192;
constexpr std::size_t kFullSampleCount = 2048;
constexpr double kPilotMargin = 1.3;
constexpr std::size_t kSamplesPerTask = 64;

// Returns a value that is below the population's mean except with a probability of about 1e-4. The
// first margin covers the observed variance, the second small values too rare to be in the sample.
double ComputeLowerConfidenceLimit(const std::vector<double>& samples) {
  const auto count = static_cast<double>(samples.size());
  const double mean = std::accumulate(samples.begin(), samples.end(), 0.0) / count;
  double square_sum = 0;
  for (const double sample : samples) square_sum += (sample - mean) * (sample - mean);
  return std::max(0.0, mean - (4 * std::sqrt(square_sum) + 10 * mean) / count);
}

// The busiest link has at least the mean load, and each token needs the links of a Steiner tree.
TorusBound ComputeVolumeBound(const BoundProblem& problem, std::size_t sample_count) {
  std::vector<std::size_t> first_indexes = {0};  // Per machine, among the tokens of all members.
  for (int machine = 0; machine < problem.tokens.GetMachineCount(); ++machine) {
    const bool is_member = problem.view.members.Contains(machine);
    first_indexes.push_back(first_indexes.back() +
                            (is_member ? problem.tokens.GetTokenCount(machine) : 0));
  }
  const std::size_t token_count = first_indexes.back();
  const bool is_sampled = token_count > sample_count;
  std::vector<double> tree_sizes(std::min(token_count, sample_count));
  RunInParallel((tree_sizes.size() + kSamplesPerTask - 1) / kSamplesPerTask, [&](std::size_t task) {
    TreeSizeBound tree_size_bound(problem);
    Random random(task, RandomStream::kBoundSample);
    const std::size_t end = std::min(tree_sizes.size(), (task + 1) * kSamplesPerTask);
    for (std::size_t sample = task * kSamplesPerTask; sample < end; ++sample) {
      const std::size_t index = is_sampled ? random.DrawIndex(token_count) : sample;
      const auto source = static_cast<MachineId>(std::ranges::upper_bound(first_indexes, index) -
                                                 first_indexes.begin() - 1);
      tree_sizes[sample] = tree_size_bound.CountDisjointCuts(
          source, problem.tokens.GetToken(source, index - first_indexes[source]));
    }
  });
  const double link_count =
      is_sampled ? ComputeLowerConfidenceLimit(tree_sizes) * static_cast<double>(token_count)
                 : std::accumulate(tree_sizes.begin(), tree_sizes.end(), 0.0);
  const std::vector<float>& capacities = problem.view.link_capacities;
  const double ratio = link_count / std::accumulate(capacities.begin(), capacities.end(), 0.0) *
                       std::max(problem.dispatch_ratio_per_token, problem.combine_ratio_per_token);
  return {.ratio = ratio, .limit = BoundLimit::kVolume, .is_sampled = is_sampled};
}

}  // namespace

TorusBound ComputeTorusBound(const ClusterConfig& config, const Placement& placement,
                             const NetworkView& view, const StepTokens& tokens,
                             const SwitchLoads& switch_loads) {
  const BoundProblem problem{
      .topology = config.topology,
      .view = view,
      .tokens = tokens,
      .live_hosts = placement.ListLiveHosts(tokens.layer, view.members),
      .dispatch_ratio_per_token =
          static_cast<double>(config.GetDispatchRowBytes()) / switch_loads.dispatch,
      .combine_ratio_per_token =
          static_cast<double>(config.GetResultRowBytes()) / switch_loads.combine};
  const TorusBound cut_bound = ComputeCutBound(problem);
  TorusBound volume_bound = ComputeVolumeBound(problem, kPilotSampleCount);
  if (volume_bound.is_sampled && kPilotMargin * volume_bound.ratio > cut_bound.ratio) {
    volume_bound = ComputeVolumeBound(problem, kFullSampleCount);
  }
  TorusBound bound = volume_bound.ratio > cut_bound.ratio ? volume_bound : cut_bound;
  bound.volume_ratio = volume_bound.ratio;
  return bound;
}

std::string_view FormatBoundLimit(BoundLimit limit) {
  constexpr std::array<std::string_view, 3> kNames{"port", "cut", "volume"};
  return kNames[static_cast<std::size_t>(limit)];
}

}  // namespace hulmesh
