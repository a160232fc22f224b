#include "tools/workload/torus_bound.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "routing/link_loads.h"
#include "tools/workload/cut_bound.h"
#include "tools/workload/random.h"
#include "tools/workload/tree_size_bound.h"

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

// The busiest link has at least the mean load. Each token needs the links of a Steiner tree, and
// one more for each backup.
TorusBound ComputeVolumeBound(const BoundProblem& problem, std::size_t sample_count) {
  std::vector<std::pair<MachineId, std::span<const ExpertId>>> tokens;
  for (const MachineId machine : problem.view.members.ToVector()) {
    for (std::size_t index = 0; index < problem.tokens.GetTokenCount(machine); ++index) {
      const auto token = problem.tokens.GetToken(machine, index);
      if (!IsPaddingToken(token)) tokens.emplace_back(machine, token);
    }
  }
  const std::size_t token_count = tokens.size();
  const bool is_sampled = token_count > sample_count;
  std::vector<double> tree_sizes(std::min(token_count, sample_count));
  RunInParallel((tree_sizes.size() + kSamplesPerTask - 1) / kSamplesPerTask, [&](std::size_t task) {
    TreeSizeBound tree_size_bound(problem);
    Random random(task, RandomStream::kBoundSample);
    const std::size_t end = std::min(tree_sizes.size(), (task + 1) * kSamplesPerTask);
    for (std::size_t sample = task * kSamplesPerTask; sample < end; ++sample) {
      const auto [source, token] = tokens[is_sampled ? random.DrawIndex(token_count) : sample];
      tree_sizes[sample] = tree_size_bound.CountDisjointCuts(source, token);
    }
  });
  const double link_count =
      is_sampled ? ComputeLowerConfidenceLimit(tree_sizes) * static_cast<double>(token_count)
                 : std::accumulate(tree_sizes.begin(), tree_sizes.end(), 0.0);
  const std::vector<float>& capacities = problem.view.link_capacities;
  const double backup_link_count = static_cast<double>(token_count) * problem.backup_count;
  const double ratio =
      std::max(link_count * problem.dispatch_ratio_per_token,
               (link_count + backup_link_count) * problem.combine_ratio_per_token) /
      std::accumulate(capacities.begin(), capacities.end(), 0.0);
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
      .dispatch_ratio_per_token = EstimateDispatchRowBytes(config) / switch_loads.dispatch,
      .combine_ratio_per_token = EstimateSumBytes(config, 1) / switch_loads.combine,
      .backup_count = std::min(config.copy_count, view.members.GetCount()) - 1};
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
