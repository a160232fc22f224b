// Silent faults beside a job whose experts have replicas. The times are virtual.

#include <gtest/gtest.h>

#include "tools/simulator/checked_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// It hosts expert 0, and is the farthest machine from the root, so no report passes through it.
constexpr MachineId kTarget = 42;
constexpr MachineId kReplica = 5;
constexpr Duration kMaxHedgedStep = 50ms;

// The ranks are the neighbors of `kTarget`, so one of them has it as its backup holder.
RandomSetup MakeSetup(ExpertMode expert_mode, bool has_replica = true) {
  RandomSetup setup;
  setup.config = {.topology = MakeTorus({4, 4, 4}),
                  .placement = {std::vector<ExpertId>(64, kNoExpert)},
                  .expert_count = 2,
                  .top_k = 2,
                  .hidden_size = 1024,
                  .link_bytes_per_second = 50e6 / 8,
                  .expert_mode = expert_mode};
  setup.config.placement[0][kTarget] = 0;
  setup.config.placement[0][kReplica] = has_replica ? 0 : kNoExpert;
  setup.config.placement[0][20] = 1;
  setup.options = {.link_latency = 20us,
                   .link_jitter = 100us,
                   .max_client_latency = 100us,
                   .max_scheduling_delay = 100us,
                   .commit_latency = 500us,
                   .max_sync_delay = 1ms};
  setup.max_token_count = 2;
  setup.call_timeout = 4s;
  setup.max_expert_time = 100us;
  setup.max_load_time = 5ms;
  setup.are_experts_deterministic = false;
  const std::vector<MachineId> ranks{26, 38, 41, 43, 46, 58};
  setup.groups.push_back({MachineSet(ranks)});
  setup.processes.push_back({ranks, 0});
  for (const MachineId host : {kTarget, kReplica, MachineId{20}}) {
    if (expert_mode == ExpertMode::kClient) setup.processes.push_back({{host}, std::nullopt, true});
  }
  return setup;
}

class HedgingTest : public testing::TestWithParam<ExpertMode> {
 protected:
  void StartRun(RandomSetup setup) {
    setup_ = std::move(setup);
    run_ = std::make_unique<CheckedRun>(scheduler_, setup_);
    run_->AwaitHealthyCluster();
    run_->launcher.StartMissingProcesses();
    run_->AwaitCompleteSteps();
    RunFor(100ms);
    commit_time_ = scheduler_.GetTime();
    run_->checker.on_entry = [this](const LogEntry& entry) {
      const auto* decision = std::get_if<CallDecided>(&entry);
      if (decision == nullptr) return;
      EXPECT_TRUE(decision->outcome.IsCommitted());
      EXPECT_EQ(decision->outcome.totals.refused_count, 0);
      longest_step_ = GetLongestStep();
      commit_time_ = scheduler_.GetTime();
    };
  }
  void TearDown() override {
    run_->checker.on_entry = nullptr;
    run_->AwaitHealthyCluster();
    run_->CheckShutdown();
  }

  void RunFor(Duration duration) {
    std::ignore = scheduler_.RunUntil([] { return false; }, duration);
  }
  [[nodiscard]] Duration GetLongestStep() const {
    return std::max(longest_step_, scheduler_.GetTime() - commit_time_);
  }
  void PauseTarget(Duration duration) {
    run_->cluster.SetPaused(kTarget, true);
    RunFor(duration);
    run_->cluster.SetPaused(kTarget, false);
  }
  // Cuts the link to machine 26, in one direction or both.
  void CutLink(Duration duration, bool cuts_both_directions) {
    const LinkId link = MakeLinkId(26, 4);
    ASSERT_EQ(setup_.config.topology.GetEndpoint(link).machine, kTarget);
    for (const double fraction : {0, 1}) {
      run_->cluster.GetNetwork().SetFraction(link, fraction);
      if (cuts_both_directions)
        run_->cluster.GetNetwork().SetFraction(setup_.config.topology.GetReverseLink(link),
                                               fraction);
      if (fraction == 0) RunFor(duration);
    }
  }

  Scheduler scheduler_{1, nullptr};
  RandomSetup setup_;
  std::unique_ptr<CheckedRun> run_;
  Time commit_time_{};
  Duration longest_step_{};
};

TEST_P(HedgingTest, StepsAvoidAPausedMachineBeforeAndAfterItsEviction) {
  StartRun(MakeSetup(GetParam()));
  PauseTarget(1200ms);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_P(HedgingTest, RepeatedShortPausesCauseNoLongStepAndNoEpoch) {
  StartRun(MakeSetup(GetParam()));
  const std::size_t epoch_count = run_->checker.history.GetEpochs().size();
  for (int count = 0; count < 3; ++count) {
    PauseTarget(500ms);
    RunFor(200ms);
  }
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
  EXPECT_EQ(run_->checker.history.GetEpochs().size(), epoch_count);
}

TEST_P(HedgingTest, StepsReachASoleReplicaAroundACutLink) {
  StartRun(MakeSetup(GetParam(), /*has_replica=*/false));
  CutLink(1200ms, /*cuts_both_directions=*/true);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_P(HedgingTest, StepsAvoidALinkThatIsCutInOneDirection) {
  StartRun(MakeSetup(GetParam()));
  CutLink(1200ms, /*cuts_both_directions=*/false);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_P(HedgingTest, SuspicionOfASoleReplicaRefusesNoToken) {
  StartRun(MakeSetup(GetParam(), /*has_replica=*/false));
  PauseTarget(400ms);
  RunFor(100ms);
  EXPECT_GT(GetLongestStep(), 300ms);  // A call that began before the pause may still commit.
  EXPECT_LT(scheduler_.GetTime() - commit_time_, kMaxHedgedStep);
}

class WorkerHedgingTest : public HedgingTest {};

TEST_F(WorkerHedgingTest, StepsAvoidAWorkerThatKeepsPausing) {
  StartRun(MakeSetup(ExpertMode::kClient));
  SimulatedClient& worker = *run_->launcher.FindProcess(1)->client;
  for (int count = 0; count < 3; ++count) {
    worker.SetPaused(true);
    RunFor(300ms);
    worker.SetPaused(false);
    RunFor(300ms);
  }
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

INSTANTIATE_TEST_SUITE_P(ExpertModes, HedgingTest,
                         testing::Values(ExpertMode::kBuiltin, ExpertMode::kClient));

}  // namespace
}  // namespace hulmesh
