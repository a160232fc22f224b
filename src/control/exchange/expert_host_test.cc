#include <gmock/gmock.h>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using Result = TestMachine::Result;

class ExpertHostTest : public testing::Test, public ExchangeCluster {
 public:
  void ExpectResult(const Result& result) {
    EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, result)));
  }
  void RunNextEpoch() {
    BeginEpoch(/*readmitted=*/0);
    RunUntilIdle();
  }
  // Machine 1 keeps a request for both slots of a token, whose next attempt has only slot 0 there.
  void MoveSlotOfRetainedRequest() {
    StartWorkers({1, 2, 3});
    PrepareReplica();
    ConfirmLoad(1);
    ApplyEntry(PlacementSwitched{});
    StartCall(0, MakeSubmit({0, 1}));
    ASSERT_THAT(machines[1].requests.at(0).message.slots, SizeIs(2));
    ApplyEntry(PlacementRetired{});
    ApplyEntry(PlacementStaged{1, 16, false, {{0, 2, {0, -1, 0, -1, 1, -1, 1}}}});
    ApplyEntry(PlacementPrepared{2});
    ApplyEntry(PlacementSwitched{});
    RunNextEpoch();
    ASSERT_THAT(machines[1].requests, SizeIs(1));
  }
  void ExpectCancelledRequest(MachineId host) {
    RunUntilIdle();
    ASSERT_THAT(machines[host].cancellations, SizeIs(1));
    EXPECT_TRUE(machines[host].cancellations[0].request_ids.Contains(
        machines[host].requests.at(0).message.request_id));
  }
};

TEST_F(ExpertHostTest, RunsEachSlotOnceAlthoughTheRepliesArriveInDifferentEpochs) {
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, 1}));
  for (const MachineId host : {1, 3}) {
    RunNextEpoch();
    RunNextEpoch();
    ASSERT_THAT(machines[host].requests, SizeIs(1));
    AnswerRequests({host});
  }
  ExpectResult({0, 31});
}

TEST_F(ExpertHostTest, RetainedReplyGivesNoTermForASlotThatHasMovedToAnotherHost) {
  MoveSlotOfRetainedRequest();
  AnswerRequests({1, 3});
  ExpectResult({0, 31});
}

TEST_F(ExpertHostTest, FailureOfAMovedSlotExcludesNoHostOfTheOtherSlot) {
  MoveSlotOfRetainedRequest();
  SendReply(1, std::exchange(machines[1].requests, {}).at(0), /*failed_slots=*/2);
  for (int count = 0; count < 3; ++count) {
    AnswerRequests({1, 2, 3});
    AdvanceTime(std::chrono::milliseconds(10));
  }
  ExpectResult({0, 31});
}

TEST_F(ExpertHostTest, TokenReturnsToTheReplicaThatKeepsItsRequest) {
  StartWorkers({1, 2});
  GetExchange(0).SetHosts({.avoided_hosts = MakeRanges(1).ToSet()});
  StartCall(0, MakeSubmit({0, -1}));
  GetExchange(0).SetHosts({});
  RunNextEpoch();
  AnswerRequests({1, 2});
  ExpectResult({0, 2});
}

TEST_F(ExpertHostTest, RetainedReplyEndsWithItsWorker) {
  StartWorkers({1, 3}, "v1");
  ApplyEntry(JobStarted{kJob, "v1"});
  StartCall(0, MakeSubmit({0, 1}));
  RunNextEpoch();
  AnswerRequests({1});
  StartWorkers({1}, "v1");
  RunNextEpoch();
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  AnswerRequests({1, 3});
  ExpectResult({0, 31});
}

TEST_F(ExpertHostTest, RetainedRequestAnswersNoTokenOfALaterStartOfTheJob) {
  StartWorkers({1});
  StartCall(0, MakeSubmit({0, -1}));
  GetExchange(0).DropSource({kJob, 0});
  RunNextEpoch();
  ApplyEntry(JobStarted{kJob, kModelId});
  Submit submit = MakeSubmit({0, -1});
  submit.weights[0] = 5;
  StartCall(0, submit);
  AnswerRequests({1});
  ExpectResult({0, 5});
}

TEST_F(ExpertHostTest, CancelsRetainedRequestOfAnEvictedSource) {
  StartWorkers({1});
  StartCall(0, MakeSubmit({0, -1}));
  BeginEpoch();
  GetExchange(1).BeginEpoch(MakeRanges(1).ToSet());
  ExpectCancelledRequest(1);
}

TEST_F(ExpertHostTest, NamesRetainedRequestAsOpenAndCancelsItAtTheOutcome) {
  StartWorkers({1});
  StartCall(0, MakeSubmit({0, -1}));
  RunNextEpoch();
  EXPECT_TRUE(DescribeWait(1, {kJob, 0}).has_open_requests);
  EXPECT_THAT(machines[1].cancellations, IsEmpty());
  ApplyEntry(CallDecided{{.call = {kJob, 0}, .failure = Failure{FailureCode::kRejected}}});
  ExpectCancelledRequest(1);
}

TEST_F(ExpertHostTest, ReplyToLoadFromBeforeReattachmentConfirmsOnlyItsOwnExperts) {
  AttachWorker(1);
  const std::uint64_t first_request_id = machines[1].loads.back().request_id;
  PrepareReplica();
  ApplyEntry(PlacementSwitched{});
  ReattachWorker(1);
  GetExchange(1).HandleExpertsLoaded(kWorker, {first_request_id});
  StartCall(0, MakeSubmit({1, -1}));
  EXPECT_THAT(machines[1].requests, IsEmpty());
  EXPECT_FALSE(GetExchange(1).IsWorkerAvailable());
  ConfirmLoad(1);
  AdvanceTime(1s);
  AnswerRequests({1});
  ExpectResult({0, 1});
}

TEST_F(ExpertHostTest, ServesItsExpertsAfterReattachmentDuringLoad) {
  StartWorkers({1});
  PrepareReplica();
  ReattachWorker(1);
  EXPECT_TRUE(GetExchange(1).IsWorkerAvailable());
  EXPECT_FALSE(GetExchange(1).GetLoadState().is_loaded);
  StartCall(0, MakeSubmit({0, -1}));
  AnswerRequests({1});
  ExpectResult({0, 1});
}

TEST_F(ExpertHostTest, ChangeAwaitsPausedWorkerOnlyIfItGainsAnExpertAndOnlyForTenSeconds) {
  StartWorkers({1, 2});
  for (const MachineId machine : {1, 2}) GetExchange(machine).SetWorkerPaused(true);
  PrepareReplica();
  EXPECT_TRUE(GetExchange(2).GetLoadState().is_loaded);
  AdvanceTime(9s);
  EXPECT_FALSE(GetExchange(1).GetLoadState().is_loaded);
  EXPECT_EQ(GetExchange(1).GetLoadState().error, "");
  AdvanceTime(1s);
  EXPECT_EQ(GetExchange(1).GetLoadState().error, "it has been silent for 10 s");
  EXPECT_EQ(GetExchange(2).GetLoadState().error, "");
}

TEST_F(ExpertHostTest, ChangeAwaitsPausedWorkerThatWouldBeTheLastHostOfAServedExpert) {
  StartWorkers({1, 2});
  ApplyEntry(PlacementStaged{1, 8, false, {{0, 2, {0, 1, 1}}}});
  ApplyEntry(PlacementPrepared{1});
  RunUntilIdle();
  ConfirmLoad(2);
  GetExchange(2).SetWorkerPaused(true);
  EXPECT_FALSE(GetExchange(2).GetLoadState().is_loaded);
  GetExchange(2).SetHosts({.avoided_hosts = MakeRanges(1).ToSet()});
  EXPECT_TRUE(GetExchange(2).GetLoadState().is_loaded);
}

TEST_F(ExpertHostTest, WorkerWhoseFirstLoadFailsPreventsNoChangeOfOtherMachines) {
  AttachWorker(2);
  ConfirmLoad(2, "out of memory");
  PrepareReplica();
  ConfirmLoad(2, "out of memory");
  EXPECT_TRUE(GetExchange(2).GetLoadState().is_loaded);
  EXPECT_EQ(GetExchange(2).GetLoadState().error, "");
}

TEST_F(ExpertHostTest, ClosedWorkerIsNotLoadedUntilTheLogHasDetachedIt) {
  StartWorkers({1});
  PrepareReplica();
  GetExchange(1).HandleConnectionClosed(kWorker);
  EXPECT_FALSE(GetExchange(1).GetLoadState().is_loaded);
  ApplyEntry(WorkersDetached{MakeRanges(1)});
  EXPECT_TRUE(GetExchange(1).GetLoadState().is_loaded);
}

TEST_F(ExpertHostTest, RefusesTokenWhileReplacementOfTheJobsWorkerLoads) {
  StartWorkers({1}, "v1");
  ApplyEntry(JobStarted{kJob, "v1"});
  ApplyEntry(WorkersDetached{MakeRanges(1)});
  AttachWorker(1, "v1");
  StartCall(0, MakeSubmit({0, -1}));
  AdvanceTime(500ms);
  EXPECT_THAT(machines[0].results[0], IsEmpty());
  for (int count = 0; count < 5; ++count) AdvanceTime(200ms);
  ExpectResult({1, 0});
}

TEST_F(ExpertHostTest, RefusesTokenWhileWorkerLoadsThatTheJobHasStoppedWaitingFor) {
  StartCall(0, MakeSubmit({0, -1}));
  ExpectResult({1, 0});
  AdvanceTime(4s);
  AttachWorker(1);
  Submit submit = MakeSubmit({0, -1});
  submit.index = 1;
  StartCall(0, submit);
  for (int count = 0; count < 10; ++count) AdvanceTime(200ms);
  EXPECT_THAT(machines[0].results[1], ElementsAre(Pair(0, Result{1, 0})));
}

}  // namespace
}  // namespace hulmesh
