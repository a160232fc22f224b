#include "bench/interval_metrics.h"

namespace hulmesh {

std::vector<StepMetrics> ComputeIntervalMetrics(const ClusterConfig& config,
                                                const Placement& placement, const NetworkView& view,
                                                std::span<const StepTokens* const> steps,
                                                std::size_t local_machine_count,
                                                LinkTraffic& traffic) {
  StepTokens merged = *steps.front();
  for (const StepTokens* tokens : steps.subspan(1)) {
    for (int machine = 0; machine < merged.GetMachineCount(); ++machine) {
      const std::vector<ExpertId>& batch = tokens->expert_ids[machine];
      merged.expert_ids[machine].insert(merged.expert_ids[machine].end(), batch.begin(),
                                        batch.end());
    }
  }
  StepMetrics metrics = ComputeStepMetrics(config, placement, view, merged, traffic);
  const double host_factor = config.GetMachineCount() / static_cast<double>(local_machine_count);
  metrics.mean_link_bytes *= host_factor;
  metrics.links_per_token *= host_factor;
  if (steps.size() == 1) return {metrics};

  if (placement.GetRows().size() > 1) {
    metrics.dispatch_ratio = metrics.combine_ratio = metrics.load_ratio = kUndefined;
    metrics.overlapped_ratio = metrics.bound.ratio = kUndefined;
  }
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

}  // namespace hulmesh
