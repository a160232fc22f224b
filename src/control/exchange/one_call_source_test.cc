#include <gmock/gmock.h>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using Result = TestMachine::Result;

constexpr CallId kCall{ExchangeCluster::kJob, 0};

class OneCallSourceTest : public testing::Test, public ExchangeCluster {
 public:
  void ExpectResult(const Result& result) {
    EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, result)));
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).confirmed);
    for (const TestMachine& machine : machines) EXPECT_FALSE(machine.exchange->HasStepInFlight());
  }
  [[nodiscard]] Failure GetFailure() {
    return GetExchange(0).GetSourceState(kCall).failure.value_or(Failure{.message = "none"});
  }
};

TEST_F(OneCallSourceTest, SumsTheTermsOfTheNearestHosts) {
  StartWorkers({1, 2, 3, 4});
  StartCall(0, MakeSubmit({0, 1}));
  EXPECT_TRUE(DescribeWait(3, kCall).has_open_requests);
  AnswerRequests({1, 3});
  ExpectResult({0, 31});
  EXPECT_THAT(GetTelemetry(3, kCall).experts, SizeIs(1));
  EXPECT_GT(GetTelemetry(0, kCall).links[0].step_bytes, 0);
}

TEST_F(OneCallSourceTest, UsesReplicaOfAbsentWorker) {
  StartWorkers({1, 2, 4});
  StartCall(0, MakeSubmit({0, 1}));
  AnswerRequests({1, 4});
  ExpectResult({0, 41});
}

TEST_F(OneCallSourceTest, UsesNoConnectedWorkerThatTheLogHasDetached) {
  StartWorkers({1, 2});
  ApplyEntry(WorkersDetached{MakeRanges(1)});
  StartCall(0, MakeSubmit({0, -1}));
  AnswerRequests({1, 2});
  ExpectResult({0, 2});
}

TEST_F(OneCallSourceTest, UsesNoWorkerOfAReturningMachineWhoseLogLacksTheJobsStart) {
  StartWorkers({1, 3});
  runs_automatically = false;
  StartCall(0, MakeSubmit({0, 1}));
  PollMachine(0);
  const LogPosition position = std::exchange(registry.position, 0);
  GetExchange(1).EndEpoch();
  GetExchange(1).HandleRegistryChanged();
  networks[0].DeliverFrames();
  EXPECT_THAT(machines[1].requests, IsEmpty());
  registry.position = position;
  GetExchange(1).HandleRegistryChanged();
  runs_automatically = true;
  for (int attempt = 0; attempt < 3; ++attempt) {
    AdvanceTime(std::chrono::milliseconds(100));
    AnswerRequests({1, 3});
  }
  ExpectResult({0, 31});
}

TEST_F(OneCallSourceTest, IgnoresLateReplyOfPausedWorker) {
  StartWorkers({1, 2, 3, 4});
  StartCall(0, MakeSubmit({0, 1}));
  GetExchange(3).SetWorkerPaused(true);
  AnswerRequests({1});
  GetExchange(3).SetWorkerPaused(false);
  AnswerRequests({3, 4});
  ExpectResult({0, 41});
}

TEST_F(OneCallSourceTest, RefusesOnlyTheSlotWhoseExpertRaisesOnEveryReplica) {
  StartWorkers({1, 2});
  StartCall(0, MakeSubmit({0, 0}));
  SendReply(1, machines[1].requests.at(0), /*failed_slots=*/2);
  SendReply(1, machines[1].requests.at(1));
  SendReply(2, machines[2].requests.at(0), /*failed_slots=*/2);
  ExpectResult({2, 0});
}

TEST_F(OneCallSourceTest, WaitsForFirstWorkerOnlyUntilTheDeadline) {
  StartCall(0, MakeSubmit({0, -1, 1, -1}), now + 3s);
  AdvanceTime(1s);
  EXPECT_THAT(machines[0].results[0], IsEmpty());
  StartWorkers({2});
  AdvanceTime(1s);
  AnswerRequests({2});
  AdvanceTime(2s);
  EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, Result{0, 2}), Pair(1, Result{1, 0})));
}

TEST_F(OneCallSourceTest, SendsNoRequestBeforeTheWorkerHasConfirmedItsExperts) {
  AttachWorker(1);
  StartCall(0, MakeSubmit({0, -1}));
  AdvanceTime(1h);
  EXPECT_THAT(machines[1].requests, IsEmpty());
  EXPECT_THAT(DescribeWait(0, kCall).loading_hosts.ToVector(), ElementsAre(1));
  ConfirmLoad(1);
  AdvanceTime(1s);
  AnswerRequests({1});
  ExpectResult({0, 1});
}

TEST(DelayedShardTest, WorkerIsAskedToLoadOnlyOnceTheShardKnowsOfIt) {
  ExchangeCluster cluster(/*shard_count=*/1, /*max_shard_delay=*/30ms);
  const Time start_time = cluster.now;
  cluster.AttachWorker(1);  // Advances the time until the worker has its request.
  EXPECT_GT(cluster.now, start_time);
}

TEST_F(OneCallSourceTest, RefusesExpertWhoseLoadFailed) {
  AttachWorker(1);
  ConfirmLoad(1, "out of memory");
  StartCall(0, MakeSubmit({0, -1}));
  ExpectResult({1, 0});
  EXPECT_EQ(GetExchange(1).GetLoadState().error, "out of memory");
}

TEST_F(OneCallSourceTest, FailsCallThatReachesAnOwnerThatTheJobHasNotAccepted) {
  StartWorkers({1}, "");
  ApplyEntry(JobStarted{kJob, registry.workers.GetWorker(1).client.GetModelKey()});
  StartWorkers({3, 1, 2}, "");
  StartCall(0, MakeSubmit({0, -1}));
  EXPECT_EQ(GetFailure().code, FailureCode::kOwnerChange);
  EXPECT_THAT(machines[1].requests, IsEmpty());
  EXPECT_THAT(machines[0].missing_row_counts, IsEmpty());
}

TEST_F(OneCallSourceTest, AcceptsNewOwnerWithTheSameModelAndSkipsAnotherModel) {
  ApplyEntry(JobStarted{kJob, "a"});
  StartWorkers({1, 1, 4}, "a");
  StartWorkers({3}, "b");
  StartCall(0, MakeSubmit({0, 1}));
  AnswerRequests({1, 3, 4});
  ExpectResult({0, 41});
}

TEST_F(OneCallSourceTest, FirstAttemptAvoidsTheNearerHostOfAnotherModel) {
  StartWorkers({1, 4}, "a");
  StartWorkers({3}, "b");
  ApplyEntry(JobStarted{kJob, "a"});  // Its snapshot has the workers' models.
  StartCall(0, MakeSubmit({0, 1}));
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  EXPECT_THAT(machines[4].requests, SizeIs(1));
}

TEST_F(OneCallSourceTest, NamesBothModelsWhenNoReplicaHasThatOfTheJob) {
  ApplyEntry(JobStarted{kJob, "a"});
  StartWorkers({1}, "b");
  StartCall(0, MakeSubmit({0, -1}));
  EXPECT_EQ(GetFailure().code, FailureCode::kModelMismatch);
  EXPECT_THAT(GetFailure().message, AllOf(HasSubstr("'a'"), HasSubstr("'b'")));
}

TEST_F(OneCallSourceTest, SendsOnlyUnfinishedTokensInNewEpochAndSealsAgain) {
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, -1, 1, -1}));
  AnswerRequests({1});
  BeginEpoch();
  RunUntilIdle();
  EXPECT_THAT(machines[1].requests, IsEmpty());
  EXPECT_THAT(machines[3].requests, SizeIs(1));
  AnswerRequests({3});
  BeginEpoch();
  RunUntilIdle();
  EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, Result{0, 1}), Pair(1, Result{0, 3})));
  ASSERT_THAT(machines[0].seals, SizeIs(2));
  EXPECT_EQ(machines[0].seals[1].epoch, registry.epoch);
  EXPECT_GT(GetTelemetry(0, kCall).links[0].step_bytes, 0);
}

// The new epoch gives the entry of token 0 on machine 0 to token 1.
TEST_F(OneCallSourceTest, AddsNoLateAnswerToTheTokenThatHasItsHandleInALaterEpoch) {
  StartWorkers({1});
  Submit submit = MakeSubmit({0, -1, 0, -1});
  submit.weights[2] = 5;
  StartCall(0, submit);
  runs_automatically = false;
  SendReply(1, machines[1].requests.at(0));
  const Bytes frame = ConcatenateBytes(networks[0].machines[1].transport->FillFrame(1, 1024).parts);
  const auto deliver_frame = [&] {
    ASSERT_EQ(networks[0].machines[0].transport->HandleLinkBytes(0, frame), frame.size());
  };
  deliver_frame();
  runs_automatically = true;
  BeginEpoch(/*readmitted=*/0);
  RunUntilIdle();
  deliver_frame();
  AnswerRequests({1});
  EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, Result{0, 1}), Pair(1, Result{0, 5})));
}

// Machine 0 sends token 0 to machine 1, and token 1 through machines 1 and 2 to machine 3.
class AttemptTest : public OneCallSourceTest {
 public:
  AttemptTest() {
    StartWorkers({1, 3, 4});
    StartCall(0, MakeSubmit({0, -1, 1, -1}));
  }
  // The records of the link stay intact, as those of a detoured link may.
  void ReportLoss(Epoch epoch) {
    GetExchange(0).SetLinks({{{MakeLinkId(2, 0), epoch}}});
    RunUntilIdle();
  }
  // Leaves token 1 with an attempt on machine 3 and a later one on machine 4.
  void StartSecondAttempt() {
    GetExchange(0).SetHosts({.avoided_hosts = MakeRanges(3).ToSet()});
    ReportLoss(registry.epoch);
    BeginEpoch();
    RunUntilIdle();
    ASSERT_THAT(machines[4].requests, SizeIs(1));
  }
  void ExpectWinner(MachineId host) {
    AnswerRequests({1});
    EXPECT_THAT(machines[0].results[0],
                ElementsAre(Pair(0, Result{0, 1}), Pair(1, Result{0, static_cast<float>(host)})));
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).confirmed);
  }
  [[nodiscard]] std::uint64_t CountSentTokens() const {
    const Transport& transport = *networks[0].machines[0].transport;
    return transport.GetByteCounts(0).dispatch_record_count +
           transport.GetByteCounts(1).dispatch_record_count;
  }
};

TEST_F(AttemptTest, EpochWithoutLossResendsNothing) {
  BeginEpoch();
  RunUntilIdle();
  AnswerRequests({3});
  ExpectWinner(3);
  EXPECT_EQ(CountSentTokens(), 2);
}

TEST_F(AttemptTest, ResendsOnlyTheTokenThatCrossedALossAndOnlyInTheNextEpoch) {
  ReportLoss(registry.epoch);
  EXPECT_EQ(CountSentTokens(), 2);
  for (int count = 0; count < 2; ++count) {
    BeginEpoch();
    RunUntilIdle();
    EXPECT_EQ(CountSentTokens(), 3);
  }
}

TEST_F(AttemptTest, ResendsForALossThatIsReportedAfterTheEpochAndRunsTheExpertOnce) {
  BeginEpoch();
  RunUntilIdle();
  ReportLoss(registry.epoch - 1);
  EXPECT_EQ(CountSentTokens(), 3);
  ASSERT_THAT(machines[3].requests, SizeIs(1));
  AnswerRequests({3});
  ExpectWinner(3);
}

TEST_F(AttemptTest, EarlierAttemptWinsIfItCompletesFirst) {
  StartSecondAttempt();
  AnswerRequests({3, 4});
  ExpectWinner(3);
}

TEST_F(AttemptTest, LaterAttemptWinsIfItCompletesFirst) {
  StartSecondAttempt();
  AnswerRequests({4, 3});
  ExpectWinner(4);
}

TEST_F(AttemptTest, FailureOfReplacedAttemptCausesNoRetry) {
  StartSecondAttempt();
  SendReply(3, machines[3].requests.at(0), /*failed_slots=*/1);
  EXPECT_EQ(CountSentTokens(), 3);
  AnswerRequests({4});
  ExpectWinner(4);
}

TEST_F(AttemptTest, FailureInAnEarlierEpochsAttemptExcludesNoHost) {
  BeginEpoch();
  RunUntilIdle();
  SendReply(3, machines[3].requests.at(0), /*failed_slots=*/1);
  AnswerRequests({3, 4});
  ExpectWinner(3);
}

TEST_F(OneCallSourceTest, ResultTakesItsBackupPathOnlyInTheEpochOfItsAttempt) {
  machines[0].backup_holders = {7};
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, -1, 1, -1}));
  AnswerRequests({1});
  BeginEpoch();
  RunUntilIdle();
  AnswerRequests({3});
  EXPECT_THAT(machines[0].backup_paths, ElementsAre(ElementsAre(1), IsEmpty()));
}

TEST_F(OneCallSourceTest, HostWithTheRequestsOfTwoAttemptsAnswersAThirdOnce) {
  StartWorkers({1, 3, 4});
  StartCall(0, MakeSubmit({0, 1}));
  GetExchange(0).SetLinks({.unresponsive_workers = MakeRanges(3).ToSet()});
  RunUntilIdle();
  ASSERT_THAT(machines[1].requests, SizeIs(2));
  BeginEpoch(/*readmitted=*/0);
  RunUntilIdle();
  AnswerRequests({1, 4});
  ExpectResult({0, 41});
}

TEST_F(OneCallSourceTest, SendsAllTokensOfABlockedWorkerToItsReplicaWhateverTheirNumber) {
  constexpr int kTokenCount = 1000;
  StartWorkers({3, 4});
  std::vector<ExpertId> expert_ids;
  for (int token = 0; token < kTokenCount; ++token) expert_ids.insert(expert_ids.end(), {1, -1});
  GetExchange(0).SetHosts({.avoided_hosts = MakeRanges(4).ToSet()});
  StartCall(0, MakeSubmit(expert_ids));
  ASSERT_THAT(machines[4].requests, IsEmpty());
  GetExchange(0).SetHosts({MakeRanges(3).ToSet(), MakeRanges(3).ToSet()});
  RunUntilIdle();
  AnswerRequests({4});
  EXPECT_THAT(machines[0].results[0], SizeIs(kTokenCount));
}

TEST_F(AttemptTest, UnansweredLoserBlocksNeitherAnEpochNorAPlacement) {
  StartSecondAttempt();
  PrepareReplica();
  ApplyEntry(PlacementSwitched{});
  AnswerRequests({4});
  ExpectWinner(4);
  EXPECT_GT(machines[0].GetOpenTokenCount(), 0);
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 1);
  for (const TestMachine& machine : machines) EXPECT_FALSE(machine.exchange->HasStepInFlight());
}

// Machine 7 is on the other side of machine 0.
class HedgeTest : public OneCallSourceTest {
 public:
  HedgeTest() {
    StartWorkers({1, 7});
    ApplyEntry(PlacementStaged{1, 8, false, {{0, 1, {0, 0, 1, 1, -1, -1, 0}}}});
    ApplyEntry(PlacementPrepared{1});
    RunUntilIdle();
    ConfirmLoad(7);
    ApplyEntry(PlacementSwitched{});
  }
  void SuspectHosts(std::initializer_list<MachineId> hosts) {
    LinkSnapshot links{.suspects = MachineSet(hosts)};
    for (const MachineId host : hosts) {
      if (host != 2) links.unresponsive_links.push_back(MakeLinkId(0, host == 1 ? 0 : 1));
    }
    GetExchange(0).SetLinks(links);
    RunUntilIdle();
  }
  // Sends `token_count` tokens to machine 1.
  void StartTokens(int token_count) {
    GetExchange(0).SetHosts({.avoided_hosts = MakeRanges(7).ToSet()});
    std::vector<ExpertId> expert_ids;
    for (int count = 0; count < token_count; ++count) expert_ids.insert(expert_ids.end(), {0, -1});
    StartCall(0, MakeSubmit(expert_ids));
    GetExchange(0).SetHosts({.avoided_hosts = MakeRanges(2).ToSet()});
  }
};

TEST_F(HedgeTest, ReplicaAnswersTheTokenBehindAnUnresponsiveLink) {
  StartTokens(1);
  SuspectHosts({1});
  AnswerRequests({7, 1});
  ExpectResult({0, 7});
}

TEST_F(HedgeTest, TokenWithoutAnotherRouteIsAwaited) {
  StartTokens(1);
  SuspectHosts({1, 2, 7});
  EXPECT_THAT(machines[7].requests, IsEmpty());
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  AnswerRequests({1});
  ExpectResult({0, 1});
}

TEST_F(HedgeTest, HedgesCoverEveryTokenInFlight) {
  StartTokens(1000);
  SuspectHosts({1});
  AnswerRequests({7});
  EXPECT_THAT(machines[0].results[0], SizeIs(1000));
}

TEST_F(HedgeTest, HedgesStopAtTheBudget) {
  StartTokens(1000);
  SuspectHosts({1});
  SuspectHosts({7});
  // Each hedge repays 1 of its cost of 128, so 1,000 allow 8 more, and the 256 of the reserve 3.
  EXPECT_THAT(machines[1].requests, SizeIs(1000 + 8 + 256 + 3));
  AnswerRequests({7, 1});
  EXPECT_THAT(machines[0].results[0], SizeIs(1000));
}

TEST_F(HedgeTest, LongStepHasNoHedges) {
  config.link_bytes_per_second = 1000;
  StartTokens(50);
  for (int count = 0; count < 10; ++count) AdvanceTime(1min);
  const std::size_t request_count = machines[7].requests.size();
  ASSERT_LT(request_count, 50);
  SuspectHosts({1});
  EXPECT_THAT(machines[7].requests, SizeIs(request_count));
  AnswerRequests({7, 1});
  EXPECT_THAT(machines[0].results[0], SizeIs(50));
}

TEST_F(AttemptTest, FreesTheEntriesOfACallWhoseRanksAreAllLost) {
  BeginEpoch();
  ApplyEntry(RanksLost{kJob, MachineRanges(MachineSet::MakeFull(kMachineCount))});
  GetExchange(0).DropSource(kCall);
  RunUntilIdle();
  for (const TestMachine& machine : machines) EXPECT_EQ(machine.GetOpenTokenCount(), 0);
  AnswerRequests({1, 3});
  EXPECT_THAT(machines[0].results, IsEmpty());
}

TEST_F(OneCallSourceTest, HasAtMostHalfOfTheBatchOfALongStepInFlight) {
  config.link_bytes_per_second = 1000;
  StartWorkers({1});
  StartCall(0, MakeSubmit(std::vector<ExpertId>(800, 0)));
  for (int count = 0; count < 10; ++count) AdvanceTime(1min);
  EXPECT_THAT(machines[1].requests, SizeIs(200));
  AnswerRequests({1});
  EXPECT_THAT(machines[0].results[0], SizeIs(400));
}

TEST_F(OneCallSourceTest, SendsNothingForPadding) {
  StartCall(0, MakeSubmit(std::vector<ExpertId>(2000, kNoExpert)));
  EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).confirmed);
  EXPECT_THAT(machines[0].results, IsEmpty());
  EXPECT_EQ(GetTelemetry(0, kCall).links[0].step_bytes, 0);
}

TEST_F(OneCallSourceTest, TakesTheDtypeFromTheCall) {
  StartWorkers({1});
  Submit submit = MakeSubmit({0, -1});
  StartCall(0, submit);
  submit.index = 1;
  submit.dtype = DispatchDtype::kFp8;
  StartCall(0, submit);
  EXPECT_EQ(machines[1].requests.at(0).message.dtype, DispatchDtype::kBf16);
  EXPECT_EQ(machines[1].requests.at(1).message.dtype, DispatchDtype::kFp8);
}

TEST_F(OneCallSourceTest, FailsBatchThatDoesNotFitTheMemoryWithBothNumbers) {
  machines[0].available_memory = 12345;
  StartCall(0, MakeSubmit(std::vector<ExpertId>(2000, 0)));
  EXPECT_EQ(GetFailure().code, FailureCode::kNoCapacity);
  EXPECT_THAT(GetFailure().message, AllOf(HasSubstr("8681184"), HasSubstr("12345")));
}

TEST_F(OneCallSourceTest, FailsCallWithInvalidExpertId) {
  StartCall(0, MakeSubmit({0, 2}));
  EXPECT_THAT(GetFailure().message, HasSubstr("expert id=2"));
}

TEST_F(OneCallSourceTest, ServesOtherRanksAfterItsOwnSourceIsDropped) {
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, 1}));
  StartCall(1, MakeSubmit({0, 1}));
  GetExchange(1).DropSource(kCall);
  AnswerRequests({1, 3});
  ExpectResult({0, 31});
  EXPECT_THAT(machines[1].results, IsEmpty());
}

TEST_F(OneCallSourceTest, GivesNoAnswerOfADroppedSourceToItsSuccessor) {
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, -1}));
  GetExchange(0).DropSource(kCall);
  ApplyEntry(JobStarted{kJob, kModelId});
  StartCall(0, MakeSubmit({1, -1}));
  AnswerRequests({1, 3});
  ExpectResult({0, 3});
}

TEST_F(OneCallSourceTest, ClosesDecidedCallAndIgnoresItsReplies) {
  StartWorkers({1, 3});
  StartCall(0, MakeSubmit({0, 1}));
  ApplyEntry(CallDecided{{.call = kCall, .failure = Failure{}}});
  AnswerRequests({1, 3});
  EXPECT_THAT(machines[0].results, IsEmpty());
  for (const TestMachine& machine : machines) EXPECT_EQ(machine.GetOpenTokenCount(), 0);
}

TEST_F(OneCallSourceTest, DropsMovedExpertOnlyAfterItsOpenRequests) {
  StartWorkers({1, 5});
  StartCall(0, MakeSubmit({0, -1}));
  ApplyEntry(PlacementStaged{1, 8, false, {{0, 3, {1, 1, 0}}}});
  ApplyEntry(PlacementPrepared{1});
  RunUntilIdle();
  EXPECT_FALSE(GetExchange(5).GetLoadState().is_loaded);
  EXPECT_THAT(machines[1].loads.back().experts, ElementsAre(ElementsAre(0)));
  EXPECT_THAT(machines[1].loads.back().prepared_experts, ElementsAre(IsEmpty()));
  EXPECT_FALSE(GetExchange(1).GetLoadState().is_loaded);
  ConfirmLoad(1);
  ConfirmLoad(5);
  EXPECT_TRUE(GetExchange(5).GetLoadState().is_loaded);
  ApplyEntry(PlacementSwitched{});
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 0);
  ApplyEntry(PlacementRetired{});
  RunUntilIdle();
  EXPECT_THAT(machines[1].loads, SizeIs(2));
  SendReply(1, machines[1].requests.at(0), /*failed_slots=*/1);
  EXPECT_THAT(machines[1].loads.back().experts, ElementsAre(IsEmpty()));
  AnswerRequests({5});
  ExpectResult({0, 5});
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 1);
}

// Only the first and the last token of a batch are not padding. The first one's row has arrived.
class UploadTest : public OneCallSourceTest {
 public:
  static constexpr std::uint32_t kTokenCount = 1 << 16;

  UploadTest() {
    config.hidden_size = 16;
    StartWorkers({1, 5});
    std::vector<ExpertId> expert_ids(std::size_t{2} * kTokenCount, kNoExpert);
    expert_ids.front() = expert_ids.back() = 0;
    GetExchange(0).OpenSource(kCall, kCaller, 1, MakeSubmit(expert_ids));
    GetExchange(0).StartSource(kCall, {});
    AppendHalf();
  }
  void AppendHalf() {
    GetExchange(0).AppendRows(kCall, Bytes(config.GetResultRowBytes()));
    RunUntilIdle();
  }
  void ExpectLastResult(float value) {
    EXPECT_EQ(machines[0].missing_row_counts.at(kCall), 1U);
    EXPECT_THAT(machines[0].seals, IsEmpty());
    AppendHalf();
    AnswerRequests({1, 5});
    EXPECT_THAT(machines[0].results[0],
                ElementsAre(Pair(0, Result{0, 1}), Pair(kTokenCount - 1, Result{0, value})));
    EXPECT_TRUE(GetExchange(0).GetSourceState(kCall).confirmed);
  }
};

TEST_F(UploadTest, SendsOnlyTheTokensWhoseRowsHaveArrivedInEachEpoch) {
  EXPECT_THAT(machines[1].requests, SizeIs(1));
  BeginEpoch();
  RunUntilIdle();
  AnswerRequests({1});
  ExpectLastResult(10);
}

TEST_F(UploadTest, DelaysNoPlacementAndSendsLaterRowsOnTheNewOne) {
  AnswerRequests({1});
  ApplyEntry(PlacementStaged{1, 8, false, {{0, 3, {1, 1, 0}}}});
  ApplyEntry(PlacementPrepared{1});
  RunUntilIdle();
  ConfirmLoad(1);
  ConfirmLoad(5);
  ApplyEntry(PlacementSwitched{});
  EXPECT_EQ(GetExchange(0).GetOldestPlacementVersion(), 1);
  ExpectLastResult(50);
}

}  // namespace
}  // namespace hulmesh
