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

TEST_F(BusyTimeMeterTest, SpreadsPersistentStallsEvenly) {
  for (int round = 0; round < 300; ++round) {
    const Duration busy_time = Transmit(round % 5 == 0 ? 450ms : 0ms);
    EXPECT_LE(busy_time, 100ms) << "round=" << round;
    if (round >= 15) {
      EXPECT_GE(busy_time, round < 200 ? 25ms : 99ms) << "round=" << round;
    }
  }
}

TEST_F(BusyTimeMeterTest, MeasuresRateFromBacklogWithoutStalls) {
  Duration busy_time{};
  for (int round = 0; round < 200; ++round) {
    meter_.RecordBacklog(100ms);
    busy_time = Transmit(0ms, 90ms);
  }
  EXPECT_GE(busy_time, 99ms);
  EXPECT_LE(busy_time, 100ms);
}

TEST_F(BusyTimeMeterTest, RecoversSlowlyOnProbesAndQuicklyUnderLoad) {
  for (int round = 0; round < 100; ++round) Transmit(90ms);
  EXPECT_GE(Transmit(0ms, BusyTimeMeter::kMaxWindowAge), 50ms);
  for (int probe = 0; probe < 15; ++probe) Transmit(0ms, BusyTimeMeter::kMaxWindowAge);
  EXPECT_LE(Transmit(0ms), 20ms);
  for (int round = 0; round < 300; ++round) Transmit(0ms);
  EXPECT_LE(Transmit(0ms), 11ms);
}

TEST_F(BusyTimeMeterTest, StaysSlowWhileStallsComeAndGo) {
  for (int round = 0; round < 2000; ++round) {
    const Duration busy_time = Transmit(round % 60 < 30 ? 30ms : 0ms);
    if (round >= 200) {
      EXPECT_GE(busy_time, 12ms) << "round=" << round;
    }
  }
}

}  // namespace
}  // namespace hulmesh
