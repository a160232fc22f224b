#include "workload/static_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "base/split_mix.h"
#include "routing/link_costs.h"
#include "routing/link_prices.h"
#include "routing/price_feedback.h"
#include "workload/plan_runner.h"
#include "workload/step_tokens.h"

namespace hulmesh {
namespace {

constexpr int kIterationCount = 20;
constexpr int kSampleTokenCount = 32768;  // Per iteration.

StepTokens DrawUniformTokens(const ClusterConfig& config, SplitMix& random) {
  StepTokens tokens{.top_k = config.top_k};
  tokens.expert_ids.resize(config.GetMachineCount());
  const int batch_size = std::max(32, kSampleTokenCount / std::max(64, config.GetMachineCount()));
  for (std::vector<ExpertId>& batch : tokens.expert_ids) {
    for (int index = 0; index < batch_size * config.top_k; ++index) {
      batch.push_back(static_cast<ExpertId>(random.DrawIndex(config.expert_count)));
    }
  }
  return tokens;
}

}  // namespace

// Runs the price feedback on sampled tokens, with a gain that falls so that the noise averages out.
void TuneStaticWeights(ClusterConfig& config) {
  if (config.policy != Policy::kStaticTree || config.GetMachineCount() == 1) return;
  const NetworkView view = MakeHealthyView(config.topology);
  const LinkGraph graph(config.topology, view);
  config.static_link_prices.clear();
  StepAccounting accounting(config, EstimateSumSizes(config), GetAvailableCpuCount());
  SplitMix random(0);
  const RoutingOptions options;
  const FeedbackOptions& feedback = options.volume;
  const DemandEstimate demand;
  const MachineSet hot_machines;
  std::vector<float> prices(graph.GetLinkIdCount());
  LimitValues levels{std::vector(prices.size(), feedback.base_level), prices};
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const PlannedTraffic traffic = accounting.RunStep(iteration % config.layer_count,
                                                      DrawUniformTokens(config, random).GetSpans());
    std::vector<std::uint64_t> bytes = traffic.dispatch_bytes;
    std::ranges::transform(bytes, traffic.combine_bytes, bytes.begin(), std::plus());
    const float mean_bytes =
        static_cast<float>(std::reduce(bytes.begin(), bytes.end())) / graph.GetTotalCapacity();
    LimitValues errors{std::vector<float>(bytes.size()), std::vector<float>(bytes.size())};
    for (LinkId link = 0; link < bytes.size(); ++link) {
      if (!graph.IsUsable(link)) continue;
      errors.total[link] = static_cast<float>(bytes[link]) / mean_bytes - 1 -
                           (levels.total[link] - feedback.base_level) / options.max_level_slope;
    }
    UpdateLevels({graph, options, feedback, demand, hot_machines}, std::move(errors),
                 feedback.cold_round_gain / (1 + static_cast<float>(iteration) / 2), 1, levels);
    std::ranges::transform(levels.total, prices.begin(), ConvertLevelToPrice);
    config.static_link_prices = EncodeEdgePrices(config, graph, prices, prices);
    accounting.SetView(view);  // The sources read the prices when their view changes.
  }
}

}  // namespace hulmesh
