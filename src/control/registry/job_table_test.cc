#include "control/registry/job_table.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

constexpr std::uint64_t kGroup = 7;

TEST(JobTableTest, AwaitsOnlyTheRanksOfMembers) {
  JobTable table;
  table.ApplyEntry({1, kGroup, MachineRanges(MachineSet::MakeFull(3))}, MachineSet::MakeFull(2));
  EXPECT_EQ(table.GetJob(1).GetRanks(RankStatus::kAwaited), MachineSet::MakeFull(2));
  EXPECT_EQ(table.GetJob(1).FindRank(2)->status, RankStatus::kLost);
}

TEST(JobTableTest, SupersedesTheGroupsJobWhoseCallsAreDecidedOnlyAtItsEnd) {
  const MachineSet world = MachineSet::MakeFull(2);
  JobTable table;
  for (const JobId job : {1, 2}) table.ApplyEntry({job, kGroup, MachineRanges(world)}, world);
  table.ApplyEntry(JobDispatched{1});
  EXPECT_EQ(table.FindCurrentJob(kGroup)->id, 2);
  EXPECT_TRUE(table.GetJob(1).IsIdle());
  EXPECT_FALSE(table.IsDecided({1, 0}));
  table.ApplyEntry(JobEnded{1});
  EXPECT_TRUE(table.IsDecided({1, 1000}));
  EXPECT_FALSE(table.HasDispatched(1));
  EXPECT_FALSE(table.IsDecided({3, 0}));
}

}  // namespace
}  // namespace hulmesh
