#include "runtime/cpu_contention.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;

// Returns the time of the last stall.
Time RecordFrequentStalls(CpuContention& contention, Time now) {
  for (int count = 0; count < 5; ++count) contention.RecordStall(4ms, now += 10ms);
  return now;
}

TEST(CpuContentionTest, IgnoresRareStallsAndOneStallOfAllThreads) {
  CpuContention contention;
  Time now = kStart;
  for (int count = 0; count < 100; ++count) {
    contention.RecordStall(4ms, now += 100ms);
    ASSERT_FALSE(contention.IsContended(now));
  }
  now += 2s;
  for (int thread = 0; thread < 40; ++thread) contention.RecordStall(1s, now += 10us);
  EXPECT_FALSE(contention.IsContended(now));
}

TEST(CpuContentionTest, LastsEverLongerWhileTheFirstAttemptAfterItStalls) {
  CpuContention contention;
  Time now = RecordFrequentStalls(contention, kStart);
  EXPECT_TRUE(contention.IsContended(now));
  now += ComputeBackoff({});
  for (const Duration time : {400ms, 800ms, 1600ms, 3200ms, 6400ms, 6400ms}) {
    EXPECT_FALSE(contention.IsContended(now));
    contention.RecordStall(4ms, now += 4ms);
    now += time;
    EXPECT_TRUE(contention.IsContended(now - 1ms));
  }
  now = RecordFrequentStalls(contention, now + 1min);
  EXPECT_TRUE(contention.IsContended(now));
  EXPECT_FALSE(contention.IsContended(now + ComputeBackoff({})));
}

TEST(CpuContentionTest, IsSharedWithForkedProcesses) {
  CpuContention& contention = CpuContention::CreateShared();
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) {
    RecordFrequentStalls(contention, kStart);
    _exit(0);
  }
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);
  EXPECT_TRUE(contention.IsContended(kStart + 100ms));
}

}  // namespace
}  // namespace hulmesh
