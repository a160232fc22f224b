#include <gmock/gmock.h>

#include "exchange/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Result = TestMachine::Result;

class ExpertHostTest : public testing::Test, public ExchangeCluster {
 public:
  void ExpectResult(const Result& result) {
    EXPECT_THAT(machines[0].results[0], ElementsAre(Pair(0, result)));
  }
};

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
  GetExchange(2).SetAvoidedHosts(MakeRanges(1).ToSet());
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
