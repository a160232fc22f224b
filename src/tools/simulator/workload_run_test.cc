#include "tools/simulator/workload_run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace hulmesh {
namespace {

// 32 experts on 4x4x4, of which 8 are hot. Times are virtual and so the same on every host.
Scenario MakeScenario(int token_count, std::uint64_t step_count,
                      const std::vector<std::string>& faults) {
  Scenario scenario{.spec = {.token_count = token_count}, .step_count = step_count};
  ClusterConfig& config = scenario.config;
  config = MakeWorkloadConfig(scenario.spec, std::array{4, 4, 4});
  config.expert_count = 32;
  config.hidden_size = 256;
  config.link_bytes_per_second = 5e6 / 8;
  config.placement = MakeWorkloadPlacement(scenario.spec, config);
  scenario.workload = MakeWorkload(scenario.spec, config);
  for (const std::string& fault : faults) scenario.faults.push_back(ParseScheduledFault(fault));
  return scenario;
}

std::vector<StepRecord> Simulate(const Scenario& scenario, const SimulationOptions& options = {}) {
  const RunReport report = SimulateWorkload(
      scenario, options, [](const StepRecord&) {}, nullptr);
  EXPECT_THAT(report.GetErrors(), ::testing::IsEmpty());
  return report.GetSteps();
}

TEST(WorkloadRunTest, KeepsLoadPromiseAndDrainsAroundSlowLink) {
  const Scenario scenario = MakeScenario(
      128, 4, {"step=1,kind=slow_link,machine=5,direction=+x,fraction=0.1,at=dispatch"});
  const std::vector<StepRecord> steps = Simulate(scenario);
  for (const int step : {0, 2, 3}) {
    EXPECT_LE(steps[step].metrics.load_ratio, kPromisedLoadRatio) << "step " << step;
  }
  EXPECT_LE(steps[1].GetTimeRatio(scenario.config), 1.5 * steps[0].GetTimeRatio(scenario.config));
  for (const StepRecord& record : steps) {
    EXPECT_EQ(record.results, TokenCounts{.verified_count = record.token_count});
  }
}

TEST(WorkloadRunTest, RebalancerShortensStepsAndEndsRefusalsOfDeadHostWithinThreeSteps) {
  Scenario scenario = MakeScenario(64, 7, {"step=0,kind=kill,machine=2,at=dispatch"});
  ASSERT_NE(scenario.config.placement[0][2], kNoExpert);
  scenario.config.rebalance_slot_count = 64;
  const std::vector<StepRecord> steps = Simulate(scenario);
  EXPECT_GT(steps[0].results.value_or(TokenCounts{}).refused_count, 0);
  for (const StepRecord& record : std::span(steps).subspan(3))
    EXPECT_EQ(record.results, TokenCounts{.verified_count = record.token_count});
  scenario.config.rebalance_slot_count = 0;
  EXPECT_LT(steps.back().metrics.links_per_token,
            0.9 * Simulate(scenario).back().metrics.links_per_token);
}

TEST(WorkloadRunTest, BoundsQueuesBehindSlowLinkWithoutSpareMemory) {
  Scenario scenario = MakeScenario(64, 3, {});
  scenario.config.policy = Policy::kStaticTree;
  scenario.config.copy_count = 1;
  const LinkId link = Simulate(scenario).front().metrics.busiest_link;
  scenario.faults.push_back(
      {.moment = FaultMoment::kDispatch,
       .fault = {.kind = FaultKind::kSlowLink, .machine = GetSender(link), .port = GetPort(link)}});
  SimulationOptions options{.min_buffer_bytes = 16 << 10, .max_queue_bytes = 48 << 10};
  EXPECT_THROW(Simulate(scenario, options), Error);
  options.available_memory_bytes = 16 << 20;
  for (const StepRecord& record : Simulate(scenario, options))
    EXPECT_EQ(record.results, TokenCounts{.verified_count = record.token_count});
}

TEST(WorkloadRunTest, StaticTreesStallOnSlowLink) {
  Scenario scenario = MakeScenario(16, 1, {});
  scenario.config.policy = Policy::kStaticTree;
  const StepRecord healthy = Simulate(scenario).front();
  const LinkId link = healthy.metrics.busiest_link;
  scenario.faults.push_back(
      {.moment = FaultMoment::kDispatch,
       .fault = {.kind = FaultKind::kSlowLink, .machine = GetSender(link), .port = GetPort(link)}});
  EXPECT_GT(Simulate(scenario).front().step_seconds, 2 * healthy.step_seconds.value_or(0));
}

TEST(WorkloadRunTest, StepTakesTimeOfItsBusiestLinkAndOfEachDelay) {
  using std::chrono::microseconds;
  Scenario scenario = MakeScenario(64, 2, {});
  scenario.config.link_bytes_per_second = 1e9;
  const auto get_seconds = [&](const SimulationOptions& options) {
    return Simulate(scenario, options).back().step_seconds.value_or(0);
  };
  const SimulationOptions ideal{.commit_latency = {}};
  const StepRecord record = Simulate(scenario, ideal).back();
  const double seconds = record.step_seconds.value_or(0);
  EXPECT_GT(seconds, static_cast<double>(record.metrics.busiest_link_bytes) / 1e9);
  EXPECT_GT(get_seconds({.commit_latency = microseconds(5000)}), seconds + 0.003);
  EXPECT_GT(get_seconds({.commit_latency = {}, .record_time = microseconds(3)}), seconds + 0.003);
  scenario.config.link_latency = microseconds(1000);
  EXPECT_GT(get_seconds(ideal), seconds + 0.006);
}

class RootFaultTest : public ::testing::TestWithParam<const char*> {};

TEST_P(RootFaultTest, FailsNoStepAndRefusesOnlyTokensOfDeadHost) {
  const std::vector<StepRecord> steps =
      Simulate(MakeScenario(8, 3, {fmt::format("step=1,machine=0,{}", GetParam())}));
  for (const StepRecord& record : steps) EXPECT_TRUE(record.is_acknowledged);
  const TokenCounts counts = steps[2].results.value_or(TokenCounts());
  EXPECT_GT(counts.refused_count, 0);
  EXPECT_EQ(counts.verified_count + counts.refused_count, 63 * 8);
}

INSTANTIATE_TEST_SUITE_P(AllMoments, RootFaultTest,
                         ::testing::Values("kind=kill,at=dispatch", "kind=kill,at=combine",
                                           "kind=kill,at=commit", "kind=pause,at=combine"));

TEST(WorkloadRunTest, WipedMachineServesItsExpertsAgainWithTwoStepsInFlight) {
  Scenario scenario = MakeScenario(8, 8, {"step=1,kind=restart,machine=0,wipe"});
  scenario.config.window = 2;
  scenario.config.expert_mode = ExpertMode::kClient;
  EXPECT_EQ(Simulate(scenario).back().results, TokenCounts{.verified_count = 512});
}

}  // namespace
}  // namespace hulmesh
