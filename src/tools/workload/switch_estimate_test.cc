#include "routing/switch_estimate.h"

#include <gtest/gtest.h>

#include "routing/routing_options.h"
#include "tools/workload/fault_schedule.h"
#include "tools/workload/ideal_switch.h"
#include "tools/workload/workload.h"

namespace hulmesh {
namespace {

// Returns the estimate from as many tokens as the root gets, over the ideal switch's exact load.
double ComputeRelativeEstimate(const WorkloadSpec& spec,
                               std::optional<MachineId> dead_machine = {}) {
  const ClusterConfig config = MakeWorkloadConfig(spec);
  const Placement placement = config.MakePlacement();
  FaultState faults(config.topology);
  if (dead_machine) faults.ApplyFault({.kind = FaultKind::kKill, .machine = *dead_machine});
  const NetworkView view = faults.ComputeView();
  const LinkGraph graph(config.topology, view);
  const StepTokens tokens = MakeWorkload(spec, config)->GenerateStep(0);
  const auto quota =
      static_cast<std::size_t>(RoutingOptions().sample_size) / config.GetMachineCount();
  SwitchEstimate estimate(config);
  const auto shared_placement = std::make_shared<const Placement>(placement);
  for (const MachineId source : view.members.ToVector()) {
    const std::size_t token_count = tokens.GetTokenCount(source);
    const std::size_t sample_count = std::min(quota, token_count);
    std::vector<ExpertId> sample;
    for (std::size_t index = 0; index < sample_count; ++index) {
      std::ranges::copy(tokens.GetToken(source, index * token_count / sample_count),
                        std::back_inserter(sample));
    }
    if (sample.empty()) continue;
    estimate.AddTokens({.placement = shared_placement, .expert_ids = sample}, graph, source,
                       static_cast<double>(token_count) / static_cast<double>(sample_count));
  }
  return estimate.ComputeBytes(graph) / ComputeSwitchLoads(config, placement, view, tokens).combine;
}

TEST(SwitchEstimateTest, MatchesIdealSwitchWithAndWithoutReplicas) {
  for (const char* name : {"reference", "two_replicas", "regional", "uniform", "balanced"})
    EXPECT_NEAR(ComputeRelativeEstimate({.name = name}), 1, 0.06) << name;
}

TEST(SwitchEstimateTest, MatchesIdealSwitchOnRandomScenarios) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_NEAR(ComputeRelativeEstimate({.name = "random", .seed = seed}), 1, 0.06) << seed;
}

TEST(SwitchEstimateTest, GivesAllCopiesToTheLiveReplicaOfAHotExpert) {
  const WorkloadSpec spec{.name = "two_replicas"};
  const ClusterConfig config = MakeWorkloadConfig(spec);
  const StepTokens tokens = MakeWorkload(spec, config)->GenerateStep(0);
  const ExpertId hot_expert = std::ranges::max(tokens.expert_ids[0], {}, [&](ExpertId expert) {
    return std::ranges::count(tokens.expert_ids[0], expert);
  });
  const MachineId host = config.MakePlacement().GetHosts(0, hot_expert).front();
  EXPECT_NEAR(ComputeRelativeEstimate(spec, host), 1, 0.06);
}

}  // namespace
}  // namespace hulmesh
