#include "client/library/batch_wait_policy.h"

#include <gtest/gtest.h>

namespace hulmesh::internal {
namespace {

using namespace std::chrono_literals;

// Returns a policy that has seen batches of many sizes on 32 experts.
BatchWaitPolicy TrainPolicy(Duration expert_time, Duration row_time) {
  BatchWaitPolicy policy;
  for (int index = 0; index < 100; ++index) {
    const int row_count = 1 << (index % 10);
    const int expert_count = std::min(row_count, 32);
    policy.RecordBatch(expert_count, row_count, expert_count * expert_time + row_count * row_time);
  }
  return policy;
}

TEST(BatchWaitPolicyTest, WaitsAtMostForTheCostOfCallingTheExpertsAgain) {
  const BatchWaitPolicy policy = TrainPolicy(1ms, 1us);
  EXPECT_GT(policy.GetWait(200, 200), 25ms);
  EXPECT_LE(policy.GetWait(200, 200), 32ms);
  EXPECT_EQ(policy.GetWait(200, 0), 0ms);
  EXPECT_GT(policy.GetQuietPeriod(200, 200, false), 6ms);
  EXPECT_LT(policy.GetQuietPeriod(200, 50, false), 2ms);
  EXPECT_EQ(policy.GetQuietPeriod(200, 50, true), policy.GetWait(200, 50));
  EXPECT_EQ(policy.GetWait(1, 1), 0ms);  // They hardly ever share an expert.
}

TEST(BatchWaitPolicyTest, NeverWaitsIfOnlyRowsCostTime) {
  const BatchWaitPolicy policy = TrainPolicy(0ms, 1ms);
  EXPECT_EQ(policy.GetWait(200, 200), 0ms);
  EXPECT_TRUE(policy.IsSlow(1));
}

TEST(BatchWaitPolicyTest, CallsAreCheapFromOneFastBatchUntilManySlowOnes) {
  constexpr std::size_t kByteCount = BatchWaitPolicy::kCachedBytes;
  BatchWaitPolicy policy;
  // A fixed cost of 1 ms can hide in the first batch, and the second is too small to tell.
  policy.RecordBytes(64 * kByteCount, 2ms);
  policy.RecordBytes(kByteCount / 100, 1us);
  EXPECT_FALSE(policy.AreCallsCheap());
  policy.RecordBytes(kByteCount, 200us);
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(policy.AreCallsCheap(), count < 64);
    policy.RecordBytes(kByteCount, 5ms);
  }
}

TEST(BatchWaitPolicyTest, OnePreemptedSmallBatchDoesNotLiftTheLimitOfATurn) {
  constexpr Duration kRowTime = 200us;
  BatchWaitPolicy policy;
  for (int count = 0; count < 30; ++count)
    policy.RecordBatch(1, 1 + count % 2, (1 + count % 2) * kRowTime);
  policy.RecordBatch(1, 1, 30ms);
  for (int count = 0; count < 20; ++count) {
    const std::size_t row_count = policy.GetTurnRowCount();
    ASSERT_LT(row_count, 500);
    policy.RecordBatch(4, row_count, row_count * kRowTime);
  }
  EXPECT_GE(policy.GetTurnRowCount(), 90);
}

TEST(BatchWaitPolicyTest, TakesUnknownCallsForSlowAndLearnsThatTheyAreFast) {
  EXPECT_TRUE(BatchWaitPolicy().IsSlow(1));
  EXPECT_FALSE(TrainPolicy(1us, 1us).IsSlow(8));
}

}  // namespace
}  // namespace hulmesh::internal
