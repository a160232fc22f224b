#include "runtime/interruptible_sleep.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "io/clock.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

TEST(InterruptibleSleepTest, EndsOneSleepEarlyAfterAnyNumberOfInterruptions) {
  // Only names of Unix sockets are made from these, so the process id keeps them unique.
  const std::string host = "test-" + std::to_string(getpid());
  const TcpAddress address{host, 1};
  const InterruptibleSleep sleep(address);
  const InterruptibleSleep neighbor({host, 2});
  for (int count = 0; count < kPortCount; ++count) neighbor.InterruptNode(address);
  neighbor.InterruptNode({host, 3});
  const Time start = ReadClock();
  sleep.SleepFor(600s);
  const Time interrupted_end = ReadClock();
  sleep.SleepFor(20ms);
  EXPECT_LT(interrupted_end - start, 600s);
  EXPECT_GE(ReadClock() - interrupted_end, 20ms);
}

}  // namespace
}  // namespace hulmesh
