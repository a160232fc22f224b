#include "net/link/rate_estimator.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 6.25e6;
constexpr Duration kRoundTime = 10ms;

class RateEstimatorTest : public testing::Test {
 protected:
  // Offers `load` and lets the network carry `capacity`, both as fractions of the nominal rate.
  // Returns the lowest estimate.
  double Run(Duration duration, double load, double capacity) {
    const auto get_bytes = [](double fraction) {
      return static_cast<std::uint64_t>(fraction * kRate * ConvertToSeconds(kRoundTime));
    };
    double minimum = 1;
    for (const Time end = now_ + duration; now_ < end;) {
      now_ += kRoundTime;
      counters_.acknowledged_bytes =
          std::min(written_bytes_, counters_.acknowledged_bytes + get_bytes(capacity));
      const std::uint64_t backlog = written_bytes_ - counters_.acknowledged_bytes;
      counters_.unsent_bytes = backlog - std::min(backlog, network_queue_bytes_);
      if (is_receiver_late_) counters_.receiver_limited_time += kRoundTime;
      estimator_.RecordCounters(counters_, written_bytes_, now_);
      const std::uint64_t size = estimator_.TakeProbeBytes(now_) +
                                 (counters_.unsent_bytes < 128 << 10 ? get_bytes(load) : 0);
      written_bytes_ += size;
      if (size > 0) estimator_.RecordWrite(now_);
      minimum = std::min(minimum, estimator_.GetFraction());
    }
    return minimum;
  }

  RateEstimator estimator_{kRate};
  TcpCounters counters_{.segment_bytes = 1448};
  std::uint64_t written_bytes_ = 0;
  std::uint64_t network_queue_bytes_ = 0;
  bool is_receiver_late_ = false;
  Time now_ = 100s;
};

TEST_F(RateEstimatorTest, LightAndFullLinksAreHealthy) {
  EXPECT_EQ(Run(5s, 0.05, 1), 1);
  EXPECT_EQ(Run(5s, 2, 0.8), 1);
}

TEST_F(RateEstimatorTest, MeasuresSlowInterfaceWithinThreeSamples) {
  Run(3 * RateEstimator::kSampleTime + 2 * kRoundTime, 0.6, 0.1);
  EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005);
}

TEST_F(RateEstimatorTest, MeasuresSlowPathThatQueuesEverything) {
  network_queue_bytes_ = 100 << 20;
  Run(700ms, 0.6, 0.1);
  EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005);
}

TEST_F(RateEstimatorTest, IsCongestedFromASlowBacklogUntilTheNextProbe) {
  Run(1s, 2, 0.5);
  EXPECT_FALSE(estimator_.IsCongested(now_));
  Run(500ms, 2, 0.1);
  EXPECT_TRUE(estimator_.IsCongested(now_));
  while (counters_.unsent_bytes > 0) Run(kRoundTime, 0, 0.1);
  for (; estimator_.IsCongested(now_); now_ += kRoundTime)
    ASSERT_EQ(estimator_.TakeProbeBytes(now_), 0);
  EXPECT_GT(estimator_.TakeProbeBytes(now_ + RateEstimator::kSampleTime), 0);
}

TEST_F(RateEstimatorTest, IgnoresIsolatedOutages) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_GT(Run(600ms, 0.5, 0), 0.99);
    EXPECT_GT(Run(3s, 0.5, 1), 0.99);
  }
}

TEST_F(RateEstimatorTest, IgnoresReceiverThatWaitsForACpu) {
  is_receiver_late_ = true;
  EXPECT_EQ(Run(5s, 0.6, 0.1), 1);
}

TEST_F(RateEstimatorTest, ProbesKeepIdleSlowLinkSlowAndFindItsRecovery) {
  Run(1s, 0.6, 0.1);
  for (int second = 0; second < 30; ++second) {
    Run(1s, 0, 0.1);
    EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005) << "second=" << second;
  }
  Run(3s, 0, 1);
  EXPECT_EQ(estimator_.GetFraction(), 1);
}

TEST_F(RateEstimatorTest, LinkAtTheLowestEstimateRecoversWithinSeconds) {
  constexpr double kNominalShare = 0.1;
  estimator_ = RateEstimator(kNominalShare * kRate);
  Run(20s, 0.6, 0.01 * kNominalShare);
  ASSERT_LT(estimator_.GetFraction(), 0.02);
  written_bytes_ = counters_.acknowledged_bytes;
  Run(6s, 0, kNominalShare);
  EXPECT_EQ(estimator_.GetFraction(), 1);
}

}  // namespace
}  // namespace hulmesh
