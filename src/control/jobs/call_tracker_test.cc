#include "control/jobs/call_tracker.h"

#include <gtest/gtest.h>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

class CallTrackerTest : public testing::Test, public ExchangeCluster, public ClientChannel {
 protected:
  void SendToClient(ConnectionId /*connection*/, ByteView /*messages*/) override {}
  void CloseClient(ConnectionId /*connection*/) override {}

  void SubmitCall(CallIndex index, bool allows_delay, const std::string& rejection = "") {
    tracker_.HandleMessage(kFirstRank, Submit{.index = index,
                                              .timeout_milliseconds = 60'000,
                                              .rejection = rejection,
                                              .allows_delay = allows_delay});
    tracker_.Poll();
    GetExchange(0).Poll(/*is_serving=*/true);
    tracker_.Poll();
  }

  static constexpr CallTracker::Caller kFirstRank{kCaller, 1, kJob};
  JobOutbox outbox_;
  CallTracker tracker_{0, config, registry.jobs, GetExchange(0), *this, outbox_, now};
};

TEST_F(CallTrackerTest, RequestsACommitOnceWhenTheCallerWaitsForDelayedCalls) {
  SubmitCall(0, /*allows_delay=*/false);
  SubmitCall(1, /*allows_delay=*/true);
  ASSERT_EQ(outbox_.own_reports.size(), 2);
  EXPECT_FALSE(outbox_.own_reports[0].allows_delay);
  EXPECT_TRUE(outbox_.own_reports[1].allows_delay);
  EXPECT_TRUE(outbox_.to_root.empty());
  tracker_.HandleMessage(kFirstRank, AwaitOutcomes{});
  tracker_.HandleMessage(kFirstRank, AwaitOutcomes{});
  ASSERT_EQ(outbox_.commit_requests.size(), 1);
  EXPECT_EQ(outbox_.commit_requests[0].call.index, 1);
}

TEST_F(CallTrackerTest, RequestsACommitForACallThatFollowsDelayedOnes) {
  SubmitCall(0, /*allows_delay=*/false);
  SubmitCall(1, /*allows_delay=*/true);
  SubmitCall(2, /*allows_delay=*/false);
  ASSERT_EQ(outbox_.commit_requests.size(), 1);
  EXPECT_EQ(outbox_.commit_requests[0].call.index, 2);
}

TEST_F(CallTrackerTest, CommitLeavesNoWorkForCallsThatHaveStarted) {
  for (CallIndex index = 0; index < 3; ++index) SubmitCall(index, /*allows_delay=*/false);
  Job& job = registry.jobs.GetJob(kJob);
  job.next_index = 1;
  tracker_.HandleRegistryChanged();
  EXPECT_EQ(tracker_.GetOpenCallCount(kJob), 2);
  EXPECT_GT(tracker_.GetNextDeadline(), now);
  ++job.version;
  tracker_.HandleRegistryChanged();
  EXPECT_EQ(tracker_.GetNextDeadline(), now);
}

TEST_F(CallTrackerTest, CommitStartsACallThatHasWaitedForIt) {
  SubmitCall(0, /*allows_delay=*/false);
  tracker_.HandleMessage(kFirstRank,
                         Submit{.index = 1, .error_end_index = 1, .timeout_milliseconds = 60'000});
  for (const CallIndex next_index : {0, 1}) {
    registry.jobs.GetJob(kJob).next_index = next_index;
    tracker_.HandleRegistryChanged();
    tracker_.Poll();
    GetExchange(0).Poll(/*is_serving=*/true);
    tracker_.Poll();
    EXPECT_EQ(outbox_.own_reports.size(), next_index + 1);
  }
}

TEST_F(CallTrackerTest, HasAFailureAnnouncedAtOnceIfTheRankHasMissedAnEarlierCall) {
  SubmitCall(1, /*allows_delay=*/false, "invalid");
  ASSERT_EQ(outbox_.to_root.size(), 1);
  EXPECT_TRUE(std::get<FailureRequest>(outbox_.to_root[0]).follows_open_dispatch);
}

TEST_F(CallTrackerTest, RejectsADispatchBehindARejectionThatItsCallerHasNotSeen) {
  const Failure failure{FailureCode::kRejected, "cancelled"};
  registry.jobs.GetJob(kJob).ApplyEntry(CallRejected{{kJob, 1}, failure});
  tracker_.HandleMessage(kFirstRank,
                         Submit{.index = 2, .is_two_call = true, .timeout_milliseconds = 60'000});
  tracker_.HandleMessage(
      kFirstRank,
      Submit{
          .index = 3, .is_two_call = true, .error_end_index = 2, .timeout_milliseconds = 60'000});
  tracker_.Poll();
  ASSERT_EQ(outbox_.to_root.size(), 1);
  const auto request = std::get<FailureRequest>(outbox_.to_root[0]);
  EXPECT_EQ(request.call.index, 2);
  EXPECT_EQ(request.failure, failure);
  EXPECT_TRUE(request.follows_open_dispatch);
}

TEST_F(CallTrackerTest, RejectsACallAfterAnUnresolvedCommitOnlyOnceItsLatestErrorIsDecided) {
  Job& job = registry.jobs.GetJob(kJob);
  job.next_index = 1;
  tracker_.HandleMessage(kFirstRank, Submit{.index = 2,
                                            .error_end_index = 2,
                                            .timeout_milliseconds = 60'000,
                                            .unresolved_end_index = 1});
  tracker_.Poll();
  EXPECT_TRUE(outbox_.to_root.empty());
  job.next_index = 2;
  tracker_.HandleRegistryChanged();
  tracker_.Poll();
  EXPECT_EQ(std::get<FailureRequest>(outbox_.to_root.at(0)).failure.code, FailureCode::kRejected);
}

}  // namespace
}  // namespace hulmesh
