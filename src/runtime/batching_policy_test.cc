#include "runtime/batching_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 50e6 / 8;

// Runs one round per millisecond at `utilization`, and returns the last delay.
Duration RunRounds(BatchingPolicy& policy, double utilization, Time& now) {
  Duration delay{};
  for (int round = 0; round < 30; ++round) {
    now += 1ms;
    const auto bytes = static_cast<std::size_t>(utilization * 2 * kPortCount * kRate / 1000);
    delay = policy.FinishRound(bytes, now) - now;
  }
  return delay;
}

TEST(BatchingPolicyTest, DelaysOnlyWhileTrafficIsHeavy) {
  BatchingPolicy policy(kRate);
  Time now = 1s;
  EXPECT_EQ(RunRounds(policy, 0.001, now), 0ms);
  const Duration delay = RunRounds(policy, 0.9, now);
  EXPECT_GT(delay, 0ms);
  EXPECT_LE(delay, BatchingPolicy::kMaxDelay);
  EXPECT_EQ(RunRounds(policy, 0.001, now), 0ms);
}

TEST(BatchingPolicyTest, NeverDelaysUnlimitedLinks) {
  BatchingPolicy policy(0);
  Time now = 1s;
  EXPECT_EQ(RunRounds(policy, 10, now), 0ms);
}

}  // namespace
}  // namespace hulmesh
