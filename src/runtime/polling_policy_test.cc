#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;

TEST(PollingPolicyTest, PollsWhileTokensAreOpenUnlessTheHostIsShortOfCpus) {
  for (const bool is_short_of_cpus : {false, true}) {
    PollingPolicy policy(/*nodes_per_cpu=*/1, is_short_of_cpus);
    EXPECT_EQ(policy.ExpectsInputAfter({.shard = {kStart}, .has_open_tokens = true}),
              !is_short_of_cpus);
    EXPECT_EQ(policy.ExpectsPlaneInputAfter({kStart, /*link_bytes=*/1000}), !is_short_of_cpus);
    EXPECT_FALSE(policy.ExpectsPlaneInputAfter({kStart, /*link_bytes=*/0}));
  }
}

TEST(PollingPolicyTest, PollsAfterOtherMessagesOnlyDuringACommit) {
  PollingPolicy policy(/*nodes_per_cpu=*/1, /*is_short_of_cpus=*/false);
  EXPECT_FALSE(policy.ExpectsInputAfter({.shard = {kStart, /*link_bytes=*/5000}}));
  PollingPolicy::Round round{.shard = {kStart, /*link_bytes=*/1000}, .sent_step_bytes = 1000};
  EXPECT_TRUE(policy.ExpectsInputAfter(round));
  round.shard.start_time += PollingPolicy::kStepEndTime / 2;
  EXPECT_TRUE(policy.ExpectsInputAfter(round));
  round.shard.start_time += PollingPolicy::kStepEndTime / 2;
  EXPECT_FALSE(policy.ExpectsInputAfter(round));
}

// Checks a policy whose latest round, at kStart, belonged to a long step.
void ExpectNoPollingUntilStepEnd(PollingPolicy& policy) {
  for (const Time now : {kStart + 40ms, kStart + PollingPolicy::kStepEndTime}) {
    const bool has_ended = now == kStart + PollingPolicy::kStepEndTime;
    EXPECT_EQ(policy.ExpectsInputAfter({.shard = {now}, .has_open_tokens = true}), has_ended);
    EXPECT_EQ(policy.ExpectsPlaneInputAfter({now, /*link_bytes=*/1000}), has_ended);
  }
}

TEST(PollingPolicyTest, StopsAllThreadsAfterABatchingDelayOrWhileTheWorkerComputes) {
  for (const PollingPolicy::Round& round :
       {PollingPolicy::Round{.shard = {kStart}, .batching_delay = 600us, .has_open_tokens = true},
        PollingPolicy::Round{
            .shard = {kStart}, .has_open_tokens = true, .is_worker_computing = true}}) {
    PollingPolicy policy(/*nodes_per_cpu=*/1, /*is_short_of_cpus=*/false);
    EXPECT_FALSE(policy.ExpectsInputAfter(round));
    ExpectNoPollingUntilStepEnd(policy);
  }
}

TEST(PollingPolicyTest, PausesLongerAfterALargeStepIfNodesShareACpu) {
  PollingPolicy policy(/*nodes_per_cpu=*/16, /*is_short_of_cpus=*/false);
  EXPECT_FALSE(policy.ExpectsInputAfter({.shard = {kStart}, .batching_delay = 2ms}));
  EXPECT_FALSE(policy.ExpectsInputAfter({.shard = {kStart + 900ms}, .has_open_tokens = true}));
  EXPECT_TRUE(policy.ExpectsInputAfter({.shard = {kStart + 1s}, .has_open_tokens = true}));
}

TEST(PollingPolicyTest, SmallBatchEndsThePauseUnlessNodesShareACpuOrTheWorkerComputes) {
  for (const int nodes_per_cpu : {1, 2}) {
    PollingPolicy policy(nodes_per_cpu, /*is_short_of_cpus=*/false);
    PollingPolicy::Round round{.shard = {kStart},
                               .has_open_tokens = true,
                               .is_worker_computing = true,
                               .has_small_batch = true};
    EXPECT_FALSE(policy.ExpectsInputAfter(round));
    round.is_worker_computing = false;
    EXPECT_EQ(policy.ExpectsInputAfter(round), nodes_per_cpu == 1);
  }
}

TEST(PollingPolicyTest, StopsAllThreadsDuringALargeStepOfOnePlane) {
  for (const PollingPolicy::ShardRound& round :
       {PollingPolicy::ShardRound{kStart, 1000, BatchingPolicy::kMaxOpenResultBytes + 1},
        PollingPolicy::ShardRound{kStart, 1000, 0, /*minimum_step_duration=*/100ms}}) {
    PollingPolicy policy(/*nodes_per_cpu=*/1, /*is_short_of_cpus=*/false);
    EXPECT_FALSE(policy.ExpectsPlaneInputAfter(round));
    ExpectNoPollingUntilStepEnd(policy);
  }
}

}  // namespace
}  // namespace hulmesh
