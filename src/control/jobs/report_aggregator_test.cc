#include "control/jobs/report_aggregator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/jobs/broadcast_log.h"
#include "control/jobs/usage_monitor.h"

namespace hulmesh {
namespace {

constexpr JobId kJob = 1;

MachineSet MakeSet(const std::vector<MachineId>& machines) { return MachineSet(machines); }

// Machine 0 and a job of the ranks 0 to 3.
class CommitTreeTest : public testing::Test {
 protected:
  CommitTreeTest() {
    jobs_.ApplyEntry(JobCreated{kJob, 1, MachineRanges(MachineSet::MakeFull(4))},
                     MachineSet::MakeFull(4));
    jobs_.GetJob(kJob).version = 1;
    SetTree(5, {1, 2}, {3});
  }

  // The subtrees are those behind the ports 0 and 1.
  void SetTree(Port parent_port, const std::vector<MachineId>& first_subtree,
               const std::vector<MachineId>& second_subtree) {
    aggregator_.SetTree({parent_port,
                         {MakeSet(first_subtree), MakeSet(second_subtree)},
                         MakeSet({0}) | MakeSet(first_subtree) | MakeSet(second_subtree)},
                        Time{});
  }
  // Each rank has one token.
  void AddReport(Port port, const std::vector<MachineId>& ranks, std::uint32_t version = 1,
                 std::uint16_t layer = 0) {
    CallReport report{{kJob, 0}, version, ReportKind::kFinished, MakeSet(ranks)};
    report.shape = {.layer = layer, .rank = ranks[0]};
    report.totals.token_count = ranks.size();
    aggregator_.AddReport(port, report, Time{});
  }
  std::vector<std::uint64_t> TakeTokenCounts() {
    std::vector<std::uint64_t> counts;
    for (const JobMessage& message : aggregator_.TakeMessages())
      counts.push_back(std::get<CallReport>(message).totals.token_count);
    return counts;
  }

  JobTable jobs_;
  JobOutbox outbox_;
  ReportAggregator aggregator_{0, jobs_, outbox_};
};

TEST_F(CommitTreeTest, CountsARankOnceThatHasReportedThroughTwoChildren) {
  AddReport(ReportAggregator::kLocalPort, {0});
  AddReport(0, {1, 2});
  AddReport(1, {2, 3});
  EXPECT_TRUE(TakeTokenCounts().empty());
  SetTree(5, {1}, {2, 3});
  EXPECT_TRUE(TakeTokenCounts().empty());
  AddReport(0, {1});
  EXPECT_EQ(TakeTokenCounts(), std::vector<std::uint64_t>{4});
}

TEST_F(CommitTreeTest, PassesOnOneReportOfASlowCallForAllRanks) {
  const auto count_forwarded_reports = [&](int age_seconds) {
    const InquiryRequest report{{kJob, 0}, 1, InquiryReason::kSlow, 1000, 1000U * age_seconds};
    for (int rank = 0; rank < 4; ++rank) {
      aggregator_.AddSlowCallReport(report, Time{} + std::chrono::seconds(age_seconds) +
                                                std::chrono::milliseconds(100 * rank));
    }
    return aggregator_.TakeMessages().size();
  };
  for (const int age_seconds : {3, 6, 12, 24}) EXPECT_EQ(count_forwarded_reports(age_seconds), 1);
  SetTree(4, {1, 2}, {3});
  EXPECT_EQ(aggregator_.TakeMessages().size(), 1);
}

TEST(UsageMonitorTest, PassesOnFewReportsOfManyBusyMachinesAndOneNearTheBusiest) {
  UsageMonitor monitor(0);
  for (const Time now : {Time{} + UsageMonitor::kInterval, Time{} + 2 * UsageMonitor::kInterval}) {
    std::vector<Microseconds> admitted_times;
    for (MachineId machine = 0; machine <= 500; ++machine) {
      const Microseconds busy_time = 500 + machine;
      if (monitor.AdmitReport({{busy_time, machine, ResourceKind::kWorker}, 1000}, now))
        admitted_times.push_back(busy_time);
    }
    ASSERT_THAT(admitted_times.size(), testing::AllOf(testing::Ge(8), testing::Le(18)));
    EXPECT_GE(admitted_times.back(), 950);
  }
}

TEST_F(CommitTreeTest, RepeatsAReportForANewParentOrSubtree) {
  AddReport(ReportAggregator::kLocalPort, {0});
  AddReport(0, {1, 2});
  AddReport(1, {3});
  AddReport(1, {3});
  EXPECT_EQ(TakeTokenCounts(), std::vector<std::uint64_t>{4});
  SetTree(4, {1, 2}, {3});
  EXPECT_EQ(TakeTokenCounts(), std::vector<std::uint64_t>{4});
  SetTree(4, {}, {3});
  EXPECT_EQ(TakeTokenCounts(), std::vector<std::uint64_t>{2});
}

TEST_F(CommitTreeTest, KeepsAReportOfAVersionThatTheLogLacks) {
  SetTree(5, {}, {3});
  AddReport(ReportAggregator::kLocalPort, {0});
  AddReport(1, {3}, /*version=*/2);
  jobs_.GetJob(kJob).version = 2;
  aggregator_.HandleRegistryChanged(Time{});
  EXPECT_TRUE(TakeTokenCounts().empty());
  AddReport(ReportAggregator::kLocalPort, {0}, /*version=*/2);
  EXPECT_EQ(TakeTokenCounts(), std::vector<std::uint64_t>{2});
}

TEST_F(CommitTreeTest, RequestsAFailureInsteadOfMergingDifferentShapes) {
  SetTree(5, {}, {3});
  AddReport(ReportAggregator::kLocalPort, {0});
  AddReport(1, {3}, /*version=*/1, /*layer=*/8);
  EXPECT_TRUE(TakeTokenCounts().empty());
  EXPECT_EQ(std::get<FailureRequest>(outbox_.to_root.at(0)).failure.code, FailureCode::kMismatch);
}

TEST_F(CommitTreeTest, PassesOnACommitRequestOnceForEachParent) {
  for (const CallIndex index : {3, 3, 2}) aggregator_.AddRequest({{kJob, index}, 1});
  EXPECT_EQ(aggregator_.TakeMessages().size(), 1);
  SetTree(4, {1, 2}, {3});
  EXPECT_EQ(std::get<CommitRequest>(aggregator_.TakeMessages().at(0)).call.index, 3);
}

TEST_F(CommitTreeTest, ReplaysTheBroadcastsOfUndecidedCallsToANewChild) {
  BroadcastLog log(jobs_);
  EXPECT_TRUE(log.AddBroadcast({1, SyncRequest{{kJob, 0}}}));
  EXPECT_TRUE(log.AddBroadcast({2, DispatchBarrier{{kJob, 1}}}));
  EXPECT_FALSE(log.AddBroadcast({2, DispatchBarrier{{kJob, 1}}}));
  EXPECT_EQ(log.TakeUnsentMessages(0).size(), 2);
  EXPECT_TRUE(log.TakeUnsentMessages(0).empty());
  jobs_.GetJob(kJob).next_index = 1;
  log.DropDecidedCalls();
  const std::vector<JobMessage> messages = log.TakeUnsentMessages(1);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(std::get<Broadcast>(messages[0]).number, 2);
}

}  // namespace
}  // namespace hulmesh
