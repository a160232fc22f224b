#include "client/library/worker_turns.h"

#include <gmock/gmock.h>

namespace hulmesh::internal {
namespace {

using testing::ElementsAre;
using Sets = std::vector<WorkerTurns::RequestSet>;

TEST(WorkerTurnsTest, SmallJobsShareABatch) {
  EXPECT_THAT(WorkerTurns().SelectBatch(Sets{{1, false, 4}, {2, false, 4}, {1, false, 4}}, 100),
              ElementsAre(0, 1, 2));
}

TEST(WorkerTurnsTest, SmallJobRunsAloneBeforeTheRowsOfALargeOne) {
  WorkerTurns turns;
  Sets sets(10, {1, false, 100});
  for (int count = 0; count < 20; ++count)
    EXPECT_THAT(turns.SelectBatch(sets, 250), ElementsAre(0, 1));
  sets.push_back({2, false, 4});
  EXPECT_THAT(turns.SelectBatch(sets, 250), ElementsAre(10));
}

TEST(WorkerTurnsTest, HighPriorityGetsMostBatchesButNotAll) {
  WorkerTurns turns;
  int high_count = 0;
  for (int count = 0; count < 1600; ++count)
    high_count +=
        turns.SelectBatch(Sets{{1, false, 100}, {2, true, 100}}, 1000).front() == 1 ? 1 : 0;
  EXPECT_NEAR(high_count, 1500, 20);
}

TEST(WorkerTurnsTest, LimitsBatchesOnlyWhileAnotherJobIsRecent) {
  WorkerTurns turns;
  turns.RecordJobChanges(0);
  EXPECT_FALSE(turns.IsShared());
  turns.RecordJobChanges(1);
  // Only one job's requests arrive from here on, but they still meet those of the other.
  for (int round = 0; round < 100; ++round) {
    turns.RecordJobChanges(1);
    std::ignore = turns.SelectBatch(Sets{{1, false, 1}}, 1);
    std::ignore = turns.SelectBatch(Sets{{1, false, 1}, {2, false, 1}}, 1);
  }
  int count = 0;
  for (; turns.IsShared(); ++count) std::ignore = turns.SelectBatch(Sets{{2, false, 1}}, 1);
  EXPECT_EQ(count, 64);
}

// Job 1 keeps the ranks at the positions 0 to 14 busy, and job 2 has requests on the last one.
int CountTurnsOfSecondJob(RankTurns& turns, const WorkerTurns::RequestSet& requests, int count) {
  std::vector<RankTurns::RequestSet> sets;
  for (std::size_t position = 0; position < 15; ++position)
    sets.push_back({position, {1, false, 400}});
  for (int round = 0; round < 10; ++round) EXPECT_EQ(turns.SelectRank(sets, 400), 0);
  sets.push_back({15, requests});
  int turn_count = 0;
  for (int round = 0; round < count; ++round)
    turn_count += turns.SelectRank(sets, 400) == 15 ? 1 : 0;
  return turn_count;
}

TEST(RankTurnsTest, LightJobGoesBeforeTheRanksOfABusyOne) {
  RankTurns turns;
  EXPECT_EQ(CountTurnsOfSecondJob(turns, {2, false, 1}, 1), 1);
}

TEST(RankTurnsTest, JobsShareTheCallsWhateverTheirNumberOfRanks) {
  for (const bool has_high_priority : {false, true}) {
    RankTurns turns;
    EXPECT_NEAR(CountTurnsOfSecondJob(turns, {2, has_high_priority, 400}, 1600),
                has_high_priority ? 1500 : 800, 10);
  }
}

}  // namespace
}  // namespace hulmesh::internal
