#include "control/exchange/compute_meter.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class ComputeMeterTest : public testing::Test {
 protected:
  // Returns whether the meter is bound before the step's outcome arrives.
  bool RunStep(Duration step_time, int row_count, Duration row_time) {
    now_ += step_time;
    if (row_count > 0) meter_.RecordRows(row_count, row_time, now_);
    const bool is_bound = meter_.GetLoad(now_).is_bound;
    meter_.RecordStep(step_time);
    meter_.EndSteps(now_);
    return is_bound;
  }

  ComputeMeter meter_;
  Time now_ = 1h;
};

TEST_F(ComputeMeterTest, IsBoundBeforeSecondSlowStepEnds) {
  EXPECT_FALSE(RunStep(20ms, 100, 10us));
  EXPECT_FALSE(RunStep(490ms, 100, 4700us));
  EXPECT_TRUE(RunStep(490ms, 100, 4700us));
  EXPECT_EQ(meter_.GetLoad(now_).row_nanoseconds, 4'700'000);
}

TEST_F(ComputeMeterTest, IgnoresOnePauseAndStepsThatLinksLimit) {
  EXPECT_FALSE(RunStep(490ms, 100, 4700us));
  for (int step = 0; step < 5; ++step) EXPECT_FALSE(RunStep(1s, 3000, 150us));
}

TEST_F(ComputeMeterTest, ProbesIdleSlowWorkerAtDoublingIntervals) {
  RunStep(490ms, 100, 4700us);
  for (const int expected_seconds : {2, 4, 8}) {
    EXPECT_TRUE(RunStep(490ms, 100, 4700us));
    const Time start = now_;
    while (RunStep(20ms, 0, {})) continue;
    EXPECT_EQ((now_ - start) / 1s, expected_seconds);
  }
  EXPECT_FALSE(RunStep(20ms, 100, 10us));
}

}  // namespace
}  // namespace hulmesh
