#include "control/registry/iteration_table.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

TEST(IterationTableTest, BindsANewJobOnlyOnceAClientOfAnEarlierOneReturns) {
  const Job first{.id = 1, .group = 7, .is_superseded = true};
  const Job second{.id = 2, .group = 7};
  IterationTable table;
  table.AddCommit(first, 5, {first});
  table.AddJobEnd(first);
  EXPECT_EQ(table.GetNextIndex(second), 0);
  table.AddCommit(second, 2, {second});
  table = Decode<IterationTable>(Encode(table));
  EXPECT_EQ(table.GetNextIndex(second), 3);
  table.AddReturningClient(second);
  EXPECT_EQ(table.GetNextIndex(second), 6);
}

TEST(IterationTableTest, BindsANewJobToTheLatestJobThatHasCommitted) {  // JB577
  const Job first{.id = 1, .group = 7};
  const Job second{.id = 2, .group = 7};
  const Job third{.id = 3, .group = 7};
  IterationTable table;
  table.AddCommit(first, 9, {first});
  EXPECT_EQ(table.GetNextIndexWithLostRanks(second), 10);
  table.AddCommit(second, 5, {second});
  EXPECT_EQ(table.GetNextIndexWithLostRanks(second), 6);
  EXPECT_EQ(table.GetNextIndexWithLostRanks(third), 6);
  table.AddReturningClient(third);
  EXPECT_EQ(table.GetNextIndex(third), 6);
}

TEST(IterationTableTest, KeepsTheIndexOfARunningJobAtItsLimit) {
  const Job running{.id = 1, .group = 1};
  IterationTable table;
  table.AddCommit(running, 5, {running});
  for (JobId id = 2; id <= kMaxJobCount + 1; ++id)
    table.AddCommit({.id = id, .group = id}, 0, {running});
  EXPECT_EQ(table.GetNextIndex(running), 6);
  EXPECT_EQ(table.GetNextIndex({.id = 2, .group = 2}), 0);
}

}  // namespace
}  // namespace hulmesh
