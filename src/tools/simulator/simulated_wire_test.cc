#include <gtest/gtest.h>

#include "tools/simulator/workload_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

// Each node is busy for about half of the step.
TEST(SimulatedWireTest, KeepsSendingWhileItsNodeFillsOtherPorts) {
  Scenario scenario{.config = {.topology = MakeTorus({3, 2, 1}), .expert_count = 48},
                    .spec = {.token_count = 1000},
                    .step_count = 1};
  ClusterConfig& config = scenario.config;
  config.link_bytes_per_second = 50e6;
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, 1);
  scenario.workload = MakeWorkload(scenario.spec, config);
  const auto simulate_step = [&](Duration record_time) {
    const RunReport report = SimulateWorkload(
        scenario, {.record_time = record_time}, [](const StepRecord&) {}, nullptr);
    return report.GetSteps().front().step_seconds.value_or(kUndefined);
  };
  EXPECT_LT(simulate_step(std::chrono::microseconds(6)), 1.1 * simulate_step({}));
}

}  // namespace
}  // namespace hulmesh
