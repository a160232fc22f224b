// Copies follow their holders' disks, and no store waits for its disk.
#include <gmock/gmock.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kHiddenSize = 8192;
constexpr std::uint32_t kRowCount = 4096;  // 64 MiB.
constexpr std::size_t kSlackBytes = 1 << 20;

class FlowControlTest : public testing::TestWithParam<bool> {
 protected:
  static ClusterConfig MakeConfig(std::string_view topology) {
    ClusterConfig config = MakeTestConfig(topology);
    config.hidden_size = kHiddenSize;
    config.compresses_rows = false;
    return config;
  }

  // The parameter says whether the rows come in blocks. Messages are delivered meanwhile.
  static void AppendRows(TestStoreCluster& cluster, const CallId& call, std::uint32_t first_index,
                         std::uint32_t end_index) {
    const Bytes row(2 * kHiddenSize, 7);
    ResultStore& store = *cluster.machines[0].store;
    Bytes buffer;
    for (std::uint32_t begin = first_index; begin < end_index; begin += 8) {
      auto block = std::make_shared<RowBlock>();
      for (std::uint32_t index = begin; index < begin + 8; ++index) {
        if (GetParam()) {
          block->AppendRow(EncodeStoredRow({index, 0, row}, false, buffer));
        } else {
          store.AppendResult(call, {index, 0, row}, {});
        }
      }
      block->Finish();
      if (GetParam()) store.AppendResultBlock(call, {0, block, cluster.registry.epoch});
      cluster.Run({});
    }
  }

  // Returns the bytes of rows that the sources have sent.
  static std::size_t CountSentBytes(const TestStoreCluster& cluster) {
    return cluster.backup_bytes + cluster.block_paths.size() * 8 * 2 * kHiddenSize;
  }

  static void ExpectCommit(TestStoreCluster& cluster, const CallId& call, MachineId holder,
                           std::uint32_t row_count) {
    ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
    const StepId step = cluster.Decide(call, {0});
    EXPECT_EQ(cluster.Fetch(holder, step, 0).rows.size(), row_count);
  }
};

TEST_P(FlowControlTest, StalledDiskGetsOneWindowOfManyBackups) {
  for (const MachineId stalled : {0, 1}) {
    TestStoreCluster cluster(MakeConfig("2x1x1"));
    const CallId first_call = cluster.GetNextCall(cluster.CreateJob());
    for (CallIndex index = 0; index < 16; ++index) {
      cluster.BeginResults({first_call.job, index}, 0, kRowCount / 16);
      AppendRows(cluster, {first_call.job, index}, 0, 8);  // The holders reserve the space.
    }
    cluster.Run({});
    MemoryDisk& disk = cluster.machines[stalled].disk;
    disk.SetStalled(true);
    for (CallIndex index = 0; index < 16; ++index)
      AppendRows(cluster, {first_call.job, index}, 8, kRowCount / 16);
    cluster.Run(seconds(1));
    EXPECT_LT(disk.GetUnwrittenBytes(), kMaxUnwrittenBytes + kBackupWindowBytes + kSlackBytes);
    if (stalled == 1) {
      EXPECT_LT(CountSentBytes(cluster), kMaxUnwrittenBytes + kBackupWindowBytes + kSlackBytes);
    }
    disk.SetStalled(false);
    for (CallIndex index = 0; index < 16; ++index) {
      cluster.Run(milliseconds(300));
      ExpectCommit(cluster, {first_call.job, index}, stalled, kRowCount / 16);
    }
  }
}

TEST_P(FlowControlTest, NewHolderGetsTheMissingRowsOneWindowAtATime) {
  TestStoreCluster cluster(MakeConfig("2x2x1"));
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, kRowCount);
  AppendRows(cluster, call, 0, kRowCount);
  cluster.Kill(1);
  cluster.BeginEpoch();
  for (bool has_run = true; has_run;) {
    const std::size_t sent_bytes = CountSentBytes(cluster);
    has_run = cluster.RunRound();
    ASSERT_LT(CountSentBytes(cluster) - sent_bytes, kBackupWindowBytes + kSlackBytes);
  }
  ExpectCommit(cluster, call, 2, kRowCount);
}

TEST_P(FlowControlTest, HolderThatWithholdsItsCreditIsReplaced) {
  TestStoreCluster cluster(MakeConfig("2x2x1"));
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, kRowCount);
  cluster.Run({});
  cluster.machines[1].disk.SetStalled(true);
  AppendRows(cluster, call, 0, kRowCount);
  cluster.Run(milliseconds(300));
  ExpectCommit(cluster, call, 2, kRowCount);
}

TEST_P(FlowControlTest, HolderWithoutMemoryDiscardsTheRowsBehindItsBacklog) {
  for (const MachineId holder : {2, 1}) {
    TestStoreCluster cluster(MakeConfig(holder == 2 ? "2x2x1" : "2x1x1"));
    const CallId call = cluster.GetNextCall(cluster.CreateJob());
    cluster.BeginResults(call, 0, kRowCount);
    cluster.Run({});
    cluster.machines[1].has_memory = false;
    MemoryDisk& disk = cluster.machines[1].disk;
    disk.SetStalled(true);
    AppendRows(cluster, call, 0, kRowCount);
    cluster.Run(milliseconds(300));
    EXPECT_LT(disk.GetUnwrittenBytes(), kMaxUnwrittenBytes + 2 * kSlackBytes);
    disk.SetStalled(false);
    cluster.Run(seconds(3));
    ExpectCommit(cluster, call, holder, kRowCount);
  }
}

TEST_P(FlowControlTest, HolderWithoutMemoryCompletesACopyOverManyBacklogs) {
  TestStoreCluster cluster(MakeConfig("2x1x1"));
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, kRowCount);
  cluster.Run({});
  cluster.machines[1].has_memory = false;
  MemoryDisk& disk = cluster.machines[1].disk;
  disk.SetStalled(true);
  AppendRows(cluster, call, 0, kRowCount);
  for (int index = 0; index < 20; ++index) {
    // The disk completes its writes, and stalls again before further rows arrive.
    disk.SetStalled(false);
    disk.SetStalled(true);
    cluster.Run(milliseconds(10));
    ASSERT_LT(disk.GetUnwrittenBytes(), kMaxUnwrittenBytes + 2 * kSlackBytes);
  }
  const std::size_t sent_bytes = CountSentBytes(cluster);
  disk.SetStalled(false);
  cluster.Run(seconds(3));
  EXPECT_EQ(CountSentBytes(cluster) / kSlackBytes, sent_bytes / kSlackBytes);
  ExpectCommit(cluster, call, 1, kRowCount);
}

TEST_P(FlowControlTest, BackupOfAnotherJobDoesNotWaitForALargeOne) {
  for (const std::uint32_t row_count : {8U, 256U}) {
    TestStoreCluster cluster(MakeConfig("2x1x1"));
    const CallId large_call = cluster.GetNextCall(cluster.CreateJob());
    const CallId small_call = cluster.GetNextCall(cluster.CreateJob());
    cluster.BeginResults(large_call, 0, kRowCount);
    cluster.BeginResults(small_call, 0, row_count);
    cluster.Run({});
    MemoryDisk& disk = cluster.machines[1].disk;
    disk.SetStalled(true);
    AppendRows(cluster, large_call, 0, kRowCount);
    const std::size_t sent_bytes = CountSentBytes(cluster);
    AppendRows(cluster, small_call, 0, row_count);
    EXPECT_GE(CountSentBytes(cluster) - sent_bytes, 8U * 2 * kHiddenSize);
    EXPECT_LT(CountSentBytes(cluster) - sent_bytes, kSlackBytes);
    // The credit of one window completes the small copy, but not the large one.
    disk.SetStalled(false);
    disk.SetStalled(true);
    cluster.Run({});
    cluster.machines[0].store->AbandonResults(large_call);
    cluster.Run({});
    const std::size_t final_bytes = CountSentBytes(cluster);
    disk.SetStalled(false);
    cluster.Run(seconds(3));
    EXPECT_LT(CountSentBytes(cluster) - final_bytes, kSlackBytes);
    ExpectCommit(cluster, small_call, 1, row_count);
  }
}

// After an epoch, the rows of a block are sent and dropped separately.
TEST_P(FlowControlTest, CopyPassesARelayThatDropsRowsWithFewRepetitions) {
  for (const bool begins_epoch : {false, true}) {
    TestStoreCluster cluster(MakeConfig("2x1x1"));
    const CallId call = cluster.GetNextCall(cluster.CreateJob());
    cluster.BeginResults(call, 0, kRowCount);
    cluster.Run({});
    MemoryDisk& disk = cluster.machines[1].disk;
    disk.SetStalled(true);
    AppendRows(cluster, call, 0, kRowCount);
    const std::size_t sent_bytes = CountSentBytes(cluster);
    cluster.relay_limit_bytes = begins_epoch ? 1 : kSlackBytes;
    disk.SetStalled(false);
    if (begins_epoch) cluster.BeginEpoch();
    cluster.Run(seconds(1));
    const std::size_t missing_bytes = std::size_t{kRowCount} * 2 * kHiddenSize - sent_bytes;
    EXPECT_GT(CountSentBytes(cluster) - sent_bytes, missing_bytes + kBackupWindowBytes / 2);
    EXPECT_LT(CountSentBytes(cluster) - sent_bytes, 2 * missing_bytes + kBackupWindowBytes);
    ExpectCommit(cluster, call, 1, kRowCount);
  }
}

TEST_P(FlowControlTest, RepairPausesWhileItsTargetCreatesAFile) {
  TestStoreCluster cluster(MakeConfig("3x1x1"));
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, kRowCount);
  AppendRows(cluster, call, 0, kRowCount);
  const MachineId holder = cluster.machines[0].store->GetBackupHolders(call).at(0);
  cluster.Decide(call, {0});
  cluster.Kill(holder);
  MemoryDisk& disk = cluster.machines[3 - holder].disk;
  disk.SetStalled(true);
  cluster.BeginEpoch();
  cluster.Run(seconds(20));
  EXPECT_LT(cluster.bulk_bytes, kSlackBytes);
  disk.SetStalled(false);
  cluster.Run(seconds(20));
  EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(RowsAndBlocks, FlowControlTest, testing::Bool());

TEST(BackupWindowTest, RowThatHasWaitedTakesItsPathOnlyInTheEpochOfThatPath) {
  for (const bool begins_epoch : {false, true}) {
    ClusterConfig config = MakeTestConfig("2x1x1");
    config.hidden_size = kHiddenSize;
    config.compresses_rows = false;
    TestStoreCluster cluster(config);
    const CallId call = cluster.GetNextCall(cluster.CreateJob());
    cluster.BeginResults(call, 0, kRowCount / 2);
    const Bytes row(2 * kHiddenSize, 7);
    for (std::uint32_t index = 0; index < kRowCount / 2; ++index)
      cluster.machines[0].store->AppendResult(call, {index, 0, row}, {std::vector<Port>{0}});
    if (begins_epoch) cluster.BeginEpoch();
    cluster.Run(seconds(1));
    EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
    EXPECT_EQ(cluster.routed_backup_bytes / kSlackBytes, begins_epoch ? 16U : 32U);
  }
}

TEST(StalledDiskTest, LateSyncOfAnotherDiskDelaysOneStep) {
  TestStoreCluster cluster(MakeTestConfig("3x1x1"));
  const JobId job = cluster.CreateJob();
  const auto run_step = [&](Duration duration) {
    const CallId call = cluster.GetNextCall(job);
    cluster.StoreResults(call, 0, 3000);
    cluster.Run(duration);
    ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
    cluster.Decide(call, {0});
  };
  cluster.machines[1].disk.SetStalled(true);
  for (int index = 0; index < 5; ++index) run_step(milliseconds(600));
  cluster.machines[2].disk.SetSyncDelay(milliseconds(500));
  run_step(milliseconds(1100));
  cluster.machines[2].disk.SetSyncDelay({});
  for (int index = 0; index < 5; ++index) run_step(milliseconds(10));
}

}  // namespace
}  // namespace hulmesh
