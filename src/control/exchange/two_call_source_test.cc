#include <gmock/gmock.h>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using Result = TestMachine::Result;

constexpr CallId kCall{ExchangeCluster::kJob, 0};

// Rank 0 has one token for both experts.
class TwoCallSourceTest : public testing::Test, public ExchangeCluster {
 public:
  TwoCallSourceTest() {
    StartWorkers({1, 3});
    StartCall(0, MakeSubmit({0, 1}, /*is_two_call=*/true));
  }

  void SubmitAtHosts() {
    for (MachineId host = 1; host <= 4; ++host)
      StartCall(host, MakeSubmit({}, /*is_two_call=*/true));
  }
  void PassBarrier() {
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).is_delivered);
    for (TestMachine& machine : machines) machine.exchange->HandleBarrier(kCall);
    RunUntilIdle();
  }
  void LoseRank(MachineId rank) {
    ApplyEntry(RanksLost{kJob, MakeRanges(rank)});
    GetExchange(rank).DropSource(kCall);
  }
  void ExpectResult(const Result& result) {
    EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, result)));
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).confirmed);
  }
  void BeginEpochAfterLoss(LinkId link) {
    GetExchange(0).SetLinks({{{link, registry.epoch}}});
    BeginEpoch();
    RunUntilIdle();
  }
  // Under this policy, an attempt has one record for each host.
  [[nodiscard]] std::uint64_t CountSentRecords() const {
    return networks[0].machines[0].transport->GetByteCounts(0).dispatch_record_count;
  }
};

TEST_F(TwoCallSourceTest, HoldsTokenThatOvertakesTheHostsSubmitAndNeverGivesItToTheWorker) {
  EXPECT_THAT(machines[1].requests, IsEmpty());
  SubmitAtHosts();
  EXPECT_EQ(machines[1].requests.at(0).connection, kCaller);
  EXPECT_FALSE(GetExchange(1).GetSourceState(kCall).confirmed);
  PassBarrier();
  PassBarrier();
  EXPECT_EQ(machines[1].dispatch_complete_count, 1);
  EXPECT_TRUE(DescribeWait(1, kCall).has_open_requests);
  AnswerRequests({1, 3});
  ExpectResult({0, 31});
}

TEST_F(TwoCallSourceTest, MovesOnlyTheSlotOfARankThatIsLostBeforeTheBarrier) {
  SubmitAtHosts();
  LoseRank(3);
  EXPECT_FALSE(GetExchange(0).GetSourceState(kCall).is_delivered);
  RunUntilIdle();
  PassBarrier();
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  AnswerRequests({1, 3, 4});
  ExpectResult({0, 41});
  for (const TestMachine& machine : machines) EXPECT_EQ(machine.GetOpenTokenCount(), 0);
}

TEST_F(TwoCallSourceTest, ReturnsNoSlotToARankThatMayStillHaveAMovedOne) {
  LoseRank(3);
  RunUntilIdle();
  const MachineRanges world(MachineSet::MakeFull(kMachineCount));
  ApplyEntry(ClientAttached{kJob, {.id = 1}, 2, world, MakeRanges(3)});
  LoseRank(4);
  RunUntilIdle();
  PassBarrier();
  ExpectResult({2, 0});
}

TEST_F(TwoCallSourceTest, RankThatHasDeliveredIsNotLateForTheBarrierOfAReplica) {
  SubmitAtHosts();
  for (MachineId host = 1; host <= 4; ++host) GetExchange(host).HandleBarrier(kCall);
  LoseRank(3);
  RunUntilIdle();
  EXPECT_FALSE(GetExchange(0).GetSourceState(kCall).failure);
  PassBarrier();
  ExpectResult({2, 0});
}

TEST_F(TwoCallSourceTest, RefusesSlotWhoseHostsAreAllLost) {
  LoseRank(3);
  LoseRank(4);
  RunUntilIdle();
  PassBarrier();
  ExpectResult({2, 0});
}

TEST_F(TwoCallSourceTest, RefusesSlotOfACallerThatExitsAfterTheBarrier) {
  SubmitAtHosts();
  PassBarrier();
  GetExchange(3).HandleConnectionClosed(kCaller);
  LoseRank(3);
  AnswerRequests({1});
  ExpectResult({2, 0});
  EXPECT_THAT(machines[4].requests, IsEmpty());
}

TEST_F(TwoCallSourceTest, RefusesSlotOfADiscardedHandle) {
  SubmitAtHosts();
  PassBarrier();
  SendReply(1, machines[1].requests.at(0), /*failed_slots=*/1);
  AnswerRequests({3});
  ExpectResult({1, 0});
}

TEST_F(TwoCallSourceTest, DiscardsHeldTokensOfAnEarlierStart) {
  GetExchange(0).DropSource(kCall);
  ApplyEntry(JobStarted{kJob, kModelId});
  StartCall(0, MakeSubmit({1, 0}, /*is_two_call=*/true));
  SubmitAtHosts();
  PassBarrier();
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  AnswerRequests({1, 3});
  ExpectResult({0, 13});
}

TEST_F(TwoCallSourceTest, EpochsThatLoseOtherLinksResendNothing) {
  SubmitAtHosts();
  const std::uint64_t record_count = CountSentRecords();
  BeginEpoch();
  EXPECT_FALSE(GetExchange(0).GetSourceState(kCall).is_delivered);
  RunUntilIdle();
  PassBarrier();
  AnswerRequests({1});
  BeginEpochAfterLoss(MakeLinkId(5, 0));
  AnswerRequests({3});
  ExpectResult({0, 31});
  EXPECT_EQ(CountSentRecords(), record_count);
}

TEST_F(TwoCallSourceTest, KeepsRequestsAndRepliesForATokenThatCrossedALoss) {
  SubmitAtHosts();
  const std::uint64_t record_count = CountSentRecords();
  BeginEpochAfterLoss(MakeLinkId(2, 0));
  PassBarrier();
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  AnswerRequests({1});
  BeginEpochAfterLoss(MakeLinkId(2, 0));
  EXPECT_THAT(machines[1].requests, IsEmpty());
  AnswerRequests({3});
  ExpectResult({0, 31});
  EXPECT_EQ(CountSentRecords(), 3 * record_count);
}

TEST_F(TwoCallSourceTest, MovesTheSlotOfARankThatIsLostBetweenTwoRounds) {
  SubmitAtHosts();
  BeginEpoch();
  LoseRank(3);
  RunUntilIdle();
  PassBarrier();
  AnswerRequests({1, 3, 4});
  ExpectResult({0, 41});
}

TEST_F(TwoCallSourceTest, KeepsTheOldPlacementAcrossEpochsUntilItsTokensAreFinished) {
  SubmitAtHosts();
  PassBarrier();
  PrepareReplica();
  ApplyEntry(PlacementSwitched{});
  BeginEpoch();
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 0);
  RunUntilIdle();
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 0);
  AnswerRequests({1, 3});
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 1);
}

TEST_F(TwoCallSourceTest, GivesCallerNoHeldTokenOfAnExpertThatHasMovedAway) {
  LoseRank(0);
  ApplyEntry(PlacementStaged{1, 8, false, {{0, 2, {0, 1}}}});
  ApplyEntry(PlacementPrepared{1});
  ApplyEntry(PlacementSwitched{});
  ApplyEntry(PlacementRetired{});
  SubmitAtHosts();
  EXPECT_THAT(machines[1].requests, IsEmpty());
  EXPECT_THAT(machines[3].requests, SizeIs(1));
}

// The job's client is also the worker. It has loaded expert 1 on machine 3, and not yet expert 0.
class TwoCallWorkerTest : public testing::Test, public ExchangeCluster {
 public:
  TwoCallWorkerTest() {
    const MachineRanges world(MachineSet::MakeFull(kMachineCount));
    ApplyEntry(ClientAttached{kJob, {.id = 2, .serves_experts = true}, 1, world, world});
    for (MachineId host = 1; host <= 4; ++host) {
      GetExchange(host).SetWorker(kWorker);
      StartCall(host, MakeSubmit({}, /*is_two_call=*/true));
    }
    ConfirmLoad(3);
  }

  void StartToken() { StartCall(0, MakeSubmit({0, 1}, /*is_two_call=*/true)); }
  void ExpectResult(const Result& result) {
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).is_delivered);
    for (TestMachine& machine : machines) machine.exchange->HandleBarrier(kCall);
    EXPECT_THAT(machines[1].requests, IsEmpty());
    AnswerRequests({2, 3});
    EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, result)));
  }
};

TEST_F(TwoCallWorkerTest, UsesTheReplicaThatHasLoadedTheExpert) {
  ConfirmLoad(2);
  StartToken();
  ExpectResult({0, 32});
}

TEST_F(TwoCallWorkerTest, WaitsForALoadIfTheOtherReplicasHasFailed) {
  ConfirmLoad(1, "out of memory");
  StartToken();
  for (int count = 0; count < 10; ++count) AdvanceTime(std::chrono::seconds(1));
  EXPECT_FALSE(GetExchange(0).GetSourceState(kCall).is_delivered);
  EXPECT_THAT(DescribeWait(0, kCall).loading_hosts.ToVector(), ElementsAre(2));
  EXPECT_THAT(machines[2].requests, IsEmpty());
  ConfirmLoad(2);
  AdvanceTime(std::chrono::seconds(1));
  EXPECT_THAT(machines[3].requests, SizeIs(1));
  ExpectResult({0, 32});
}

TEST_F(TwoCallWorkerTest, RefusesOnlyTheSlotWhoseLoadsHaveAllFailed) {
  for (const MachineId host : {1, 2}) ConfirmLoad(host, "out of memory");
  StartToken();
  ExpectResult({1, 0});
}

}  // namespace
}  // namespace hulmesh
