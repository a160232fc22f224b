#include "net/link/stall_monitor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 1e6;

class StallMonitorTest : public testing::Test {
 protected:
  // In each window, the loop runs for a twentieth, and sends `load_` times the nominal rate.
  double RunWindows(int count, double share, std::uint8_t neighbor_slowdown = 1,
                    Duration time = StallMonitor::kWindowTime) {
    for (int window = 0; window < count; ++window) {
      now_ += time;
      times_.cpu_time += time / 20;
      monitor_.RecordWait(std::chrono::round<Duration>(time * (0.95 - share)));
      monitor_.RecordSentBytes(
          static_cast<std::size_t>(load_ * kPortCount * kRate * ConvertToSeconds(time)));
      for (Port port = 0; port < kPortCount; ++port)
        monitor_.RecordReport(port, {neighbor_slowdown}, now_);
      report_ = monitor_.FinishWindow(now_, times_);
    }
    return monitor_.GetForwardingFraction();
  }

  double load_ = 0.2;
  Time now_{};
  ThreadTimes times_;
  StallMonitor monitor_{kRate, kPortCount, now_, times_};
  std::optional<StallReport> report_;
};

TEST_F(StallMonitorTest, PersistentStallsLimitTheRateUntilTheyEnd) {
  EXPECT_EQ(RunWindows(2, 0.8), 1);
  const double fraction = RunWindows(1, 0.8);
  EXPECT_GT(fraction, 0);
  EXPECT_LT(fraction, 0.2);
  EXPECT_EQ(RunWindows(100, 0.2), fraction);
  EXPECT_EQ(RunWindows(20, 0), fraction);
  EXPECT_EQ(RunWindows(30, 0), 1);
}

// An expected failure: U19. A machine that was never reported carries its share with such stalls.
TEST_F(StallMonitorTest, ReportEndsOnceTheStallsAreTooShortForANewOne) {
  ASSERT_EQ(RunWindows(100, 0.25), 1);
  ASSERT_LT(RunWindows(3, 0.8), 1);
  load_ = 0.01;  // Routes avoid the machine.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(RunWindows(300, 0.25), 1), "RunWindows");
}

TEST_F(StallMonitorTest, IgnoresStallsWhileOnlyHeartbeatsAreSent) {
  load_ = 200 / kRate;
  EXPECT_EQ(RunWindows(100, 0.8), 1);
}

TEST_F(StallMonitorTest, MachineWithLittleTrafficKeepsTheRateOfItsCpuShare) {
  load_ = 0.01;
  EXPECT_NEAR(RunWindows(10, 0.6), 0.7 * 0.4, 0.01);
}

TEST_F(StallMonitorTest, IgnoresOneLongPause) {
  EXPECT_EQ(RunWindows(1, 0.89, 1, 20s), 1);
  EXPECT_EQ(RunWindows(1, 0), 1);
}

TEST_F(StallMonitorTest, IgnoresOverloadThatTheNeighborsShare) {
  EXPECT_EQ(RunWindows(100, 0.85, 8), 1);
}

TEST_F(StallMonitorTest, DecidesNothingWithoutReportsAndRequestsThem) {
  EXPECT_EQ(RunWindows(100, 0.85, 0), 1);
  EXPECT_EQ(report_.value_or(StallReport{}).requests_reports, 1);
}

TEST_F(StallMonitorTest, ReportsDelayedWakeUpsOnlyOnRequest) {
  RunWindows(1, 0);
  EXPECT_FALSE(report_.has_value());
  monitor_.RecordReport(0, {.slowdown = 20, .requests_reports = 1}, now_);
  times_.run_queue_time += 70ms;
  RunWindows(1, 0);
  EXPECT_EQ(report_.value_or(StallReport{}).slowdown, 5);
  EXPECT_EQ(report_.value_or(StallReport{}).requests_reports, 0);
}

}  // namespace
}  // namespace hulmesh
