#include "control/decision_log.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class DecisionLogTest : public testing::Test, public RootHost {
 public:
  DecisionLogTest() { log.StartEpochWrite({{.epoch = 1}}, {}); }

  void AdoptEpoch(const EpochAnnouncement& /*announcement*/) override {}
  void AdoptOutcome(const OutcomeAnnouncement& /*announcement*/) override {}
  void SendControl(MachineId /*destination*/, ByteView /*message*/) override {}
  void SendStoreRequest(const StoreRequest& request) override { requests.push_back(request); }
  void Log(LogLevel /*level*/, std::string_view /*message*/) override {}

  // Returns the response of an etcd whose head is the one that `request` writes.
  static StoreResponse MakeResponse(const StoreRequest& request, StoreStatus status) {
    return {request.request_id, status, {request.puts.back()}};
  }

  std::vector<StoreRequest> requests;
  DecisionLog log{*this, 77};
};

TEST_F(DecisionLogTest, RepeatsSameTransactionAfterUnknownOutcome) {
  EXPECT_FALSE(log.HandleResponse({requests[0].request_id, StoreStatus::kUnknown}));
  log.Poll(1s);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].condition->value, requests[0].condition->value);
  EXPECT_EQ(requests[1].puts.back().value, requests[0].puts.back().value);
}

TEST_F(DecisionLogTest, SucceedsWhenEarlierAttemptHasAppliedLate) {
  log.Poll(1s);
  const auto decisions =
      log.HandleResponse(MakeResponse(requests[1], StoreStatus::kConditionFailed));
  ASSERT_TRUE(decisions);
  EXPECT_FALSE(decisions->is_conflict);
  EXPECT_EQ(log.GetHead().epoch, 1);
}

TEST_F(DecisionLogTest, ReportsConflictWhenAnotherRootHoldsHead) {
  DecisionLog other_log(*this, 78);
  other_log.StartEpochWrite({{.epoch = 1}}, {});
  const auto decisions =
      log.HandleResponse(MakeResponse(requests[1], StoreStatus::kConditionFailed));
  ASSERT_TRUE(decisions);
  EXPECT_TRUE(decisions->is_conflict);
}

TEST_F(DecisionLogTest, IgnoresResponseToEarlierOperation) {
  ASSERT_TRUE(log.HandleResponse(MakeResponse(requests[0], StoreStatus::kApplied)));
  log.StartOutcomeWrite({.epoch = 1}, {}, {}, {});
  EXPECT_FALSE(log.HandleResponse(MakeResponse(requests[0], StoreStatus::kConditionFailed)));
  EXPECT_TRUE(log.IsBusy());
}

}  // namespace
}  // namespace hulmesh
