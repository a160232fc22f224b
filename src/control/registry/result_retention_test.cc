#include "control/registry/result_retention.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

class ResultRetentionTest : public testing::Test {
 protected:
  void SetLimits(std::uint32_t step_count, std::uint64_t unclaimed_milliseconds = 1000) {
    retention_.ApplyEntry({{step_count, step_count, unclaimed_milliseconds}}, {});
  }
  // Two jobs take turns, so each step is a run of its own.
  void CommitSteps(int step_count) {
    for (int index = 0; index < step_count; ++index, ++step_count_)
      retention_.AddOutcome({step_count_, {1 + step_count_ % 2}}, jobs_);
  }
  void AdvanceTime(std::uint64_t milliseconds) {
    retention_.AdvanceServingTime(milliseconds_ += milliseconds, step_count_, jobs_);
  }

  JobTable jobs_;
  ResultRetention retention_;
  StepId step_count_ = 0;
  std::uint64_t milliseconds_ = 0;
};

TEST_F(ResultRetentionTest, LimitOfZeroAppliesWithoutACommit) {
  SetLimits(8);
  CommitSteps(5);
  SetLimits(0);
  EXPECT_FALSE(retention_.IsRecent(4, 1));
  EXPECT_EQ(retention_.FindOldestUnlistedStep(step_count_), 0U);
  SetLimits(8);
  EXPECT_FALSE(retention_.IsRecent(4, 1));
}

// One erasure for each run would take hours.
TEST_F(ResultRetentionTest, LowerLimitRemovesAllOldRunsAtOnce) {
  SetLimits(1'000'000);
  CommitSteps(1'000'000);
  SetLimits(8);
  EXPECT_EQ(retention_.GetFirstRecentStep(), step_count_ - 8);
  EXPECT_EQ(retention_.ListRecentSteps().size(), 8U);
}

TEST_F(ResultRetentionTest, LowerUnclaimedRetentionAppliesToEarlierAndLaterSteps) {
  SetLimits(1, 600'000'000);
  CommitSteps(5);
  AdvanceTime(1000);
  SetLimits(1, 2000);
  CommitSteps(5);
  AdvanceTime(1000);
  EXPECT_EQ(retention_.GetFirstUnexpiredStep(), 0U);
  AdvanceTime(1000);
  EXPECT_EQ(retention_.GetFirstUnexpiredStep(), 5U);
  AdvanceTime(1100);
  EXPECT_EQ(retention_.GetFirstUnexpiredStep(), 10U);
}

TEST_F(ResultRetentionTest, SkippedStepsAreUnlistedAndAnyMachineMayHoldThem) {
  SetLimits(8);
  CommitSteps(2);
  EXPECT_EQ(retention_.FindOldestUnlistedStep(step_count_), std::nullopt);
  retention_.SkipSteps({2, 100}, 4);
  step_count_ = 100;
  EXPECT_TRUE(retention_.WasMemberSince(3, 99));
  EXPECT_FALSE(retention_.WasMemberSince(3, 100));
  AdvanceTime(1);
  AdvanceTime(2000);
  EXPECT_EQ(retention_.FindOldestUnlistedStep(step_count_), 2U);
  CommitSteps(8);
  EXPECT_EQ(retention_.FindOldestUnlistedStep(step_count_), std::nullopt);
}

}  // namespace
}  // namespace hulmesh
