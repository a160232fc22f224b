#include "runtime/busy_time_meter.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class BusyTimeMeterTest : public testing::Test {
 protected:
  // Sends for 10 ms after a stall and a pause, and returns the busy time that this adds.
  Duration Transmit(Duration stall_time, Duration idle_time = 0s) {
    meter_.RecordStall(stall_time);
    wire_time_ += 10ms;
    now_ += stall_time + idle_time + 10ms;
    const Duration previous = std::exchange(busy_time_, meter_.Update(wire_time_, now_));
    return busy_time_ - previous;
  }

  BusyTimeMeter meter_;
  Duration wire_time_{};
  Duration busy_time_{};
  Time now_{};
};

TEST_F(BusyTimeMeterTest, IgnoresIsolatedStalls) {
  for (int round = 0; round < 1000; ++round) {
    EXPECT_EQ(Transmit(round % 100 == 50 ? 400ms : 0ms), 10ms) << "round=" << round;
  }
}

TEST_F(BusyTimeMeterTest, SpreadsPersistentStallsEvenlyAndRecoversOnProbes) {
  for (int round = 0; round < 100; ++round) {
    const Duration busy_time = Transmit(round % 5 == 0 ? 450ms : 0ms);
    if (round > 10) {
      EXPECT_EQ(busy_time, 100ms) << "round=" << round;
    }
  }
  EXPECT_EQ(Transmit(0ms, BusyTimeMeter::kMaxWindowAge), 10ms);
}

}  // namespace
}  // namespace hulmesh
