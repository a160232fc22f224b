#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// A line of 7 machines, whose machine 3 is a bridge between two halves.
class MembershipTest : public testing::Test, public TestCluster {
 protected:
  MembershipTest() : TestCluster(MakeMesh({7, 1, 1})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }

  [[nodiscard]] std::vector<MachineId> GetMembers(MachineId machine) const {
    return machines[machine]->state.view.members.ToVector();
  }
  void RunSteps(int step_count) {
    due_step_count = step_count;
    ASSERT_TRUE(RunUntilSettled());
  }
  std::optional<ClusterStatus> QueryStatus(MachineId machine) {
    machines[machine]->control.RequestStatus(1, {});
    RunFor(100ms);
    const std::vector<Bytes> replies = std::exchange(machines[machine]->replies, {});
    if (replies.empty()) return std::nullopt;
    return Decode<StatusReply>(ByteView(replies.front()).subspan(5)).status;
  }
};

TEST_F(MembershipTest, ExactlyOneHalfContinuesWhenBridgeCrashes) {
  StopMachine(3);
  RunFor(20s);
  EXPECT_EQ(ReadHead().epoch, 2);
  EXPECT_NE(machines[0]->state.IsServing(), machines[6]->state.IsServing());
}

TEST_F(MembershipTest, LargerSideContinuesWhenLinkToBridgeIsCut) {
  CutLink(MakeLinkId(2, 0));
  RunFor(20s);
  EXPECT_EQ(ReadHead().epoch, 2);
  EXPECT_THAT(GetMembers(6), ElementsAre(3, 4, 5, 6));
}

TEST_F(MembershipTest, SmallerPartNeverContinuesBesideIdleLargerOne) {
  CutLink(MakeLinkId(1, 0));
  RunFor(60s);
  EXPECT_EQ(ReadHead().epoch, 2);
  EXPECT_THAT(GetMembers(6), ElementsAre(2, 3, 4, 5, 6));
  EXPECT_FALSE(QueryStatus(0));
}

TEST_F(MembershipTest, LargestOfThreeMinoritiesContinuesAlsoAfterAnOutageOfEtcd) {
  CutLink(MakeLinkId(1, 0));
  CutLink(MakeLinkId(3, 0));
  RunFor(2s);
  is_store_reachable = false;
  RunFor(20s);
  is_store_reachable = true;
  RunFor(60s);
  EXPECT_EQ(ReadHead().epoch, 2);
  EXPECT_THAT(GetMembers(6), ElementsAre(4, 5, 6));
  EXPECT_FALSE(QueryStatus(0));
}

TEST_F(MembershipTest, MinorityContinuesIfAllOthersAreDead) {
  for (const MachineId id : {2, 3, 4, 5, 6}) StopMachine(id);
  due_step_count = 1;
  RunFor(10s);
  EXPECT_THAT(GetMembers(1), ElementsAre(0, 1));
  EXPECT_EQ(machines[1]->state.registry.decided_step_count, 1);
}

TEST_F(MembershipTest, EvictedMinorityContinuesOnceTheMembersAreDead) {
  CutLink(MakeLinkId(1, 0));
  RunFor(60s);
  ASSERT_FALSE(machines[0]->state.is_member);
  for (const MachineId id : {2, 3, 4, 5, 6}) StopMachine(id);
  due_step_count = 1;
  RunFor(30s);
  EXPECT_THAT(GetMembers(1), ElementsAre(0, 1));
  EXPECT_EQ(machines[1]->state.registry.decided_step_count, 1);
}

TEST_F(MembershipTest, EvictedSideReplacesASmallerOneOnce) {
  CutLink(MakeLinkId(1, 0));
  RunFor(10s);
  for (const MachineId id : {2, 3, 4, 5}) StopMachine(id);
  RunFor(12s);
  const Epoch epoch = ReadHead().epoch;
  RunFor(10s);
  EXPECT_THAT(GetMembers(1), ElementsAre(0, 1));
  RunFor(120s);
  EXPECT_LE(ReadHead().epoch, epoch + 1);
  EXPECT_FALSE(machines[6]->state.is_member);
}

TEST_F(MembershipTest, RestartedSideWithoutAQuorumEvictsNoSmallerOne) {
  for (const MachineId id : {6, 5, 4, 3, 2}) {
    StopMachine(id);
    RunFor(5s);
  }
  const Epoch epoch = ReadHead().epoch;
  for (const MachineId id : {3, 4, 5}) StartMachine(id);
  RunFor(60s);
  EXPECT_EQ(ReadHead().epoch, epoch);
}

TEST_F(MembershipTest, SidesDoNotAlternateIfTheLargerOneIsMostlyDrained) {
  const MachineSet drained(std::array<MachineId, 3>{4, 5, 6});
  machines[0]->control.ForwardToRoot(1,
                                     EncodeClientMessage(DrainRequest{++last_id, drained, true}));
  RunFor(5s);
  CutLink(MakeLinkId(2, 0));
  RunFor(20s);
  const Epoch epoch = ReadHead().epoch;
  RunFor(60s);
  EXPECT_EQ(ReadHead().epoch, epoch);
}

TEST(ExitDetectorTest, MajorityWithoutEtcdTrustsItsEpochOnlyWhileTheMissingProcessesAreProvenDead) {
  for (const bool has_one_host : {false, true}) {
    TestCluster cluster(MakeTorus({6, 1, 1}));
    cluster.has_one_host = has_one_host;
    cluster.StartAllMachines();
    ASSERT_TRUE(cluster.RunUntilSettled());
    const ClusterState& state = cluster.machines[0]->state;
    cluster.is_store_reachable = false;
    cluster.StopMachine(3);
    cluster.RunFor(20s);
    EXPECT_EQ(state.IsEpochConfirmed(cluster.now), has_one_host);
    cluster.StartMachine(3);
    for (const MachineId id : {2, 3}) cluster.CutLink(MakeLinkId(id, 0));
    cluster.RunFor(1500ms);
    EXPECT_FALSE(state.IsEpochConfirmed(cluster.now));
  }
}

TEST(ExitDetectorTest, ExitOfASideThatHadTimeForATakeoverIsNoProof) {
  for (const bool is_paused : {false, true}) {
    TestCluster cluster(MakeMesh({3, 1, 1}));
    cluster.has_one_host = true;
    cluster.StartAllMachines();
    ASSERT_TRUE(cluster.RunUntilSettled());
    const ClusterState& state = cluster.machines[0]->state;
    cluster.machines_without_store = MachineSet::MakeFull(2);
    cluster.CloseLinkEnd(MakeLinkId(2, 1));
    if (!is_paused) cluster.CloseLinkEnd(MakeLinkId(1, 0));
    std::array<std::unique_ptr<TestCluster::Machine>, 2> paused_machines;
    if (is_paused) std::ranges::swap_ranges(paused_machines, cluster.machines);
    cluster.RunFor(10s);
    ASSERT_GT(cluster.ReadHead().epoch, state.record.epoch);
    cluster.StopMachine(2);
    if (is_paused) std::ranges::swap_ranges(paused_machines, cluster.machines);
    cluster.RunFor(5ms);
    cluster.CloseLinkEnd(MakeLinkId(1, 0));
    cluster.RunFor(20s);
    EXPECT_FALSE(state.IsEpochConfirmed(cluster.now)) << "is_paused=" << is_paused;
  }
}

TEST(ProbationTest, MajorityThatWouldRecordFewerMembersDoesNotAlternateWithAnotherSide) {
  TestCluster cluster(MakeMesh({9, 1, 1}));
  cluster.StartAllMachines();
  ASSERT_TRUE(cluster.RunUntilSettled());
  for (const auto& machine : cluster.machines) machine->facts.has_step_in_flight = true;
  cluster.CutLink(MakeLinkId(4, 0));
  const auto flap_link = [&](int count) {
    for (; count > 0; --count) {
      cluster.CutLink(MakeLinkId(2, 0));
      cluster.RunFor(200ms);
      cluster.ConnectLink(MakeLinkId(2, 0));
      cluster.RunFor(3s);
    }
  };
  cluster.RunFor(5s);
  flap_link(15);
  const Epoch epoch = cluster.ReadHead().epoch;
  flap_link(20);
  EXPECT_EQ(cluster.ReadHead().epoch, epoch);
  cluster.RunFor(15s);
  EXPECT_EQ(cluster.machines[0]->state.view.members, MachineSet::MakeFull(5));
}

TEST_F(MembershipTest, IdleSideThatIsReplacedStopsServingWithinFiveSeconds) {
  for (const MachineId id : {6, 5, 4, 3, 2}) {
    StopMachine(id);
    RunFor(5s);
  }
  for (const MachineId id : {3, 4, 5, 6}) StartMachine(id);
  ASSERT_TRUE(RunUntil([&] { return machines[3]->state.IsServing(); }));
  RunFor(5100ms);
  for (const MachineId id : {0, 1}) EXPECT_FALSE(machines[id]->state.IsServing());
}

TEST(DrainedMachinesTest, RestartedMajorityTakesOverOnlyFromDeadMembers) {
  TestCluster cluster(MakeTorus({9, 1, 1}));
  cluster.StartAllMachines();
  ASSERT_TRUE(cluster.RunUntilSettled());
  const MachineSet drained({{2, 3, 4, 5, 6, 7, 8}});
  cluster.machines[0]->control.ForwardToRoot(
      1, EncodeClientMessage(DrainRequest{++cluster.last_id, drained, true}));
  for (const MachineId id : {5, 4, 6, 3, 7, 2, 8}) {
    cluster.RunFor(5s);
    cluster.StopMachine(id);
  }
  cluster.RunFor(5s);
  const Epoch epoch = cluster.ReadHead().epoch;
  for (const MachineId id : {3, 4, 5, 6, 7}) cluster.StartMachine(id);
  cluster.RunFor(60s);
  EXPECT_EQ(cluster.ReadHead().epoch, epoch);
  for (const MachineId id : {0, 1}) cluster.StopMachine(id);
  cluster.RunFor(40s);
  EXPECT_TRUE(cluster.machines[5]->state.is_member);
}

TEST_F(MembershipTest, SideThatCannotRecordItsLossesGivesNoStatus) {
  is_store_reachable = false;
  CutLink(MakeLinkId(1, 0));
  RunFor(10s);
  EXPECT_TRUE(machines[6]->state.MayBeEvicted());
  EXPECT_FALSE(QueryStatus(6));
  is_store_reachable = true;
  RunFor(60s);
  EXPECT_TRUE(QueryStatus(6));
}

TEST_F(MembershipTest, SecondCandidateOutlastsAnEtcdThatIsTooSlowForTheFirst) {
  is_store_reachable = false;
  due_step_count = 1;
  RunFor(11s);
  is_store_reachable = true;
  ASSERT_TRUE(RunUntilSettled());
  EXPECT_EQ(machines[6]->state.record.root, 1);
}

TEST_F(MembershipTest, RestartedMinorityNeverContinues) {
  for (MachineId id = 0; id < 7; ++id) StopMachine(id);
  for (const MachineId id : {0, 1}) StartMachine(id);
  RunFor(60s);
  EXPECT_EQ(ReadHead().epoch, 1);
}

TEST_F(MembershipTest, OpenStepDelaysJoinUntilNextCommitOrTimeout) {
  machines[0]->facts.has_step_in_flight = true;
  for (const bool commits_step : {true, false}) {
    StopMachine(6);
    ASSERT_TRUE(RunUntilSettled());
    StartMachine(6);
    RunFor(1s);
    EXPECT_FALSE(machines[6]->state.IsServing());
    due_step_count = commits_step ? 1 : 0;
    RunFor(commits_step ? 100ms : 1200ms);
    EXPECT_TRUE(machines[6]->state.IsServing());
  }
}

TEST_F(MembershipTest, AbsentWorkerIsFloodedWithoutEpoch) {
  const MachineId host =
      machines[0]->state.registry.placements.GetCurrent().placement->GetHosts(0, 0)[0];
  machines[host]->facts.has_available_worker = false;
  RunFor(1s);
  EXPECT_THAT(machines[6]->state.absent_workers.ToVector(), ElementsAre(host));
  EXPECT_THAT(QueryStatus(6).value_or(ClusterStatus{}).absent_workers.ToVector(),
              ElementsAre(host));
  EXPECT_EQ(ReadHead().epoch, 1);
}

TEST_F(MembershipTest, StatusNamesSuspectedRootWhileEtcdIsUnreachable) {
  is_store_reachable = false;
  StopMachine(0);
  RunFor(100ms);
  const ClusterStatus status = QueryStatus(4).value_or(ClusterStatus{});
  EXPECT_EQ(status.members.GetCount(), 7);
  EXPECT_THAT(status.suspected.ToVector(), ElementsAre(0));
  EXPECT_FALSE(status.result_counts);
}

TEST_F(MembershipTest, StatusDatesTheLoadsThatAStalledMachineDelays) {
  RunSteps(2);
  EXPECT_EQ(QueryStatus(1).value_or(ClusterStatus{}).load_step_count, 2);
  RunSteps(3);
  RunFor(100ms);
  stalled_links.insert(MakeLinkId(6, 1));
  machines[1]->control.RequestStatus(1, {});
  RunFor(500ms);
  ASSERT_EQ(machines[1]->replies.size(), 1);
  const auto status = Decode<StatusReply>(ByteView(machines[1]->replies[0]).subspan(5)).status;
  EXPECT_EQ(status.decided_step_count, 5);
  EXPECT_EQ(status.load_step_count, 2);
}

TEST_F(MembershipTest, StatusOfNewRootHasEarlierStepsAndLatestLoads) {
  RunSteps(11);
  StopMachine(0);
  ASSERT_TRUE(RunUntilSettled());
  const ClusterStatus status = QueryStatus(4).value_or(ClusterStatus{});
  EXPECT_EQ(status.token_count, 33);
  ASSERT_FALSE(status.recent_steps.empty());
  EXPECT_EQ(status.recent_steps.back().step, 10);
  EXPECT_THAT(status.expert_counts, ElementsAre(6, 0, 0, 0));
  const auto link = std::ranges::find(status.links, MakeLinkId(5, 0), &LinkStatus::link);
  EXPECT_EQ(link->step_bytes, 505);
}

TEST_F(MembershipTest, DrainedRootHandsOverAndStaysDrainedAfterRestart) {
  const MachineSet drained(std::array<MachineId, 2>{0, 1});
  machines[4]->control.ForwardToRoot(1,
                                     EncodeClientMessage(DrainRequest{++last_id, drained, true}));
  RunSteps(100);
  EXPECT_EQ(machines[4]->replies.size(), 1);
  EXPECT_EQ(machines[4]->state.record.root, 2);
  StartAllMachines();
  RunSteps(100);
  EXPECT_EQ(machines[4]->state.record.root, 2);
  EXPECT_EQ(machines[4]->state.view.drained, drained);
}

TEST(DeferredMachinesTest, CountTowardAQuorumOnlyOnceTheyHaveJoined) {
  TestCluster cluster(MakeTorus({8, 1, 1}));
  cluster.config.deferred_machines = MachineSet({{2, 3, 4, 5, 6, 7}});
  for (const MachineId machine : {0, 1}) cluster.StartMachine(machine);
  ASSERT_TRUE(cluster.RunUntilSettled());
  const Epoch epoch = cluster.ReadHead().epoch;
  for (MachineId machine = 2; machine < 8; ++machine) cluster.StartMachine(machine);
  const std::array links{MakeLinkId(1, 0), MakeLinkId(7, 0)};
  for (const LinkId link : links) cluster.CutLink(link);
  cluster.RunFor(std::chrono::seconds(30));
  EXPECT_EQ(cluster.ReadHead().epoch, epoch);

  for (const LinkId link : links) cluster.ConnectLink(link);
  ASSERT_TRUE(cluster.RunUntilSettled());
  for (const MachineId machine : {0, 1}) cluster.StopMachine(machine);
  EXPECT_TRUE(cluster.RunUntilSettled());
  EXPECT_TRUE(cluster.machines[2]->state.GetAbsentMachines().IsEmpty());
}

TEST_F(MembershipTest, AnswersDrainRequestsThatArriveDuringAnEpochChange) {
  for (int tick_count = 0; tick_count < 40; ++tick_count) {
    const Epoch first_epoch = machines[4]->state.record.epoch;
    // Machine 0 is the root, so its request is repeated without a delay.
    for (const MachineId requester : {4, 0}) {
      const MachineSet drained(std::array{static_cast<MachineId>(requester + 1)});
      machines[requester]->control.ForwardToRoot(
          1, EncodeClientMessage(DrainRequest{++last_id, drained, tick_count % 2 == 0}));
      RunFor(tick_count * kTick);
    }
    RunFor(std::chrono::seconds(1));
    ASSERT_EQ(machines[4]->replies.size(), tick_count + 1);
    ASSERT_EQ(machines[0]->replies.size(), tick_count + 1);
    EXPECT_LE(machines[4]->state.record.epoch - first_epoch, 2) << tick_count;
  }
}

TEST_F(MembershipTest, DrainRequestThatChangesNothingCostsNoEpoch) {
  const MachineSet drained(std::array<MachineId, 1>{5});
  const Epoch first_epoch = machines[4]->state.record.epoch;
  for (const bool is_drained : {false, true, true}) {
    machines[4]->control.ForwardToRoot(
        1, EncodeClientMessage(DrainRequest{++last_id, drained, is_drained}));
    RunFor(std::chrono::seconds(1));
  }
  EXPECT_EQ(machines[4]->replies.size(), 3);
  EXPECT_EQ(machines[4]->state.record.epoch, first_epoch + 1);
}

TEST_F(MembershipTest, AnswersOpposingDrainRequestsInFewEpochs) {
  const MachineSet drained(std::array<MachineId, 1>{5});
  for (const auto& [drainer, undrainer] : {std::pair{0, 4}, {4, 0}, {1, 2}, {4, 4}, {0, 0}}) {
    for (const auto& machine : machines) machine->replies.clear();
    const Epoch first_epoch = machines[4]->state.record.epoch;
    machines[drainer]->control.ForwardToRoot(
        1, EncodeClientMessage(DrainRequest{++last_id, drained, true}));
    machines[undrainer]->control.ForwardToRoot(
        1, EncodeClientMessage(DrainRequest{++last_id, drained, false}));
    RunFor(std::chrono::seconds(1));
    EXPECT_EQ(machines[drainer]->replies.size(), drainer == undrainer ? 2 : 1);
    EXPECT_FALSE(machines[undrainer]->replies.empty());
    EXPECT_LE(machines[4]->state.record.epoch - first_epoch, 3);
  }
}

TEST_F(MembershipTest, EvictedRootDoesNotConfirmUndrainFromItsOldEpoch) {
  const MachineSet drained(std::array<MachineId, 1>{5});
  CloseLinkEnd(config.topology.GetReverseLink(MakeLinkId(0, 0)));
  std::unique_ptr<Machine> paused_root = std::move(machines[0]);
  machines[4]->control.ForwardToRoot(1,
                                     EncodeClientMessage(DrainRequest{++last_id, drained, true}));
  RunFor(std::chrono::seconds(3));
  ASSERT_EQ(machines[4]->state.record.drained, drained);
  machines[0] = std::move(paused_root);
  machines[0]->control.ForwardToRoot(1,
                                     EncodeClientMessage(DrainRequest{++last_id, drained, false}));
  RunFor(std::chrono::seconds(1));
  EXPECT_TRUE(machines[0]->replies.empty());
}

// The slab is the plane x=3 of a 4x4x4 torus.
class SlabTest : public testing::Test, public TestCluster {
 protected:
  SlabTest() : TestCluster(MakeTorus({4, 4, 4})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
    for (int machine = 0; machine < 64; machine += 4) {
      boundary_links_.insert(boundary_links_.end(),
                             {MakeLinkId(machine, 1), MakeLinkId(machine + 2, 0)});
    }
  }

  std::vector<LinkId> boundary_links_;
};

TEST_F(SlabTest, SilentCutAndStaggeredReturnTakeOneEpochEach) {
  for (const LinkId link : boundary_links_)
    stalled_links.insert({link, config.topology.GetReverseLink(link)});
  for (const LinkId link : boundary_links_) {
    CloseLinkEnd(link);
    RunFor(8ms);
  }
  RunFor(50ms);
  EXPECT_EQ(machines[0]->state.view.members.GetCount(), 48);
  for (const LinkId link : boundary_links_) CutLink(link);
  RunFor(1s);
  for (std::size_t index = 0; index < boundary_links_.size(); ++index) {
    ConnectLink(boundary_links_[index]);
    if (index % 8 == 0) RunFor(200ms);
  }
  ASSERT_TRUE(RunUntilSettled());
  RunFor(3s);
  EXPECT_EQ(ReadHead().epoch, 3);
}

TEST_F(SlabTest, LinkThatOnlyOneEndHasLostLeavesEpochAtOnce) {
  CloseLinkEnd(boundary_links_[5]);
  RunFor(100ms);
  EXPECT_FALSE(machines[0]->state.record.IsLive(boundary_links_[5]));
}

TEST_F(SlabTest, MachineOfAnotherHostTakesOverFromRootWhoseHostLostEtcd) {
  UpdateConfig([](ClusterConfig& each) {
    for (int machine = 0; machine < 64; ++machine) each.host_indexes.push_back(machine / 16);
  });
  machines_without_store = MachineSet::MakeFull(16);
  due_step_count = 1;
  RunFor(4s);
  EXPECT_EQ(machines[63]->state.record.root, 16);
  EXPECT_EQ(machines[63]->state.registry.decided_step_count, 1);
  RunFor(10s);
  EXPECT_TRUE(machines[63]->state.link_states.GetState(0).has_resigned);
  machines_without_store = {};
  RunFor(10s);
  EXPECT_FALSE(machines[63]->state.link_states.GetState(0).has_resigned);
  EXPECT_EQ(ReadHead().epoch, 2);
}

TEST_F(SlabTest, RestartedMachinesTakeOverFromMembersWhoseHostHasNoEtcd) {
  UpdateConfig([](ClusterConfig& each) {
    for (int machine = 0; machine < 64; ++machine) each.host_indexes.push_back(machine / 32);
  });
  machines_without_store = MachineSet::MakeFull(64) - MachineSet::MakeFull(32);
  for (MachineId machine = 0; machine < 32; ++machine) StopMachine(machine);
  RunFor(1s);
  for (MachineId machine = 0; machine < 32; ++machine) StartMachine(machine);
  due_step_count = 1;
  RunFor(8s);
  EXPECT_EQ(machines[63]->state.record.root, 0);
  EXPECT_EQ(machines[63]->state.registry.decided_step_count, 1);
}

// A torus with periodic heartbeats, of which the test withholds some.
class SuspicionTest : public testing::Test, public TestCluster {
 protected:
  SuspicionTest() : TestCluster(MakeTorus({3, 3, 3})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }

  void SuspectNeighbor(LinkId link) {
    LinkMonitor& monitor = machines[GetSender(link)]->monitor;
    monitor.RecordHeartbeat(monitor.GetSession(GetPort(link)), now, 40ms);
    std::ignore = monitor.ConfirmSuspicion(GetPort(link), now + 1s);
    RunFor(20ms);
  }
  [[nodiscard]] bool IsNeighborCutOff(LinkId link) const {
    return machines[GetSender(link)]->control.IsNeighborCutOff(GetPort(link));
  }
  [[nodiscard]] LinkId GetInboundLink(Port port) const {
    return config.topology.GetReverseLink(MakeLinkId(13, port));
  }
};

TEST_F(SuspicionTest, MachineIsCutOffOnlyWhileNoNeighborHearsIt) {
  for (Port port = 0; port < kPortCount; ++port) {
    EXPECT_FALSE(IsNeighborCutOff(GetInboundLink(0)));
    SuspectNeighbor(GetInboundLink(port));
  }
  EXPECT_TRUE(IsNeighborCutOff(GetInboundLink(0)));
  machines[GetSender(GetInboundLink(5))]->monitor.RecordReceive(GetPort(GetInboundLink(5)), now);
  RunFor(20ms);
  EXPECT_FALSE(IsNeighborCutOff(GetInboundLink(0)));
  EXPECT_EQ(ReadHead().epoch, 1);
}

TEST_F(SuspicionTest, LinksThatFailOneAfterAnotherShareOneEpoch) {
  SuspectNeighbor(GetInboundLink(0));
  for (Port port = 0; port < kPortCount; ++port) {
    if (port + 1 < kPortCount) SuspectNeighbor(GetInboundLink(port + 1));
    CutLink(GetInboundLink(port));
    RunFor(100ms);
  }
  EXPECT_EQ(ReadHead().epoch, 2);
  EXPECT_FALSE(machines[0]->state.view.members.Contains(13));
}

TEST_F(SuspicionTest, SuspicionDelaysEpochOnlyWhileItLasts) {
  SuspectNeighbor(GetInboundLink(0));
  StopMachine(26);
  RunFor(200ms);
  EXPECT_EQ(ReadHead().epoch, 1);
  machines[GetSender(GetInboundLink(0))]->monitor.RecordReceive(GetPort(GetInboundLink(0)), now);
  RunFor(100ms);
  EXPECT_EQ(ReadHead().epoch, 2);
}

TEST_F(SuspicionTest, RootThatNoNeighborHearsIsReplacedAndStaysAMember) {
  std::unique_ptr<Machine> paused_root = std::move(machines[0]);
  for (Port port = 0; port < kPortCount; ++port) {
    EXPECT_EQ(ReadHead().epoch, 1);
    SuspectNeighbor(config.topology.GetReverseLink(MakeLinkId(0, port)));
  }
  RunFor(20ms);
  EXPECT_EQ(machines[13]->state.record.root, 1);
  EXPECT_EQ(machines[13]->state.view.members.GetCount(), 27);
  machines[0] = std::move(paused_root);
  due_step_count = 3;
  EXPECT_TRUE(RunUntilSettled());
  EXPECT_EQ(ReadHead().epoch, 2);
}

TEST_F(SuspicionTest, MachineThatHearsNobodyCutsOffNoNeighbor) {
  for (Port port = 0; port < kPortCount; ++port) SuspectNeighbor(MakeLinkId(13, port));
  EXPECT_FALSE(IsNeighborCutOff(MakeLinkId(13, 0)));
}

TEST(MembershipTieTest, ExactlyOneOfThreeEqualBranchesContinues) {
  // Machines 0 to 2 are the leaves of machine 3. The rotation changes their ports on it.
  for (int rotation = 0; rotation < 3; ++rotation) {
    std::vector<Endpoint> endpoints(std::size_t{4} * kPortCount);
    for (MachineId leaf = 0; leaf < 3; ++leaf) {
      const auto port = static_cast<Port>((leaf + rotation) % 3);
      endpoints[MakeLinkId(leaf, 0)] = {3, port};
      endpoints[MakeLinkId(3, port)] = {leaf, 0};
    }
    const Topology topology("star", {}, endpoints);
    TestCluster cluster(topology);
    cluster.StartAllMachines();
    ASSERT_TRUE(cluster.RunUntilSettled());
    cluster.StopMachine(3);
    cluster.RunFor(30s);
    int serving_count = 0;
    for (MachineId leaf = 0; leaf < 3; ++leaf) {
      if (!cluster.machines[leaf]->state.IsServing()) continue;
      ++serving_count;
      EXPECT_THAT(cluster.machines[leaf]->state.view.members.ToVector(), ElementsAre(leaf));
    }
    EXPECT_EQ(serving_count, 1) << rotation;
  }
}

TEST(ClusterStartTest, SlowStartNeedsOneEpoch) {
  TestCluster cluster(MakeTorus({4, 4, 4}));
  for (MachineId machine = 0; machine < 64; ++machine) {
    cluster.StartMachine(machine);
    cluster.RunFor(100ms);
  }
  ASSERT_TRUE(cluster.RunUntilSettled());
  EXPECT_EQ(cluster.ReadHead().epoch, 1);
  EXPECT_THAT(cluster.store_clients.ToVector(), ElementsAre(0));
}

TEST(ClusterStartTest, NewMachinesJoinWithoutReadingEtcd) {
  TestCluster cluster(MakeTorus({4, 4, 4}));
  for (MachineId machine = 0; machine < 48; ++machine) cluster.StartMachine(machine);
  ASSERT_TRUE(cluster.RunUntilSettled());
  for (MachineId machine = 48; machine < 64; ++machine) cluster.StartMachine(machine);
  ASSERT_TRUE(cluster.RunUntilSettled());
  EXPECT_THAT(cluster.store_clients.ToVector(), ElementsAre(0));
}

}  // namespace
}  // namespace hulmesh
