#include <gmock/gmock.h>

#include <numeric>

#include "control/commit/history_reader.h"
#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class HistoryTest : public testing::Test, public TestCluster {
 protected:
  HistoryTest() : TestCluster(MakeTorus({4, 1, 1})) {
    limits.history_key_count = 5;
    StartAllMachines();
    RunSteps(10);
  }

  void RunSteps(int step_count) {
    due_step_count = step_count;
    EXPECT_TRUE(RunUntilSettled());
  }
  HistoryReader ReadHistory() {
    return {config, limits, std::bind_front(&KeyValueStore::ApplyRequest, &store)};
  }
  std::vector<StepId> ListSteps(const HistoryFilter& filter) {
    std::vector<StepId> steps;
    for (const StepHistoryRecord& record : ReadHistory().ListSteps(filter)) {
      steps.push_back(record.outcome.step);
    }
    return steps;
  }
  std::vector<std::string> ListMessages(const HistoryFilter& filter) {
    std::vector<std::string> messages;
    for (const ClusterEvent& event : ReadHistory().ListEvents(filter)) {
      messages.push_back(event.message);
    }
    return messages;
  }
};

TEST_F(HistoryTest, FiltersStepsByTimeAndCount) {
  RunFor(1s);
  const UnixMilliseconds begin_time = now / kTick;
  RunSteps(9);
  EXPECT_EQ(ListSteps({}).size(), 19);
  EXPECT_THAT(ListSteps({.begin_time = begin_time}),
              ElementsAre(10, 11, 12, 13, 14, 15, 16, 17, 18));
  EXPECT_THAT(ListSteps({.max_count = 6}), ElementsAre(13, 14, 15, 16, 17, 18));
}

TEST_F(HistoryTest, ListsRecordsBehindThoseOfARootWithAnEarlierClock) {
  wall_clock_offset = 1h;
  RunSteps(3);
  StopMachine(2);
  ASSERT_TRUE(RunUntilSettled());
  wall_clock_offset = 0h;
  StartMachine(2);
  RunSteps(3);
  const HistoryFilter filter{.begin_time = 1h / kTick};
  EXPECT_THAT(ListSteps(filter), ElementsAre(10, 11, 12));
  EXPECT_THAT(ListMessages(filter), ElementsAre(HasSubstr("evicted [2]")));
}

TEST_F(HistoryTest, KeepsStepWithSlowCommitAfterItsOutcomeHasExpired) {
  lost_response_count = 2;
  RunSteps(1);
  RunSteps(20);
  due_entries = {ServingTimeAdvanced{5000}};
  RunSteps(260);
  EXPECT_THAT(ListSteps({.minimum_step_time = 300ms}), ElementsAre(10));
  EXPECT_THAT(ListSteps({}), AllOf(testing::Contains(10), testing::Not(testing::Contains(11))));
}

TEST_F(HistoryTest, HistogramCountsSlowCommitAndSurvivesRestartOfAllMachines) {
  lost_response_count = 2;
  RunSteps(1);
  RunSteps(200);
  StartAllMachines();
  ASSERT_TRUE(RunUntilSettled());
  const auto counts = ReadHistory().GetReplica().MakeHistogram({}).step_counts;
  const auto& bounds = StepTimeHistogram::kUpperMilliseconds;
  const auto* slow_counts = counts.begin() + (std::ranges::find(bounds, 300) - bounds.begin());
  EXPECT_EQ(std::reduce(counts.begin(), slow_counts), 210);
  EXPECT_EQ(std::reduce(slow_counts, counts.end()), 1);
}

TEST_F(HistoryTest, CountsDelayOfStepWhoseRootHasResignedDuringItsCommit) {
  lost_response_count = 20;
  due_step_count = 1;
  RunFor(10s);
  EXPECT_THAT(ListSteps({.minimum_step_time = 3s}), ElementsAre(10));
  EXPECT_GE(ReadHistory().GetReplica().MakeHistogram({}).total_microseconds, 3'000'000);
}

TEST_F(HistoryTest, EventsNameCauseOfEvictionAndSurviveRoot) {
  machines[1]->control.HandleLinkSilent(0);
  StopMachine(2);
  ASSERT_TRUE(RunUntilSettled());
  StartMachine(2);
  ASSERT_TRUE(RunUntilSettled());
  StopMachine(0);
  ASSERT_TRUE(RunUntilSettled());
  EXPECT_THAT(ListMessages({}),
              ElementsAre("epoch 1: 4 members, root 0", HasSubstr("evicted [2] (silent"),
                          HasSubstr("joined [2]"), HasSubstr("evicted [0] (connections closed)")));
}

TEST_F(HistoryTest, KeepsAllEventsOfOneTransaction) {
  constexpr std::uint64_t kFailureCount = 1500;
  limits.history_key_count = 100;
  limits.max_batch_bytes = 1 << 20;
  StartAllMachines();
  ASSERT_TRUE(RunUntilSettled());
  for (std::uint64_t index = 0; index < kFailureCount; ++index) {
    due_entries.emplace_back(CallDecided{{.step = 10 + index,
                                          .call = {1, 5 + index},
                                          .epoch = ReadHead().epoch,
                                          .failure = Failure{.message = "injected"}}});
  }
  RunFor(1s);
  EXPECT_THAT(ListMessages({}), testing::Contains(HasSubstr("injected")).Times(kFailureCount));
}

TEST_F(HistoryTest, KeepsOnlyLatestEvents) {
  for (int round = 0; round < 4; ++round) {
    const LinkId link = MakeLinkId((round + 2) % 4, 0);  // Each fails once, the last of machine 1.
    CutLink(link);
    RunFor(1s);
    ConnectLink(link);
    RunFor(3s);
  }
  EXPECT_EQ(ListMessages({}).size(), limits.history_key_count);
  EXPECT_THAT(ListMessages({.max_count = 2}), ElementsAre(HasSubstr("without link +x of machine 1"),
                                                          HasSubstr("again with link +x")));
  const auto [begin, end] = store.FindRange(MakeKeyRange(KeySpace::kEvents, 0, UINT64_MAX));
  EXPECT_EQ(std::distance(begin, end), limits.history_key_count);
}

}  // namespace
}  // namespace hulmesh
