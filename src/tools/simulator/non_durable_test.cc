// A non-durable job of one rank, whose tokens need no link of the root. The times are virtual.

#include <gtest/gtest.h>

#include "tools/simulator/checked_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr MachineId kRank = 42;

RandomSetup MakeSetup() {
  RandomSetup setup;
  setup.config = {.topology = MakeTorus({4, 4, 4}),
                  .placement = {std::vector<ExpertId>(64, kNoExpert)},
                  .expert_count = 2,
                  .top_k = 2,
                  .hidden_size = 1024,
                  .link_bytes_per_second = 50e6 / 8};
  setup.config.placement[0][38] = 0;
  setup.config.placement[0][45] = 1;
  setup.options = {.link_latency = 20us, .commit_latency = 500us};
  setup.max_token_count = 4;
  setup.call_timeout = 4s;
  setup.groups.push_back({MachineSet(std::span(&kRank, 1)), /*is_durable=*/false});
  setup.processes.push_back({{kRank}, 0});
  return setup;
}

class NonDurableTest : public testing::Test {
 protected:
  void SetUp() override {
    run_.AwaitHealthyCluster();
    run_.launcher.StartMissingProcesses();
    run_.AwaitCompleteSteps();
  }

  // Each call that the caller makes within `duration` must end within 20 ms.
  void ExpectProgress(Duration duration) {
    for (const Time end = scheduler_.GetTime() + duration; scheduler_.GetTime() < end;) {
      const Time time = scheduler_.GetTime();
      scheduler_.RunFor(20ms);
      ASSERT_TRUE(run_.launcher.HasCompleteProgress(time));
    }
  }

  Scheduler scheduler_{1, nullptr};
  const RandomSetup setup_ = MakeSetup();
  CheckedRun run_{scheduler_, setup_};
};

TEST_F(NonDurableTest, StepsWriteNothingToTheLog) {
  const LogPosition position = run_.checker.history.GetRegistry().position;
  ExpectProgress(2s);
  EXPECT_EQ(run_.checker.history.GetRegistry().position, position);
}

TEST_F(NonDurableTest, StepsDoNotWaitForAPausedRoot) {
  run_.cluster.SetPaused(0, true);
  ExpectProgress(2s);
  EXPECT_NE(run_.checker.history.GetEpochs().back().root, 0);
}

}  // namespace
}  // namespace hulmesh
