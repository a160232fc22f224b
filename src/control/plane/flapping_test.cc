#include <gtest/gtest.h>

#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A ring of 5 machines, whose root is machine 0.
class FlappingTest : public testing::Test, public TestCluster {
 protected:
  static constexpr LinkId kLink = MakeLinkId(2, 0);

  FlappingTest() : TestCluster(MakeTorus({5, 1, 1})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }

  [[nodiscard]] const EpochRecord& GetRecord() const { return machines[0]->state.record; }
  void FlapLink(int count, Duration uptime = 1500ms) {
    for (; count > 0; --count) {
      CutLink(kLink);
      RunFor(1500ms);
      ConnectLink(kLink);
      RunFor(uptime);
    }
  }
  void RestartMachine(int count) {
    for (; count > 0; --count) {
      StopMachine(3);
      RunFor(1s);
      StartMachine(3);
      RunFor(3s);
    }
  }
  // The new process has its links before the root records the loss of the old one.
  void RestartMachineImmediately(MachineId id, int count) {
    for (; count > 0; --count) {
      StartMachine(id);
      RunFor(1500ms);
    }
  }
  // They are connected again before another machine can become the root.
  void ResetLinksOfMachine0(std::initializer_list<Port> ports, int count, Duration interval) {
    for (; count > 0; --count) {
      for (const Port port : ports) {
        CutLink(MakeLinkId(0, port));
        ConnectLink(MakeLinkId(0, port));
      }
      RunFor(interval);
    }
  }
  void SetCapacity(double fraction) {
    counters_.transmitted_bytes += 100'000;
    counters_.busy_time += ConvertToDuration(100'000 / (fraction * 1e9));
    counters_.nominal_time += 100us;
    machines[GetSender(kLink)]->monitor.RecordCounters(GetPort(kLink), counters_);
  }

 private:
  InterfaceCounters counters_;
};

TEST_F(FlappingTest, LinkReturnsAtOnceAfterOneFailureAndWhenStableAfterMore) {
  FlapLink(1);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
  FlapLink(1);
  const Epoch epoch = GetRecord().epoch;
  FlapLink(20);
  EXPECT_EQ(GetRecord().epoch, epoch);
  EXPECT_FALSE(GetRecord().IsLive(kLink));
  RunFor(10s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, HoldDownOutgrowsASlowFlapAndIsForgotten) {
  FlapLink(4, 25s);
  const Epoch epoch = GetRecord().epoch;
  FlapLink(4, 25s);
  EXPECT_EQ(GetRecord().epoch, epoch);
  RunFor(6min);
  FlapLink(1);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, HeldDownLinkIsUsedWhileTheMembersNeedIt) {
  FlapLink(2);
  CutLink(MakeLinkId(3, 0));
  RunFor(100ms);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
  EXPECT_EQ(GetRecord().GetMembers().GetCount(), 5);
}

TEST_F(FlappingTest, StalledLinkLeavesTheEpochUntilItDeliversAgain) {
  for (int second = 0; second < 30; ++second) {
    machines[GetSender(kLink)]->monitor.RecordStall(GetPort(kLink));
    RunFor(1s);
    EXPECT_FALSE(GetRecord().IsLive(kLink));
  }
  RunFor(10s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
  EXPECT_EQ(GetRecord().epoch, 3);
}

TEST_F(FlappingTest, ConnectionThatDeliversInOneDirectionNeverMakesItsLinkLive) {
  CutLink(kLink);
  RunFor(1500ms);
  const Epoch epoch = GetRecord().epoch;
  for (int count = 0; count < 3; ++count) {
    ConnectLink(kLink);
    stalled_links.insert(kLink);
    RunFor(500ms);
    EXPECT_EQ(GetRecord().epoch, epoch);
  }
  stalled_links.clear();
  RunFor(1500ms);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, StallBehindACongestedUplinkHoldsDownNoLink) {
  UpdateConfig([](ClusterConfig& each) { each.host_indexes = {0, 1, 1, 0, 0}; });
  constexpr LinkId kOtherUplink = MakeLinkId(1, 1);
  machines[1]->monitor = LinkMonitor(1e9);
  for (const LinkId link : {MakeLinkId(1, 0), kOtherUplink}) ConnectLink(link);
  RunFor(1s);
  machines[0]->facts.has_step_in_flight = true;
  Machine& sender = *machines[GetSender(kLink)];
  sender.monitor.RecordStall(GetPort(kLink));
  RunFor(1s);
  machines[1]->monitor.RecordCounters(GetPort(kOtherUplink), {100'000, 1ms, 100us});
  RunFor(3s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, BacklogOfAnUnmeasuredLinkShowsACongestedUplink) {
  UpdateConfig([](ClusterConfig& each) { each.host_indexes = {0, 1, 1, 0, 0}; });
  RunFor(1s);
  machines[1]->monitor.RecordSlowBacklog(/*port=*/1, now);
  RunFor(1s);
  LinkMonitor& monitor = machines[GetSender(kLink)]->monitor;
  EXPECT_TRUE(monitor.IsCongested(GetPort(kLink)));
  monitor.RecordStall(GetPort(kLink));
  RunFor(3s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
  RunFor(3s);
  EXPECT_FALSE(monitor.IsCongested(GetPort(kLink)));
}

TEST_F(FlappingTest, ChangesOfALinksRateCauseNoEpoch) {
  machines[GetSender(kLink)]->monitor = LinkMonitor(1e9);
  for (const LinkId link : {kLink, MakeLinkId(2, 1)}) ConnectLink(link);
  RunFor(1s);
  const Epoch epoch = GetRecord().epoch;
  for (int count = 0; count < 20; ++count) {
    const float capacity = count % 2 == 0 ? 0.1F : 1;
    SetCapacity(capacity);
    RunFor(1s);
    EXPECT_NEAR(machines[0]->state.view.link_capacities[kLink], capacity, 0.01);
  }
  SetCapacity(0.1);
  RunFor(1min);
  EXPECT_EQ(GetRecord().epoch, epoch);
}

TEST_F(FlappingTest, LinkAtFewKilobytesPerSecondIsHeldDownAsStalled) {
  Machine& sender = *machines[GetSender(kLink)];
  sender.monitor = LinkMonitor(1e6);
  for (const LinkId link : {kLink, MakeLinkId(2, 1)}) ConnectLink(link);
  RunFor(1s);
  sender.monitor.RecordCounters(GetPort(kLink), {2'000, 1s, 2ms});
  RunFor(1min);
  EXPECT_FALSE(GetRecord().IsLive(kLink));
  sender.monitor.RecordCounters(GetPort(kLink), {3'000, 1001ms, 3ms});
  RunFor(11s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, RestartsOfAMachineHoldDownNoLink) {
  RestartMachine(5);
  EXPECT_TRUE(GetRecord().IsLive(kLink) && GetRecord().IsLive(MakeLinkId(3, 0)));
}

TEST_F(FlappingTest, MachineInCrashLoopDoesNotRestartStepInFlightUntilItIsStable) {
  machines[0]->facts.has_step_in_flight = true;
  RestartMachine(3);
  const Epoch epoch = GetRecord().epoch;
  due_step_count = 50'000;
  RestartMachine(5);
  EXPECT_EQ(GetRecord().epoch, epoch);
  RunFor(4s);
  EXPECT_TRUE(machines[3]->state.is_member);
}

TEST_F(FlappingTest, MachineInCrashLoopDoesNotRestartStepsOfJobsOnOtherMachines) {
  const MachineRanges ranks(MachineSet(std::vector<MachineId>{1}));
  due_entries = {JobCreated{1, 1, ranks}, ClientAttached{1, {.id = 1}, 1, ranks, ranks}};
  ASSERT_TRUE(RunUntilSettled());
  RestartMachine(3);
  const Epoch epoch = GetRecord().epoch;
  RestartMachine(5);
  EXPECT_EQ(GetRecord().epoch, epoch);
  RunFor(4s);
  EXPECT_TRUE(machines[3]->state.is_member);
}

TEST_F(FlappingTest, MachineThatRestartsBeforeItsEvictionStopsCausingEpochs) {
  machines[0]->facts.has_step_in_flight = true;
  RestartMachineImmediately(3, 3);
  const Epoch epoch = GetRecord().epoch;
  RestartMachineImmediately(3, 10);
  EXPECT_EQ(GetRecord().epoch, epoch);
  EXPECT_EQ(GetRecord().GetMembers(), MachineSet({{0, 1, 2, 4}}));
  RunFor(2s);
  EXPECT_TRUE(machines[3]->state.is_member);
}

TEST_F(FlappingTest, MachineInCrashLoopStaysAMemberIfItIsTheOnlyPathToAnother) {
  machines[0]->facts.has_step_in_flight = true;
  CutLink(kLink);
  for (int restart_count = 1; restart_count <= 8; ++restart_count) {
    RestartMachineImmediately(4, 1);
    EXPECT_EQ(GetRecord().GetMembers().GetCount(), 5) << "restart_count=" << restart_count;
  }
}

TEST_F(FlappingTest, MachineOnProbationJoinsIfItBecomesTheOnlyPathToAMember) {
  machines[0]->facts.has_step_in_flight = true;
  RestartMachineImmediately(4, 3);
  ASSERT_EQ(GetRecord().GetMembers(), MachineSet::MakeFull(4));
  CutLink(kLink);
  RunFor(100ms);
  EXPECT_EQ(GetRecord().GetMembers().GetCount(), 5);
}

TEST_F(FlappingTest, LargerSideOfAMachineInCrashLoopGetsTheRootAndEvictsNoMember) {
  for (const auto& machine : machines) machine->facts.has_step_in_flight = true;
  CutLink(MakeLinkId(4, 0));
  for (int restart_count = 1; restart_count <= 5; ++restart_count) {
    RestartMachineImmediately(1, 1);
    EXPECT_EQ(machines[2]->state.view.members.GetCount(), 5) << "restart_count=" << restart_count;
  }
  EXPECT_EQ(GetRecord().root, 2);
}

TEST_F(FlappingTest, LargerSideOfAFlappingBridgeCableContinues) {
  for (const auto& machine : machines) machine->facts.has_step_in_flight = true;
  CutLink(MakeLinkId(4, 0));
  for (int count = 0; count < 4; ++count) {
    CutLink(MakeLinkId(1, 0));
    ConnectLink(MakeLinkId(1, 0));
    RunFor(1500ms);
  }
  CutLink(MakeLinkId(1, 0));
  RunFor(5s);
  EXPECT_EQ(machines[2]->state.view.members, MachineSet({{2, 3, 4}}));
  EXPECT_TRUE(machines[2]->state.IsServing());
}

TEST_F(FlappingTest, HeldDownLinkReplacesThePathThroughAMachineInCrashLoop) {
  FlapLink(2);
  machines[0]->facts.has_step_in_flight = true;
  RestartMachineImmediately(4, 3);
  EXPECT_EQ(GetRecord().GetMembers(), MachineSet::MakeFull(4));
  EXPECT_TRUE(GetRecord().IsLive(kLink));
}

TEST_F(FlappingTest, RootThatKeepsLosingAllOfItsLinksIsReplaced) {
  ResetLinksOfMachine0({0, 1}, 2, 1500ms);
  EXPECT_EQ(GetRecord().root, 0);
  ResetLinksOfMachine0({0, 1}, 1, 200ms);
  EXPECT_EQ(GetRecord().root, 1);
  due_step_count = 10;
  RunFor(10s);
  EXPECT_TRUE(RunUntilSettled());
  EXPECT_EQ(GetRecord().root, 1);
  EXPECT_FALSE(machines[1]->state.link_states.GetState(0).has_resigned);
}

TEST_F(FlappingTest, RootStaysIfItKeepsALinkOrItsOutagesAreRare) {
  ResetLinksOfMachine0({0}, 5, 1500ms);
  ResetLinksOfMachine0({0, 1}, 5, 21s);
  EXPECT_EQ(GetRecord().root, 0);
}

TEST_F(FlappingTest, RootThatIsReplacedForItsOutagesStaysAMember) {
  for (int outage_count = 1; outage_count <= 5; ++outage_count) {
    ++due_step_count;
    ResetLinksOfMachine0({0, 1}, 1, 1500ms);
    EXPECT_EQ(GetRecord().root, outage_count < 3 ? 0 : 1);
    EXPECT_TRUE(machines[0]->state.IsServing());
    EXPECT_EQ(machines[0]->state.registry.decided_step_count, outage_count);
  }
}

TEST_F(FlappingTest, RootWithOutagesContinuesIfNoOtherMachineReachesEtcd) {
  machines_without_store = MachineSet({{1, 2, 3, 4}});
  ResetLinksOfMachine0({0, 1}, 3, 1500ms);
  due_step_count = 10;
  RunFor(5s);
  EXPECT_EQ(machines[0]->state.registry.decided_step_count, 10);
}

}  // namespace
}  // namespace hulmesh
