#include "io/runnable_time.h"

#include <gtest/gtest.h>

#include <thread>

namespace hulmesh {
namespace {

TEST(RunnableTimeMeterTest, CountsAllTimeUnlessASleepIsRecorded) {
  constexpr Duration kSleepTime = std::chrono::milliseconds(20);
  RunnableTimeMeter meter;  // Without a thread, the statistics add nothing.
  EXPECT_EQ(meter.ReadTotalTime(), Duration{});
  std::this_thread::sleep_for(kSleepTime);
  const Duration total_time = meter.ReadTotalTime();
  EXPECT_GE(total_time, kSleepTime);
  meter.RecordSleep();
  std::this_thread::sleep_for(kSleepTime);
  EXPECT_EQ(meter.ReadTotalTime(), total_time);
}

}  // namespace
}  // namespace hulmesh
