#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using enum IdleAction;

constexpr Time kStart = 10s;
constexpr std::size_t kRoundBytes = 2000;

// Returns a policy that has seen the outcome of one small step at kStart.
PollingPolicy MakePolicyAfterSmallStep(double nodes_per_cpu) {
  PollingPolicy policy(nodes_per_cpu);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart - 1ms, 0), kYield);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 1), kYield);
  return policy;
}

TEST(PollingPolicyTest, PollsAfterLinkTrafficUnlessManyNodesShareTheCpu) {
  EXPECT_EQ(MakePolicyAfterSmallStep(0.1).FinishRound(kRoundBytes, kStart, 1), kPoll);
  EXPECT_EQ(MakePolicyAfterSmallStep(2).FinishRound(kRoundBytes, kStart, 1), kPoll);
  EXPECT_EQ(MakePolicyAfterSmallStep(16).FinishRound(kRoundBytes, kStart, 1), kYield);
  EXPECT_EQ(MakePolicyAfterSmallStep(1).FinishRound(0, kStart, 1), kSleep);
}

TEST(PollingPolicyTest, YieldsExceptAfterHeartbeatsAndLargeRounds) {
  PollingPolicy policy(16);
  EXPECT_EQ(policy.FinishRound(200, kStart, 0), kSleep);
  EXPECT_EQ(policy.FinishRound(2 << 10, kStart, 0), kYield);
  EXPECT_EQ(policy.FinishRound(100 << 10, kStart, 0), kYield);
  EXPECT_EQ(policy.FinishRound(2 << 20, kStart, 0), kSleep);
}

TEST(PollingPolicyTest, DoesNotPollForTheHeartbeatsOfAnIdleCluster) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_NE(policy.FinishRound(kRoundBytes, kStart + PollingPolicy::kExpiryTime, 1), kPoll);
}

TEST(PollingPolicyTest, StopsPollingInALargeStepUntilASmallOneHasEnded) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  EXPECT_EQ(policy.FinishRound(PollingPolicy::kMaxStepBytes, kStart, 1), kPoll);
  for (const std::uint64_t step_count : {1, 2, 2, 3}) {
    EXPECT_NE(policy.FinishRound(kRoundBytes, kStart, step_count), kPoll);
  }
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 3), kPoll);
}

TEST(PollingPolicyTest, SuspendsForEverLongerWhileAnotherProgramTakesTimeSlices) {
  PollingPolicy policy = MakePolicyAfterSmallStep(1);
  policy.RecordDelay(1ms);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 1), kPoll);
  Time now = kStart;
  for (const Duration suspension_time : {200ms, 400ms, 800ms, 1600ms, 3200ms, 3200ms}) {
    policy.RecordDelay(4ms);
    EXPECT_EQ(policy.FinishRound(kRoundBytes, now, 1), kSleep);
    now += suspension_time;
    EXPECT_EQ(policy.FinishRound(kRoundBytes, now - 1ms, 1), kSleep);
    EXPECT_NE(policy.FinishRound(kRoundBytes, now, 1), kSleep);
  }
}

TEST(PollingPolicyTest, KeepsYieldingToOtherNodes) {
  PollingPolicy policy(16);
  policy.RecordDelay(4ms);
  EXPECT_EQ(policy.FinishRound(kRoundBytes, kStart, 0), kYield);
  policy.RecordDelay(10ms);
  EXPECT_EQ(policy.FinishRound(400 << 10, kStart, 0), kYield);
}

}  // namespace
}  // namespace hulmesh
