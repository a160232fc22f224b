#include "tools/bench/interval_metrics.h"

namespace hulmesh {

std::vector<StepMetrics> ComputeIntervalMetrics(const ClusterConfig& config,
                                                const Placement& placement, const NetworkView& view,
                                                std::span<const StepTokens* const> steps,
                                                bool has_all_counters, LinkTraffic& traffic) {
  StepTokens merged = *steps.front();
  for (const StepTokens* tokens : steps.subspan(1)) {
    for (int machine = 0; machine < merged.GetMachineCount(); ++machine) {
      const std::vector<ExpertId>& batch = tokens->expert_ids[machine];
      merged.expert_ids[machine].insert(merged.expert_ids[machine].end(), batch.begin(),
                                        batch.end());
    }
  }
  StepMetrics metrics = ComputeStepMetrics(config, placement, view, merged, traffic);
  if (!has_all_counters || (steps.size() > 1 && placement.GetRows().size() > 1)) {
    metrics.dispatch_ratio = metrics.combine_ratio = metrics.load_ratio = kUndefined;
    metrics.overlapped_ratio = metrics.bound.ratio = kUndefined;
  }
  if (steps.size() == 1) return {metrics};

  for (std::uint64_t& bytes : traffic.dispatch_bytes) bytes /= steps.size();
  for (std::uint64_t& bytes : traffic.combine_bytes) bytes /= steps.size();
  metrics.busiest_link_bytes /= steps.size();
  metrics.total_link_bytes /= steps.size();
  metrics.busiest_link_load /= static_cast<double>(steps.size());
  metrics.mean_link_bytes /= static_cast<double>(steps.size());
  std::vector<StepMetrics> step_metrics;
  for (const StepTokens* tokens : steps) {
    metrics.switch_loads = ComputeSwitchLoads(config, placement, view, *tokens);
    step_metrics.push_back(metrics);
  }
  return step_metrics;
}

StepMetrics MakeUndefinedMetrics() {
  return {.switch_loads = {kUndefined, kUndefined, kUndefined},
          .dispatch_ratio = kUndefined,
          .combine_ratio = kUndefined,
          .load_ratio = kUndefined,
          .overlapped_ratio = kUndefined,
          .bound = {.ratio = kUndefined},
          .busiest_link_load = kUndefined,
          .mean_link_bytes = kUndefined,
          .links_per_token = kUndefined};
}

}  // namespace hulmesh
