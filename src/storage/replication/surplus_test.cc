// The removal of surplus copies.
#include <gmock/gmock.h>

#include "storage/replication/holder_policy.h"
#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

// Returns the machines on which a copy would survive a power loss.
std::vector<MachineId> ListDurableHolders(const TestStoreCluster& cluster) {
  std::vector<MachineId> holders;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    MemoryDisk disk = cluster.machines[id].disk;
    disk.EndProcess();
    disk.LoseAllUnsyncedData();
    if (!ListStoredCopies(disk, cluster.config.GetResultRowBytes()).empty()) holders.push_back(id);
  }
  return holders;
}

// Has the copies of `id` repaired, and starts it again. The caller begins the epoch of its return.
void RestartAfterRepair(TestStoreCluster& cluster, MachineId id) {
  cluster.Kill(id);
  cluster.BeginEpoch();
  cluster.Run();
  cluster.Start(id);
}

TEST(SurplusTest, RollingRestartLeavesOnlyTheOriginalCopies) {
  TestStoreCluster cluster(MakeTestConfig("2x2x2"));
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 4000);
  cluster.Run();
  for (MachineId id = 0; id < 8; ++id) {
    RestartAfterRepair(cluster, id);
    cluster.BeginEpoch();
    cluster.Run();
    EXPECT_THAT(ListDurableHolders(cluster), ElementsAre(0, 1)) << id;
  }
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.GetFetchStatus(7, step, 0), FetchStatus::kOk);
}

TEST(SurplusTest, CopyStaysIfTheOthersAreCorrupt) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 3000);
  RestartAfterRepair(cluster, 1);
  for (const MachineId id : {0, 1}) {
    for (int flip = 0; flip < 9; ++flip) cluster.machines[id].disk.CorruptFiles(1, cluster.random);
  }
  cluster.BeginEpoch();
  cluster.Run(std::chrono::seconds(5));
  for (const MachineId id : {0, 1}) {
    EXPECT_THAT(cluster.machines[id].warnings, testing::HasSubstr("is corrupt"));
  }
  EXPECT_EQ(ListDurableHolders(cluster).size(), 2U);
  EXPECT_EQ(cluster.GetFetchStatus(3, step, 0), FetchStatus::kOk);
}

TEST(SurplusTest, CopyStaysUntilTheOthersAreSynced) {
  TestStoreCluster cluster;
  cluster.CommitStep(cluster.CreateJob(), {0});
  RestartAfterRepair(cluster, 1);
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(5));
  cluster.BeginEpoch();
  cluster.Run(std::chrono::seconds(4));
  EXPECT_THAT(ListDurableHolders(cluster), ElementsAre(0, 1, 2));
  cluster.Run(std::chrono::seconds(60));
  EXPECT_THAT(ListDurableHolders(cluster), ElementsAre(0, 1));
}

TEST(SurplusTest, BackupWaitsForTheSpaceOfSurplusCopies) {
  constexpr std::uint32_t kRowCount = 20000;
  TestStoreCluster cluster(MakeTestConfig("3x1x1"));
  const JobId job = cluster.CreateJob();
  cluster.CommitStep(job, {0}, true, kRowCount);
  RestartAfterRepair(cluster, 1);
  // Each disk has space for one such copy, and only that of the returned machine has more.
  for (const MachineId id : {0, 2}) {
    MemoryDisk& disk = cluster.machines[id].disk;
    disk.SetCapacity(disk.GetUsedBytes() * 5 / 4);
  }
  cluster.machines[1].disk.SetSyncDelay(std::chrono::milliseconds(150));
  cluster.BeginEpoch();
  const CallId call = cluster.GetNextCall(job);
  cluster.StoreResults(call, 1, kRowCount);
  cluster.Run(std::chrono::seconds(10));
  EXPECT_EQ(cluster.GetState(call, 1).failure.value_or(Failure{}).message, "");
  EXPECT_TRUE(cluster.GetState(call, 1).is_confirmed);
}

TEST(SurplusTest, OnlyCopyOfARackStays) {
  ClusterConfig config = MakeTestConfig("2x2x2");
  config.host_indexes = {0, 0, 1, 1, 2, 2, 3, 3};
  config.rack_indexes = {0, 0, 0, 0, 0, 0, 1, 1};
  HolderPolicy policy(config);
  policy.SetMembers(MachineSet::MakeFull(8), {});
  std::vector<MachineId> holders{0, 1, 2, 7};
  EXPECT_EQ(policy.ExtractSurplusHolders(0, holders).size(), 2U);
  EXPECT_THAT(holders, testing::UnorderedElementsAre(0, 7));
  // The other rack is drained: its copy stays, and so do two hosts without it.
  policy.SetMembers(MachineSet::MakeFull(8), MachineSet(std::vector<MachineId>{6, 7}));
  holders = {0, 1, 2, 7};
  EXPECT_THAT(policy.ExtractSurplusHolders(0, holders), ElementsAre(1));
}

// Drains change which copy is surplus, and the absence of the rank changes the tracker.
TEST(SurplusTest, EpochsThatInterruptRemovalsNeverLeaveTooFewCopies) {
  ClusterConfig config = MakeTestConfig("2x2x2");
  config.rack_indexes = config.host_indexes = {0, 0, 0, 0, 1, 1, 1, 1};
  TestStoreCluster cluster(config);
  cluster.CommitStep(cluster.CreateJob(), {0});
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const auto id = static_cast<MachineId>(cluster.random() % 8);
    cluster.Kill(id);
    cluster.machines[id].disk.LoseAllUnsyncedData();
    cluster.drained_machines = {};
    cluster.drained_machines.Insert(cluster.random() % 8);
    cluster.BeginEpoch();
    for (int round = cluster.random() % 30; round > 0; --round) cluster.RunRound();
    if (cluster.random() % 2 == 0) cluster.Run(std::chrono::milliseconds(100));
    const std::vector<MachineId> holders = ListDurableHolders(cluster);
    ASSERT_TRUE(holders.size() >= 2 && holders.front() < 4 && holders.back() >= 4) << iteration;
    cluster.Start(id);
  }
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(ListDurableHolders(cluster).size(), 2U);
}

TEST(SurplusTest, FetchFollowsACopyThatMovesDuringItsDownload) {
  ClusterConfig config = MakeTestConfig();
  config.copy_count = 1;
  TestStoreCluster cluster(config);
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 20000);
  cluster.Kill(0);
  cluster.Start(0);
  cluster.drained_machines.Insert(0);
  cluster.BeginEpoch();
  // The tracker has no inventory yet, so the fetch asks all members.
  cluster.machines[3].is_client_paused = true;
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  cluster.Run();
  EXPECT_THAT(ListDurableHolders(cluster), ElementsAre(1));
  cluster.machines[3].is_client_paused = false;
  cluster.Run();
  const TestStoreCluster::Fetched fetched = cluster.TakeFetched(3).value();
  EXPECT_EQ(fetched.reply.status, FetchStatus::kOk);
  EXPECT_EQ(fetched.rows.size(), 20000U);
}

}  // namespace
}  // namespace hulmesh
