// Backups, repairs and fetches beside disks that are stalled, slow or full.
#include <gmock/gmock.h>

#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Contains;
using testing::ElementsAre;

constexpr std::uint32_t kLargeRowCount = 20000;  // 13 windows.

std::uint64_t CountUnderReplicated(const TestStoreCluster& cluster) {
  return cluster.GetCounts().value().under_replicated_count;
}

// Rank 0 has one result, on machines 0 and 1.
StepId StoreOneResult(TestStoreCluster& cluster, std::uint32_t row_count = 5) {
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, row_count);
  cluster.Run();
  return step;
}

// 8x8x1, with a quarter on each host. The last two hosts share a rack.
ClusterConfig MakeConfigOfFourHosts() {
  ClusterConfig config = MakeTestConfig("8x8x1");
  for (int machine = 0; machine < 64; ++machine) {
    config.host_indexes.push_back(machine % 8 / 4 + 2 * (machine / 32));
    config.rack_indexes.push_back(std::min<std::uint16_t>(config.host_indexes.back(), 2));
  }
  return config;
}

template <typename Function>
void ChangeDisksOfHost(TestStoreCluster& cluster, int host, Function change_disk) {
  for (std::size_t id = 0; id < cluster.machines.size(); ++id) {
    if (cluster.config.host_indexes[id] == host) change_disk(cluster.machines[id].disk);
  }
}

TEST(DiskFaultTest, UnsyncedRepairCopyCountsInTheNextEpochOnlyAfterItsSync) {
  TestStoreCluster cluster;
  StoreOneResult(cluster);
  for (const MachineId id : {1, 3}) cluster.Kill(id);
  cluster.machines[2].disk.SetSyncDelay(seconds(100));
  cluster.BeginEpoch();
  cluster.Run();
  cluster.BeginEpoch();
  cluster.Run(seconds(90));
  EXPECT_EQ(CountUnderReplicated(cluster), 1U);
  cluster.machines[2].disk.SetSyncDelay({});
  cluster.Run(seconds(20));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(DiskFaultTest, FetchLeavesAHolderWhoseDiskIsStalled) {
  for (const MachineId stalled : {0, 1}) {
    TestStoreCluster cluster;
    const StepId step = StoreOneResult(cluster);
    cluster.machines[stalled].disk.SetStalled(true);
    for (MachineId id = 0; id < 4; ++id) {
      cluster.machines[id].store->HandleFetch(1, {1, step, 0});
      cluster.Run(milliseconds(1100));
      EXPECT_EQ(cluster.TakeFetched(id).value().rows.size(), 5U);
    }
  }
}

TEST(DiskFaultTest, FetchWaitsForTheFirstOfTwoStalledHoldersToRecover) {
  for (const MachineId recovered : {0, 1}) {
    TestStoreCluster cluster;
    const StepId step = StoreOneResult(cluster);
    for (const MachineId id : {0, 1}) cluster.machines[id].disk.SetStalled(true);
    cluster.machines[2].store->HandleFetch(1, {1, step, 0});
    cluster.Run(seconds(20));
    ASSERT_FALSE(cluster.TakeFetched(2));
    cluster.machines[recovered].disk.SetStalled(false);
    cluster.Run(seconds(20));
    EXPECT_EQ(cluster.TakeFetched(2).value().rows.size(), 5U);
    EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  }
}

TEST(DiskFaultTest, RepairLeavesATargetWhoseSyncIsStalledAndTheStatusNamesIt) {
  TestStoreCluster cluster;
  const StepId step = StoreOneResult(cluster);
  cluster.Kill(1);
  cluster.machines[2].disk.SetSyncDelay(std::chrono::hours(1));
  cluster.BeginEpoch();
  cluster.Run(seconds(3));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  cluster.Run(seconds(60));
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(2));
  for (const MachineId id : {0, 2}) cluster.Wipe(id);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(3, step, 0), FetchStatus::kOk);
}

TEST(DiskFaultTest, RepairCompletesOnDisksThatAreAllSlow) {
  TestStoreCluster cluster(MakeTestConfig("4x4x1"));
  StoreOneResult(cluster);
  cluster.Kill(1);
  for (auto& machine : cluster.machines) machine.disk.SetSyncDelay(seconds(10));
  cluster.BeginEpoch();
  cluster.Run(seconds(21));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  const auto has_copy = [](TestStoreCluster::Machine& machine) {
    return machine.store && !ListStoredCopies(machine.disk, 2 * kTestHiddenSize).empty();
  };
  EXPECT_LE(std::ranges::count_if(cluster.machines, has_copy), 5);
}

TEST(DiskFaultTest, RepairLeavesASourceWhoseDiskIsStalled) {
  for (const MachineId stalled : {0, 2}) {
    ClusterConfig config = MakeTestConfig();
    config.copy_count = 3;
    TestStoreCluster cluster(config);
    StoreOneResult(cluster);
    cluster.Kill(1);
    cluster.machines[stalled].disk.SetStalled(true);
    cluster.BeginEpoch();
    cluster.Run(seconds(3));
    EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  }
}

TEST(DiskFaultTest, HolderThatCannotCreateAFileIsReplaced) {
  TestStoreCluster cluster;
  cluster.machines[1].disk.SetStalled(true);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 3000);
  cluster.Run(milliseconds(300));
  ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
  const StepId step = cluster.Decide(call, {0});
  cluster.Run();
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(1));
  cluster.Wipe(0);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(3, step, 0), FetchStatus::kOk);
}

// A wait for a file would never end here.
TEST(DiskFaultTest, AvoidedDiskWaitsForNoFile) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int index = 0; index < 10; ++index) cluster.CommitStep(job, {0}, true, 500);
  cluster.machines[1].disk.SetStalled(true);
  cluster.StoreResults(cluster.GetNextCall(job), 0, 5);
  cluster.Run(milliseconds(300));
  cluster.Decide(cluster.GetNextCall(job), {0});
  for (int index = 0; index < 100; ++index) {
    cluster.CommitStep(job, {0});
    cluster.machines[1].store->SaveCheckpoint({kTestCluster});
    cluster.Run();
  }
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(1));
  cluster.machines[1].disk.SetStalled(false);
  cluster.Run(seconds(30));
  EXPECT_TRUE(cluster.machines[0].store->GetSlowDisks().IsEmpty());
}

TEST(DiskFaultTest, SlowHolderIsReplacedOnAnotherHost) {
  TestStoreCluster cluster(MakeConfigOfFourHosts());
  ChangeDisksOfHost(cluster, 0, [](MemoryDisk& disk) { disk.SetSyncDelay(seconds(100)); });
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 32, 5);
  cluster.Run(milliseconds(300));
  EXPECT_TRUE(cluster.GetState(call, 32).is_confirmed);
}

TEST(DiskFaultTest, FullHostLeavesBackupsAndRepairsToOtherHosts) {
  TestStoreCluster cluster(MakeConfigOfFourHosts());
  ChangeDisksOfHost(cluster, 0, [](MemoryDisk& disk) { disk.SetCapacity(0); });
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {41}, true, 3000);
  cluster.Run();
  for (MachineId id = 0; id < 32; ++id) {
    if (ListStoredCopies(cluster.machines[id].disk, 2 * kTestHiddenSize).empty()) continue;
    cluster.Wipe(id);
  }
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  cluster.Wipe(41);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(63, step, 41), FetchStatus::kOk);
}

TEST(DiskFaultTest, DeadBytesRefuseNoStep) {
  constexpr std::uint32_t kRowCount = 4000;
  constexpr std::size_t kCopyBytes = kRowCount * (2 * kTestHiddenSize + 41);
  ClusterConfig config = MakeTestConfig("2x1x1");
  config.retained_step_count = 8;
  TestStoreCluster cluster(config);
  // Releases leave holes in large segments.
  const JobId job = cluster.CreateJob();
  for (int index = 0; index < 8; ++index) cluster.CommitStep(job, {0}, true, kRowCount);
  for (const StepId step : {1, 4}) cluster.Release(0, step);
  for (auto& machine : cluster.machines) machine.disk.SetCapacity(kCopyBytes * 19 / 2, 8 << 20);
  for (int index = 0; index < 40; ++index) {
    const CallId call = cluster.GetNextCall(job);
    cluster.StoreResults(call, 0, kRowCount);
    cluster.Run(milliseconds(100));
    ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed) << index;
    cluster.machines[0].store->MarkReceived(cluster.Decide(call, {0}));
  }
  cluster.Wipe(0);
  cluster.RestartAll();
  for (StepId step = 40; step < 48; ++step) {
    EXPECT_EQ(cluster.GetFetchStatus(0, step, 0), FetchStatus::kOk);
  }
}

TEST(DiskFaultTest, BackupThatWaitsForSpaceIsNotConfirmed) {
  TestStoreCluster cluster(MakeTestConfig("2x1x1"));
  cluster.machines[1].disk.SetCapacity(0);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 3000);
  while (!cluster.GetState(call, 0).failure) {
    ASSERT_FALSE(cluster.GetState(call, 0).is_confirmed);
    EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), Contains(1));
    ASSERT_TRUE(cluster.RunRound());
  }
  EXPECT_EQ(cluster.GetState(call, 0).failure.value().code, FailureCode::kNoCapacity);
}

TEST(DiskFaultTest, FetchAndRepairContinueAcrossEpochs) {
  TestStoreCluster cluster;
  const StepId step = StoreOneResult(cluster, kLargeRowCount);
  cluster.Kill(0);
  cluster.machines[2].store->HandleFetch(1, {1, step, 0});
  for (int epoch = 0; epoch < 20; ++epoch) {
    cluster.BeginEpoch();
    for (int round = 0; round < 12; ++round) cluster.RunRound();
  }
  EXPECT_EQ(cluster.TakeFetched(2).value().rows.size(), kLargeRowCount);
  EXPECT_EQ(cluster.fetched_row_count, kLargeRowCount);
  EXPECT_LT(cluster.bulk_bytes, kLargeRowCount * 2 * kTestHiddenSize * 4);
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(DiskFaultTest, FetchStartsOverIfItsHolderRestartsOrLeaves) {
  for (const bool restarts : {false, true}) {
    TestStoreCluster cluster;
    const StepId step = StoreOneResult(cluster, kLargeRowCount);
    cluster.machines[2].store->HandleFetch(1, {1, step, 0});
    for (int round = 0; round < 12; ++round) cluster.RunRound();
    ASSERT_FALSE(cluster.machines[2].client_bytes.empty());
    cluster.Kill(0);
    if (restarts) cluster.Start(0);
    cluster.BeginEpoch();
    EXPECT_EQ(cluster.TakeFetched(2).value().rows.size(), kLargeRowCount);
    EXPECT_GT(cluster.fetched_row_count, kLargeRowCount);
  }
}

TEST(DiskFaultTest, FetchWaitsForAClientThatDoesNotRead) {
  TestStoreCluster cluster;
  const StepId step = StoreOneResult(cluster, kLargeRowCount);
  TestStoreCluster::Machine& machine = cluster.machines[2];
  machine.is_client_paused = true;
  machine.store->HandleFetch(1, {1, step, 0});
  cluster.Run(seconds(10));
  EXPECT_LT(machine.client_bytes.size(), 1400000U);
  machine.is_client_paused = false;
  cluster.Run(seconds(5));
  EXPECT_EQ(cluster.TakeFetched(2).value().rows.size(), kLargeRowCount);
}

TEST(DiskFaultTest, RootKnowsWhileEtcdIsShortOfSpaceBesideAnyMember) {
  TestStoreCluster cluster;
  for (const bool is_short : {true, false}) {
    cluster.machines[2].disk.SetEtcdShortOfSpace(is_short);
    StoreOneResult(cluster);
    cluster.BeginEpoch();
    EXPECT_EQ(cluster.machines[0].store->IsEtcdShortOfSpace(), is_short);
  }
}

TEST(DiskFaultTest, StalledHolderOfManyRanksDelaysOneStep) {
  TestStoreCluster cluster(MakeTestConfig("8x8x4"));
  const std::vector<MachineId> ranks = MachineSet::MakeFull(256).ToVector();
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, ranks, true, 1);
  cluster.Run();
  MemoryDisk& disk = cluster.machines[0].disk;
  const std::vector<SealRecord> copies = ListStoredCopies(disk, 2 * kTestHiddenSize);
  ASSERT_GT(copies.size(), 8U);
  disk.SetStalled(true);
  const CallId call = cluster.GetNextCall(job);
  for (const MachineId rank : ranks) cluster.StoreResults(call, rank, 1);
  cluster.Run(milliseconds(300));
  for (const MachineId rank : ranks) ASSERT_TRUE(cluster.GetState(call, rank).is_confirmed) << rank;
  cluster.Decide(call, ranks);
  cluster.CommitStep(job, ranks, true, 1);
  for (const SealRecord& copy : copies) {
    cluster.machines[0].store->HandleFetch(1, {1, step, copy.seal.rank});
    cluster.Run(milliseconds(1100));
    EXPECT_EQ(cluster.TakeFetched(0).value().rows.size(), 1U);
  }
  EXPECT_EQ(CountUnderReplicated(cluster), 0U);
}

TEST(DiskFaultTest, MemberThatCannotSyncACommitRecordHoldsBackOnlyThatOutcome) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  cluster.CommitStep(job, {0});
  cluster.Run();
  const ResultStore& store = *cluster.machines[1].store;
  const StepId step = cluster.CommitStep(job, {0}, false);
  cluster.machines[1].disk.SetStalled(true);
  const LogPosition commit_position = cluster.registry.position;
  cluster.Run(seconds(5));
  EXPECT_LT(store.GetDurablePosition(), commit_position);
  for (int index = 0; index < 20; ++index) {
    cluster.CommitStep(job, {2});
    cluster.Run();
  }
  EXPECT_EQ(store.GetDurablePosition(), cluster.registry.position);
  const auto list_pins = [&] { return cluster.registry.retention.GetPinnedSteps().GetRanges(); };
  EXPECT_THAT(list_pins(), ElementsAre(RangeSet::Range{step, step + 1}));

  // The pin outlasts a power loss, until the commit record is written again and synced.
  cluster.machines[1].disk.LoseAllUnsyncedData();
  cluster.machines[1].disk.SetStalled(false);
  cluster.machines[1].disk.SetSyncDelay(seconds(3));
  cluster.RestartAll();
  EXPECT_THAT(list_pins(), ElementsAre(RangeSet::Range{step, step + 1}));
  cluster.Run(seconds(10));
  EXPECT_THAT(list_pins(), testing::IsEmpty());
}

TEST(DiskFaultTest, EmptyFileSystemsTakeTheCopiesOfManyFullOnesOfTheirHost) {
  TestStoreCluster cluster(MakeTestConfig("4x4x1"), false);
  for (MachineId id = 0; id < 16; ++id) {
    cluster.machines[id].disk.SetFileSystemId(id);
    if (id != 10 && id != 11) cluster.machines[id].disk.SetCapacity(100000);
  }
  cluster.RestartAll();
  const StepId step = StoreOneResult(cluster, 3000);
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 0), FetchStatus::kOk);
}

TEST(DiskFaultTest, FetchLeavesANonMemberThatSendsNoRow) {
  for (const MachineId stalled : {0, 1}) {
    TestStoreCluster cluster;
    const StepId step = StoreOneResult(cluster);
    for (const MachineId id : {0, 1}) cluster.machines[id].is_cut_off = true;
    for (const MachineId id : {2, 3}) cluster.machines[id].disk.SetCapacity(0);  // No repair.
    cluster.machines[stalled].disk.SetStalled(true);
    cluster.BeginEpoch();
    cluster.machines[2].store->HandleFetch(1, {1, step, 0});
    cluster.Run(milliseconds(1100));
    EXPECT_EQ(cluster.TakeFetched(2).value().rows.size(), 5U);
  }
}

TEST(DiskFaultTest, ReleaseOfScatteredSmallStepsFreesTheirSpace) {
  ClusterConfig config = MakeTestConfig("2x1x1");
  config.retained_step_count = 10000;
  TestStoreCluster cluster(config);
  for (auto& machine : cluster.machines) machine.disk.SetCapacity(3 << 20, 1 << 20);
  const JobId job = cluster.CreateJob();
  const auto fill_disks = [&] {
    std::vector<StepId> steps;
    for (int failure_count = 0; failure_count < 3;) {
      const CallId call = cluster.GetNextCall(job);
      cluster.StoreResults(call, 0, 40);
      while (!cluster.GetState(call, 0).is_confirmed && !cluster.GetState(call, 0).failure)
        cluster.Run(milliseconds(10));
      const bool is_confirmed = cluster.GetState(call, 0).is_confirmed;
      const StepId step = cluster.Decide(call, std::vector<MachineId>(is_confirmed ? 1 : 0));
      if (is_confirmed) steps.push_back(step);
      failure_count = is_confirmed ? 0 : failure_count + 1;
    }
    return steps;
  };
  const std::vector<StepId> steps = fill_disks();
  for (std::size_t index = 0; index < steps.size(); index += 3) cluster.Release(0, steps[index]);
  EXPECT_GT(fill_disks().size(), steps.size() / 3 * 3 / 4);
}

}  // namespace
}  // namespace hulmesh
