#include <gtest/gtest.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Fetches a result of 16 MB through a machine without a copy. Returns the largest window in KiB.
std::size_t MeasureLargestWindow(Duration latency, Duration byte_time) {
  constexpr std::uint32_t kRowCount = 110000;
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, /*rank=*/0, kRowCount);
  for (std::uint32_t index = 0; index < kRowCount; index += 500) {
    cluster.AppendRows(call, /*rank=*/0, index, index + 500);
    cluster.RunRound();
  }
  cluster.Run();
  const StepId step = cluster.Decide(call, {0});
  cluster.Run();
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  std::size_t largest_bytes = 0;
  while (cluster.RunRound()) {
    const std::size_t byte_count = std::exchange(cluster.bulk_bytes, 0);
    largest_bytes = std::max(largest_bytes, byte_count);
    cluster.now += latency + static_cast<std::int64_t>(byte_count) * byte_time;
  }
  const TestStoreCluster::Fetched fetched = cluster.TakeFetched(3).value();
  EXPECT_EQ(fetched.reply.status, FetchStatus::kOk);
  EXPECT_EQ(fetched.rows.size(), kRowCount);
  return largest_bytes / 1024;
}

TEST(CopyTransferTest, WindowOfAFetchGrowsAtALongRoundTrip) {
  EXPECT_GT(MeasureLargestWindow(/*latency=*/140ms, /*byte_time=*/8ns), 2048U);
  EXPECT_GT(MeasureLargestWindow(/*latency=*/800ms, /*byte_time=*/8ns), 2048U);
}

TEST(CopyTransferTest, HolderWithoutMemoryReadsOnlyOnceItHasSome) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, /*rank=*/0, 100);
  cluster.Run();
  const StepId step = cluster.Decide(call, {0});
  cluster.Run();
  for (auto& machine : cluster.machines) machine.read_limit_bytes = 0;
  cluster.bulk_bytes = 0;
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  cluster.Run(100ms);
  EXPECT_EQ(cluster.bulk_bytes, 0U);
  for (auto& machine : cluster.machines) machine.read_limit_bytes = SIZE_MAX;
  cluster.Run(10ms);
  EXPECT_EQ(cluster.TakeFetched(3).value().rows.size(), 100U);
}

TEST(CopyTransferTest, ClientOfADelayedFetchGetsHeartbeatsOnlyWhileTheHolderAnswers) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, /*row_count=*/20000);
  cluster.machines[3].is_client_paused = true;  // The download waits, as behind a long queue.
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  cluster.Run(100ms);
  const auto count_heartbeats = [&] {
    const std::size_t byte_count = cluster.machines[3].client_bytes.size();
    cluster.Run(1s);
    return (cluster.machines[3].client_bytes.size() - byte_count) /
           EncodeClientMessage(Heartbeat{}).size();
  };
  EXPECT_EQ(count_heartbeats(), 2U);
  for (const MachineId holder : {0, 1, 2}) cluster.machines[holder].store.reset();
  EXPECT_EQ(count_heartbeats(), 0U);
}

// Stores a result of rank 0 with about 1.5 MB. Machine 3 has no copy.
StepId CommitLargeResult(TestStoreCluster& cluster) {
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 10000);
  cluster.Run();
  cluster.bulk_bytes = 0;
  return step;
}

TEST(CopyTransferTest, FetchAndRepairPassARelayThatDropsRows) {
  TestStoreCluster cluster;
  const StepId step = CommitLargeResult(cluster);
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  cluster.Run();
  ASSERT_EQ(cluster.TakeFetched(3).value().reply.status, FetchStatus::kOk);
  const std::size_t copy_bytes = std::exchange(cluster.bulk_bytes, 0);

  cluster.relay_limit_bytes = 40 << 10;
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  cluster.Run();
  const TestStoreCluster::Fetched fetched = cluster.TakeFetched(3).value();
  EXPECT_EQ(fetched.reply.status, FetchStatus::kOk);
  EXPECT_EQ(fetched.rows.size(), 10000U);
  EXPECT_GT(cluster.bulk_bytes, copy_bytes);
  EXPECT_LT(cluster.bulk_bytes, copy_bytes * 3 / 2);

  cluster.Kill(1);
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(CopyTransferTest, FetchesOfClientsThatDoNotReadShareOneLimit) {
  constexpr std::size_t kLimitBytes = 512 << 10;
  TestStoreCluster cluster;
  const StepId step = CommitLargeResult(cluster);
  TestStoreCluster::Machine& machine = cluster.machines[3];
  machine.read_limit_bytes = kLimitBytes;
  machine.is_client_paused = true;
  for (ConnectionId connection = 1; connection <= 32; ++connection)
    machine.store->HandleFetch(connection, {1, step, 0});
  cluster.Run(100ms);
  EXPECT_LT(machine.client_bytes.size(), 2 * kLimitBytes);
}

TEST(CopyTransferTest, WindowOfAFetchStaysSmallAtAShortRoundTrip) {
  EXPECT_LE(MeasureLargestWindow(/*latency=*/1ms, /*byte_time=*/1ns), 256U);
  // On a slow link, one doubling shows that the rate is the limit.
  EXPECT_LE(MeasureLargestWindow(/*latency=*/1ms, /*byte_time=*/160ns), 512U);
}

}  // namespace
}  // namespace hulmesh
