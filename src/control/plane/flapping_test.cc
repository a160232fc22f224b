#include <gtest/gtest-spi.h>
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
    machines[GetSender(kLink)]->control.HandleLinkStalled(GetPort(kLink));
    RunFor(1s);
    EXPECT_FALSE(GetRecord().IsLive(kLink));
  }
  RunFor(10s);
  EXPECT_TRUE(GetRecord().IsLive(kLink));
  EXPECT_EQ(GetRecord().epoch, 3);
}

TEST_F(FlappingTest, LinkThatKeepsSlowingDownStopsCausingEpochs) {
  machines[GetSender(kLink)]->monitor = LinkMonitor(1e9);
  for (const LinkId link : {kLink, MakeLinkId(2, 1)}) ConnectLink(link);
  RunFor(1s);
  const Epoch epoch = GetRecord().epoch;
  for (int count = 0; count < 20; ++count) {
    SetCapacity(count % 2 == 0 ? 0.1 : 1);
    RunFor(1s);
  }
  EXPECT_EQ(GetRecord().epoch, epoch + 3);
  RunFor(10s);
  EXPECT_EQ(GetRecord().machines[GetSender(kLink)].slow_ports, 0);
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

TEST_F(FlappingTest, MachineInCrashLoopWaitsBeyondFourSecondsOnlyForASlowCall) {
  const MachineRanges ranks(MachineSet(std::vector<MachineId>{1}));
  due_entries = {JobCreated{1, 1, ranks}, ClientAttached{1, {.id = 1}, 1, ranks, ranks}};
  ASSERT_TRUE(RunUntilSettled());
  machines[0]->facts.has_slow_call = true;
  RestartMachine(4);
  RunFor(1500ms);
  EXPECT_FALSE(machines[3]->state.is_member);
  machines[0]->facts.has_slow_call = false;
  RunFor(100ms);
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
  RestartMachineImmediately(4, 5);
  EXPECT_EQ(GetRecord().GetMembers().GetCount(), 5);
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

TEST_F(FlappingTest, RootStaysIfStepsCommitBetweenItsOutages) {
  for (int outage_count = 1; outage_count <= 3; ++outage_count) {
    ++due_step_count;
    ResetLinksOfMachine0({0, 1}, 1, 1500ms);
    EXPECT_EQ(machines[0]->state.registry.decided_step_count, outage_count);
  }
  EXPECT_EQ(GetRecord().root, 0);
}

TEST_F(FlappingTest, RootWithOutagesContinuesIfNoOtherMachineReachesEtcd) {
  machines_without_store = MachineSet({{1, 2, 3, 4}});
  ResetLinksOfMachine0({0, 1}, 3, 1500ms);
  due_step_count = 10;
  RunFor(5s);
  EXPECT_EQ(machines[0]->state.registry.decided_step_count, 10);
}

// A ring with a live job, in which one more link becomes slow every 2 s, as on an overloaded host.
class RateEpochTest : public testing::Test, public TestCluster {
 protected:
  RateEpochTest() : TestCluster(MakeTorus({32, 1, 1})) {
    StartAllMachines();
    const MachineRanges ranks(MachineSet(std::vector<MachineId>{1}));
    for (const auto& machine : machines) machine->monitor = LinkMonitor(1e9);
    for (MachineId id = 0; id < 32; ++id) ConnectLink(MakeLinkId(id, 0));
    EXPECT_TRUE(RunUntilSettled());
    due_entries = {JobCreated{1, 1, ranks}, ClientAttached{1, {.id = 1}, 1, ranks, ranks}};
    EXPECT_TRUE(RunUntilSettled());
    machines[0]->facts.has_slow_call = true;
    initial_epoch_ = GetRecord().epoch;
    for (MachineId id = 1; id <= 25; ++id) SlowDownLink(id);
  }

  [[nodiscard]] const EpochRecord& GetRecord() const { return machines[0]->state.record; }
  void SlowDownLink(MachineId id) {
    InterfaceCounters counters;
    counters.transmitted_bytes = 100'000;
    counters.busy_time = 1ms;
    machines[id]->monitor.RecordCounters(0, counters);
    RunFor(2s);
  }

  Epoch initial_epoch_ = 0;
};

TEST_F(RateEpochTest, BacksOffDuringASlowCall) {
  // After 0, 2, 4, 12 and 28 s. The next one follows after 60 s.
  EXPECT_EQ(GetRecord().epoch, initial_epoch_ + 5);
  RunFor(12s);
  EXPECT_TRUE(GetRecord().IsSlow(MakeLinkId(25, 0)));
}

// An expected failure (NW74): the backoff ends at 64 s, so a longer step restarts indefinitely.
TEST_F(RateEpochTest, SomeEpochOutlastsASlowCallOf70Seconds) {
  RunFor(12s);  // An epoch has just begun.
  int stable_count = 0;
  for (MachineId id = 26; id < 31; ++id) {
    const Epoch epoch = GetRecord().epoch;
    SlowDownLink(id);
    for (int second = 2; second < 70 && GetRecord().epoch == epoch; ++second) RunFor(1s);
    stable_count += GetRecord().epoch == epoch ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(stable_count, 0), "stable_count");
}

TEST_F(RateEpochTest, BeginsAtTheEndOfTheSlowCall) {
  machines[0]->facts.has_slow_call = false;
  RunFor(300ms);
  EXPECT_TRUE(GetRecord().IsSlow(MakeLinkId(25, 0)));
}

TEST_F(RateEpochTest, BackoffDelaysNeitherAnEvictionNorAJoin) {
  StopMachine(30);
  RunFor(1s);
  EXPECT_EQ(GetRecord().GetMembers().GetCount(), 31);
  StartMachine(30);
  RunFor(3s);
  EXPECT_EQ(GetRecord().GetMembers().GetCount(), 32);
}

TEST_F(RateEpochTest, BackoffEndsAfterAStableEpoch) {
  RunFor(80s);
  for (MachineId id = 26; id < 29; ++id) {
    SlowDownLink(id);
    EXPECT_TRUE(GetRecord().IsSlow(MakeLinkId(id, 0)));
  }
}

}  // namespace
}  // namespace hulmesh
