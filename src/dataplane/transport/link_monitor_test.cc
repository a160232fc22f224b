#include "dataplane/transport/link_monitor.h"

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
  monitor.RecordCounters(0, {1000, 10ms, 1ms});
  EXPECT_NEAR(monitor.GetCapacity(0), 0.1, 1e-3);
  monitor.RecordCounters(0, {2000, 11ms, 2ms});
  EXPECT_EQ(monitor.GetCapacity(0), 1);
}

TEST(LinkMonitorTest, LateCountersOfThePreviousNominalRateDegradeNoLink) {
  LinkMonitor monitor(1e6);
  monitor.SetNominalRate(1e7);
  monitor.RecordCounters(0, {1000, 1ms, 1ms});
  monitor.RecordCounters(0, {2000, 2ms, 2ms});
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
  EXPECT_EQ(FindDetectionTime(monitor, 9s, kSession + 2), 9s + 60ms);
}

TEST(LinkMonitorTest, CountsOwnPauseOnceAndNotAsSilence) {
  LinkMonitor monitor = MakeConnectedMonitor();
  // The process is paused from 0.2 s, and its heartbeat thread runs 10 ms after its event loop.
  monitor.RecordSchedulingDelay(5s, 5200ms);
  monitor.RecordSchedulingDelay(5010ms, 5210ms);
  EXPECT_EQ(FindDetectionTime(monitor, 5210ms, kSession + 2), 5010ms + 700ms);
}

TEST(LinkMonitorTest, KeepsSilenceTimeoutAfterOwnPauseHasEnded) {
  LinkMonitor monitor = MakeConnectedMonitor();
  monitor.RecordSchedulingDelay(2500ms, 2500ms);
  monitor.RecordReceive(0, 3s);
  EXPECT_EQ(FindDetectionTime(monitor, 3s, kSession + 2), 3s + 700ms);
}

// Records heartbeats that announce 40 ms and arrive `gap` apart, up to `end`.
void RecordPeriodicHeartbeats(LinkMonitor& monitor, Time start, Time end, Duration gap) {
  for (Time now = start; now <= end; now += gap) {
    monitor.RecordReceive(0, now);
    monitor.RecordHeartbeat(kSession, now, 40ms);
  }
}

// Polls at the monitor's own deadlines, as a node does.
Time FindSuspicionTime(LinkMonitor& monitor, Time now) {
  while (!monitor.ConfirmSuspicion(0, now)) {
    monitor.RecordSend(0, now);
    now = monitor.GetNextDeadline();
  }
  return now;
}

TEST(LinkMonitorTest, SuspectsLinkWithPunctualHeartbeatsLongBeforeItsTimeout) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 2s, 40ms);
  EXPECT_EQ(FindSuspicionTime(monitor, 2s), 2s + 300ms);
  EXPECT_TRUE(monitor.IsSuspected(0));
  EXPECT_EQ(FindDetectionTime(monitor, 2s + 300ms, kSession + 2), 2s + 700ms);
}

TEST(LinkMonitorTest, ConfirmsNoSuspicionInQuarterSecondStallBeforeNextHeartbeat) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 2s, 40ms);
  const Time stall_end = 2s + 40ms + 250ms;
  for (Time now = 2s; now <= stall_end; now += 1ms) ASSERT_FALSE(monitor.ConfirmSuspicion(0, now));
  monitor.RecordHeartbeat(kSession, stall_end, 40ms);
  EXPECT_FALSE(monitor.IsSuspected(0));
}

TEST(LinkMonitorTest, ConfirmsNoSuspicionBeforeLateProcessHasReadItsInput) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 2s, 40ms);
  EXPECT_FALSE(monitor.ConfirmSuspicion(0, 5s));
  monitor.RecordReceive(0, 6s);
  EXPECT_FALSE(monitor.ConfirmSuspicion(0, 7s));
}

TEST(LinkMonitorTest, PeriodicHeartbeatsExcuseSilentConnectionForHalfAMinute) {
  LinkMonitor monitor = MakeConnectedMonitor();
  Time now{};
  for (; !monitor.DetectSilence(0, now); now += 20ms) monitor.RecordHeartbeat(kSession, now, 20ms);
  EXPECT_EQ(now, 30s + 700ms);
}

TEST(LinkMonitorTest, SuspectsNoLinkWithoutPeriodicHeartbeats) {
  LinkMonitor monitor = MakeConnectedMonitor();
  EXPECT_FALSE(monitor.ConfirmSuspicion(0, 5s));
  EXPECT_FALSE(monitor.IsSuspected(0));
}

TEST(LinkMonitorTest, SuspectsLocalRootEarlyWithoutClosingItsLink) {
  LinkMonitor monitor = MakeConnectedMonitor();
  monitor.SetRole(0, LinkRole::kToRoot);
  Time now{};
  for (; !monitor.IsSuspected(0); now += 10ms) ASSERT_FALSE(monitor.ConfirmSuspicion(0, now));
  EXPECT_EQ(now - 10ms, 320ms);
  EXPECT_EQ(FindDetectionTime(monitor, now, kSession + 2), 700ms);
}

TEST(LinkMonitorTest, GivesIrreplaceableLinkTheLongestTimeout) {
  LinkMonitor monitor = MakeConnectedMonitor();
  monitor.SetRole(0, LinkRole::kIrreplaceable);
  EXPECT_EQ(FindDetectionTime(monitor, {}, kSession + 2), 3260ms);
}

TEST(LinkMonitorTest, SchedulingAllowanceFollowsAbnormalDelaysUpToALimitAndDecays) {
  LinkMonitor monitor(0);
  monitor.RecordSchedulingDelay(100ms, 1s);
  EXPECT_EQ(monitor.GetSchedulingAllowance(), 0s);
  monitor.RecordSchedulingDelay(350ms, 2s);
  EXPECT_EQ(monitor.GetSchedulingAllowance(), 1s);
  monitor.RecordSchedulingDelay(1min, 2min);
  EXPECT_EQ(monitor.GetSchedulingAllowance(), 8s);
  for (Time now = 2min; now <= 2min + 15s; now += 1s) monitor.RecordSchedulingDelay({}, now);
  EXPECT_EQ(monitor.GetSchedulingAllowance(), 0s);
}

TEST(LinkMonitorTest, ExtendsTimeoutsForAWhileAfterLostOrLateHeartbeats) {
  LinkMonitor monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(monitor, 0s, 240ms, 240ms);
  RecordPeriodicHeartbeats(monitor, 280ms, 2s, 40ms);
  EXPECT_EQ(FindSuspicionTime(monitor, 2s), 2s + 1200ms);
  EXPECT_EQ(FindDetectionTime(monitor, 2s, kSession + 2), 2s + 1660ms);

  LinkMonitor recovered_monitor = MakeConnectedMonitor();
  RecordPeriodicHeartbeats(recovered_monitor, 0s, 240ms, 240ms);
  RecordPeriodicHeartbeats(recovered_monitor, 280ms, 10s, 40ms);
  EXPECT_EQ(FindSuspicionTime(recovered_monitor, 10s), 10s + 300ms);
}

TEST(LinkMonitorTest, CountsOnlyLatenessOfHeartbeatsThatExceedsOwnPause) {
  const auto find_suspicion_time = [](Duration own_pause) {
    LinkMonitor monitor = MakeConnectedMonitor();
    RecordPeriodicHeartbeats(monitor, 0s, 2s, 40ms);
    monitor.RecordSchedulingDelay(own_pause, 2540ms);
    RecordPeriodicHeartbeats(monitor, 2540ms, 2940ms, 40ms);
    return FindSuspicionTime(monitor, 2940ms);
  };
  EXPECT_EQ(find_suspicion_time(500ms), 2940ms + 300ms);
  EXPECT_EQ(find_suspicion_time(400ms), 2940ms + 600ms);
}

}  // namespace
}  // namespace hulmesh
