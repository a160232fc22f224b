#include "net/link/link_comparator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// An unlimited link behind a token bucket, with its estimator. Rates are in bytes per
// second.
struct TestLink {
  static constexpr Duration kRoundTime = std::chrono::milliseconds(2);
  static constexpr double kBurstRate = 200e6;

  void Write(std::uint64_t byte_count, Time now) {
    written_bytes += byte_count;
    if (byte_count > 0) estimator.RecordWrite(byte_count, now);
  }
  // Advances the link from `now - kRoundTime`.
  void RunRound(Time now) {
    const double seconds = ConvertToSeconds(kRoundTime);
    credit_bytes = std::min(credit_bytes, bucket_bytes) + rate * seconds;
    const std::uint64_t byte_count = std::min(
        GetBacklog(), static_cast<std::uint64_t>(std::min(credit_bytes, kBurstRate * seconds)));
    credit_bytes -= static_cast<double>(byte_count);
    counters.acknowledged_bytes += byte_count;
    counters.unsent_bytes = GetBacklog();
    estimator.RecordObservation({now, counters, written_bytes});
    const std::uint64_t size = estimator.TakeProbeBytes(now);
    probe_bytes += size;
    Write(size, now);
  }
  [[nodiscard]] std::uint64_t GetBacklog() const {
    return written_bytes - counters.acknowledged_bytes;
  }

  double rate = 2.5e6;
  double bucket_bytes = 0;
  double credit_bytes = 0;
  RateEstimator estimator{0};
  TcpCounters counters{.segment_bytes = 1448};
  std::uint64_t written_bytes = 0;
  std::uint64_t probe_bytes = 0;
};

class LinkComparatorTest : public testing::Test {
 protected:
  void RunRound() {
    now_ += TestLink::kRoundTime;
    LinkComparator::Links links;
    for (std::size_t port = 0; port < links_.size(); ++port) {
      links_[port].RunRound(now_);
      links[port] = {&links_[port].estimator, peer_rates_};
    }
    comparator_.CompareLinks(links, now_);
    for (Port port = 0; port < kPortCount; ++port) {
      if (comparator_.IsDegraded(port)) were_degraded_.set(port);
    }
  }
  void RunFor(Duration duration) {
    for (const Time end = now_ + duration; now_ < end;) RunRound();
  }
  // Sends `byte_count` bytes on each of `ports`, and waits for them.
  void RunStep(std::initializer_list<Port> ports, std::uint64_t byte_count) {
    for (const Port port : ports) links_[port].Write(byte_count, now_);
    for (const Port port : ports) {
      while (links_[port].GetBacklog() > 0) RunRound();
    }
  }
  // Gives the machine a peak throughput, and then slows link 0 to 10%.
  void SlowFirstLink() {
    RunFor(1s);
    RunStep({0, 1, 2, 3}, 1'000'000);
    links_[0].rate /= 10;
  }

  std::vector<TestLink> links_{4};
  PeerRates peer_rates_;
  LinkComparator comparator_;
  std::bitset<kPortCount> were_degraded_;
  Time now_ = 100s;
};

TEST_F(LinkComparatorTest, LinkThatAloneEmptiesItsTokenBucketIsHealthy) {
  for (TestLink& link : links_) link.bucket_bytes = 2e6;
  for (int step = 0; step < 20; ++step) {
    RunFor(2s);
    RunStep({static_cast<Port>(step % 4)}, 5'000'000);
  }
  EXPECT_EQ(were_degraded_.count(), 0);
  std::uint64_t probe_bytes = 0;
  for (const TestLink& link : links_) probe_bytes += link.probe_bytes;
  EXPECT_LT(probe_bytes, 20 * 5'000'000 / 4);
}

TEST_F(LinkComparatorTest, FindsSlowLinkWithinTwoShortStepsAndChecksItsRateOnce) {
  for (const bool is_first : {true, false}) {
    SlowFirstLink();
    const std::uint64_t probe_bytes = links_[1].probe_bytes;
    for (int step = 0; step < 2; ++step) RunStep({0, 1, 2, 3}, 20'000);
    EXPECT_TRUE(comparator_.IsDegraded(0));
    EXPECT_EQ(links_[1].probe_bytes > probe_bytes, is_first);
    links_[0].rate *= 10;
    RunFor(3s);
    EXPECT_FALSE(comparator_.IsDegraded(0));
  }
  EXPECT_EQ(were_degraded_.count(), 1);
}

TEST_F(LinkComparatorTest, SecondSlowLinkThatIsIdleHidesNothing) {
  SlowFirstLink();
  links_[1].rate /= 10;
  RunStep({0}, 150'000);
  EXPECT_TRUE(comparator_.IsDegraded(0));
}

TEST_F(LinkComparatorTest, LinkThatStaysSlowAfterTheOthersHaveRecoveredIsFound) {
  SlowFirstLink();
  for (const Port port : {1, 2, 3}) links_[port].rate /= 10;
  RunStep({0, 1, 2, 3}, 100'000);
  EXPECT_EQ(were_degraded_.count(), 0);
  for (const Port port : {1, 2, 3}) links_[port].rate *= 10;
  RunStep({0, 1, 2, 3}, 600'000);
  EXPECT_TRUE(comparator_.IsDegraded(0));
}

TEST_F(LinkComparatorTest, OnlyLinkOfAMachineNeedsNoCheck) {
  SlowFirstLink();
  links_.resize(1);
  RunStep({0}, 50'000);
  EXPECT_TRUE(comparator_.IsDegraded(0));
}

TEST_F(LinkComparatorTest, SlowLinkBehindATokenBucketStaysDegradedUntilItRecovers) {
  SlowFirstLink();
  links_[0].bucket_bytes = 400'000;
  RunStep({0}, 500'000);
  for (const Time end = now_ + 30s; now_ < end; RunRound()) ASSERT_TRUE(comparator_.IsDegraded(0));
  links_[0].rate *= 10;
  RunFor(4s);
  EXPECT_FALSE(comparator_.IsDegraded(0));
}

TEST_F(LinkComparatorTest, OnlySteadyBacklogsOfPeersExcuseALastingOne) {
  SlowFirstLink();
  peer_rates_.any = peer_rates_.steady = 2 * links_[0].rate;
  RunStep({0}, 500'000);
  EXPECT_FALSE(comparator_.IsDegraded(0));
  peer_rates_.steady.reset();
  RunFor(3s);
  RunStep({0}, 50'000);
  EXPECT_FALSE(comparator_.IsDegraded(0));
  RunStep({0}, 150'000);
  for (const Time end = now_ + 30s; now_ < end; RunRound()) ASSERT_TRUE(comparator_.IsDegraded(0));
}

// An expected failure: NW865.
TEST_F(LinkComparatorTest, FindsSlowLinkWithinTwoShortStepsBesideStallsOfItsPeers) {
  SlowFirstLink();
  RunFor(3s);
  peer_rates_.any = 2 * links_[0].rate;
  for (int step = 0; step < 2; ++step) RunStep({0, 1, 2, 3}, 20'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(comparator_.IsDegraded(0)), "IsDegraded");
}

}  // namespace
}  // namespace hulmesh
