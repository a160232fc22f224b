#include "transport/link_monitor.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kSession = 5;

LinkMonitor MakeConnectedMonitor() {
  LinkMonitor monitor(0);
  monitor.HandleLinkUp(0, kSession, {});
  return monitor;
}

// Polls from `now` on, with a heartbeat for `session` before each poll.
Time FindDetectionTime(LinkMonitor& monitor, Time now, std::uint32_t session) {
  for (;; now += 10ms) {
    monitor.RecordHeartbeat(session, now);
    if (monitor.DetectSilence(0, now)) return now;
  }
}

TEST(LinkMonitorTest, MeasuresRateFromBusyTimeAndSeesRecovery) {
  LinkMonitor monitor(1e6);
  monitor.RecordCounters(0, {1000, 10ms});
  EXPECT_NEAR(monitor.GetCapacity(0), 0.1, 1e-3);
  monitor.RecordCounters(0, {2000, 11ms});
  EXPECT_EQ(monitor.GetCapacity(0), 1);
}

TEST(LinkMonitorTest, DetectsSilenceDespiteHeartbeatsOfAnotherSession) {
  LinkMonitor monitor = MakeConnectedMonitor();
  EXPECT_EQ(FindDetectionTime(monitor, {}, kSession + 2), 700ms);
}

TEST(LinkMonitorTest, LimitsTimeThatHeartbeatsExcuseSilentConnection) {
  LinkMonitor monitor = MakeConnectedMonitor();
  EXPECT_EQ(FindDetectionTime(monitor, {}, kSession), 30s + 700ms);
}

TEST(LinkMonitorTest, DropsSuspicionWhenLateProcessReadsItsInput) {
  LinkMonitor monitor = MakeConnectedMonitor();
  EXPECT_FALSE(monitor.DetectSilence(0, 5s));
  monitor.RecordReceive(0, 6s);
  EXPECT_FALSE(monitor.DetectSilence(0, 7s));
  monitor.RecordHeartbeat(kSession, 8s);
  EXPECT_EQ(FindDetectionTime(monitor, 9s, kSession + 2), 9s + 100ms);
}

TEST(LinkMonitorTest, ExtendsSilenceTimeoutWhenHeartbeatsAreSentLate) {
  LinkMonitor monitor = MakeConnectedMonitor();
  monitor.RecordSchedulingDelay(300ms, {});
  EXPECT_EQ(FindDetectionTime(monitor, {}, kSession + 2), 1500ms);
}

}  // namespace
}  // namespace hulmesh
