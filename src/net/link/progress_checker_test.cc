#include "net/link/progress_checker.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Returns the first second at which a connection with a constant backlog counts as stalled, or 0.
int FindStallSecond(double nominal_rate, std::uint64_t rate, std::uint64_t backlog_bytes,
                    Duration receiver_limited_time_per_second = {}) {
  ProgressChecker checker(nominal_rate);
  TcpCounters counters;
  for (int second = 0; second < 60; ++second) {
    if (checker.CheckProgress(counters, counters.acknowledged_bytes + backlog_bytes, second * 1s) !=
        Progress::kNormal)
      return second;
    counters.acknowledged_bytes += rate;
    counters.receiver_limited_time += receiver_limited_time_per_second;
  }
  return 0;
}

TEST(ProgressCheckerTest, DetectsBacklogThatHardlyMoves) {
  EXPECT_EQ(FindStallSecond(125e6, 2'000, 256'000), 5);
  EXPECT_EQ(FindStallSecond(0, 2'000, 256'000), 5);
  EXPECT_EQ(FindStallSecond(125e6, 0, 100), 5);
}

TEST(ProgressCheckerTest, ConnectionStopsOnlyAfterFiveSecondsWithoutAByte) {
  ProgressChecker checker(0);
  TcpCounters counters;
  for (int second = 0; second < 20; ++second) {
    counters.acknowledged_bytes += second % 5 == 0 ? 1 : 0;
    EXPECT_EQ(checker.CheckProgress(counters, 256'000, second * 1s),
              second < 5 ? Progress::kNormal : Progress::kStalled);
  }
  EXPECT_EQ(checker.CheckProgress(counters, 256'000, 20s), Progress::kStopped);
}

TEST(ProgressCheckerTest, ConnectionStopsFiveSecondsAfterItsReceiverHasRoomAgain) {
  const auto find_stop_time = [](Time receiver_end_time) {
    ProgressChecker checker(125e6);
    for (Time now{}; now < 60s; now += 1s) {
      const TcpCounters counters{.receiver_limited_time = std::min(now, receiver_end_time)};
      if (checker.CheckProgress(counters, 100, now) == Progress::kStopped) return now;
    }
    return kNever;
  };
  EXPECT_EQ(find_stop_time(0s), 5s);
  EXPECT_EQ(find_stop_time(10s), 15s);
  EXPECT_EQ(find_stop_time(kNever), kNever);
}

TEST(ProgressCheckerTest, CongestionDefersTheStopUntilTheHangTimeout) {
  const auto find_stop_time = [](Time congestion_end_time) {
    ProgressChecker checker(125e6);
    Time now{};
    while (checker.CheckProgress({}, 100, now, now <= congestion_end_time) == Progress::kNormal)
      now += 1s;
    return now;
  };
  EXPECT_EQ(find_stop_time(10s), 15s);
  EXPECT_EQ(find_stop_time(kNever), 30s);
}

TEST(ProgressCheckerTest, BacklogIsSlowOnlyIfFewButSomeBytesAreDelivered) {
  const auto has_slow_backlog = [](std::uint64_t delivered_bytes, std::uint64_t written_bytes) {
    ProgressChecker checker(125e6);
    EXPECT_EQ(checker.CheckProgress({}, written_bytes, 0s), Progress::kNormal);
    EXPECT_EQ(checker.CheckProgress({.acknowledged_bytes = delivered_bytes}, written_bytes, 1s),
              Progress::kNormal);
    return checker.HasSlowBacklog();
  };
  EXPECT_TRUE(has_slow_backlog(1'500, 256'000));
  EXPECT_FALSE(has_slow_backlog(0, 256'000));
  EXPECT_FALSE(has_slow_backlog(1'500, 1'500));
  EXPECT_FALSE(has_slow_backlog(50'000'000, 60'000'000));
}

TEST(ProgressCheckerTest, AcceptsIdleAndSlowLinksAndLateReceivers) {
  EXPECT_EQ(FindStallSecond(125e6, 0, 0), 0);
  EXPECT_EQ(FindStallSecond(125e6, 100, 100), 0);
  EXPECT_EQ(FindStallSecond(1e6, 20'000, 4'000'000), 0);
  EXPECT_EQ(FindStallSecond(125e6, 0, 256'000, 1s), 0);
}

TEST(ProgressCheckerTest, AcceptsSteadyShareOfCongestedUplink) {
  EXPECT_EQ(FindStallSecond(0, 30'000, 256'000), 0);
  EXPECT_EQ(FindStallSecond(125e6, 8'000, 256'000), 0);
}

TEST(ProgressCheckerTest, DistinguishesOneBackoffFromRepeatedOnes) {
  const auto detect_stall = [](std::initializer_list<std::uint64_t> kilobytes_per_second) {
    ProgressChecker checker(0);
    TcpCounters counters;
    Time now{};
    bool has_stalled = checker.CheckProgress(counters, 256'000, now) == Progress::kStalled;
    for (const std::uint64_t kilobytes : kilobytes_per_second) {
      counters.acknowledged_bytes += 1000 * kilobytes;
      now += 1s;
      has_stalled |= checker.CheckProgress(counters, 256'000, now) == Progress::kStalled;
    }
    return has_stalled;
  };
  EXPECT_FALSE(detect_stall({13, 1, 4, 13, 26, 33, 33}));  // Measured on a congested uplink.
  EXPECT_TRUE(detect_stall({3, 16, 1, 12, 7, 4, 0}));      // Measured at 45% loss.
}

}  // namespace
}  // namespace hulmesh
