#include "net/link/rate_estimator.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 6.25e6;
constexpr Duration kRoundTime = 10ms;
constexpr Duration kShortRoundTime = 2ms;

class RateEstimatorTest : public testing::Test {
 protected:
  // Offers `load` and lets the network carry `capacity`, both as fractions of the nominal rate.
  // Returns the lowest estimate.
  double Run(Duration duration, double load, double capacity) {
    const auto get_bytes = [&](double fraction) {
      return static_cast<std::uint64_t>(fraction * kRate * ConvertToSeconds(round_time_));
    };
    double minimum = 1;
    for (const Time end = now_ + duration; now_ < end;) {
      now_ += round_time_;
      counters_.silence_time = capacity == 0 ? counters_.silence_time + round_time_ : Duration{};
      counters_.acknowledged_bytes =
          std::min(written_bytes_, counters_.acknowledged_bytes + get_bytes(capacity));
      const std::uint64_t backlog = written_bytes_ - counters_.acknowledged_bytes;
      counters_.unsent_bytes = backlog - std::min(backlog, network_queue_bytes_);
      counters_.received_bytes += get_bytes(reverse_load_);
      if (is_receiver_late_) counters_.receiver_limited_time += round_time_;
      estimator_.RecordObservation({now_, counters_, written_bytes_});
      const std::uint64_t size = estimator_.TakeProbeBytes(now_) +
                                 (counters_.unsent_bytes < 128 << 10 ? get_bytes(load) : 0);
      written_bytes_ += size;
      if (size > 0) estimator_.RecordWrite(size, now_);
      minimum = std::min(minimum, estimator_.GetFraction());
    }
    return minimum;
  }

  // Runs steps that each write `byte_count` bytes at once and wait for them, until the link is
  // degraded. Returns the number of those that have begun.
  int RunShortSteps(int max_step_count, std::uint64_t byte_count, double capacity,
                    Duration stall_time = {}) {
    round_time_ = kShortRoundTime;
    int step_count = 0;
    for (; step_count < max_step_count && estimator_.GetFraction() == 1; ++step_count) {
      const std::uint64_t end_offset = written_bytes_ += byte_count;
      estimator_.RecordWrite(byte_count, now_);
      Run(round_time_, 0, capacity);
      Run(stall_time, 0, 0);
      while (counters_.acknowledged_bytes < end_offset) Run(round_time_, 0, capacity);
      Run(10ms, 0, capacity);
    }
    return step_count;
  }
  void SetUnlimited(double reference_rate) {
    estimator_ = RateEstimator(0);
    estimator_.SetReferenceRate(reference_rate);
  }

  Duration round_time_ = kRoundTime;
  RateEstimator estimator_{kRate};
  TcpCounters counters_{.segment_bytes = 1448};
  std::uint64_t written_bytes_ = 0;
  std::uint64_t network_queue_bytes_ = 0;
  bool is_receiver_late_ = false;
  double reverse_load_ = 0;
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

TEST_F(RateEstimatorTest, FindsSlowLinkWithinTwoShortSteps) {
  for (const std::uint64_t network_queue_bytes : {0, 100 << 20}) {
    network_queue_bytes_ = network_queue_bytes;
    estimator_ = RateEstimator(kRate);
    EXPECT_EQ(RunShortSteps(100, 40'000, 1), 100);
    EXPECT_LE(RunShortSteps(100, 40'000, 0.1), 2) << "network_queue_bytes=" << network_queue_bytes;
    EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005);
    Run(1s, 0, 1);
  }
}

TEST_F(RateEstimatorTest, BacklogsTooBriefForASampleAddUp) {
  EXPECT_LE(RunShortSteps(100, 16'000, 0.1), 10);
  EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005);
}

TEST_F(RateEstimatorTest, StallsOfShortStepsDegradeNoLinkAndCostFewProbes) {
  constexpr std::uint64_t kStepBytes = 60'000;
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(RunShortSteps(1, kStepBytes, 1, /*stall_time=*/50ms), 1);
    ASSERT_EQ(RunShortSteps(3, kStepBytes, 1), 3);
  }
  EXPECT_LT(written_bytes_, 1.1 * 400 * kStepBytes);
}

TEST_F(RateEstimatorTest, NewConnectionProbesAVeryLowEstimateInsteadOfForgettingIt) {
  Run(1s, 2, 0.1);
  estimator_.HandleDisconnection();
  written_bytes_ = counters_.acknowledged_bytes;
  EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.005);
  Run(400ms, 0, 1);
  EXPECT_EQ(estimator_.GetFraction(), 1);
}

TEST_F(RateEstimatorTest, AcknowledgementsBehindABusyReverseDirectionDegradeNoLink) {
  network_queue_bytes_ = 100 << 20;
  reverse_load_ = 1;
  EXPECT_EQ(RunShortSteps(20, 40'000, 0.1), 20);
}

TEST_F(RateEstimatorTest, ReceiverThatDelaysEachAcknowledgementDegradesNoLink) {
  round_time_ = kShortRoundTime;
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(Run(40ms, 1, 0), 1);
    ASSERT_EQ(Run(round_time_, 1, 2), 1);
  }
}

TEST_F(RateEstimatorTest, UnlimitedLinkIsMeasuredAgainstWhatItHasCarried) {
  SetUnlimited(0);
  RunShortSteps(3, 60'000, 1);
  EXPECT_NEAR(estimator_.GetPeakRate() / kRate, 1, 0.05);
  estimator_.SetReferenceRate(estimator_.GetPeakRate());
  EXPECT_EQ(Run(2s, 2, 0.4), 1);
  Run(200ms, 2, 0.1);
  EXPECT_NEAR(estimator_.GetFraction(), 0.1, 0.01);
  Run(1s, 0, 0.1);
  Run(4s, 0, 1);
  EXPECT_EQ(estimator_.GetFraction(), 1);
}

TEST_F(RateEstimatorTest, LateAcknowledgementsRaiseNoPeakRate) {
  round_time_ = kShortRoundTime;
  network_queue_bytes_ = 100 << 20;
  for (int count = 0; count < 10; ++count) {
    Run(200ms, 1, 0);
    Run(10ms, 1, 1000);
  }
  EXPECT_LE(estimator_.GetPeakRate(), 1.01 * kRate);
}

TEST_F(RateEstimatorTest, UnlimitedLinkIsHealthyWhileItsPeersAreAsSlow) {
  SetUnlimited(kRate);
  Run(1s, 2, 0.1);
  ASSERT_LT(estimator_.GetFraction(), 1);
  estimator_.SetReferenceRate(0.12 * kRate);
  Run(2 * RateEstimator::kSampleTime, 2, 0.1);
  EXPECT_EQ(Run(1s, 2, 0.1), 1);
  estimator_.SetReferenceRate(kRate);  // The peers' load has ended.
  EXPECT_EQ(estimator_.GetFraction(), 1);
}

TEST_F(RateEstimatorTest, ProbesOfALinkFarBelowItsNominalRateTakeATenthOfItsTime) {
  estimator_ = RateEstimator(10'000 * kRate);
  Run(1s, 2, 1);
  Run(1s, 0, 1);
  EXPECT_EQ(estimator_.GetFraction(), RateEstimator::kMinFraction);
  const std::uint64_t initial_bytes = written_bytes_;
  Run(20s, 0, 1);
  EXPECT_LT(written_bytes_ - initial_bytes, 0.11 * 20 * kRate);
}

}  // namespace
}  // namespace hulmesh
