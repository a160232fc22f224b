#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;
constexpr std::size_t kRoundBytes = 2000;

// Returns a policy that has seen the outcome of one small step at kStart.
PollingPolicy MakePolicyAfterSmallStep(double nodes_per_cpu) {
  PollingPolicy policy(nodes_per_cpu);
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart - 1ms, 0));
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart, 1));
  return policy;
}

TEST(PollingPolicyTest, PollsAfterLinkTrafficUnlessManyNodesShareTheCpu) {
  EXPECT_TRUE(MakePolicyAfterSmallStep(0.1).FinishRound(kRoundBytes, kStart, 1));
  EXPECT_TRUE(MakePolicyAfterSmallStep(2).FinishRound(kRoundBytes, kStart, 1));
  EXPECT_FALSE(MakePolicyAfterSmallStep(16).FinishRound(kRoundBytes, kStart, 1));
  EXPECT_FALSE(MakePolicyAfterSmallStep(1).FinishRound(0, kStart, 1));
}

TEST(PollingPolicyTest, DoesNotPollForTheHeartbeatsOfAnIdleCluster) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart + PollingPolicy::kExpiryTime, 1));
}

TEST(PollingPolicyTest, StopsInALargeStepUntilASmallOneHasEnded) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_TRUE(policy.FinishRound(PollingPolicy::kMaxStepBytes, kStart, 1));
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart, 1));
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart, 2));
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart, 2));
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart, 3));
  EXPECT_TRUE(policy.FinishRound(kRoundBytes, kStart, 3));
}

TEST(PollingPolicyTest, IsSuspendedAfterAnotherProgramHasTakenATimeSlice) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  policy.RecordPolling(kStart, kStart + 1ms);
  EXPECT_TRUE(policy.FinishRound(kRoundBytes, kStart + 1ms, 1));
  policy.RecordPolling(kStart + 1ms, kStart + 5ms);
  EXPECT_FALSE(policy.FinishRound(kRoundBytes, kStart + 5ms, 1));
  EXPECT_TRUE(policy.FinishRound(kRoundBytes, kStart + 5ms + PollingPolicy::kSuspensionTime, 1));
}

}  // namespace
}  // namespace hulmesh
