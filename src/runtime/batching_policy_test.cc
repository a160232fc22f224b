#include "runtime/batching_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 50e6 / 8;

// Runs one round per millisecond at `utilization`, and returns the last delay.
Duration RunRounds(BatchingPolicy& policy, double utilization, Time& now) {
  Duration delay{};
  for (int round = 0; round < 200; ++round) {
    now += 1ms;
    const auto bytes = static_cast<std::size_t>(utilization * 2 * kPortCount * kRate / 1000);
    delay = policy.FinishRound(bytes, now, {}) - now;
  }
  return delay;
}

TEST(BatchingPolicyTest, DelaysOnlyWhileTrafficIsHeavy) {
  BatchingPolicy policy(kRate, /*emulates_links=*/true, /*nodes_per_cpu=*/16);
  Time now = 1s;
  EXPECT_EQ(RunRounds(policy, 0.001, now), 0ms);
  const Duration delay = RunRounds(policy, 0.9, now);
  EXPECT_GT(delay, 0ms);
  EXPECT_LE(delay, BatchingPolicy::kMaxBusyDelay);
  EXPECT_EQ(RunRounds(policy, 0.001, now), 0ms);
}

TEST(BatchingPolicyTest, DelaysLightTrafficOnlyInTheMiddleOfALongStep) {
  BatchingPolicy policy(kRate, /*emulates_links=*/true, /*nodes_per_cpu=*/16);
  const Time now = 1s;
  const auto get_delay = [&](Duration elapsed_time, Duration minimum_duration) {
    return policy.FinishRound(0, now,
                              {elapsed_time, minimum_duration - elapsed_time, minimum_duration}) -
           now;
  };
  EXPECT_EQ(get_delay(0s, 1s), 0ms);
  EXPECT_GT(get_delay(500ms, 1s), 5ms);
  EXPECT_EQ(get_delay(1s, 1s), 0ms);
  EXPECT_LT(get_delay(5ms, 10ms), 1ms);
  EXPECT_LE(get_delay(500s, 1000s), kMaxBatchingDelay);
}

TEST(BatchingPolicyTest, DelaysBusyLinksOnlyOnceTheStepIsLong) {
  BatchingPolicy policy(kRate, /*emulates_links=*/true, /*nodes_per_cpu=*/16);
  Time now = 1s;
  // Returns the longest delay of a step without an estimated duration, at a utilization of 1/3.
  const auto run_step = [&](Duration duration) {
    Duration max_delay{};
    for (Duration elapsed_time = 1ms; elapsed_time <= duration; elapsed_time += 1ms) {
      now += 1ms;
      const auto bytes = static_cast<std::size_t>(2 * kPortCount * kRate / 3 / 1000);
      max_delay = std::max(max_delay, policy.FinishRound(bytes, now, {elapsed_time, 1ms}) - now);
    }
    return max_delay;
  };
  for (int step = 0; step < 10; ++step) EXPECT_EQ(run_step(40ms), 0ms);
  EXPECT_GT(run_step(200ms), 2ms);
  EXPECT_EQ(run_step(40ms), 0ms);
}

TEST(BatchingPolicyTest, DelaysSmallRoundOnlyWithManyOpenTokensInTheMiddleOfAStep) {
  constexpr std::size_t kManyBytes = BatchingPolicy::kMaxOpenResultBytes + 1;
  BatchingPolicy policy(0, /*emulates_links=*/false, /*nodes_per_cpu=*/1);
  const auto get_delay = [&](std::size_t link_bytes, StepProgress progress, std::size_t open) {
    return policy.GetPipelinedRoundTime(link_bytes, 1s, progress, open) - 1s;
  };
  EXPECT_GT(get_delay(1000, {100ms, 100ms}, kManyBytes), 1ms);
  EXPECT_LT(get_delay(1000, {100s, 100s}, kManyBytes), BatchingPolicy::kMinPeriod);
  EXPECT_EQ(get_delay(1000, {100ms, 100ms}, kManyBytes - 1), 0ms);
  EXPECT_EQ(get_delay(BatchingPolicy::kSufficientRoundBytes, {100ms, 100ms}, kManyBytes), 0ms);
  EXPECT_EQ(get_delay(1000, {0ms, 100ms}, kManyBytes), 0ms);
  EXPECT_EQ(get_delay(1000, {100ms, 0ms}, kManyBytes), 0ms);
  policy.SetLinkRate(10e9 / 8);  // A longer delay would let the kernel's queue run empty.
  EXPECT_LT(get_delay(1000, {100ms, 100ms}, kManyBytes), 200us);
}

TEST(BatchingPolicyTest, ShortensDelayOfBusyLinksAroundTheEndOfAStep) {
  BatchingPolicy policy(kRate, /*emulates_links=*/true, /*nodes_per_cpu=*/16);
  Time now = 1s;
  const Duration full_delay = RunRounds(policy, 0.9, now);
  EXPECT_EQ(policy.FinishRound(0, now, {100ms, 500ms, 600ms}) - now, full_delay);
  EXPECT_LT(policy.FinishRound(0, now, {590ms, 10ms, 600ms}) - now, full_delay / 2);
  EXPECT_LT(policy.FinishRound(0, now, {}) - now, full_delay / 2);
  EXPECT_EQ(RunRounds(policy, 0.9, now), full_delay);
}

TEST(BatchingPolicyTest, DelaysBrieflyIfNodeHasItsOwnCpu) {
  BatchingPolicy policy(kRate, /*emulates_links=*/true, /*nodes_per_cpu=*/1);
  Time now = 1s;
  EXPECT_LT(RunRounds(policy, 0.9, now), 1ms);
  EXPECT_LT(policy.FinishRound(0, now, {500ms, 500ms, 1s}) - now, 2ms);
}

TEST(BatchingPolicyTest, DelaysUnlimitedLinksOnlyWhileSharedCpusAreBusy) {
  BatchingPolicy policy(0, /*emulates_links=*/true, /*nodes_per_cpu=*/16);
  Time now = 1s;
  EXPECT_EQ(RunRounds(policy, 0.2, now), 0ms);
  EXPECT_GT(RunRounds(policy, 1, now), 5ms);
  EXPECT_EQ(RunRounds(policy, 10, now), 0ms);  // A hot machine.
  BatchingPolicy exclusive_policy(0, /*emulates_links=*/true, /*nodes_per_cpu=*/1);
  for (const double utilization : {0.2, 1.0, 7.0, 30.0}) {
    EXPECT_EQ(RunRounds(exclusive_policy, utilization, now), 0ms);
  }
}

}  // namespace
}  // namespace hulmesh
