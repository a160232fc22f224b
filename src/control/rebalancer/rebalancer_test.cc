#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"
#include "control/rebalancer/testing/rebalancer_driver.h"
#include "placer/host_lists.h"
#include "tools/workload/popularity.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class RebalancerTest : public testing::Test {
 protected:
  static constexpr int kMachineCount = 64;
  static constexpr int kExpertCount = 32;
  static constexpr int kTopK = 4;

  static ClusterConfig MakeConfig() {
    const Topology torus = MakeTorus({4, 4, 4});
    return {.topology = torus,
            .placement = MakeDefaultPlacement(torus, kExpertCount, 1),
            .expert_count = kExpertCount,
            .top_k = kTopK,
            .rebalance_slot_count = kMachineCount};
  }

  // Each machine sends 200 tokens, which `draw_token` takes the source of.
  template <typename DrawToken>
  void RunSteps(int step_count, DrawToken draw_token) {
    for (int step = 0; step < step_count; ++step) {
      StepTokens tokens{.top_k = kTopK};
      tokens.expert_ids.resize(kMachineCount);
      for (int index = 0; index < 200 * kMachineCount; ++index) {
        const std::vector<int> experts = draw_token(index % kMachineCount);
        std::ranges::copy_n(experts.begin(), kTopK,
                            std::back_inserter(tokens.expert_ids[index % kMachineCount]));
      }
      driver_.RunStep(tokens);
    }
  }

  // The tokens of one in `hot_stride` sources all pick `hot_expert`.
  void RunSkewedSteps(int step_count, int hot_expert, int hot_stride = 1) {
    RunSteps(step_count, [&](int source) {
      std::vector<int> experts = DrawPermutation(kExpertCount, random_);
      if (source % hot_stride == 0) std::swap(*std::ranges::find(experts, hot_expert), experts[0]);
      return experts;
    });
  }

  [[nodiscard]] HostLists GetHosts() {
    return driver_.GetPlacement().ListLiveHosts(0, driver_.GetState().view.members);
  }

  ClusterConfig config_ = MakeConfig();
  RebalancerDriver driver_{config_};
  Random random_{1, RandomStream::kExpertIds};
};

TEST_F(RebalancerTest, FollowsEachHotExpertAndThenMovesNothing) {
  RunSkewedSteps(1, 3);
  EXPECT_GE(GetHosts()[3].size(), 6);
  RunSkewedSteps(10, 20);
  const HostLists converged = GetHosts();
  EXPECT_GE(converged[20].size(), 6);
  EXPECT_EQ(CountReplicas(converged), kMachineCount);
  RunSkewedSteps(100, 20);
  EXPECT_EQ(GetHosts(), converged);
}

TEST_F(RebalancerTest, WorkerOnProbationGetsReplicasButReplacesNoRequiredOne) {
  ClusterState& state = driver_.GetState();
  state.config.min_replica_count = 2;
  state.absent_workers = MachineSet::MakeFull(32);
  state.absent_workers.Erase(0);
  state.busy_workers = state.failing_hosts = state.absent_workers;
  const auto expect_two_serving_hosts = [&] {
    EXPECT_THAT(RemoveUnavailableHosts(GetHosts(), state.view.members - state.absent_workers),
                testing::Each(testing::SizeIs(testing::Ge(2))));
  };
  RunSkewedSteps(3, 3);
  expect_two_serving_hosts();
  ASSERT_TRUE((driver_.GetPlacement().GetAllHosts() & state.absent_workers).IsEmpty());
  state.probation_workers = state.absent_workers;
  for (int step = 0; step < 5; ++step) {
    RunSkewedSteps(1, 3);
    expect_two_serving_hosts();
  }
  EXPECT_FALSE((driver_.GetPlacement().GetAllHosts() & state.probation_workers).IsEmpty());
}

TEST_F(RebalancerTest, OutageThatWorkersNoticeAStepApartMovesNothing) {  // PL890
  RunSkewedSteps(10, 3);
  const HostLists expected = GetHosts();
  ClusterState& state = driver_.GetState();
  for (const int failing_count : {20, 40, 64, 64, 64, 40, 20, 0, 0}) {
    state.busy_workers = state.failing_hosts = state.absent_workers =
        MachineSet::MakeFull(failing_count);
    RunSkewedSteps(1, 3);
    ASSERT_EQ(GetHosts(), expected) << failing_count;
  }
}

TEST_F(RebalancerTest, WorkersThatFailInTurnDelayNoOtherRepair) {  // PL1064
  for (const bool is_dead : {true, false}) {
    RebalancerDriver driver(config_);
    ClusterState& state = driver.GetState();
    const MachineSet lost_hosts(driver.GetPlacement().GetHosts(0, 20));
    const std::vector<MachineId> other_hosts = (state.view.members - lost_hosts).ToVector();
    StepTokens tokens{.top_k = kTopK};
    tokens.expert_ids.resize(kMachineCount);
    driver.RunStep(tokens);
    for (int step = 0; step < (is_dead ? 1 : 3); ++step) {
      state.absent_workers = lost_hosts | MachineSet({{other_hosts[step]}});
      state.busy_workers = state.failing_hosts =
          state.absent_workers - (is_dead ? lost_hosts : MachineSet());
      driver.RunStep(tokens);
    }
    EXPECT_TRUE(HasHostIn(driver.GetPlacement().GetHosts(0, 20), state.view.members - lost_hosts));
  }
}

TEST_F(RebalancerTest, RepairPreemptsABlockedSearchAtOnceAndABlockedRepairLater) {  // PL81
  for (const bool has_search : {true, false}) {
    RebalancerDriver driver(config_);
    ClusterState& state = driver.GetState();
    const auto run_steps = [&] {
      StepTokens tokens{.top_k = kTopK};
      tokens.expert_ids.resize(kMachineCount);
      for (int index = 0; has_search && index < 200 * kMachineCount * kTopK; ++index)
        tokens.expert_ids[index / kTopK % kMachineCount].push_back(index % kTopK);
      for (int step = 0; step < 3; ++step) driver.RunStep(tokens, state.absent_workers.GetCount());
    };
    const auto is_served = [&] {
      return HasHostIn(driver.GetPlacement().GetHosts(0, 20),
                       state.view.members - state.absent_workers);
    };
    const MachineSet lost_hosts(driver.GetPlacement().GetHosts(0, 20));
    MachineSet blocked_hosts = state.view.members;
    blocked_hosts.Erase((driver.GetPlacement().GetAllHosts() - lost_hosts).ToVector().back());
    driver.SetBlockedHosts(blocked_hosts);
    run_steps();
    ASSERT_EQ(state.registry.placements.FindPrepared() != nullptr, has_search);
    state.absent_workers = lost_hosts;
    run_steps();
    EXPECT_EQ(is_served(), has_search);
    driver.RunFor(30s);
    EXPECT_TRUE(is_served());
  }
}

TEST_F(RebalancerTest, RepairPreemptsOneWhoseNewHostIsPaused) {  // PL81
  ClusterState& state = driver_.GetState();
  const auto run_steps = [&] {
    StepTokens tokens{.top_k = kTopK};
    tokens.expert_ids.resize(kMachineCount);
    for (int step = 0; step < 2; ++step) driver_.RunStep(tokens, /*refused_count=*/1);
  };
  driver_.SetBlockedHosts(state.view.members);
  state.absent_workers = MachineSet(GetHosts()[20]);
  run_steps();
  const VersionedPlacement* prepared = state.registry.placements.FindPrepared();
  ASSERT_NE(prepared, nullptr);
  const MachineSet paused_hosts(prepared->placement->GetHosts(0, 20));
  driver_.SetBlockedHosts(paused_hosts);
  state.absent_workers = state.absent_workers | paused_hosts;
  run_steps();
  EXPECT_TRUE(HasHostIn(GetHosts()[20], state.view.members - state.absent_workers));
}

TEST_F(RebalancerTest, WorkersThatAreSlowInTurnSoonMoveNothing) {  // PL1121
  ClusterState& state = driver_.GetState();
  const auto slow_down_host = [&](int index, int step_count) {
    const MachineId host = GetHosts()[3][index];
    state.compute_loads = std::vector<ComputeLoad>(kMachineCount, {false, 10'000'000});
    state.compute_loads.Set(host, {true, 50'000'000});
    RunSkewedSteps(step_count, 3);
    return host;
  };
  RunSkewedSteps(3, 3);
  slow_down_host(0, 2);
  const HostLists expected = GetHosts();
  for (int step = 0; step < 4; ++step) slow_down_host(step % 2, 1);
  EXPECT_EQ(GetHosts(), expected);
  const MachineId slow_host = slow_down_host(0, 4);
  EXPECT_THAT(GetHosts()[3], testing::Not(testing::Contains(slow_host)));
}

TEST_F(RebalancerTest, ReplacesAFailingReplicaAndNeverReliesOnOne) {
  std::vector<Replica>& failing_replicas = driver_.GetState().failing_replicas.replicas;
  const MachineId working_host = GetHosts()[7].front() == 9 ? 10 : 9;
  for (MachineId machine = 0; machine < kMachineCount; ++machine) {
    if (machine != working_host) failing_replicas.push_back({0, 7, machine});
  }
  for (int step = 0; step < 5; ++step) {
    RunSkewedSteps(1, 3 + step);
    EXPECT_THAT(GetHosts()[7], testing::Contains(working_host));
  }
}

TEST_F(RebalancerTest, HostWhoseNewReplicasKeepFailingGetsThemEverMoreRarely) {
  std::vector<Replica>& failing_replicas = driver_.GetState().failing_replicas.replicas;
  for (int step = 0; step < 24; ++step) {
    RunSkewedSteps(1, step / 2);
    for (ExpertId expert = 0; expert < kExpertCount; ++expert) {
      const Replica replica{0, expert, 0};
      if (replica.IsIn(driver_.GetPlacement()) &&
          std::ranges::count(failing_replicas, replica) == 0)
        failing_replicas.insert(std::ranges::lower_bound(failing_replicas, replica), replica);
    }
  }
  EXPECT_LE(failing_replicas.size(), 4);
}

TEST_F(RebalancerTest, ExpertThatHasFailedEverywhereKeepsALiveReplica) {
  ClusterState& state = driver_.GetState();
  for (MachineId machine = 0; machine < kMachineCount; ++machine)
    state.failing_replicas.replicas.push_back({0, 7, machine});
  RunSkewedSteps(2, 3);
  state.view.members = state.view.members - MachineSet(GetHosts()[7]);
  RunSkewedSteps(2, 3);
  EXPECT_THAT(GetHosts()[7], testing::Not(testing::IsEmpty()));
}

TEST_F(RebalancerTest, FollowsEachModerateShiftBeforeTheNextScheduledSearch) {
  // Such an expert gets 56% of the tokens, and each other one 11%.
  int previous_expert = 3;
  RunSkewedSteps(4, previous_expert, 2);
  for (const int hot_expert : {20, 7, 11}) {
    RunSkewedSteps(4, hot_expert, 2);
    EXPECT_GE(GetHosts()[hot_expert].size(), 5) << hot_expert;
    EXPECT_LE(GetHosts()[std::exchange(previous_expert, hot_expert)].size(), 3) << hot_expert;
  }
}

TEST_F(RebalancerTest, GathersExpertsThatArePickedTogetherAfterOneStep) {
  // A token picks the four experts of one group.
  RunSteps(1, [&](int /*source*/) {
    const auto group = static_cast<int>(random_.DrawIndex(kExpertCount / kTopK));
    return std::vector{group, group + 8, group + 16, group + 24};
  });
  const HostLists hosts = GetHosts();
  const MachineGraph graph(config_.topology, MachineSet::MakeFull(kMachineCount));
  const auto is_next_to = [&](MachineId machine, int expert) {
    return std::ranges::any_of(
        hosts[expert], [&](MachineId host) { return graph.GetDistances(machine)[host] == 1; });
  };
  int adjacent_count = 0;
  for (int expert = 0; expert < kExpertCount; ++expert) {
    adjacent_count += static_cast<int>(std::ranges::count_if(hosts[expert], [&](MachineId host) {
      return is_next_to(host, (expert + 8) % 32) || is_next_to(host, (expert + 16) % 32) ||
             is_next_to(host, (expert + 24) % 32);
    }));
  }
  EXPECT_GE(adjacent_count, 60);  // Of 64; a random placement has 30.
}

TEST_F(RebalancerTest, ReplacesALostHostOnlyWhenStepsGoOnWithoutIt) {
  const PlacementRows rows = driver_.GetPlacement().GetRows();
  driver_.GetState().view.members.Erase(GetHosts()[5][0]);
  driver_.RunFor(10s);
  EXPECT_EQ(driver_.GetPlacement().GetRows(), rows);
  driver_.RunStep(
      {.top_k = kTopK, .expert_ids = std::vector<std::vector<ExpertId>>(kMachineCount)});
  EXPECT_EQ(GetHosts()[5].size(), 1);
}

TEST_F(RebalancerTest, RepairIsRepeatedAfterALackOfMemoryOrThreads) {
  for (const std::exception_ptr& error :
       {std::make_exception_ptr(std::bad_alloc()),
        std::make_exception_ptr(std::system_error(EAGAIN, std::generic_category()))}) {
    MachineSet& members = driver_.GetState().view.members;
    members = members - MachineSet(GetHosts()[5]);
    driver_.SetBackgroundError(error);
    RunSkewedSteps(1, 3);
    EXPECT_TRUE(GetHosts()[5].empty());
    EXPECT_THAT(driver_.GetLog().back(), testing::HasSubstr("cannot get"));
    driver_.SetBackgroundError(nullptr);
    driver_.RunFor(10s);
    EXPECT_FALSE(GetHosts()[5].empty());
  }
}

TEST(PackedHostsTest, KeepsEmptyAndReplicatedLists) {
  const HostLists hosts{{}, {0, 7}, {3}, {}};
  EXPECT_EQ(PackedHosts(hosts).Unpack(), hosts);
}

TEST_F(RebalancerTest, UsesMachinesAgainWhenTheyReturn) {
  MachineSet& members = driver_.GetState().view.members;
  members = MachineSet::MakeFull(48);
  RunSkewedSteps(40, 3);
  EXPECT_EQ(CountReplicas(GetHosts()), 48);
  members = MachineSet::MakeFull(kMachineCount);
  RunSkewedSteps(5, 3);
  EXPECT_EQ(CountReplicas(GetHosts()), kMachineCount);
}

TEST_F(RebalancerTest, GivesNoExpertToHostsInACrashLoopUntilItHasEnded) {
  MachineSet& members = driver_.GetState().view.members;
  RunSkewedSteps(1, 3);
  for (int crash_count = 1; crash_count <= 4; ++crash_count) {
    members = MachineSet::MakeFull(48);
    RunSkewedSteps(3, 3);
    members = MachineSet::MakeFull(kMachineCount);
    RunSkewedSteps(5, 3);
    EXPECT_EQ(CountReplicas(GetHosts()), crash_count == 1 ? kMachineCount : 48);
  }
  driver_.RunFor(120s);
  RunSkewedSteps(5, 3);
  EXPECT_EQ(CountReplicas(GetHosts()), kMachineCount);
}

TEST_F(RebalancerTest, NewRootKnowsTheEarlierCrashes) {  // PL88
  ClusterState& state = driver_.GetState();
  for (const MachineId root : {1, 0}) {
    state.record.root = root;
    RunSkewedSteps(1, 3);
    state.view.members = MachineSet::MakeFull(48);
    RunSkewedSteps(3, 3);
    state.view.members = MachineSet::MakeFull(kMachineCount);
    RunSkewedSteps(5, 3);
  }
  EXPECT_EQ(CountReplicas(GetHosts()), 48);
}

TEST_F(RebalancerTest, UsesAllHostsAfterTwoRollingRestarts) {
  MachineSet& members = driver_.GetState().view.members;
  const MachineSet all_hosts = MachineSet::MakeFull(kMachineCount);
  const MachineSet first_half = MachineSet::MakeFull(kMachineCount / 2);
  RunSkewedSteps(1, 3);
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    members = restart_count % 2 == 0 ? first_half : all_hosts - first_half;
    RunSkewedSteps(3, 3);
    members = all_hosts;
    RunSkewedSteps(5, 3);
  }
  EXPECT_EQ(CountReplicas(GetHosts()), kMachineCount);
  EXPECT_EQ(std::ranges::min(CountHostedExperts(GetHosts(), kMachineCount)), 1);
}

TEST_F(RebalancerTest, BusyWorkersAreInNoCrashLoop) {
  ClusterState& state = driver_.GetState();
  RunSkewedSteps(1, 3);
  for (int load_count = 1; load_count <= 2; ++load_count) {
    state.absent_workers = MachineSet::MakeFull(kMachineCount) - MachineSet::MakeFull(48);
    state.busy_workers = state.absent_workers;
    RunSkewedSteps(3, 3);
    state.absent_workers = state.busy_workers = {};
    RunSkewedSteps(5, 3);
    EXPECT_EQ(CountReplicas(GetHosts()), kMachineCount);
  }
}

TEST_F(RebalancerTest, WorkersThatChangeTheirModelIdAreInNoCrashLoop) {
  ClusterState& state = driver_.GetState();
  config_.expert_mode = ExpertMode::kClient;
  const MachineSet early_hosts = MachineSet::MakeFull(kMachineCount) - MachineSet::MakeFull(48);
  const auto set_model_id = [&](ClientId client, const std::string& model_id) {
    state.registry.workers.AttachWorker(
        {.id = client, .model_id = model_id, .serves_experts = true, .expert_slot_count = 4},
        client == 1 ? MachineSet::MakeFull(48) : early_hosts, state.registry.position);
  };
  const MachineRanges ranks(MachineSet::MakeFull(1));
  state.registry.ApplyEntry(JobCreated{1, 1, ranks});
  state.registry.ApplyEntry(ClientAttached{1, {.id = 3}, 1, ranks, ranks});
  std::string model_id = "0";
  for (const ClientId client : {1, 2}) set_model_id(client, model_id);
  RunSkewedSteps(1, 3);
  for (int update_count = 1; update_count <= 2; ++update_count) {
    state.registry.ApplyEntry(JobStarted{1, std::exchange(model_id, model_id + "0")});
    set_model_id(2, model_id);
    RunSkewedSteps(3, 3);
    set_model_id(1, model_id);
    RunSkewedSteps(5, 3);
    EXPECT_EQ(CountReplicas(GetHosts()), kMachineCount);
  }
}

TEST_F(RebalancerTest, MovesLoadOffASlowWorkerWhileComputingLimitsTheSteps) {
  RunSkewedSteps(3, 3);
  const MachineId slow_host = GetHosts()[3][0];
  const auto count_hot_replicas = [&] { return std::ranges::count(GetHosts()[3], slow_host); };
  SharedVector<ComputeLoad>& loads = driver_.GetState().compute_loads;
  loads = std::vector<ComputeLoad>(kMachineCount, {false, 10'000'000});
  RunSkewedSteps(3, 3);
  EXPECT_EQ(count_hot_replicas(), 1);
  loads.Set(slow_host, {true, 50'000'000});
  RunSkewedSteps(3, 3);
  EXPECT_EQ(count_hot_replicas(), 0);
}

TEST_F(RebalancerTest, RepeatsAnAbandonedChangeAfterADelay) {
  driver_.SetLoadError("out of memory");
  RunSkewedSteps(4, 3);
  EXPECT_THAT(driver_.GetLog(), testing::Contains(testing::HasSubstr("out of memory")).Times(1));
  driver_.SetLoadError("");
  RunSkewedSteps(3, 3);
  EXPECT_GE(GetHosts()[3].size(), 6);
}

TEST_F(RebalancerTest, NamesThePlacementAndTheDrainedMachinesThatItsRequestAssumes) {
  driver_.GetState().record.drained = MachineSet({{63}});
  driver_.SetLoadError("out of memory");
  RunSkewedSteps(1, 3);
  EXPECT_EQ(driver_.GetLatestBasis(), (PlacementBasis{0, MachineSet({{63}})}));
}

TEST_F(RebalancerTest, KeepsEachExpertOnTheRanksOfATwoCallJob) {
  const MachineSet ranks = driver_.GetPlacement().GetAllHosts() | MachineSet::MakeFull(16);
  driver_.AddTwoCallJob(ranks);
  RunSkewedSteps(5, 3);
  EXPECT_GE(GetHosts()[3].size(), 2);
  EXPECT_TRUE(driver_.GetPlacement().GetAllHosts().IsSubsetOf(ranks));
}

// A ring of 8 machines with 4 experts. Its steps have no tokens, so only repairs move experts.
class RepairTest : public testing::Test {
 protected:
  void Start(const std::vector<ExpertId>& row, int slot_count) {
    config_.placement = {row};
    config_.rebalance_slot_count = slot_count;
    driver_.emplace(config_);
  }
  HostLists RunSteps(int step_count) {
    RebalancerDriver& driver = GetDriver();
    for (int step = 0; step < step_count; ++step)
      driver.RunStep({.top_k = 1, .expert_ids = std::vector<std::vector<ExpertId>>(8)});
    return driver.GetPlacement().ListLiveHosts(0, driver.GetState().view.members);
  }
  RebalancerDriver& GetDriver() { return driver_.value(); }

  ClusterConfig config_{.topology = MakeTorus({8, 1, 1}), .expert_count = 4, .top_k = 1};
  std::optional<RebalancerDriver> driver_;
};

TEST_F(RepairTest, RemovesReplicasAboveTheBudget) {
  Start({0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, -1, -1, -1, -1}, 6);
  const HostLists hosts = RunSteps(2);
  EXPECT_EQ(CountReplicas(hosts), 6);
  EXPECT_THAT(hosts, testing::Each(testing::Not(testing::IsEmpty())));
}

TEST_F(RepairTest, ChoosesAnotherWorkerAfterAFailedLoad) {
  for (MachineId failing_host = 4; failing_host < 8; ++failing_host) {
    Start({0, 1, 2, 3, -1, -1, -1, -1}, 8);
    GetDriver().SetFailingHost(failing_host);
    GetDriver().GetState().view.members.Erase(0);
    EXPECT_THAT(RunSteps(8)[0], testing::ElementsAre(testing::Ne(failing_host)));
  }
}

TEST_F(RepairTest, OnlyAFailedLoadDelaysTheRepairOfTheNextFault) {
  for (const bool has_failed_loads : {true, false}) {
    Start({0, 1, 2, 3, -1, -1, -1, -1}, 8);
    GetDriver().HandleReply({1, "abandoned", MachineSet::MakeFull(has_failed_loads ? 8 : 0)});
    GetDriver().GetState().view.members.Erase(0);
    EXPECT_EQ(RunSteps(3)[0].size(), has_failed_loads ? 0U : 1U);
  }
}

TEST_F(RepairTest, AbandonedChangeDoesNotDelayTheRepairOfALaterFault) {
  Start({0, 1, 2, 3, -1, -1, -1, -1}, 4);
  GetDriver().SetLoadError("abandoned");
  GetDriver().GetState().view.members.Erase(3);
  ASSERT_THAT(RunSteps(1)[3], testing::IsEmpty());
  GetDriver().SetLoadError("");
  GetDriver().GetState().view.members.Erase(2);
  EXPECT_THAT(RunSteps(2), testing::Each(testing::SizeIs(1)));
}

TEST_F(RepairTest, ReplicasAboveTheBudgetDoNotDelayARepair) {
  Start({0, 1, 2, 3, 0, 1, 2, 3}, 6);
  GetDriver().AddTwoCallJob(MachineSet({{0, 1, 2, 3}}));
  GetDriver().AddTwoCallJob(MachineSet({{4, 5, 6, 7}}));
  for (const MachineId machine : {3, 5}) {
    GetDriver().GetState().view.members.Erase(machine);
    EXPECT_THAT(RunSteps(1), testing::Each(testing::ElementsAre(testing::Le(3), testing::Ge(4))));
  }
}

TEST_F(RepairTest, RetriesWithBackoffAfterARejectionForAHostThatDoesNotServe) {
  Start({0, 1, 2, 3, -1, -1, -1, -1}, 4);
  GetDriver().SetLoadError("expert 3 of layer 0 would be only on machines [4], which do not serve");
  GetDriver().GetState().view.members.Erase(3);
  ASSERT_THAT(RunSteps(1)[3], testing::IsEmpty());
  EXPECT_THAT(GetDriver().GetLog(), testing::Contains(testing::HasSubstr("abandoned")).Times(4));
  GetDriver().SetLoadError("");
  EXPECT_THAT(RunSteps(1), testing::Each(testing::SizeIs(1)));
}

TEST_F(RepairTest, MovesNoExpertToAWorkerOfAModelThatNoJobRuns) {
  config_.expert_mode = ExpertMode::kClient;
  Start({0, 1, 2, 3, -1, -1, -1, -1}, 8);
  Registry& registry = GetDriver().GetState().registry;
  const MachineRanges ranks(MachineSet({{1, 2, 3}}));
  registry.members = MachineSet::MakeFull(8);
  registry.ApplyEntry(JobCreated{1, 1, ranks});
  registry.ApplyEntry(ClientAttached{1, {1, "", "v1", true, false, 2}, 1, ranks, ranks});
  registry.ApplyEntry(JobStarted{1, "v1"});
  registry.workers.AttachWorker({2, "", "v2", true, false, 2}, MachineSet({{4, 5, 6, 7}}), 0);
  GetDriver().GetState().view.members.Erase(0);
  EXPECT_THAT(RunSteps(2)[0], testing::ElementsAre(testing::Le(3)));
}

TEST_F(RepairTest, ReplacesTheLostHostOfEachTwoCallJobOnItsOwnRanks) {
  Start({0, 1, 2, 3, 0, 1, 2, 3}, 8);
  GetDriver().AddTwoCallJob(MachineSet({{0, 1, 2, 3}}));
  GetDriver().AddTwoCallJob(MachineSet({{4, 5, 6, 7}}));
  GetDriver().GetState().view.members.Erase(3);
  GetDriver().GetState().view.members.Erase(5);
  const HostLists hosts = RunSteps(1);
  EXPECT_THAT(hosts, testing::Each(testing::ElementsAre(testing::Le(3), testing::Ge(4))));
}

TEST(DemandCollectorTest, OpenRequestsOfClientsDoNotFailThatOfTheRebalancer) {
  TestCluster cluster(MakeTorus({2, 1, 1}));
  cluster.StartMachine(0);
  const ClusterState state(cluster.config, 0, 1);  // No member, so each collection stays open.
  const DemandRecorder recorder(cluster.config, 0);
  DemandCollector collector(state, cluster.machines[0]->transport, recorder);
  for (int count = 0; count < 64; ++count) collector.CollectDemand(0, true, {});
  EXPECT_NO_THROW(collector.CollectDemand(0, false, {}));
}

TEST(LayerScheduleTest, InstallsASmallGainOnlyAfterAChange) {
  const ClusterConfig config{.topology = MakeTorus({2, 1, 1}), .expert_count = 1, .top_k = 1};
  const HostLists hosts = {{0}};
  const LayerProposal small_gain{{{1}}, 1, 100, 96};
  LayerSchedule schedule(config);
  EXPECT_EQ(schedule.GetDueSearch(), std::nullopt);
  schedule.SetCounts({1, {1}}, hosts);
  ASSERT_EQ(schedule.GetDueSearch(), SearchEffort::kReplicaCounts);
  EXPECT_FALSE(schedule.FinishSearch(SearchEffort::kReplicaCounts, hosts, std::nullopt));
  ASSERT_EQ(schedule.GetDueSearch(), SearchEffort::kFull);
  EXPECT_TRUE(schedule.FinishSearch(SearchEffort::kFull, hosts, small_gain));
  EXPECT_EQ(schedule.GetDueSearch(), std::nullopt);

  schedule.AddStep(1e6);
  ASSERT_EQ(schedule.GetDueSearch(), SearchEffort::kFull);
  EXPECT_FALSE(schedule.FinishSearch(SearchEffort::kFull, hosts, small_gain));
  EXPECT_TRUE(schedule.FinishSearch(SearchEffort::kFull, hosts, {{{{1}}, 1, 100, 90}}));
  schedule.RequestSearch();
  EXPECT_TRUE(schedule.FinishSearch(SearchEffort::kFull, hosts, small_gain));
}

}  // namespace
}  // namespace hulmesh
