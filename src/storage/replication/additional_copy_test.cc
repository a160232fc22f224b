// Backups on layouts in which `copy_count` holders cannot cover each part that may continue.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The crash of host 0 leaves the equal parts {1, 2}, {4, 5} and {7, 8}.
ClusterConfig MakeInterleavedHostConfig() {
  ClusterConfig config = MakeTestConfig("9x1x1");
  config.host_indexes = {0, 1, 2, 0, 3, 4, 0, 5, 6};
  return config;
}

// Kills all machines but `first_machine` and the next one, and fetches a result through them.
FetchStatus FetchFromPart(TestStoreCluster& cluster, MachineId first_machine, StepId step,
                          MachineId rank) {
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (id != first_machine && id != first_machine + 1) cluster.Kill(id);
  }
  cluster.BeginEpoch();
  return cluster.GetFetchStatus(first_machine, step, rank);
}

void ExpectStepWithoutRepair(TestStoreCluster& cluster) {
  cluster.CommitStep(cluster.CreateJob(), cluster.registry.members.ToVector());
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.bulk_bytes, 0U);
}

TEST(AdditionalCopyTest, EachPartHasTheResultAtTheCommit) {
  for (MachineId rank = 0; rank < 9; ++rank) {
    for (const MachineId first_machine : {1, 4, 7}) {
      TestStoreCluster cluster(MakeInterleavedHostConfig());
      const StepId step = cluster.CommitStep(cluster.CreateJob(), {rank});
      EXPECT_EQ(FetchFromPart(cluster, first_machine, step, rank), FetchStatus::kOk)
          << "rank=" << rank << " first_machine=" << first_machine;
    }
  }
}

TEST(AdditionalCopyTest, StepOnThreeInterleavedRacksNeedsNoRepair) {
  ClusterConfig config = MakeTestConfig("2x2x6");
  for (int id = 0; id < config.GetMachineCount(); ++id) {
    config.host_indexes.push_back(id / 4);
    config.rack_indexes.push_back(id / 4 % 3);
  }
  TestStoreCluster cluster(config);
  ExpectStepWithoutRepair(cluster);
}

TEST(AdditionalCopyTest, StepWithFourOfEightHostsStoppedNeedsNoRepair) {
  ClusterConfig config = MakeTestConfig("4x4x4");
  for (int id = 0; id < config.GetMachineCount(); ++id) config.host_indexes.push_back(id / 8);
  TestStoreCluster cluster(config);
  for (int id = 0; id < config.GetMachineCount(); ++id) {
    if (std::set{1, 2, 3, 5}.contains(id / 8)) cluster.Kill(id);
  }
  cluster.BeginEpoch();
  cluster.Run();
  ExpectStepWithoutRepair(cluster);
}

TEST(AdditionalCopyTest, BackupWaitsForEachPartAlsoInANewEpoch) {
  for (const MachineId first_machine : {1, 4, 7}) {
    TestStoreCluster cluster(MakeInterleavedHostConfig());
    for (const int offset : {0, 1})
      cluster.machines[first_machine + offset].disk.SetSyncDelay(60ms);
    const CallId call = cluster.GetNextCall(cluster.CreateJob());
    cluster.StoreResults(call, /*rank=*/1, /*row_count=*/5);
    cluster.Run(20ms);
    EXPECT_FALSE(cluster.GetState(call, 1).is_confirmed);
    cluster.BeginEpoch();
    cluster.Run(20ms);
    EXPECT_FALSE(cluster.GetState(call, 1).is_confirmed);
    cluster.Run(140ms);
    ASSERT_TRUE(cluster.GetState(call, 1).is_confirmed);
    EXPECT_EQ(FetchFromPart(cluster, first_machine, cluster.Decide(call, {1}), 1),
              FetchStatus::kOk);
  }
}

// Hosts of 32 machines in a ring.
ClusterConfig MakeHostRingConfig(int host_count) {
  ClusterConfig config = MakeTestConfig(fmt::format("8x4x{}", host_count));
  for (int id = 0; id < config.GetMachineCount(); ++id) config.host_indexes.push_back(id / 32);
  return config;
}

void ExpectConfirmationBesideStalledHosts(TestStoreCluster& cluster, const std::set<int>& hosts) {
  for (int id = 0; id < std::ssize(cluster.machines); ++id) {
    if (hosts.contains(id / 32)) cluster.machines[id].disk.SetSyncDelay(1h);
  }
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, /*rank=*/0, /*row_count=*/5);
  cluster.Run(1500ms);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(AdditionalCopyTest, BackupDoesNotTryEachStalledDiskOfALargePart) {
  ClusterConfig config = MakeHostRingConfig(6);
  for (const int host : config.host_indexes) config.rack_indexes.push_back(host % 3);
  TestStoreCluster cluster(config);
  ExpectConfirmationBesideStalledHosts(cluster, {3, 4});
}

TEST(AdditionalCopyTest, StalledHostThatIsAWholePartBlocksNoStep) {
  TestStoreCluster cluster(MakeHostRingConfig(4));
  for (int id = 96; id < 128; ++id) cluster.Kill(id);
  cluster.BeginEpoch();
  cluster.Run();
  ExpectConfirmationBesideStalledHosts(cluster, {2});
}

TEST(AdditionalCopyTest, StalledReplacementIsReplacedAfterTheDiskTimeout) {
  ClusterConfig config = MakeTestConfig("mesh:2x2x3");
  for (int id = 0; id < config.GetMachineCount(); ++id) config.host_indexes.push_back(id / 4);
  TestStoreCluster cluster(config);
  for (int id = 4; id <= 8; ++id) cluster.machines[id].disk.SetSyncDelay(1h);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, /*rank=*/0, /*row_count=*/5);
  cluster.Run(1500ms);
  EXPECT_FALSE(cluster.GetState(call, 0).is_confirmed);
  cluster.Run(2s);
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

// An expected failure (ST46): the backup does not reach the healthy disks of two hosts.
TEST(AdditionalCopyTest, BackupIsConfirmedIfEnoughDisksAreHealthy) {
  ClusterConfig config = MakeTestConfig("2x1x3");
  config.host_indexes = {0, 0, 1, 1, 2, 2};
  for (const std::set<int>& stalled_machines : {std::set{0, 2}, std::set{2, 3, 4}}) {
    TestStoreCluster cluster(config);
    for (const int id : stalled_machines) cluster.machines[id].disk.SetSyncDelay(1h);
    const CallId call = cluster.GetNextCall(cluster.CreateJob());
    cluster.StoreResults(call, /*rank=*/0, /*row_count=*/5);
    cluster.Run(20s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed), "is_confirmed");
  }
}

enum class DiskFault : std::uint8_t { kSlowSync, kFull };

// Returns a call whose backup of rank 1 is confirmed despite `fault` on the disks of `machines`.
CallId ConfirmBackupWithFault(TestStoreCluster& cluster, DiskFault fault,
                              const std::vector<int>& machines) {
  for (const int id : machines) {
    MemoryDisk& disk = cluster.machines[id].disk;
    if (fault == DiskFault::kSlowSync) disk.SetSyncDelay(1h);
    if (fault == DiskFault::kFull) disk.SetCapacity(0);
  }
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, /*rank=*/1, /*row_count=*/3000);
  cluster.Run(10s);
  EXPECT_TRUE(cluster.GetState(call, 1).is_confirmed);
  EXPECT_EQ(cluster.machines[1].store->TakeChangedCalls(), std::vector{call});
  return call;
}

class AdditionalCopyFaultTest : public testing::TestWithParam<DiskFault> {};

TEST_P(AdditionalCopyFaultTest, OtherDiskOfThePartGetsTheCopy) {
  for (const int machine : {1, 2, 4, 5, 7, 8}) {
    TestStoreCluster cluster(MakeInterleavedHostConfig());
    const StepId step = cluster.Decide(ConfirmBackupWithFault(cluster, GetParam(), {machine}), {1});
    EXPECT_EQ(FetchFromPart(cluster, machine / 3 * 3 + 1, step, 1), FetchStatus::kOk)
        << "machine=" << machine;
  }
}

TEST_P(AdditionalCopyFaultTest, PartWithoutAUsableDiskBlocksNoStepAndIsReported) {
  for (const int machine : {1, 4, 7}) {
    TestStoreCluster cluster(MakeInterleavedHostConfig());
    cluster.Decide(ConfirmBackupWithFault(cluster, GetParam(), {machine, machine + 1}), {1});
    cluster.Run();
    EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 1U) << "machine=" << machine;
  }
}

// An expected failure (ST41): the backup is confirmed without a copy in the part {4, 5}.
TEST_P(AdditionalCopyFaultTest, ConfirmedResultIsReachableInAPartWithoutAUsableDisk) {
  TestStoreCluster cluster(MakeInterleavedHostConfig());
  const StepId step = cluster.Decide(ConfirmBackupWithFault(cluster, GetParam(), {4, 5}), {1});
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    cluster.machines[id].is_cut_off = id != 4 && id != 5;
  }
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(4, step, 1), FetchStatus::kOk);
}

INSTANTIATE_TEST_SUITE_P(Faults, AdditionalCopyFaultTest,
                         testing::Values(DiskFault::kSlowSync, DiskFault::kFull));

}  // namespace
}  // namespace hulmesh
