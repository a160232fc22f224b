#include <gtest/gtest.h>

#include "control/plane/suspects.h"
#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Machine 0 of a ring waits for a step. Only the test lets its link on port 0 deliver.
class LinkProberTest : public testing::Test, public TestCluster {
 protected:
  static constexpr LinkId kLink = MakeLinkId(0, 0);

  LinkProberTest() : TestCluster(MakeTorus({4, 1, 1})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }

  void RunSteps(Duration step_time) {
    for (int count = 0; count < 4; ++count) {
      RunFor(step_time);
      due_step_count = 1;
      ASSERT_TRUE(RunUntilSettled());
    }
    machines[0]->facts.has_step_in_flight = true;
  }
  [[nodiscard]] bool IsReported() const {
    return (machines[0]->state.link_states.GetState(0).unresponsive_ports & 1U) != 0;
  }
  // Returns the time until machine 0 reports the link, which is silent from now on.
  Duration MeasureReportDelay() {
    const Time start_time = now;
    stalled_links.insert(kLink);
    EXPECT_TRUE(RunUntil([&] { return IsReported(); }));
    return now - start_time;
  }
};

TEST_F(LinkProberTest, ReportsSilentLinkWithinMillisecondsBesideShortSteps) {
  RunSteps(1ms);
  EXPECT_LT(MeasureReportDelay(), 30ms);
}

TEST_F(LinkProberTest, ProbesStayFrequentWhileCallsGoOnWithoutOutcomes) {
  RunSteps(1ms);
  for (int count = 0; count < 200; ++count) {
    ++machines[0]->facts.call_event_count;
    RunFor(10ms);
  }
  EXPECT_LT(MeasureReportDelay(), 30ms);
}

TEST_F(LinkProberTest, FirstTwoCommitsOfAPipelinedPassDoNotLengthenTheTimeout) {
  RunSteps(1ms);
  machines[0]->facts.has_step_in_flight = false;
  for (const Duration interval : {50ms, 300ms}) {
    RunFor(interval);
    due_step_count = 1;
    ASSERT_TRUE(RunUntilSettled());
  }
  machines[0]->facts.has_step_in_flight = true;
  EXPECT_LT(MeasureReportDelay(), 30ms);
}

TEST_F(LinkProberTest, NeighborThatWaitsForACpuIsNotReported) {
  RunSteps(1ms);
  stalled_links.insert(kLink);
  LinkMonitor& monitor = machines[0]->monitor;
  for (const Time end_time = now + 200ms; now < end_time; RunFor(kTick)) {
    if (now + kTick >= monitor.GetReplyDeadline(0)) monitor.RecordCpuWait(0, now + kTick);
    ASSERT_FALSE(IsReported());
  }
  EXPECT_LT(MeasureReportDelay(), 30ms);
}

TEST_F(LinkProberTest, RelayOfABackupProbesItsNextLinkWithoutAStep) {
  RunSteps(1ms);
  machines[0]->facts.has_step_in_flight = false;
  stalled_links.insert(kLink);
  RunFor(100ms);
  EXPECT_FALSE(IsReported());
  machines[3]->transport.SendBackup(1, 1, Bytes{0}, std::vector<Port>{0, 0});
  EXPECT_LT(MeasureReportDelay(), 30ms);
}

TEST(SuspectsTest, TwoReportersBlockAllLinksOfAMachine) {
  const ClusterConfig config{.topology = MakeTorus({4, 4, 1}),
                             .placement = {std::vector<ExpertId>(16, 0)},
                             .expert_count = 1};
  ClusterState state(config, 0, 1);
  state.record.machines = std::vector<MemberRecord>(16, {.incarnation = 1, .live_ports = 0xF});
  const LinkId unreported_link = MakeLinkId(1, 2);  // To machine 5, as are the other two.
  state.view.unresponsive_links = {MakeLinkId(4, 0)};
  EXPECT_FALSE(MakeLinkSnapshot(state).IsUnresponsive(unreported_link));
  state.view.unresponsive_links.push_back(MakeLinkId(6, 1));
  EXPECT_TRUE(MakeLinkSnapshot(state).IsUnresponsive(unreported_link));
}

TEST_F(LinkProberTest, TimeoutFollowsALongStep) {
  RunSteps(5s);
  EXPECT_NEAR(ConvertToSeconds(MeasureReportDelay()), 5 + 5, 0.1);  // Silence, and the timeout.
}

TEST_F(LinkProberTest, TimeoutFollowsALongRoundTripButNotOnePause) {
  RunSteps(1ms);
  const auto delay_probe = [&] {
    stalled_links.insert(kLink);
    RunFor(300ms);
    stalled_links.clear();
    RunFor(kTick);
    stalled_links.insert(kLink);
    RunFor(2 * kTick);
    EXPECT_FALSE(IsReported());
  };
  delay_probe();
  EXPECT_LT(MeasureReportDelay(), 30ms);
  delay_probe();
  EXPECT_GT(MeasureReportDelay(), 550ms);
}

}  // namespace
}  // namespace hulmesh
