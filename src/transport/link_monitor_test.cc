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

// Records heartbeats that announce 40 ms and arrive `gap` apart, up to `end`.
void RecordPeriodicHeartbeats(LinkMonitor& monitor, Time start, Time end, Duration gap) {
  for (Time now = start; now <= end; now += gap) {
    monitor.RecordReceive(0, now);
    monitor.RecordHeartbeat(kSession, now, 40ms);
  }
}

TEST(LinkMonitorTest, DetectsSilenceSoonAfterPunctualPeriodicHeartbeats) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 2s, 40ms);
  EXPECT_EQ(FindDetectionTime(monitor, 2s, kSession + 2), 2s + 230ms);
}

TEST(LinkMonitorTest, KeepsLongTimeoutForAWhileAfterLostOrLateHeartbeats) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 120ms, 120ms);
  RecordPeriodicHeartbeats(monitor, 160ms, 2s, 40ms);
  EXPECT_EQ(FindDetectionTime(monitor, 2s, kSession + 2), 2s + 700ms);

  LinkMonitor overloaded_monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(overloaded_monitor, 0s, 2s, 40ms);
  overloaded_monitor.RecordSchedulingDelay(70ms, 2s);
  EXPECT_EQ(FindDetectionTime(overloaded_monitor, 2s, kSession + 2), 2s + 700ms);
}

}  // namespace
}  // namespace hulmesh
