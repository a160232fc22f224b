#include "runtime/start_barrier.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Returns a child that never reaches the barrier. An alarm ends it if the test does not.
pid_t ForkBlockedChild() {
  const pid_t child = CheckSystemCall(fork(), "start a process");
  if (child != 0) return child;
  alarm(120);
  pause();
  _exit(0);
}

TEST(StartBarrierTest, WaitsForBlockedProcessOnlyUntilTimeout) {
  StartBarrier barrier;
  const pid_t child = ForkBlockedChild();
  const Time start = ReadClock();
  barrier.WaitForOthers(20ms);
  EXPECT_GE(ReadClock() - start, 20ms);
  EXPECT_EQ(waitpid(child, nullptr, WNOHANG), 0);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(StartBarrierTest, DoesNotWaitForEndedProcess) {
  StartBarrier barrier;
  const pid_t child = ForkBlockedChild();
  kill(child, SIGKILL);
  const Time start = ReadClock();
  barrier.WaitForOthers(60s);
  EXPECT_LT(ReadClock() - start, 60s);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace hulmesh
