// Silent faults beside a job whose experts have replicas. The times are virtual.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "dataplane/transport/path_tree.h"
#include "tools/simulator/checked_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr MachineId kTarget = 42;  // It hosts expert 0.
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

class HedgingTestBase : public testing::Test {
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
      token_count_ += decision->outcome.totals.token_count;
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
  void PauseTarget(Duration duration, MachineId machine = kTarget) {
    run_->cluster.SetPaused(machine, true);
    RunFor(duration);
    run_->cluster.SetPaused(machine, false);
  }
  // By default, it is the link from a rank to `kTarget`.
  void CutLink(Duration duration, bool cuts_both_directions, LinkId link = MakeLinkId(26, 4)) {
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
  std::uint64_t token_count_ = 0;
};

class HedgingTest : public HedgingTestBase, public testing::WithParamInterface<ExpertMode> {};

TEST_P(HedgingTest, StepsAvoidAPausedMachineBeforeAndAfterItsEviction) {
  StartRun(MakeSetup(GetParam()));
  PauseTarget(1200ms);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_P(HedgingTest, PausedRootWithAReplicaIsReplacedBeforeItsEviction) {
  RandomSetup setup = MakeSetup(GetParam());
  setup.config.placement[0][0] = 1;
  if (GetParam() == ExpertMode::kClient) setup.processes.push_back({{0}, std::nullopt, true});
  StartRun(std::move(setup));
  PauseTarget(1200ms, 0);
  EXPECT_LT(GetLongestStep(), 400ms);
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

class RepeatedPauseTest : public HedgingTestBase {};

// Each machine shares neighbors with the previous ones, which must not take that for an overload.
TEST_F(RepeatedPauseTest, StepsAvoidEachOfManyMachinesThatPauseInTurn) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.config.placement[0][55] = 1;
  StartRun(std::move(setup));
  for (MachineId machine = 16; machine < 48; ++machine) {
    if (setup_.groups[0].world.Contains(machine)) continue;
    PauseTarget(200ms, machine);
    RunFor(200ms);
    ASSERT_LT(GetLongestStep(), kMaxHedgedStep) << "machine=" << machine;
  }
}

class WorkerHedgingTest : public HedgingTestBase {};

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

// The parameters are the silent machine, and whether the callers pipeline their calls.
class PositionTest : public HedgingTestBase,
                     public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
    setup.config.placement[0][55] = 1;
    if (std::get<1>(GetParam())) {
      setup.processes[0].caller = {.kind = CallerKind::kSynchronize,
                                   .wait = CallerWait::kOutputs,
                                   .max_open_call_count = 4,
                                   .pass_length = 2};
    }
    StartRun(std::move(setup));
  }
  const MachineId machine_ = std::get<0>(GetParam());
};

TEST_P(PositionTest, AcknowledgementsAvoidAPausedMachine) {
  PauseTarget(400ms, machine_);
  RunFor(100ms);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_P(PositionTest, AcknowledgementsAvoidACutLinkOfTheSpanningTree) {
  const Topology& topology = setup_.config.topology;
  const PathTree tree(topology, std::vector<std::uint8_t>(topology.GetLinkIdCount(), 1), 0);
  const LinkId link = MakeLinkId(machine_, tree.GetParentPort(machine_));
  CutLink(300ms, /*cuts_both_directions=*/true, link);
  RunFor(100ms);
  CutLink(300ms, /*cuts_both_directions=*/false, link);
  RunFor(100ms);
  CutLink(300ms, /*cuts_both_directions=*/false, topology.GetReverseLink(link));
  RunFor(100ms);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

// One of the machine's other links is the first of the tunnel around its slow one.
TEST_P(PositionTest, AcknowledgementsAvoidATunnelThroughACutLink) {
  const Topology& topology = setup_.config.topology;
  const PathTree tree(topology, std::vector<std::uint8_t>(topology.GetLinkIdCount(), 1), 0);
  const LinkId slow_link = MakeLinkId(machine_, tree.GetParentPort(machine_));
  run_->cluster.GetNetwork().SetFraction(slow_link, 0.2);
  RunFor(500ms);
  for (Port port = 0; port < kPortCount; ++port) {
    if (port == GetPort(slow_link)) continue;
    CutLink(200ms, /*cuts_both_directions=*/true, MakeLinkId(machine_, port));
    RunFor(100ms);
  }
  EXPECT_LT(GetLongestStep(), 2 * kMaxHedgedStep);
  run_->cluster.GetNetwork().SetFraction(slow_link, 1);
}

// A single rank, whose batches are large enough for prices to spread its backups.
class SingleRankHedgingTest : public HedgingTestBase {
 protected:
  static constexpr MachineId kRank = 5;

  static RandomSetup MakeSingleRankSetup() {
    RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
    setup.config.topology = MakeTorus({4, 4, 1});
    setup.config.expert_count = 16;
    setup.config.placement = MakeDefaultPlacement(setup.config.topology, 16, 2);
    setup.max_token_count = 48;
    setup.groups = {{MachineSet(std::span(&kRank, 1))}};
    setup.processes = {{{kRank}, 0}};
    return setup;
  }
  // Returns the longest time from a submission to its outcome while the machines around the rank
  // pause in turn.
  Duration MeasureStepsDuringPauses(Duration interval) {
    Duration longest_step{};
    run_->checker.on_entry = [&](const LogEntry& entry) {
      if (const auto* decision = std::get_if<CallDecided>(&entry)) {
        longest_step = std::max<Duration>(
            longest_step, std::chrono::microseconds(decision->outcome.timing.total));
      }
    };
    for (const MachineId machine : {1, 2, 4, 6, 7, 9, 10}) {
      RunFor(interval);
      PauseTarget(500ms, machine);
    }
    RunFor(interval);
    run_->checker.on_entry = nullptr;
    return longest_step;
  }
};

TEST_F(SingleRankHedgingTest, BackupsAvoidAPausedRelay) {
  StartRun(MakeSingleRankSetup());
  EXPECT_LT(MeasureStepsDuringPauses(300ms), 2 * kMaxHedgedStep);
}

// The rank hosts its expert. Only rows on planes pass machine 11, on their way to the holder 10.
TEST_F(SingleRankHedgingTest, BackupsOfDataThreadsAvoidAPausedRelay) {
  const std::vector<MachineId> ranks{7};
  RandomSetup setup = MakeSingleRankSetup();
  setup.config.topology = MakeMesh({5, 3, 1});
  setup.config.expert_count = setup.config.top_k = 1;
  setup.config.placement = {std::vector<ExpertId>(15, kNoExpert)};
  setup.config.placement[0][ranks[0]] = 0;
  setup.config.host_indexes.resize(15);
  setup.config.host_indexes[4] = setup.config.host_indexes[10] = 1;
  setup.config.data_thread_count = 2;
  setup.options.max_inline_batch_bytes = 0;
  setup.groups = {{MachineSet(ranks)}};
  setup.processes = {{ranks, 0}};
  StartRun(std::move(setup));
  PauseTarget(500ms, 11);
  EXPECT_LT(GetLongestStep(), 2 * kMaxHedgedStep);
}

TEST_F(SingleRankHedgingTest, IdleTimeBetweenStepsDoesNotDelayHedges) {
  RandomSetup setup = MakeSingleRankSetup();
  setup.max_token_count = 8;
  setup.processes[0].caller.max_think_time = 600ms;
  StartRun(std::move(setup));
  EXPECT_LT(MeasureStepsDuringPauses(2s), 2 * kMaxHedgedStep);
}

// Hosts of a two-call step are ranks, so `kTarget` only relays tokens.
class TwoCallHedgingTest : public HedgingTestBase {
 protected:
  void SetUp() override {
    RandomSetup setup = MakeSetup(ExpertMode::kClient);
    setup.config.placement = {std::vector<ExpertId>(64, kNoExpert)};
    setup.config.placement[0][58] = 0;
    setup.config.placement[0][41] = 1;
    setup.processes.resize(1);
    setup.processes[0].caller.is_two_call = true;
    StartRun(std::move(setup));
  }
};

TEST_F(TwoCallHedgingTest, StepsAvoidAPausedRelayAndAPausedAncestor) {
  PauseTarget(1200ms);
  PauseTarget(300ms, 10);
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

TEST_F(TwoCallHedgingTest, StepsReachTheirHostAroundACutLink) {
  CutLink(1200ms, /*cuts_both_directions=*/true, MakeLinkId(kTarget, 4));
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

// The reports still pass the link, so it holds either a barrier or an outcome.
TEST_F(TwoCallHedgingTest, BarriersAvoidALinkThatIsCutAwayFromTheRoot) {
  for (int count = 0; count < 6; ++count) {
    CutLink(100ms, /*cuts_both_directions=*/false, MakeLinkId(10, 4));
    RunFor(300ms);
  }
  EXPECT_LT(GetLongestStep(), kMaxHedgedStep);
}

class OverloadTest : public HedgingTestBase {
 protected:
  // Each stall stands for a machine's wait for a CPU. Returns the dispatch records of a token.
  double RunWithStalls(Duration duration, Duration max_stall_time) {
    const LinkByteCounts initial_counts = CountLinkBytes();
    token_count_ = 0;
    for (const Time end_time = scheduler_.GetTime() + duration; scheduler_.GetTime() < end_time;) {
      const MachineId machine = scheduler_.DrawIndex(64);
      run_->cluster.SetPaused(machine, true);
      scheduler_.ScheduleAfter(scheduler_.DrawDuration(max_stall_time),
                               [this, machine] { run_->cluster.SetPaused(machine, false); });
      RunFor(scheduler_.DrawDuration(10ms));
    }
    return static_cast<double>(CountLinkBytes().dispatch_record_count -
                               initial_counts.dispatch_record_count) /
           static_cast<double>(token_count_);
  }
  // Returns the dispatch records over the links of the tokens' smallest trees, without replicas.
  // Unlike the records of a token, that has no sampling error with few tokens.
  double MeasureRecordRatio(Duration duration, Duration max_stall_time) {
    const RunHistory& history = run_->checker.history;
    const auto run_until_commit = [&] {
      const std::size_t count = history.GetSteps().size();
      EXPECT_TRUE(scheduler_.RunUntil([&] { return history.GetSteps().size() > count; }, duration));
      return std::pair(history.GetSteps().size(), CountLinkBytes().dispatch_record_count);
    };
    const auto [begin_step, begin_count] = run_until_commit();
    RunWithStalls(duration, max_stall_time);
    const auto [end_step, end_count] = run_until_commit();
    double link_count = 0;
    for (std::size_t step = begin_step; step < end_step; ++step) {
      const SimulatedCall& call = *history.GetCalls(history.GetSteps()[step].outcome.call)[0];
      for (std::size_t index = 0; index < call.rank_data.size(); ++index) {
        const std::span experts(call.rank_data[index].input.expert_ids);
        for (std::size_t slot = 0; slot < experts.size(); slot += 2)
          link_count += CountTreeLinks(setup_.processes[0].ranks[index], experts.subspan(slot, 2));
      }
    }
    return static_cast<double>(end_count - begin_count) / link_count;
  }
  // The smallest tree of three machines spans their coordinates on each ring of four.
  [[nodiscard]] static int CountTreeLinks(MachineId source, std::span<const ExpertId> experts) {
    int count = 0;
    for (const int stride : {1, 4, 16}) {
      unsigned coordinates = 1U << (source / stride % 4);
      for (const ExpertId expert : experts) {
        if (expert != kNoExpert) coordinates |= 1U << ((expert == 0 ? kTarget : 20) / stride % 4);
      }
      count += coordinates == 0b0101 || coordinates == 0b1010 ? 2 : std::popcount(coordinates) - 1;
    }
    return count;
  }
  [[nodiscard]] LinkByteCounts CountLinkBytes() const {
    LinkByteCounts counts;
    for (int link = 0; link < setup_.config.topology.GetLinkIdCount(); ++link)
      counts += run_->cluster.GetLinkByteCounts(link);
    return counts;
  }
};

TEST_F(OverloadTest, HedgesAddFewRecordsAndCauseNoEpoch) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.max_token_count = 16;
  setup.config.link_bytes_per_second = 1e9 / 8;
  StartRun(std::move(setup));
  const std::size_t epoch_count = run_->checker.history.GetEpochs().size();
  const double healthy_count = RunWithStalls(1s, {});
  EXPECT_LT(RunWithStalls(10s, 60ms), 1.05 * healthy_count);
  EXPECT_EQ(run_->checker.history.GetEpochs().size(), epoch_count);
}

// An expected failure: NW151-r. As between hosts, no machine sees that another waits for a CPU.
TEST_F(OverloadTest, BriefStallOfAHostAddsFewRecordsToItsStep) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.max_token_count = 16;
  setup.config.link_bytes_per_second = 1e9 / 8;
  StartRun(std::move(setup));
  const RunHistory& history = run_->checker.history;
  // Returns the dispatch records of a token in the next step.
  const auto measure_step = [&](Duration stall_time) {
    const std::size_t step_count = history.GetSteps().size();
    const std::uint64_t record_count = CountLinkBytes().dispatch_record_count;
    token_count_ = 0;
    if (stall_time > Duration{}) {
      run_->cluster.SetPaused(kTarget, true);
      scheduler_.ScheduleAfter(stall_time, [this] { run_->cluster.SetPaused(kTarget, false); });
    }
    EXPECT_TRUE(scheduler_.RunUntil([&] { return history.GetSteps().size() > step_count; }, 1s));
    return static_cast<double>(CountLinkBytes().dispatch_record_count - record_count) /
           static_cast<double>(token_count_);
  };
  std::ignore = measure_step({});
  double max_healthy_count = 0;
  for (int step = 0; step < 20; ++step)
    max_healthy_count = std::max(max_healthy_count, measure_step({}));
  double max_count = 0;
  for (int stall = 0; stall < 4; ++stall) {
    max_count = std::max(max_count, measure_step(60ms));
    RunFor(100ms);
    std::ignore = measure_step({});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_count, 1.2 * max_healthy_count), "max_healthy_count");
}

TEST_F(OverloadTest, LongLinksCauseNoHedgeAndNoEpoch) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin, /*has_replica=*/false);
  setup.options.link_latency = 150ms;  // The nodes do not know it.
  setup.options.link_jitter = 15ms;
  setup.call_timeout = 60s;
  StartRun(std::move(setup));
  const std::size_t epoch_count = run_->checker.history.GetEpochs().size();
  const double healthy_ratio = MeasureRecordRatio(60s, {});
  EXPECT_LT(MeasureRecordRatio(60s, 60ms), 1.05 * healthy_ratio);
  EXPECT_EQ(run_->checker.history.GetEpochs().size(), epoch_count);
}

// Machines 2 and 10 are ancestors of ranks, and 8 is an ancestor only of a backup holder.
INSTANTIATE_TEST_SUITE_P(Machines, PositionTest,
                         testing::Combine(testing::Values(2, 8, 10), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(ExpertModes, HedgingTest,
                         testing::Values(ExpertMode::kBuiltin, ExpertMode::kClient));

}  // namespace
}  // namespace hulmesh
