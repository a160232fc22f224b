// The replacement of holders whose syncs are overdue.
#include <gmock/gmock.h>

#include "storage/replication/holder_policy.h"
#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::SizeIs;

constexpr std::uint32_t kRowCount = 50;

// Each host has `host_size` consecutive machines. Host i is in rack i % `rack_count`.
ClusterConfig MakeHostConfig(std::string_view topology, int host_size, int rack_count = 1) {
  ClusterConfig config = MakeTestConfig(topology);
  for (int id = 0; id < config.GetMachineCount(); ++id) {
    config.host_indexes.push_back(id / host_size);
    if (rack_count > 1) config.rack_indexes.push_back(id / host_size % rack_count);
  }
  return config;
}

void SetSyncDelays(TestStoreCluster& cluster, Duration delay, const MachinePredicate& is_affected) {
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (is_affected(id)) cluster.machines[id].disk.SetSyncDelay(delay);
  }
}

CallId StoreResults(TestStoreCluster& cluster, const std::vector<MachineId>& ranks) {
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  for (const MachineId rank : ranks) cluster.StoreResults(call, rank, kRowCount);
  return call;
}

// Returns the machines, of `machines`, that would have a committed copy after a power loss.
std::vector<MachineId> ListDurableHolders(const TestStoreCluster& cluster,
                                          std::vector<MachineId> machines) {
  std::erase_if(machines, [&](MachineId id) {
    MemoryDisk disk = cluster.machines[id].disk;
    disk.LoseAllUnsyncedData();
    return ListStoredCopies(disk, cluster.config.GetResultRowBytes()).empty();
  });
  return machines;
}

// Tries each subset of the disks as the stalled ones.
void CheckAllStallPatterns(const ClusterConfig& config) {
  const int machine_count = config.GetMachineCount();
  HolderPolicy policy(config);
  policy.SetMembers(MachineSet::MakeFull(machine_count), {});
  for (unsigned mask = 0; mask < 1U << machine_count; ++mask) {
    SCOPED_TRACE(fmt::format("copy_count={} stall_mask={:#b}", config.copy_count, mask));
    const auto is_stalled = [&](MachineId id) { return ((mask >> id) & 1U) != 0; };
    std::vector<MachineId> healthy_machines = MachineSet::MakeFull(machine_count).ToVector();
    std::erase_if(healthy_machines, is_stalled);
    TestStoreCluster cluster(config);
    SetSyncDelays(cluster, 1h, is_stalled);
    const CallId call = StoreResults(cluster, {0});
    cluster.Run(3s);
    ASSERT_EQ(cluster.GetState(call, 0).is_confirmed, policy.IsSufficient(healthy_machines));
    if (!cluster.GetState(call, 0).is_confirmed) continue;
    ASSERT_TRUE(policy.IsFullyReplicated(ListDurableHolders(cluster, healthy_machines)));
    cluster.Decide(call, {0});
    cluster.Run();
    ASSERT_THAT(ListDurableHolders(cluster, healthy_machines), SizeIs(config.copy_count));
    ASSERT_EQ(cluster.bulk_bytes, 0U);
  }
}

TEST(OverdueHolderTest, BackupIsConfirmedIfAndOnlyIfEnoughDisksAreHealthy) {
  for (ClusterConfig config :
       {MakeTestConfig("3x2x1"), MakeHostConfig("2x1x3", 2), MakeHostConfig("mesh:2x1x3", 2),
        MakeHostConfig("2x1x4", 2, /*rack_count=*/2)}) {
    for (config.copy_count = 1; config.copy_count <= 3; ++config.copy_count) {
      CheckAllStallPatterns(config);
    }
  }
}

TEST(OverdueHolderTest, LastTwoHealthyDisksOfManyGetTheOnlyFurtherCopies) {
  TestStoreCluster cluster(MakeHostConfig("8x4x4", 32));
  const std::vector<MachineId> healthy_machines{84, 116};
  SetSyncDelays(cluster, 1h,
                [&](MachineId id) { return std::ranges::count(healthy_machines, id) == 0; });
  const CallId call = StoreResults(cluster, {0});
  const std::size_t copy_bytes = std::exchange(cluster.backup_bytes, 0);
  cluster.Run(10s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_EQ(ListDurableHolders(cluster, healthy_machines), healthy_machines);
  EXPECT_LE(cluster.backup_bytes, 2 * copy_bytes);
}

TEST(OverdueHolderTest, StalledHostsDelayABackupWithOneHealthyHolderByLessThanASecond) {
  for (const std::set<int>& hosts : {std::set{3, 4}, {1}, {1, 5}, {1, 2, 4}}) {
    TestStoreCluster cluster(MakeHostConfig("8x4x6", 32, /*rack_count=*/3));
    SetSyncDelays(cluster, 1h, [&](MachineId id) { return hosts.contains(id / 32); });
    const CallId call = StoreResults(cluster, {0});
    cluster.Run(1s);
    EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed) << testing::PrintToString(hosts);
  }
}

TEST(OverdueHolderTest, ReplacementThatStallsAfterItsProbeIsReplacedAfterTheSameWait) {
  TestStoreCluster cluster;
  cluster.machines[1].disk.SetSyncDelay(1h);
  for (const MachineId id : {2, 3}) cluster.machines[id].disk.SetSyncDelay(400ms);
  const CallId call = StoreResults(cluster, {0});
  cluster.Run(700ms);
  cluster.machines[2].disk.SetSyncDelay(1h);
  cluster.Run(800ms);
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(1, 2));
  cluster.Run(2s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(OverdueHolderTest, ProbedDiskThatIsFullOrLacksAFileIsSkipped) {
  TestStoreCluster cluster(MakeTestConfig("3x3x1"));
  cluster.machines[1].disk.SetSyncDelay(1h);
  for (const MachineId id : {2, 4, 5}) cluster.machines[id].disk.SetCapacity(0);
  for (const MachineId id : {3, 6, 7}) cluster.machines[id].disk.SetStalled(true);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 3000);
  cluster.Run(2s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_THAT(ListDurableHolders(cluster, {8}), SizeIs(1));
}

TEST(OverdueHolderTest, ReplacementSurvivesANewEpoch) {
  TestStoreCluster cluster;
  SetSyncDelays(cluster, 1h, [](MachineId id) { return id < 2; });
  SetSyncDelays(cluster, 100ms, [](MachineId id) { return id >= 2; });
  const CallId call = StoreResults(cluster, {0});
  while (cluster.GetState(call, 0).awaited_holders.GetCount() < 4) cluster.Run(10ms);
  cluster.BeginEpoch();
  cluster.Run(300ms);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(OverdueHolderTest, HolderThatStalledLongAgoIsReplacedAsSoonAsAnyOther) {
  TestStoreCluster cluster;
  SetSyncDelays(cluster, 1h, [](MachineId id) { return id < 2; });
  SetSyncDelays(cluster, 10min, [](MachineId id) { return id >= 2; });
  StoreResults(cluster, {0});
  cluster.Run(5min);
  SetSyncDelays(cluster, {}, [](MachineId id) { return id >= 2; });
  cluster.Run(6min);
  const CallId call = StoreResults(cluster, {0});
  cluster.Run(3s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(OverdueHolderTest, HolderAndItsReplacementKeepOneCopyIfBothConfirm) {
  TestStoreCluster cluster(MakeHostConfig("2x2x1", 2));
  cluster.machines[0].disk.SetSyncDelay(3s);
  SetSyncDelays(cluster, 5s, [](MachineId id) { return id >= 2; });
  const CallId call = StoreResults(cluster, {0});
  cluster.Run(4s);
  ASSERT_THAT(ListDurableHolders(cluster, {0, 1}), SizeIs(2));
  cluster.Run(1s);
  ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
  cluster.Decide(call, {0});
  // No surplus removal can end now, since it needs a sync of the remaining holders.
  cluster.Run();
  EXPECT_THAT(ListDurableHolders(cluster, {0, 1}), SizeIs(1));
}

TEST(OverdueHolderTest, IdleMachinesOnASaturatedSharedDiskGetNoCopy) {
  TestStoreCluster cluster(MakeTestConfig("4x4x2"));
  SetSyncDelays(cluster, 100ms, [](MachineId) { return true; });
  SetSyncDelays(cluster, 6s, [](MachineId id) { return id < 2; });
  const CallId call = StoreResults(cluster, {0});
  cluster.backup_bytes = 0;
  cluster.Run(6s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_EQ(cluster.backup_bytes, 0U);
}

TEST(OverdueHolderTest, SlowHoldersThatKeepCompletingWritesAreReplacedByIdleDisks) {
  TestStoreCluster cluster;
  SetSyncDelays(cluster, 2ms, [](MachineId) { return true; });
  SetSyncDelays(cluster, 1h, [](MachineId id) { return id < 2; });
  const CallId call = StoreResults(cluster, {0});
  for (int count = 0; count < 4; ++count) {
    for (const MachineId id : {0, 1}) cluster.machines[id].disk.AddBusyTime(1s);
    cluster.Run(1s);
  }
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

// On their device, a probe takes one round of requests, and a write 16.
TEST(OverdueHolderTest, HoldersThatKeepCompletingWritesOnASaturatedDiskAreNotReplaced) {
  TestStoreCluster cluster;
  SetSyncDelays(cluster, Duration(1s) / 16, [](MachineId) { return true; });
  SetSyncDelays(cluster, 1h, [](MachineId id) { return id < 2; });
  const CallId call = StoreResults(cluster, {0});
  for (int second = 0; second < 30; ++second) {
    for (const MachineId id : {0, 1}) cluster.machines[id].disk.AddBusyTime(1s);
    cluster.Run(1s);
  }
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(0, 1));
  cluster.Run(20s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

// Each machine syncs its copies of the step after 3 to 6 s, and anything later at once.
TEST(OverdueHolderTest, SaturatedSharedDiskGetsNoFurtherCopy) {
  TestStoreCluster cluster(MakeTestConfig("4x4x4"));
  const std::vector<MachineId> ranks = MachineSet::MakeFull(64).ToVector();
  for (const MachineId id : ranks)
    cluster.machines[id].disk.SetSyncDelay(3s + cluster.random() % 3000 * 1ms);
  const CallId call = StoreResults(cluster, ranks);
  cluster.Run(1ms);
  cluster.backup_bytes = 0;
  for (const MachineId id : ranks) cluster.machines[id].disk.SetSyncDelay({});
  cluster.Run(6s);
  for (const MachineId rank : ranks) EXPECT_TRUE(cluster.GetState(call, rank).is_confirmed) << rank;
  EXPECT_EQ(cluster.backup_bytes, 0U);
}

}  // namespace
}  // namespace hulmesh
