#include "base/job_turns.h"

#include <gtest/gtest.h>

#include <map>

namespace hulmesh {
namespace {

// Returns the units that each job gets among the next `count`.
std::map<JobId, int> ServeUnits(JobTurns& turns, int count) {
  std::map<JobId, int> counts;
  for (; count > 0; --count) {
    ++counts[turns.GetJob()];
    EXPECT_GT(turns.GetRemainingAmount(), 0);
    turns.Charge(1);
  }
  return counts;
}

TEST(JobTurnsTest, SharesEquallyWithinAClassAndStarvesNoJob) {
  JobTurns turns(/*turn_amount=*/4, /*burst_amount=*/16);
  for (const JobId job : {1, 2, 3}) turns.AddJob(job, /*has_high_priority=*/job == 2);
  std::map<JobId, int> counts = ServeUnits(turns, 17000);
  EXPECT_NEAR(counts[1], 1000, 10);
  EXPECT_NEAR(counts[2], 15000, 20);
  EXPECT_NEAR(counts[3], 1000, 10);
}

TEST(JobTurnsTest, JobBelowItsShareGoesFirstEachTime) {
  JobTurns turns(/*turn_amount=*/4, /*burst_amount=*/16);
  turns.AddJob(1, /*has_high_priority=*/false);
  ServeUnits(turns, 16);  // Its own burst.
  for (int round = 0; round < 100; ++round) {
    ServeUnits(turns, 21);
    EXPECT_FALSE(turns.IsOvertaking());
    turns.AddJob(2, /*has_high_priority=*/false);
    EXPECT_TRUE(turns.IsOvertaking());
    EXPECT_EQ(ServeUnits(turns, 12)[2], 12);
    turns.RemoveJob(2);
  }
}

TEST(JobTurnsTest, JobGetsNoNewBurstByPausing) {
  JobTurns turns(/*turn_amount=*/4, /*burst_amount=*/16);
  turns.AddJob(1, /*has_high_priority=*/false);
  int count = 0;
  for (int round = 0; round < 1000; ++round) {
    turns.AddJob(2, /*has_high_priority=*/false);
    count += ServeUnits(turns, 2)[2];
    turns.RemoveJob(2);
  }
  EXPECT_NEAR(count, 1000, 20);
}

}  // namespace
}  // namespace hulmesh
