#include "io/rate_limiter.h"

#include <gtest/gtest.h>

#include <random>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 1e6;  // One byte per microsecond.
constexpr std::size_t kLargeBacklog = 1 << 30;

std::size_t SendAllowedBytes(RateLimiter& limiter, std::size_t queued_bytes, Time now) {
  std::size_t sent_bytes = 0;
  while (const std::size_t budget = limiter.GetBudget(queued_bytes - sent_bytes, now)) {
    const std::size_t size = std::min(budget, queued_bytes - sent_bytes);
    limiter.RecordTransmission(size);
    sent_bytes += size;
  }
  return sent_bytes;
}

TEST(RateLimiterTest, IdleTimeEarnsOnlyTheBurst) {
  RateLimiter limiter(kRate, 0s);
  EXPECT_EQ(SendAllowedBytes(limiter, kLargeBacklog, 10s), 4000U);
}

TEST(RateLimiterTest, LimitersWithOneBucketShareItsRateAndLetAShortBacklogGoFirst) {
  RateLimiter first(kRate, 0s);
  RateLimiter second(kRate, 0s);
  second.ShareBucket(first);
  EXPECT_EQ(SendAllowedBytes(first, kLargeBacklog, 10s), 4000U);
  EXPECT_EQ(SendAllowedBytes(second, kLargeBacklog, 10s), 0U);
  EXPECT_EQ(SendAllowedBytes(first, kLargeBacklog, 10s + 200us), 0U);
  EXPECT_EQ(SendAllowedBytes(second, 100, 10s + 200us), 100U);
}

TEST(RateLimiterTest, LateProcessCatchesUpWithTheWire) {
  RateLimiter limiter(kRate, 0s);
  SendAllowedBytes(limiter, kLargeBacklog, 0s);
  EXPECT_NEAR(SendAllowedBytes(limiter, kLargeBacklog, 30ms), 30000, 1);
  EXPECT_NEAR(SendAllowedBytes(limiter, kLargeBacklog, 1s), 54000, 1);
}

TEST(RateLimiterTest, CatchUpIsLimitedToTheEarlierBacklog) {
  RateLimiter limiter(kRate, 0s);
  SendAllowedBytes(limiter, 6000, 0s);  // Leaves 2,000 bytes.
  EXPECT_NEAR(SendAllowedBytes(limiter, kLargeBacklog, 40ms), 2000 + 4000, 1);
}

TEST(RateLimiterTest, WakesForOneBatchOrTheWholeBacklog) {
  RateLimiter limiter(kRate, 0s);
  EXPECT_EQ(limiter.GetNextTransmitTime(), kNever);
  SendAllowedBytes(limiter, kLargeBacklog, 0s);
  EXPECT_NEAR(limiter.GetNextTransmitTime().count(), 3e6, 10);
  EXPECT_EQ(limiter.GetBudget(100, 0s), 0U);
  EXPECT_NEAR(limiter.GetNextTransmitTime().count(), 1e5, 10);
  EXPECT_GE(limiter.GetBudget(100, limiter.GetNextTransmitTime()), 100U);
}

TEST(RateLimiterTest, UrgentRecordWaitsOnlyForTheRecordInTransmission) {
  RateLimiter limiter(kRate, 0s);
  limiter.RecordTransmission(limiter.GetBudget(kLargeBacklog, 0s) + 500);
  limiter.SetUrgent(true);
  EXPECT_EQ(limiter.GetBudget(kLargeBacklog, 400us), 0U);
  EXPECT_NEAR(limiter.GetNextTransmitTime().count(), 501e3, 10);
  EXPECT_NEAR(limiter.GetBudget(kLargeBacklog, 600us), 100, 1);
  limiter.SetUrgent(false);
  EXPECT_EQ(limiter.GetBudget(kLargeBacklog, 600us), 0U);
}

TEST(RateLimiterTest, NeverLeadsAnIdealWireByMoreThanTheBurst) {
  std::mt19937 random(1);
  RateLimiter limiter(kRate, 0s);
  double wire_queue_bytes = 0;
  std::size_t queued_bytes = 0;
  Time now = 0s;
  for (int round = 0; round < 100000; ++round) {
    const std::size_t elapsed_microseconds = random() % (round % 50 == 0 ? 80000 : 3000);
    const std::size_t arrived_bytes = random() % (round % 40 == 0 ? 100000 : 500);
    now += std::chrono::microseconds(elapsed_microseconds);
    wire_queue_bytes = std::max(0.0, wire_queue_bytes - elapsed_microseconds) + arrived_bytes;
    queued_bytes += arrived_bytes;
    queued_bytes -= SendAllowedBytes(limiter, queued_bytes, now);
    ASSERT_LE(wire_queue_bytes - queued_bytes, 4001) << "round=" << round;
  }
}

TEST(RateLimiterTest, ChangesBetweenUnlimitedAndFinite) {
  RateLimiter limiter(0, 0s);
  limiter.SetRate(kRate, 1s);
  EXPECT_EQ(limiter.GetBudget(1 << 20, 1s), 0U);
  limiter.SetRate(0, 1s);
  EXPECT_EQ(limiter.GetBudget(1 << 20, 1s), RateLimiter::kMaxBudgetBytes);
}

TEST(RateLimiterTest, UnlimitedLinkAlwaysHasBudget) {
  RateLimiter limiter(0, 0s);
  EXPECT_EQ(SendAllowedBytes(limiter, kLargeBacklog, 0s), kLargeBacklog);
}

TEST(RateLimiterTest, SmallStepGetsAShareBesideTheBacklogOfAnotherThread) {
  RateLimiter node_limiter(kRate, Time{});
  RateLimiter plane_limiter(kRate, Time{});
  plane_limiter.ShareBucket(node_limiter);
  node_limiter.SetWeight(1);
  std::size_t queued_bytes = 10'000;  // 10 ms of the link.
  for (Time now{}; now < 100ms; now += 100us) {
    SendAllowedBytes(plane_limiter, kLargeBacklog, now);
    queued_bytes -= SendAllowedBytes(node_limiter, queued_bytes, now);
  }
  EXPECT_EQ(queued_bytes, 0);
}

TEST(RateLimiterTest, WeightDividesTheRateAlthoughTheOtherThreadAsksFirstAndOverdraws) {
  constexpr std::size_t kBlockBytes = 1500;
  for (const int weight : {1, 15}) {
    RateLimiter node_limiter(kRate, Time{});
    RateLimiter plane_limiter(kRate, Time{});
    plane_limiter.ShareBucket(node_limiter);
    node_limiter.SetWeight(weight);
    double node_bytes = 0;
    double plane_bytes = 0;
    for (Time now{}; now < 10s; now += 100us) {
      if (plane_limiter.GetBudget(kLargeBacklog, now) > 0) {
        plane_limiter.RecordTransmission(kBlockBytes + 100);
        plane_bytes += kBlockBytes + 100;
      }
      node_bytes += static_cast<double>(SendAllowedBytes(node_limiter, kLargeBacklog, now));
    }
    EXPECT_NEAR(node_bytes / plane_bytes, weight, 0.1 * weight);
    EXPECT_NEAR(node_bytes + plane_bytes, 10 * kRate, 5000);
  }
}

TEST(RateLimiterTest, ShareOfAThreadThatDoesNotRunCostsTheOthersNoRate) {
  RateLimiter node_limiter(kRate, Time{});
  RateLimiter plane_limiter(kRate, Time{});
  plane_limiter.ShareBucket(node_limiter);
  node_limiter.SetWeight(15);
  std::ignore = node_limiter.GetBudget(kLargeBacklog, Time{});
  std::size_t plane_bytes = 0;
  for (Time now{}; now < 10s; now = plane_limiter.GetNextTransmitTime())
    plane_bytes += SendAllowedBytes(plane_limiter, kLargeBacklog, now);
  EXPECT_NEAR(plane_bytes, 10 * kRate, 30'000);
}

}  // namespace
}  // namespace hulmesh
