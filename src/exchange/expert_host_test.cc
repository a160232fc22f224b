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

}  // namespace
}  // namespace hulmesh
