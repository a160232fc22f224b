// Scripted schedules of the faults that once lost results or gave wrong ones. Unlike a campaign's
// seed, a script keeps its meaning when the timing changes. All checkers judge each run.

#include <gtest/gtest.h>

#include "hulmesh/types.h"
#include "tools/simulator/checked_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr int kMachineCount = 7;
constexpr MachineId kRank = 4;  // Far from the root, machine 0.
constexpr std::array<MachineId, 3> kPossibleHolders{3, 4, 5};
constexpr std::size_t kRankSlot = 0;  // The process of `kRank`.
constexpr std::size_t kOtherSlot = 1;
// More than a node keeps in memory, and than the log retains.
constexpr StepId kLongAbsenceStepCount = 200;

// A ring on which each machine has all experts, with a log that is truncated after 8 steps.
RandomSetup MakeSetup(ExpertMode expert_mode) {
  RandomSetup setup;
  setup.config = {.topology = MakeTorus({kMachineCount, 1, 1}),
                  .placement = {{0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1, 0, 0, 1}},
                  .expert_count = 2,
                  .top_k = 2,
                  .hidden_size = 8,
                  .link_bytes_per_second = 0,
                  .expert_mode = expert_mode};
  setup.options = {.link_latency = 20us,
                   .link_jitter = 100us,
                   .max_client_latency = 100us,
                   .max_scheduling_delay = 100us,
                   .commit_latency = 500us,
                   .max_sync_delay = 1ms,
                   .log_limits = kSmallLogLimits};
  setup.options.log_limits.retained_step_count = 8;
  setup.options.log_limits.retention_time = 0s;
  setup.max_token_count = 4;
  setup.call_timeout = 4s;
  setup.max_expert_time = 100us;
  setup.max_load_time = 5ms;
  return setup;
}

// Adds a job with one process for each entry of `rank_lists`.
void AddJob(RandomSetup& setup, const std::vector<std::vector<MachineId>>& rank_lists,
            const CallerOptions& caller) {
  GroupSetup& group = setup.groups.emplace_back();
  for (const std::vector<MachineId>& ranks : rank_lists) {
    group.world = group.world | MachineSet(ranks);
    setup.processes.push_back(
        {ranks, setup.groups.size() - 1, setup.config.expert_mode == ExpertMode::kClient, caller});
  }
}

// A slow job on `kRank`, and a fast one on the root.
RandomSetup MakeStorageSetup() {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  AddJob(setup, {{kRank}}, {.max_think_time = 100ms});
  AddJob(setup, {{0}},
         {.wait = CallerWait::kNothing,
          .max_open_call_count = 8,
          .pass_length = 8,
          .max_think_time = 50ms});
  return setup;
}

// One job with a process on `kRank` and one on all other machines. Both serve experts.
RandomSetup MakeWorkerSetup(const CallerOptions& caller) {
  RandomSetup setup = MakeSetup(ExpertMode::kClient);
  AddJob(setup, {{kRank}, {0, 1, 2, 3, 5, 6}}, caller);
  return setup;
}

// A job on machine 1, with a round trip of 280 ms on each link, and two for a request to etcd.
RandomSetup MakeLongRoundTripSetup(std::string_view topology) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.config.topology = MakeTopology(topology);
  setup.config.placement[0].resize(std::size_t{2} * setup.config.GetMachineCount());
  setup.options.link_latency = 140ms;
  setup.options.commit_latency = 560ms;
  setup.call_timeout = 60s;
  AddJob(setup, {{1}}, {.max_think_time = 50ms});
  return setup;
}

// Calls `run_fault_cycle` 40 times, and returns the number of steps that commit meanwhile.
int CountCommitsDuringFaults(CheckedRun& run, const std::function<void()>& run_fault_cycle) {
  int commit_count = 0;
  run.checker.on_entry = [&](const LogEntry& entry) {
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision != nullptr && decision->outcome.IsCommitted()) ++commit_count;
  };
  for (int cycle = 0; cycle < 40; ++cycle) run_fault_cycle();
  run.checker.on_entry = nullptr;
  return commit_count;
}

// The parameter is the seed of the delays and the inputs.
class FaultScenarioTest : public testing::TestWithParam<int> {
 protected:
  void StartRun(RandomSetup setup) {
    setup_ = std::move(setup);
    run_ = std::make_unique<CheckedRun>(scheduler_, setup_);
    run_->AwaitHealthyCluster();
    run_->launcher.StartMissingProcesses();
    run_->AwaitCompleteSteps();
  }

  SimulatedCluster& GetCluster() { return run_->cluster; }
  SimulatedClient& GetClient(std::size_t slot) { return *run_->launcher.FindProcess(slot)->client; }
  const std::vector<RecordedStep>& GetSteps() { return run_->checker.history.GetSteps(); }

  // Returns as soon as etcd has committed a step with tokens of `kRank`, before any machine knows.
  StepId RunUntilCommit() {
    std::optional<StepId> step;
    run_->checker.on_entry = [&](const LogEntry& entry) {
      const auto* decision = std::get_if<CallDecided>(&entry);
      if (decision != nullptr && decision->outcome.IsCommitted() &&
          decision->outcome.ranks.Contains(kRank) && decision->outcome.totals.token_count > 0) {
        step = decision->outcome.step;
      }
    };
    scheduler_.RunUntil([&] { return step.has_value(); }, 60s);
    run_->checker.on_entry = nullptr;
    return step.value();
  }

  void RunUntilPoint(ProtocolPoint expected_point, MachineId expected_machine) {
    bool is_reached = false;
    GetCluster().on_protocol_point = [&](ProtocolPoint point, MachineId machine) {
      is_reached |= point == expected_point && machine == expected_machine;
    };
    EXPECT_TRUE(scheduler_.RunUntil([&] { return is_reached; }, 60s));
    GetCluster().on_protocol_point = nullptr;
  }

  template <typename Entry>
  void RunUntilEntry() {
    bool is_recorded = false;
    run_->checker.on_entry = [&](const LogEntry& entry) {
      is_recorded |= std::holds_alternative<Entry>(entry);
    };
    EXPECT_TRUE(scheduler_.RunUntil([&] { return is_recorded; }, 60s));
    run_->checker.on_entry = nullptr;
  }

  // Applies to both directions of the machine's links.
  void SetLinkFractions(MachineId machine, double fraction) {
    for (const LinkId link : {MakeLinkId(machine, 0), MakeLinkId(machine, 1)}) {
      GetCluster().GetNetwork().SetFraction(link, fraction);
      GetCluster().GetNetwork().SetFraction(setup_.config.topology.GetReverseLink(link), fraction);
    }
  }

  void RunSteps(StepId step_count) {
    const StepId end_step = GetSteps().size() + step_count;
    run_->AwaitCondition("no steps are decided", [&] { return GetSteps().size() >= end_step; });
  }

  void AwaitEviction(MachineId machine) {
    run_->AwaitCondition("a machine is not evicted", [&] {
      return !run_->checker.history.GetRegistry().members.Contains(machine);
    });
  }

  void CutPower(MachineId machine) {
    GetCluster().KillMachine(machine, /*is_silent=*/true);
    GetCluster().GetDisk(machine).LoseAllUnsyncedData();
  }

  // Returns the links between `kPossibleHolders` and the other machines.
  std::vector<LinkId> ListBoundaryLinks() {
    const Topology& topology = setup_.config.topology;
    const MachineSet holders(kPossibleHolders);
    std::vector<LinkId> links;
    for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
      if (topology.HasLink(link) && holders.Contains(GetSender(link)) !=
                                        holders.Contains(topology.GetEndpoint(link).machine)) {
        links.push_back(link);
      }
    }
    return links;
  }

  FetchStatus FetchResult(StepId step) {
    std::optional<FetchStatus> status;
    run_->requester.Fetch(step, kRank,
                          [&](const FetchRecord& fetch) { status = fetch.reply.status; });
    run_->AwaitAnswers("a fetch gets no answer");
    return status.value();
  }

  void RestartMachines() {
    for (int machine = 0; machine < setup_.config.GetMachineCount(); ++machine) {
      GetCluster().StartMachine(machine);
      GetCluster().SetPaused(machine, false);
    }
    run_->AwaitHealthyCluster();
  }

  void CheckRecovery() {
    run_->launcher.EndFaults();
    RestartMachines();
    run_->AwaitCompleteSteps();
    run_->CheckShutdown();
  }

  // Replaces a client of `kRank` and machine 6, whose pipelined calls only `kRank` remembers. That
  // node's links stall, so the successor's Attach through machine 6 overtakes its RankDetachment.
  void ReplacePipeliningClient() {
    RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
    AddJob(setup, {{kRank, 6}, {0}}, {.kind = CallerKind::kSynchronize, .pass_length = 64});
    setup.processes[kRankSlot].caller.wait = CallerWait::kNothing;
    setup.processes[kRankSlot].caller.max_open_call_count = 8;
    setup.call_timeout = 30s;
    StartRun(std::move(setup));
    GetClient(kOtherSlot).SetPaused(true);
    scheduler_.RunFor(200ms);
    GetClient(kRankSlot).SetPaused(true);
    GetCluster().KillMachine(6);
    AwaitEviction(6);
    RestartMachines();
    for (const Port port : {0, 1})
      GetCluster().GetNetwork().StallLink(MakeLinkId(kRank, port), 200ms);
    GetClient(kRankSlot).Kill();
    scheduler_.RunFor(1ms);
    run_->launcher.StartProcess(kRankSlot);
  }

  void CheckRecoveryAfterJoin() {
    std::set<FailureCode> codes;
    run_->checker.on_entry = [&](const LogEntry& entry) {
      const auto* decision = std::get_if<CallDecided>(&entry);
      if (decision != nullptr && decision->outcome.failure)
        codes.insert(decision->outcome.failure->code);
    };
    RunSteps(32);
    run_->checker.on_entry = nullptr;
    EXPECT_EQ(codes, std::set{FailureCode::kJoin});
    CheckRecovery();
  }

  void CheckRecoveryOfResult(StepId step) {
    RestartMachines();
    EXPECT_EQ(FetchResult(step), FetchStatus::kOk);
    CheckRecovery();
  }

  Scheduler scheduler_{static_cast<std::uint64_t>(GetParam()), nullptr};
  RandomSetup setup_;
  std::unique_ptr<CheckedRun> run_;
};

TEST_P(FaultScenarioTest, KeepsResultWhoseHoldersMissOutcomeAndOutlastLog) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  for (const MachineId machine : kPossibleHolders) CutPower(machine);
  AwaitEviction(kRank);
  RunSteps(kLongAbsenceStepCount);
  EXPECT_EQ(FetchResult(step), FetchStatus::kUnreachable);
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, ExpiresOutcomesAlthoughUnclaimedResultsNeverExpire) {
  RandomSetup setup = MakeStorageSetup();
  setup.config.unclaimed_retention.reset();
  setup.options.log_limits.retention_time = 1s;
  StartRun(std::move(setup));
  run_->AwaitCondition("no outcome expires", [&] {
    return run_->checker.history.GetRegistry().retention.GetExpiredStepCount() > 0;
  });
  EXPECT_GE(scheduler_.GetTime() - GetSteps().front().time, 1s);
}

TEST_P(FaultScenarioTest, KeepsResultWhoseHoldersLosePowerJustAfterOutcome) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  scheduler_.RunFor(2ms + scheduler_.DrawDuration(30ms));
  for (const MachineId machine : kPossibleHolders) CutPower(machine);
  AwaitEviction(kRank);
  RunSteps(kLongAbsenceStepCount);
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, KeepsResultWhoseHoldersAreCutOffWhileOtherJobCommits) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  for (const LinkId link : ListBoundaryLinks()) GetCluster().GetNetwork().SetFraction(link, 0);
  // Some seeds end the outage before it is detected.
  RunSteps(50);
  if (GetParam() % 2 == 1) AwaitEviction(kRank);
  for (const LinkId link : ListBoundaryLinks()) GetCluster().GetNetwork().SetFraction(link, 1);
  RunSteps(kLongAbsenceStepCount);
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, KeepsResultWhenAllMachinesLosePowerAtCommit) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  for (int machine = 0; machine < kMachineCount; ++machine) CutPower(machine);
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, KeepsResultWhenSourceLosesDiskAtCommit) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  run_->checker.history.disk_faults.has_lost_data = true;
  GetCluster().KillMachine(kRank);
  GetCluster().SetDisk(kRank, MemoryDisk());
  EXPECT_EQ(FetchResult(step), FetchStatus::kOk);
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, CountsNoCopyWhoseSyncFailedBeforeRestart) {
  StartRun(MakeStorageSetup());
  GetCluster().on_process_error = [](MachineId machine, const Error&) { EXPECT_EQ(machine, 3); };
  GetCluster().GetDisk(3).SetSyncFailure(true);
  AwaitEviction(3);
  GetCluster().GetDisk(3).SetSyncFailure(false);
  RestartMachines();
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  run_->checker.history.disk_faults.has_lost_data = true;
  for (int machine = 0; machine < kMachineCount; ++machine) CutPower(machine);
  GetCluster().SetDisk(kRank, MemoryDisk());
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, KeepsResultWhenEachHolderIsCorruptedAfterRepairOfPreviousOne) {
  StartRun(MakeStorageSetup());
  const StepId step = RunUntilCommit();
  GetClient(kRankSlot).Kill();
  run_->checker.history.disk_faults.has_lost_data = true;
  for (const MachineId machine : kPossibleHolders) {
    GetCluster().KillMachine(machine);
    for (int index = 0; index < 100; ++index) {
      GetCluster().GetDisk(machine).CorruptFiles(1, scheduler_.GetRandom());
    }
    AwaitEviction(machine);
    RestartMachines();
  }
  CheckRecoveryOfResult(step);
}

TEST_P(FaultScenarioTest, TakesNoCopyOfEvictedSourceForCommittedOne) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  AddJob(setup, {{0, kRank}}, {.max_think_time = 20ms});
  StartRun(std::move(setup));
  RunUntilPoint(ProtocolPoint::kResultReturned, kRank);
  scheduler_.RunFor(scheduler_.DrawDuration(1ms));
  GetCluster().SetPaused(kRank, true);
  AwaitEviction(kRank);
  RunSteps(2);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, DropsStaleCopyOfHolderThatDiesBeforeCommit) {
  RandomSetup setup = MakeWorkerSetup({.max_think_time = 20ms});
  setup.config.retained_step_count = 1000;
  setup.are_experts_deterministic = false;
  StartRun(std::move(setup));
  for (const MachineId holder : {3, 5}) {
    RunUntilCommit();
    GetClient(kOtherSlot).SetPaused(true);
    RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
    scheduler_.RunFor(1s);
    GetCluster().KillMachine(holder);
    AwaitEviction(holder);
    GetClient(kOtherSlot).SetPaused(false);
    RunSteps(2);
    RestartMachines();
  }
  CheckRecovery();
}

TEST_P(FaultScenarioTest, PairsNoCallOfReplacedProcessWithMiddleOfPass) {
  StartRun(MakeWorkerSetup({.pass_length = 12}));
  RunUntilCommit();
  GetClient(kRankSlot).Kill();
  CheckRecovery();
}

TEST_P(FaultScenarioTest, TakesNoTermFromWorkerThatReplacesAcceptedOne) {
  RandomSetup setup = MakeSetup(ExpertMode::kClient);
  AddJob(setup, {{kRank}}, {.max_think_time = 20ms});
  setup.processes[kRankSlot].serves_experts = false;
  setup.processes.push_back({MachineSet::MakeFull(kMachineCount).ToVector(), std::nullopt, true});
  StartRun(std::move(setup));
  GetClient(kOtherSlot).Kill();
  CheckRecovery();
}

// The log that `kRank` lacks has its worker detached, so the new job would accept any successor.
TEST_P(FaultScenarioTest, TakesNoTermFromWorkerThatReconnectsWhileItsNodeLacksTheLog) {
  RandomSetup setup = MakeSetup(ExpertMode::kClient);
  setup.config.placement = {{0, 0, 0, 0, 1, 0, 0}};
  AddJob(setup, {{kRank - 1}}, {.max_think_time = 5ms});
  setup.processes[kRankSlot].serves_experts = false;
  setup.processes.push_back({{kRank}, std::nullopt, true});
  setup.processes.push_back({{0, 1, 2, 3, 5, 6}, std::nullopt, true});
  StartRun(std::move(setup));
  GetClient(kRankSlot).Kill();
  const Topology& topology = setup_.config.topology;
  for (const LinkId link : {MakeLinkId(kRank + 1, 0), MakeLinkId(kRank + 1, 1)}) {
    if (topology.GetEndpoint(link).machine == kRank)
      GetCluster().GetNetwork().StallLink(link, 500ms);
  }
  GetClient(kOtherSlot).BreakConnection(0);
  scheduler_.RunFor(100ms);
  EXPECT_FALSE(run_->checker.history.GetRegistry().workers.GetWorker(kRank).is_attached);
  run_->launcher.StartMissingProcesses();
  scheduler_.RunFor(400ms);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, PairsNoCallOfRestartedJobWithOpenCallOfOldOne) {
  StartRun(MakeWorkerSetup({.pass_length = 4, .is_two_call = true}));
  RunUntilCommit();
  GetClient(kOtherSlot).SetPaused(true);
  RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
  scheduler_.RunFor(5ms);
  GetClient(kRankSlot).Kill();
  GetClient(kOtherSlot).Kill();
  CheckRecovery();
}

TEST_P(FaultScenarioTest, FailsDispatchWithoutTokensThatIsCancelledAfterItsBarrier) {
  RandomSetup setup = MakeWorkerSetup({.pass_length = 4, .is_two_call = true});
  setup.config.placement = {{0, 0, 0, 0, 1, 0, 0}};  // The other ranks need the combine of `kRank`.
  StartRun(std::move(setup));
  SimulatedClient& client = GetClient(kRankSlot);
  SimulatedCallPointer call;
  do {
    RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
    call = std::static_pointer_cast<SimulatedCall>(client.GetSession().GetCalls().back());
  } while (call->rank_data[0].input.token_count > 0);
  client.SetPaused(true);
  scheduler_.RunFor(50ms);
  const StepId step = GetSteps().size();
  call->is_cancelled = true;
  client.EditSession().CancelCall(call, "was cancelled");
  client.SetPaused(false);
  RunSteps(1);
  EXPECT_EQ(GetSteps()[step].outcome.failure.value().code, FailureCode::kRejected);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, SendsTwoCallClientOnlyItsExpertsWhilePlacementAndRootChange) {
  StartRun(MakeWorkerSetup({.pass_length = 4, .is_two_call = true}));
  run_->requests.ScheduleRequests(100ms, /*placement_count=*/10);
  // One of the random requests may drain machine 0, which then is no longer the root.
  std::optional<MachineId> root;
  GetCluster().on_protocol_point = [&](ProtocolPoint point, MachineId machine) {
    if (point == ProtocolPoint::kJobEntryProposed) root = machine;
  };
  ASSERT_TRUE(scheduler_.RunUntil([&] { return root.has_value(); }, 60s));
  GetCluster().on_protocol_point = nullptr;
  scheduler_.RunFor(scheduler_.DrawDuration(10ms));
  GetCluster().KillMachine(root.value());
  scheduler_.RunFor(200ms);
  CheckRecovery();
  EXPECT_GT(run_->checker.history.GetPlacements().size(), 1);
}

// The paused machine finishes its calls with its own worker, which the restarted job does not have.
TEST_P(FaultScenarioTest, CommitsNoOutputsThatEvictedMachineComputedForEarlierRun) {
  RandomSetup setup = MakeSetup(ExpertMode::kClient);
  setup.config.topology = MakeTorus({2, 1, 1});
  setup.config.placement = {{0, 1, 0, 1}};
  AddJob(setup, {{0}},
         {.wait = CallerWait::kNothing, .max_open_call_count = 12, .pass_length = 12});
  setup.groups[0].world.Insert(1);
  setup.processes.push_back({{1}, 0, true, {.kind = CallerKind::kRestart, .pass_length = 12}});
  setup.processes[0].caller.kind = CallerKind::kSynchronize;
  StartRun(std::move(setup));
  RunUntilPoint(ProtocolPoint::kSubmitted, 0);
  RunUntilPoint(ProtocolPoint::kExpertRequested, 0);
  GetCluster().SetPaused(0, true);
  AwaitEviction(0);
  RunSteps(20);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, PairsNoCallOfClientWhoseUnknownOutcomeHasExpired) {
  RandomSetup setup = MakeStorageSetup();
  setup.call_timeout = 1500ms;
  setup.groups[0].world.Insert(1);
  setup.processes[kRankSlot].caller = {.kind = CallerKind::kSynchronize, .pass_length = 6};
  setup.processes.push_back({{1}, 0, false, setup.processes[kRankSlot].caller});
  StartRun(std::move(setup));
  RunUntilCommit();
  GetClient(kRankSlot).SetPaused(true);
  GetCluster().KillMachine(kRank);
  scheduler_.RunFor(1600ms);
  GetClient(kRankSlot).SetPaused(false);
  scheduler_.RunFor(100ms);
  CheckRecovery();
}

// The calls have no timeout, and only the restarted node knows that nobody has the lost rank's.
TEST_P(FaultScenarioTest, DecidesCallOfLostRankWhoseNodeHasRestarted) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.has_unbounded_timeouts = true;
  AddJob(setup, {{kRank}, {0}, {1}}, {.max_think_time = 100ms});
  StartRun(std::move(setup));
  RunUntilCommit();
  GetClient(2).SetPaused(true);
  RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
  scheduler_.RunFor(200ms);
  GetClient(kRankSlot).Kill();
  scheduler_.RunFor(50ms);
  GetCluster().KillMachine(kRank);
  RestartMachines();
  GetClient(2).SetPaused(false);
  RunSteps(2);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, DecidesCallOfLostRankWhoseClientReconnectsWithoutAttaching) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.has_unbounded_timeouts = true;
  AddJob(setup, {{kRank}, {0}, {1}}, {.max_think_time = 100ms});
  StartRun(std::move(setup));
  RunUntilCommit();
  GetClient(2).SetPaused(true);
  RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
  scheduler_.RunFor(200ms);
  GetClient(kRankSlot).BreakConnection(0);
  RunUntilEntry<RanksLost>();
  GetCluster().KillMachine(kRank);
  GetCluster().StartMachine(kRank);
  scheduler_.RunUntil([&] { return GetClient(kRankSlot).GetConnectedTime(0) != kNever; }, 1s);
  GetClient(kRankSlot).SetPaused(true);
  RestartMachines();
  GetClient(2).SetPaused(false);
  RunSteps(2);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, ResolvesArchivedOutcomeOnMachineWithoutAPathToEtcd) {
  RandomSetup setup = MakeStorageSetup();
  setup.options.log_limits = kSmallLogLimits;
  StartRun(std::move(setup));
  const Outcome expected = GetSteps()[RunUntilCommit()].outcome;
  GetCluster().GetEtcd().disconnected_machines.Insert(kRank);
  RunSteps(40);
  std::optional<Outcome> outcome;
  NodeConnection connection(GetCluster(), kRank, [&](const ClientMessageView& message) {
    if (message.type == Welcome::kType) {
      connection.SendBytes(EncodeClientMessage(OutcomeQuery{expected.call}));
    } else {
      outcome = Decode<OutcomeNotice>(message.body).outcome;
    }
  });
  scheduler_.RunUntil([&] { return outcome.has_value(); }, 10s);
  EXPECT_EQ(outcome, expected);
}

TEST_P(FaultScenarioTest, AttachesJoinerAgainWhoseNodeHasMissedItsJob) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  AddJob(setup, {{kRank, 6}, {0}}, {.max_think_time = 100ms});
  StartRun(std::move(setup));
  GetClient(kOtherSlot).SetPaused(true);
  GetClient(kRankSlot).Kill();
  scheduler_.RunFor(50ms);
  run_->launcher.StartProcess(kRankSlot);
  RunUntilEntry<ClientAttached>();
  SetLinkFractions(kRank, 0);
  scheduler_.RunFor(10ms);
  GetClient(kRankSlot).BreakConnection(1);
  RunUntilEntry<RanksLost>();
  GetClient(kOtherSlot).Kill();
  AwaitEviction(kRank);
  run_->launcher.StartProcess(kOtherSlot);
  RunSteps(2);
  SetLinkFractions(kRank, 1);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, LosesNoRankOfAResumedClientAgain) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  AddJob(setup, {{kRank, 5, 6}, {0}}, {.max_think_time = 100ms});
  StartRun(std::move(setup));
  RunUntilCommit();
  GetClient(kOtherSlot).SetPaused(true);
  RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
  GetClient(kRankSlot).SetPaused(true);
  scheduler_.RunFor(5s);
  int loss_count = 0;
  run_->checker.on_entry = [&](const LogEntry& entry) {
    loss_count += std::holds_alternative<RanksLost>(entry) ? 1 : 0;
  };
  GetClient(kRankSlot).SetPaused(false);
  scheduler_.RunFor(500ms);
  run_->checker.on_entry = nullptr;
  EXPECT_EQ(loss_count, 0);
  CheckRecovery();
}

// One node of the client is paused, and its other one restarts.
TEST_P(FaultScenarioTest, PairsNoCallAfterARejectionThatReachedNoNode) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  const CallerKind kind = GetParam() % 2 == 0 ? CallerKind::kSynchronize : CallerKind::kRestart;
  AddJob(setup, {{1, kRank}, {0}}, {.kind = kind, .pass_length = 6});
  StartRun(std::move(setup));
  RunUntilCommit();
  GetCluster().SetPaused(kRank, true);
  run_->launcher.FindProcess(kRankSlot)->rejects_next_call = true;
  GetClient(kRankSlot).SetPaused(true);
  scheduler_.RunFor(10ms);
  GetCluster().SetPaused(1, true);
  GetClient(kRankSlot).SetPaused(false);
  RunUntilPoint(ProtocolPoint::kSubmitted, kRank);
  GetCluster().KillMachine(1);
  GetCluster().StartMachine(1);
  RunSteps(4);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, StartsJoinerAfterTheCallsOfItsPredecessor) {
  ReplacePipeliningClient();
  RunUntilEntry<ClientAttached>();
  scheduler_.RunFor(5ms);
  GetClient(kOtherSlot).SetPaused(false);
  CheckRecoveryAfterJoin();
}

TEST_P(FaultScenarioTest, AttachesLateRankOfJoinerAfterTheCallsOfItsPredecessor) {
  ReplacePipeliningClient();
  GetCluster().SetPaused(kRank, true);
  scheduler_.RunFor(1ms);
  GetClient(kRankSlot).BreakConnection(0);
  RunUntilEntry<ClientAttached>();
  GetCluster().SetPaused(kRank, false);
  scheduler_.RunFor(5ms);
  GetClient(kOtherSlot).SetPaused(false);
  CheckRecoveryAfterJoin();
}

// The outcome shares a slow transaction with a tick of the serving clock.
TEST_P(FaultScenarioTest, RetainsUnclaimedResultForTheWholePeriodAfterALateCommit) {
  RandomSetup setup = MakeStorageSetup();
  setup.config.unclaimed_retention = 1950ms;
  setup.options.log_limits = kSmallLogLimits;
  setup.has_unbounded_timeouts = true;
  StartRun(std::move(setup));
  RunUntilPoint(ProtocolPoint::kResultReturned, kRank);
  SimulatedEtcd& etcd = GetCluster().GetEtcd();
  etcd.request_delay = 1s;
  GetCluster().SetPaused(kRank, true);
  scheduler_.RunFor(400ms);
  GetCluster().SetPaused(kRank, false);
  const StepId step = RunUntilCommit();
  etcd.request_delay = 0s;
  GetClient(kRankSlot).Kill();
  scheduler_.RunFor(1940ms);
  EXPECT_EQ(FetchResult(step), FetchStatus::kOk);
  scheduler_.RunFor(2s);
  EXPECT_EQ(FetchResult(step), FetchStatus::kExpired);
}

// A pipelined job fills all links of a line. The largest result needs 0.85 s on an idle link.
TEST_P(FaultScenarioTest, FetchTakesTurnsWithAJobThatFillsItsLinks) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.config.topology = MakeTopology("mesh:4x1x1");
  setup.config.placement = {{0, kNoExpert, kNoExpert, 1}};
  setup.config.hidden_size = 1024;
  setup.config.link_bytes_per_second = 5e6 / 8;
  setup.max_token_count = 256;
  setup.call_timeout = 60s;
  AddJob(setup, {{0, 3}},
         {.wait = CallerWait::kNothing, .max_open_call_count = 2, .pass_length = 2});
  StartRun(std::move(setup));
  scheduler_.RunFor(5s);
  Duration longest_time{};
  for (int count = 0; count < 16; ++count) {
    std::optional<FetchStatus> status;
    const Time start_time = scheduler_.GetTime();
    run_->requester.Fetch(GetSteps().size() - 2, count % 2 * 3,
                          [&](const FetchRecord& fetch) { status = fetch.reply.status; });
    ASSERT_TRUE(scheduler_.RunUntil([&] { return status.has_value(); }, 60s));
    EXPECT_EQ(status, FetchStatus::kOk);
    longest_time = std::max(longest_time, scheduler_.GetTime() - start_time);
    // Steps have random sizes, so the fetches must not all read the same one.
    scheduler_.RunFor(500ms);
  }
  EXPECT_GT(longest_time, 100ms);  // The other fetches were local.
  EXPECT_LT(longest_time, 2s);
}

// The machine reads the worker's heartbeat and a token in one round of its event loop.
TEST_P(FaultScenarioTest, UsesWorkerThatHasResumedDuringItsMachinesPause) {
  RandomSetup setup = MakeSetup(ExpertMode::kClient);
  setup.config.placement = {std::vector<ExpertId>(std::size_t{2} * kMachineCount, kNoExpert)};
  for (const ExpertId expert : {0, 1}) setup.config.placement[0][2 * kRank + expert] = expert;
  setup.max_token_count = 64;
  setup.processes.push_back({{kRank}, std::nullopt, true});
  AddJob(setup, {{kRank - 1}}, {.max_think_time = 20ms});
  StartRun(std::move(setup));
  GetClient(kRankSlot).SetPaused(true);
  scheduler_.RunFor(2s);
  GetClient(kOtherSlot).SetPaused(true);
  scheduler_.RunFor(100ms);
  GetCluster().SetPaused(kRank, true);
  GetClient(kRankSlot).SetPaused(false);
  scheduler_.RunFor(300ms);
  const std::size_t step = GetSteps().size();
  GetClient(kOtherSlot).SetPaused(false);
  scheduler_.RunFor(50ms);
  GetCluster().SetPaused(kRank, false);
  RunSteps(2);
  EXPECT_EQ(GetSteps()[step].outcome.totals.refused_count, 0U);
  CheckRecovery();
}

TEST_P(FaultScenarioTest, MeasuresIdleDirectionOfALinkWhoseOtherDirectionIsSlow) {
  RandomSetup setup = MakeStorageSetup();
  setup.config.link_bytes_per_second = 1e7;
  StartRun(std::move(setup));
  for (const std::size_t slot : {kRankSlot, kOtherSlot}) GetClient(slot).SetPaused(true);
  scheduler_.RunFor(5s);
  const LinkId link = MakeLinkId(kRank, 0);
  const std::array links{link, setup_.config.topology.GetReverseLink(link)};
  const auto is_degraded = [&](LinkId id) {
    return GetCluster().FindProcess(GetSender(id))->GetLinkMonitor().GetCapacity(GetPort(id)) < 1;
  };
  for (const LinkId id : links) GetCluster().GetNetwork().SetFraction(id, 0.1);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return std::ranges::any_of(links, is_degraded); }, 60s));
  scheduler_.RunFor(20ms);
  EXPECT_TRUE(std::ranges::all_of(links, is_degraded));
}

// The change begins between the two dispatches that the caller makes before it combines the first.
TEST_P(FaultScenarioTest, ChangesModelBehindADispatchWhoseCombineAwaitsTheNextDispatch) {
  RandomSetup setup = MakeWorkerSetup(
      {.pass_length = 2, .is_two_call = true, .overlaps_dispatches = true, .overlap_count = 2});
  StartRun(std::move(setup));
  const auto has_only_first_dispatch = [&] {
    const std::deque<CallPointer>& calls = GetClient(kRankSlot).GetSession().GetCalls();
    return calls.size() == 1 && static_cast<const SimulatedCall&>(*calls[0]).position % 2 == 0;
  };
  ASSERT_TRUE(scheduler_.RunUntil(has_only_first_dispatch, 60s));
  const Time start_time = scheduler_.GetTime();
  for (const std::size_t slot : {kRankSlot, kOtherSlot})
    GetClient(slot).SetModel(std::string(kOtherModelId), kNoiseVariantCount);
  run_->AwaitProcesses();
  EXPECT_LT(scheduler_.GetTime() - start_time, setup_.call_timeout / 2);
  CheckRecovery();
}

// The rank that synchronizes after a failure has no index for its next call until the job starts.
TEST_P(FaultScenarioTest, ReportsModelMismatchToARankThatAwaitsItsJobsStart) {
  RandomSetup setup = MakeWorkerSetup({.kind = CallerKind::kRestart});
  setup.processes[kRankSlot].caller.kind = CallerKind::kSynchronize;
  setup.has_unbounded_timeouts = true;
  StartRun(std::move(setup));
  SimulatedClient& client = GetClient(kRankSlot);
  client.SetModel(std::string(kOtherModelId), kNoiseVariantCount);
  run_->AwaitProcesses();
  RunSteps(8);
  std::set<std::uint64_t> failed_serials;
  run_->AwaitCondition("a rank no longer gets MODEL_MISMATCH", [&] {
    for (const RecordedStep& step : GetSteps()) {
      for (const SimulatedCallPointer& call : run_->checker.history.GetCalls(step.outcome.call)) {
        const std::optional<StepFailed> error = call->FindError<StepFailed>();
        if (call->client == &client && error && error->GetKind() == FailureKind::kModelMismatch)
          failed_serials.insert(call->serial);
      }
    }
    return failed_serials.size() >= 4;
  });
  CheckRecovery();
}

TEST_P(FaultScenarioTest, FailsTheFirstStartOfANonDurableJobBesideTwoUnnamedWorkers) {
  setup_ = MakeSetup(ExpertMode::kClient);
  setup_.has_model_ids = false;
  setup_.processes = {{{0, 1, 2}, std::nullopt, true}, {{3, 4, 5, 6}, std::nullopt, true}};
  AddJob(setup_, {{kRank}}, {.max_think_time = 50ms});
  setup_.groups.back().is_durable = setup_.processes.back().serves_experts = false;
  run_ = std::make_unique<CheckedRun>(scheduler_, setup_);
  bool has_mismatch = false;
  run_->checker.non_durable_calls.on_failure = [&](const Failure& failure) {
    has_mismatch |= failure.code == FailureCode::kModelMismatch;
  };
  run_->AwaitHealthyCluster();
  for (const std::size_t slot : {0, 1}) run_->launcher.StartProcess(slot);
  const WorkerTable& workers = run_->checker.history.GetRegistry().workers;
  ASSERT_TRUE(scheduler_.RunUntil([&] { return HasWorkersOfTwoModels(workers); }, 60s));
  run_->launcher.StartProcess(2);
  EXPECT_TRUE(scheduler_.RunUntil([&] { return has_mismatch; }, 60s));
}

// NW81: an epoch for each restart of machine 2 would restart the commit.
// The steps must commit with each seed; with a few seeds they do by chance.
TEST(CrashLoopTest, CommitsStepsWhileTheOnlyPathToOtherMachinesIsInACrashLoop) {
  std::vector<int> commit_counts;
  for (int seed = 0; seed < 4; ++seed) {
    Scheduler scheduler(seed, nullptr);
    const RandomSetup setup = MakeLongRoundTripSetup("mesh:5x1x1");
    CheckedRun run(scheduler, setup);
    run.AwaitHealthyCluster();
    run.launcher.StartMissingProcesses();
    run.AwaitCompleteSteps();
    commit_counts.push_back(CountCommitsDuringFaults(run, [&] {
      run.cluster.KillMachine(2);
      run.cluster.StartMachine(2);
      scheduler.RunFor(1500ms);
    }));
  }
  EXPECT_GE(std::ranges::min(commit_counts), 10);
}

// NW230: each restart splits the line into two halves for a moment.
TEST_P(FaultScenarioTest, EvictsNoHealthyMachineWhileStepsCommitThroughOneInACrashLoop) {
  RandomSetup setup = MakeSetup(ExpertMode::kBuiltin);
  setup.config.topology = MakeTopology("mesh:7x1x1");
  AddJob(setup, {{0, 1, 2, 4, 5, 6}}, {.max_think_time = 400ms});
  StartRun(std::move(setup));
  const std::size_t epoch_count = run_->checker.history.GetEpochs().size();
  const int commit_count = CountCommitsDuringFaults(*run_, [&] {
    GetCluster().KillMachine(3);
    scheduler_.RunFor(100ms);
    GetCluster().StartMachine(3);
    scheduler_.RunFor(900ms);
  });
  EXPECT_GE(commit_count, 40);
  EXPECT_EQ(run_->checker.history.GetMemberBounds(epoch_count).certain.GetCount(), kMachineCount);
}

TEST(CrashLoopTest, CommitsStepsWhileTwoMachinesAreInAlternatingCrashLoops) {
  Scheduler scheduler(0, nullptr);
  const RandomSetup setup = MakeLongRoundTripSetup("3x3x1");
  CheckedRun run(scheduler, setup);
  run.AwaitHealthyCluster();
  run.launcher.StartMissingProcesses();
  run.AwaitCompleteSteps();
  const int commit_count = CountCommitsDuringFaults(run, [&] {
    for (const MachineId machine : {4, 8}) {
      run.cluster.KillMachine(machine);
      run.cluster.StartMachine(machine);
      scheduler.RunFor(750ms);
    }
  });
  EXPECT_GE(commit_count, 10);
}

// NW82: each step needs the root for longer than it runs between two pauses.
TEST_P(FaultScenarioTest, CommitsStepsWhileTheRootOfTwoMembersIsPausedRepeatedly) {
  StartRun(MakeLongRoundTripSetup("2x1x1"));
  const int commit_count = CountCommitsDuringFaults(*run_, [&] {
    GetCluster().SetPaused(0, true);
    scheduler_.RunFor(900ms);
    GetCluster().SetPaused(0, false);
    scheduler_.RunFor(700ms);
  });
  EXPECT_GE(commit_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultScenarioTest, testing::Range(0, 4));

}  // namespace
}  // namespace hulmesh
