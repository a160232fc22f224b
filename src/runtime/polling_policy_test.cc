#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;
constexpr std::size_t kRoundBytes = 2000;
constexpr Duration kNoPolling{};

// Returns a policy that has seen the outcome of one small step at kStart.
PollingPolicy MakePolicyAfterSmallStep(double nodes_per_cpu) {
  PollingPolicy policy(nodes_per_cpu);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart - 1ms, 0), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 1), kNoPolling);
  return policy;
}

TEST(PollingPolicyTest, PollsAfterLinkTrafficForLongerWithMoreNodesOnTheCpu) {
  EXPECT_EQ(MakePolicyAfterSmallStep(0.1).FinishRound(kRoundBytes, kStart, 1), 500us);
  EXPECT_EQ(MakePolicyAfterSmallStep(16).FinishRound(kRoundBytes, kStart, 1), 3200us);
  EXPECT_EQ(MakePolicyAfterSmallStep(256).FinishRound(kRoundBytes, kStart, 1), kNoPolling);
  EXPECT_EQ(MakePolicyAfterSmallStep(1).FinishRound(0, kStart, 1), kNoPolling);
}

TEST(PollingPolicyTest, DoesNotPollForTheHeartbeatsOfAnIdleCluster) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart + PollingPolicy::kExpiryTime, 1), kNoPolling);
}

TEST(PollingPolicyTest, StopsInALargeStepUntilASmallOneHasEnded) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_EQ(policy.FinishRound(PollingPolicy::kMaxStepBytes, kStart, 1), 500us);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 1), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 2), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 2), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 3), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 3), 500us);
}

TEST(PollingPolicyTest, IsSuspendedAfterAnotherProgramHasTakenATimeSlice) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  policy.RecordPolling(kStart, kStart + 1ms);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart + 1ms, 1), 500us);
  policy.RecordPolling(kStart + 1ms, kStart + 5ms);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart + 5ms, 1), kNoPolling);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart + 5ms + PollingPolicy::kSuspensionTime, 1),
            500us);
}

}  // namespace
}  // namespace hulmesh
