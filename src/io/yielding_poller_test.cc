#include "io/yielding_poller.h"

#include <gtest/gtest.h>

#include <map>

#include "base/parallel.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = 10s;

void RecordSlowYield(PollingBackoff& backoff, Time now, Duration duration = 8ms,
                     std::size_t byte_count = 2000) {
  EXPECT_FALSE(backoff.RecordYield(duration));
  backoff.RecordInput(byte_count, now);
}

TEST(PollingBackoffTest, SuspendsForEverLongerWhileAnotherProgramTakesTimeSlices) {
  PollingBackoff backoff(1);
  RecordSlowYield(backoff, kStart);
  RecordSlowYield(backoff, kStart);
  Time now = kStart;
  for (const Duration time : {200ms, 400ms, 800ms, 1600ms, 3200ms, 6400ms, 6400ms}) {
    EXPECT_FALSE(backoff.IsSuspended(now));
    RecordSlowYield(backoff, now);
    now += time;
    EXPECT_TRUE(backoff.IsSuspended(now - 1ms));
  }
  RecordSlowYield(backoff, now + 1min);
  EXPECT_FALSE(backoff.IsSuspended(now + 1min + ComputeBackoff({})));
}

TEST(PollingBackoffTest, IgnoresStallsBetweenFastYields) {
  PollingBackoff backoff(1);
  for (int stall = 0; stall < 100; ++stall) {
    RecordSlowYield(backoff, kStart, 1s);
    for (int count = 0; count < 200; ++count) EXPECT_TRUE(backoff.RecordYield(1ms));
  }
  EXPECT_FALSE(backoff.IsSuspended(kStart));
}

TEST(PollingBackoffTest, SuspendsUnderACpuQuota) {
  PollingBackoff backoff(1);
  for (int period = 0; period < 3; ++period) {
    for (int count = 0; count < 50; ++count) EXPECT_TRUE(backoff.RecordYield(1ms));
    RecordSlowYield(backoff, kStart, 50ms);
  }
  EXPECT_TRUE(backoff.IsSuspended(kStart));
}

TEST(PollingBackoffTest, IgnoresSlowYieldsThatCollectMuchInput) {
  PollingBackoff backoff(16);
  for (int count = 0; count < 100; ++count) RecordSlowYield(backoff, kStart, 20ms, 400 << 10);
  EXPECT_FALSE(backoff.IsSuspended(kStart));
}

TEST(PollingBackoffTest, TakesNoTimeSliceOfAnotherPollingThreadForABusyProgram) {
  PollingBackoff backoff(16);
  EXPECT_TRUE(backoff.RecordYield(16 * 16 * PollingBackoff::kTimeSlicePerThread));
  for (int count = 0; count < 5; ++count) RecordSlowYield(backoff, kStart, 20ms);
  EXPECT_TRUE(backoff.IsSuspended(kStart));
}

// Three busy programs take 10 ms in each turn, and so can 15 other threads with long rounds.
TEST(PollingBackoffTest, SuspendsIfItsOwnRoundsAreTooShortToExplainTheYields) {
  for (const Duration round_time : {50us, 500us}) {
    PollingBackoff backoff(16);
    for (int count = 0; count < 100; ++count) {
      backoff.RecordCpuTime(round_time);
      if (!backoff.RecordYield(10ms)) backoff.RecordInput(2000, kStart);
    }
    EXPECT_EQ(backoff.IsSuspended(kStart), round_time == 50us);
  }
}

TEST(YieldingPollerTest, PollsOnlyAfterARoundThatExpectsInput) {
  YieldingPoller poller({.nodes_per_cpu = 1});
  poller.FinishRound(0, /*expects_input=*/false, kStart);
  EXPECT_FALSE(poller.IsPolling(kStart));
  poller.FinishRound(0, /*expects_input=*/true, kStart);
  EXPECT_TRUE(poller.IsPolling(kStart + 1ms));
  EXPECT_FALSE(poller.IsPolling(kStart + 100ms));
}

TEST(YieldingPollerTest, PollsWhileItsPeerDoes) {
  YieldingPoller poller({.nodes_per_cpu = 1});
  YieldingPoller peer = poller.MakePeer({.nodes_per_cpu = 1});
  peer.FinishRound(0, /*expects_input=*/true, kStart);
  EXPECT_TRUE(poller.IsPolling(kStart + 1ms));
  poller.FinishRound(0, /*expects_input=*/true, kStart + 1s);
  EXPECT_TRUE(peer.IsPolling(kStart + 1s));
  EXPECT_FALSE(peer.IsPolling(kStart + 2s));
}

TEST(YieldingPollerTest, NeverPollsOnACrowdedHost) {
  YieldingPoller poller({.nodes_per_cpu = YieldingPoller::kMaxThreadsPerCpu + 1});
  poller.FinishRound(0, /*expects_input=*/true, kStart);
  EXPECT_FALSE(poller.IsPolling(kStart));
}

TEST(YieldingPollerTest, EndsWithInputOrLetsTheThreadSleep) {
  YieldingPoller poller({.nodes_per_cpu = 1});
  poller.FinishRound(0, /*expects_input=*/true, ReadClock());
  EXPECT_FALSE(poller.PollUntil(kNever, [](Time /*now*/) { return false; }));
  // A slow yield also ends the polling.
  poller.FinishRound(0, /*expects_input=*/true, ReadClock() + 1h);
  int check_count = 0;
  while (!poller.PollUntil(kNever, [&](Time /*now*/) { return ++check_count == 3; })) continue;
  EXPECT_EQ(check_count, 3);
}

TEST(PollingLayoutTest, GivesEachCpuABlockOfNodesUnlessSomeStayFree) {
  const int cpu_count = GetAvailableCpuCount();
  std::map<int, int> node_counts;
  for (int index = 0; index < 3 * cpu_count; ++index) {
    const PollingLayout layout = MakePollingLayouts(index, 3 * cpu_count, 2).back();
    EXPECT_EQ(layout.nodes_per_cpu, 3);
    EXPECT_EQ(layout, MakePollingLayouts(index / 3 * 3, 3 * cpu_count, 2).front());
    ++node_counts[layout.home_cpu];
  }
  EXPECT_EQ(node_counts.size(), cpu_count);
  EXPECT_EQ(MakePollingLayouts(0, 1, 1)[0].home_cpu == PollingLayout::kAnyCpu, cpu_count > 1);
}

TEST(PollingLayoutTest, SpreadsTheThreadsOfANodeOverItsCpus) {
  const int cpu_count = GetAvailableCpuCount();
  std::map<int, int> thread_counts;
  for (const PollingLayout& layout : MakePollingLayouts(0, 1, 2 * cpu_count))
    ++thread_counts[layout.home_cpu];
  EXPECT_EQ(thread_counts.size(), cpu_count);
  for (const auto& [cpu, count] : thread_counts) EXPECT_EQ(count, 2) << "cpu=" << cpu;
}

TEST(PollingLayoutTest, LeavesTheAffinityOfAMovedThread) {
  const int cpu_count = GetAvailableCpuCount();
  MoveToCpu(MakePollingLayouts(0, cpu_count, 1)[0].home_cpu);
  EXPECT_EQ(GetAvailableCpuCount(), cpu_count);
}

}  // namespace
}  // namespace hulmesh
