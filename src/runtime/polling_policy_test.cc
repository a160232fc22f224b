#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;

TEST(PollingPolicyTest, PollsWhileTokensAreOpenUnlessTheHostIsShortOfCpus) {
  for (const bool is_short_of_cpus : {false, true}) {
    EXPECT_EQ(PollingPolicy(1, is_short_of_cpus)
                  .ExpectsInputAfter({.start_time = kStart, .has_open_tokens = true}),
              !is_short_of_cpus);
  }
}

TEST(PollingPolicyTest, PollsAfterOtherMessagesOnlyDuringACommit) {
  PollingPolicy policy(/*nodes_per_cpu=*/1, /*is_short_of_cpus=*/false);
  EXPECT_FALSE(policy.ExpectsInputAfter({.start_time = kStart, .link_bytes = 5000}));
  PollingPolicy::Round round{.start_time = kStart, .link_bytes = 1000, .sent_step_bytes = 1000};
  EXPECT_TRUE(policy.ExpectsInputAfter(round));
  round.start_time += PollingPolicy::kCommitTime / 2;
  EXPECT_TRUE(policy.ExpectsInputAfter(round));
  round.start_time += PollingPolicy::kCommitTime / 2;
  EXPECT_FALSE(policy.ExpectsInputAfter(round));
}

TEST(PollingPolicyTest, DoesNotPollAtTheEndsOfStepsThatTheLinksLimit) {
  PollingPolicy policy(/*nodes_per_cpu=*/1, /*is_short_of_cpus=*/false);
  EXPECT_FALSE(policy.ExpectsInputAfter(
      {.start_time = kStart, .batching_delay = 600us, .has_open_tokens = true}));
  EXPECT_FALSE(policy.ExpectsInputAfter({.start_time = kStart + 100ms, .has_open_tokens = true}));
  EXPECT_TRUE(policy.ExpectsInputAfter(
      {.start_time = kStart + PollingPolicy::kLinkBoundTime, .has_open_tokens = true}));
}

}  // namespace
}  // namespace hulmesh
