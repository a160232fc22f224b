// Writing, confirming and identifying copies.
#include <gmock/gmock.h>

#include "storage/replication/storage_messages.h"
#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;
using testing::AllOf;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

std::vector<SealRecord> ListDurableCopies(MemoryDisk disk) {
  disk.LoseAllUnsyncedData();
  return ListStoredCopies(disk, 2 * kTestHiddenSize);
}

TEST(BackupTest, ConfirmsOnlyAfterEveryHolderHasSyncedAllRowsAndTheSeal) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, 50);
  ASSERT_THAT(cluster.machines[0].store->GetBackupHolders(call), ElementsAre(1));
  cluster.AppendRows(call, 0, 0, 49);
  cluster.Run();
  EXPECT_FALSE(cluster.GetState(call, 0).summary);

  cluster.machines[1].disk.SetSyncDelay(milliseconds(20));
  cluster.AppendRows(call, 0, 49, 50);
  cluster.Run(milliseconds(19));
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(1));
  EXPECT_THAT(cluster.machines[0].store->TakeChangedCalls(), IsEmpty());
  cluster.Run(milliseconds(1));
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_EQ(cluster.GetState(call, 0).summary.value().refused_count, 1U);
  EXPECT_THAT(cluster.machines[0].store->TakeChangedCalls(), ElementsAre(call));
  EXPECT_THAT(ListDurableCopies(cluster.machines[0].disk), SizeIs(1));
  EXPECT_THAT(ListDurableCopies(cluster.machines[1].disk), SizeIs(1));
}

TEST(BackupTest, SendsAllMessagesOfABackupInTheTurnsOfItsJob) {
  TestStoreCluster cluster;
  for (const JobId job : {cluster.CreateJob(), cluster.CreateJob()}) {
    cluster.StoreResults({job, 0}, 0, 5);
    EXPECT_THAT(std::exchange(cluster.backup_jobs, {}), ElementsAre(job));
  }
}

TEST(BackupTest, SyncInProgressConfirmsNoLaterSealAndTheNextOneCoversAll) {
  TestStoreCluster cluster;
  std::vector<CallId> calls;
  for (int count = 0; count <= 20; ++count) calls.push_back({cluster.CreateJob(), 0});
  MemoryDisk& disk = cluster.machines[0].disk;
  disk.SetSyncDelay(milliseconds(10));
  cluster.StoreResults(calls[0], 0, 5);
  cluster.Run(milliseconds(5));
  const std::uint64_t sync_count = disk.GetSyncCount();
  for (const CallId& call : std::span(calls).subspan(1)) cluster.StoreResults(call, 0, 5);
  cluster.Run(milliseconds(14));
  EXPECT_TRUE(cluster.GetState(calls[0], 0).is_confirmed);
  EXPECT_FALSE(cluster.GetState(calls[1], 0).is_confirmed);
  cluster.Run(milliseconds(1));
  EXPECT_TRUE(cluster.GetState(calls[20], 0).is_confirmed);
  EXPECT_EQ(disk.GetSyncCount(), sync_count + 1);
}

TEST(BackupTest, LaterCallsOfAJobShareOneSyncWhenTheEarlierOneIsDecided) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (CallIndex index = 0; index <= 20; ++index) {
    cluster.StoreResults({job, index}, 0, 5);
    cluster.Run(milliseconds(1));
  }
  EXPECT_FALSE(cluster.GetState({job, 1}, 0).is_confirmed);
  const std::uint64_t sync_count = cluster.machines[0].disk.GetSyncCount();
  cluster.Decide({job, 0}, {0});
  cluster.Run(milliseconds(1));
  EXPECT_TRUE(cluster.GetState({job, 20}, 0).is_confirmed);
  EXPECT_EQ(cluster.machines[0].disk.GetSyncCount(), sync_count + 1);
}

TEST(BackupTest, StartsEarlyWritesOnlyWhileASyncIsAboutToFollow) {
  constexpr int kTokenCount = 1000;
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const auto count_write_backs = [&](CallIndex index) {
    const std::uint64_t count = cluster.machines[0].disk.GetWriteBackCount();
    cluster.StoreResults({job, index}, 0, kTokenCount);
    cluster.Run(milliseconds(1));
    return cluster.machines[0].disk.GetWriteBackCount() - count;
  };
  EXPECT_GT(count_write_backs(0), 0U);
  count_write_backs(1);  // Its seal shows that the job is pipelined.
  EXPECT_EQ(count_write_backs(2), 0U);
  for (CallIndex index = 0; index <= 2; ++index) {
    cluster.Decide({job, index}, {0});
    cluster.Run(milliseconds(1));
  }
  EXPECT_GT(count_write_backs(3), 0U);
}

TEST(BackupTest, CopiesOfOneCallShareASyncUnlessARankIsLateOrCancelsOrALinkIsSilent) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const auto finish_first_rank = [&] {
    const CallId call = cluster.GetNextCall(job);
    for (const MachineId rank : {0, 1}) cluster.BeginResults(call, rank, 1);
    cluster.Run();
    cluster.AppendRows(call, 0, 0, 1);
    cluster.Run(milliseconds(10));
    EXPECT_FALSE(cluster.GetState(call, 0).is_confirmed);
    return call;
  };
  CallId call = finish_first_rank();
  cluster.AppendRows(call, 1, 0, 1);
  cluster.Run({});
  for (const MachineId rank : {0, 1}) EXPECT_TRUE(cluster.GetState(call, rank).is_confirmed);
  cluster.Decide(call, {0, 1});

  call = finish_first_rank();
  cluster.machines[1].store->AbandonResults(call);
  cluster.Run({});
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  cluster.Decide(call, {0});

  call = finish_first_rank();
  for (const MachineId id : {0, 1})
    cluster.machines[id].store->AvoidHolders({}, {MakeLinkId(2, 0)});
  cluster.Run({});
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  for (const MachineId id : {0, 1}) cluster.machines[id].store->AvoidHolders({}, {});
  cluster.Decide(call, {0});

  call = finish_first_rank();
  cluster.Run(milliseconds(240));
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(BackupTest, RegularStepsNeedNoSyncForTheirMetadata) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const auto run_steps = [&](int step_count) {
    for (int index = 0; index < step_count; ++index) {
      cluster.CommitStep(job, {0}, true, 500);
      cluster.Run(milliseconds(200));
    }
    return cluster.machines[1].disk.GetSyncCount();
  };
  const std::uint64_t sync_count = run_steps(5);
  EXPECT_EQ(run_steps(20), sync_count + 20);
}

TEST(BackupTest, PaddingCostsNoBytesAndAnEmptyBatchCanBeFetched) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.machines[2].store->BeginResults({call, kTestClient, 0, 100000, 0});
  cluster.Run();
  ASSERT_TRUE(cluster.GetState(call, 2).is_confirmed);
  EXPECT_LT(cluster.backup_bytes, 100U);
  const TestStoreCluster::Fetched fetched = cluster.Fetch(1, cluster.Decide(call, {2}), 2);
  EXPECT_EQ(fetched.reply.status, FetchStatus::kOk);
  EXPECT_EQ(fetched.reply.token_count, 100000U);
  EXPECT_THAT(fetched.rows, IsEmpty());
}

TEST(BackupTest, CompressedRowsShrinkTheBackupAndAreFetchedAfterARestart) {
  ClusterConfig config = MakeTestConfig();
  config.hidden_size = 1024;
  TestStoreCluster cluster(config);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  Bytes row(config.GetResultRowBytes(), 0x3F);
  for (std::size_t index = 0; index < row.size(); index += 2) row[index] = cluster.random();
  cluster.BeginResults(call, 0, 1);
  cluster.machines[0].store->AppendResult(call, {0, 0, row}, {});
  cluster.Run();
  EXPECT_LT(cluster.backup_bytes, row.size() * 3 / 4);
  const StepId step = cluster.Decide(call, {0});
  cluster.Wipe(0);
  cluster.RestartAll();
  EXPECT_EQ(cluster.Fetch(0, step, 0).rows.at(0), row);
}

TEST(BackupTest, RouterSelectsTheHolderAmongTheOtherHosts) {
  ClusterConfig config = MakeTestConfig("2x2x2");
  config.host_indexes = {0, 0, 1, 1, 2, 2, 2, 2};
  TestStoreCluster cluster(config);
  const JobId job = cluster.CreateJob();
  cluster.BeginResults({job, 0}, 0, 1, /*layer=*/0);
  cluster.BeginResults({job, 1}, 0, 1, /*layer=*/1);
  EXPECT_THAT(cluster.machines[0].store->GetBackupHolders({job, 0}), ElementsAre(2));
  EXPECT_THAT(cluster.machines[0].store->GetBackupHolders({job, 1}), ElementsAre(4));
}

TEST(BackupTest, NewEpochVoidsTheConfirmationAndResendsOnlyMissingRows) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, 100);
  cluster.AppendRows(call, 0, 0, 90);
  cluster.Run();
  cluster.AppendRows(call, 0, 90, 100);
  const std::size_t first_bytes = std::exchange(cluster.backup_bytes, 0);
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_LT(cluster.backup_bytes, first_bytes / 8);

  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_FALSE(cluster.GetState(call, 0).is_confirmed);
  cluster.Run();
  ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
  const StepId step = cluster.Decide(call, {0});
  cluster.Wipe(0);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(3, step, 0), FetchStatus::kOk);
}

TEST(BackupTest, SourceThatLagsBehindTheLogDoesNotSupersedeACommittedSeal) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 2, 5);
  cluster.Run();
  for (const MachineId id : {2, 3}) cluster.machines[id].is_lagging = true;
  const StepId step = cluster.Decide(call, {2});
  cluster.BeginEpoch();
  cluster.Run();
  for (const MachineId id : {2, 3}) cluster.machines[id].is_lagging = false;
  cluster.Append(ServingTimeAdvanced{1});
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 2), FetchStatus::kOk);
}

TEST(BackupTest, CopyThatWasSealedInAnEarlierEpochIsNeverServed) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 5);
  cluster.Run();
  cluster.Kill(1);
  cluster.Wipe(0);
  cluster.Start(0);
  cluster.BeginEpoch();
  cluster.StoreResults(call, 0, 9);
  cluster.Run();
  const StepId step = cluster.Decide(call, {0});
  for (const MachineId id : {0, 2, 3}) cluster.Wipe(id);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 0), FetchStatus::kLost);
  EXPECT_THAT(ListDurableCopies(cluster.machines[1].disk), IsEmpty());
}

TEST(BackupTest, CallCannotBeSealedTwiceInOneEpoch) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, 9);
  cluster.AppendRows(call, 0, 0, 4);
  cluster.machines[0].store->AbandonResults(call);
  cluster.StoreResults(call, 0, 5);
  cluster.Run();
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  cluster.machines[0].store->AbandonResults(call);
  cluster.StoreResults(call, 0, 7);
  cluster.Run();
  EXPECT_TRUE(cluster.GetState(call, 0).failure);
  const StepId step = cluster.Decide(call, {0});
  EXPECT_THAT(cluster.Fetch(3, step, 0).rows, SizeIs(5));
}

TEST(BackupTest, HolderThatMissesTheOutcomeWaitsForEtcdAndThenServesItsCopy) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 5);
  cluster.Run();
  cluster.Kill(1);
  cluster.machines[1].disk.LoseAllUnsyncedData();
  const StepId step = cluster.Decide(call, {0});
  cluster.Wipe(0);
  cluster.is_etcd_reachable = false;
  cluster.RestartAll();
  cluster.machines[2].store->HandleFetch(1, {1, step, 0});
  cluster.Run();
  EXPECT_FALSE(cluster.TakeFetched(2));
  EXPECT_FALSE(cluster.GetCounts());
  EXPECT_EQ(cluster.machines[1].store->GetDurablePosition(), 0U);

  cluster.is_etcd_reachable = true;
  cluster.Run();
  EXPECT_THAT(cluster.TakeFetched(2).value().rows, SizeIs(5));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 0, 1}));
  EXPECT_EQ(cluster.machines[1].store->GetDurablePosition(), cluster.registry.position);
}

TEST(BackupTest, DurablePositionPassesAnOutcomeOnlyAfterItsCommitRecordIsSynced) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0});
  cluster.machines[1].disk.SetSyncDelay(milliseconds(400));
  cluster.Run(milliseconds(399));
  EXPECT_LT(cluster.machines[1].store->GetDurablePosition(), cluster.registry.position);
  cluster.Run();
  EXPECT_EQ(cluster.machines[1].store->GetDurablePosition(), cluster.registry.position);
  EXPECT_EQ(ListDurableCopies(cluster.machines[1].disk).at(0).step, step);
}

TEST(BackupTest, FailedSyncThrowsInsteadOfConfirming) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.machines[1].disk.SetSyncFailure(true);
  cluster.StoreResults(call, 0, 5);
  EXPECT_THROW(cluster.Run(), IoError);
  EXPECT_FALSE(cluster.GetState(call, 0).is_confirmed);
}

TEST(BackupTest, FullDisksAreSkippedEvenOnTheSource) {
  TestStoreCluster cluster;
  for (const MachineId id : {0, 1}) cluster.machines[id].disk.SetCapacity(100000);
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 2000);
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_THAT(ListDurableCopies(cluster.machines[2].disk), SizeIs(1));
  EXPECT_THAT(ListDurableCopies(cluster.machines[3].disk), SizeIs(1));
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 0), FetchStatus::kOk);
}

TEST(BackupTest, MachinesWithoutMemoryForAnIndexTakeNoCopy) {
  TestStoreCluster cluster;
  const Failure refusal{FailureCode::kNoCapacity, "no memory"};
  for (const MachineId id : {0, 1}) cluster.machines[id].copy_refusal = refusal;
  const JobId job = cluster.CreateJob();
  cluster.CommitStep(job, {0});
  cluster.Kill(2);
  cluster.BeginEpoch();
  const CallId call = cluster.GetNextCall(job);
  cluster.StoreResults(call, 0, 5);
  cluster.Run(std::chrono::seconds(3));
  EXPECT_THAT(cluster.GetState(call, 0).failure.value().message, HasSubstr(refusal.message));
  for (const MachineId id : {0, 1})
    EXPECT_THAT(ListDurableCopies(cluster.machines[id].disk), SizeIs(0));
  cluster.machines[1].copy_refusal.reset();
  cluster.Run(std::chrono::seconds(3));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(BackupTest, StepFailsIfTheOnlyOtherRackIsFull) {
  ClusterConfig config = MakeTestConfig();
  config.host_indexes = {0, 1, 2, 3};
  config.rack_indexes = {0, 0, 0, 1};
  TestStoreCluster cluster(config);
  cluster.machines[3].disk.SetCapacity(0);
  const JobId job = cluster.CreateJob();
  const CallId call = cluster.GetNextCall(job);
  cluster.StoreResults(call, 0, 10000);
  cluster.Run();
  const Failure failure = cluster.GetState(call, 0).failure.value();
  EXPECT_EQ(failure.code, FailureCode::kNoCapacity);
  EXPECT_THAT(failure.message, HasSubstr("machine 3 has only"));
  cluster.Decide(call, {});
  cluster.drained_machines.Insert(3);
  cluster.BeginEpoch();
  const StepId step = cluster.CommitStep(job, {0}, true, 10000);
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kOk);
}

TEST(BackupTest, StepFailsOnlyIfTheDisksWithSpaceSpanTooFewHosts) {
  ClusterConfig config = MakeTestConfig();
  config.host_indexes = {0, 0, 1, 2};
  for (config.copy_count = 2; config.copy_count <= 3; ++config.copy_count) {
    for (unsigned free_mask = 0; free_mask < 1U << 4U; ++free_mask) {
      TestStoreCluster cluster(config);
      std::set<int> free_hosts;
      for (MachineId id = 0; id < 4; ++id) {
        if (((free_mask >> id) & 1U) != 0) {
          free_hosts.insert(config.host_indexes[id]);
        } else {
          cluster.machines[id].disk.SetCapacity(0);
        }
      }
      const CallId call = cluster.GetNextCall(cluster.CreateJob());
      cluster.StoreResults(call, 0, 3000);
      cluster.Run(std::chrono::seconds(1));
      EXPECT_EQ(cluster.GetState(call, 0).is_confirmed, std::ssize(free_hosts) >= config.copy_count)
          << "copy_count=" << config.copy_count << " free_mask=" << free_mask;
    }
  }
}

TEST(BackupTest, StepThatFitsNoDisksFailsWithBothNumbersAndDropsNothing) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0, 1, 2, 3}, true, 200);
  for (auto& machine : cluster.machines) machine.disk.SetCapacity(1000000);
  const CallId call = cluster.GetNextCall(job);
  cluster.StoreResults(call, 0, 10000);
  cluster.Run();
  const Failure failure = cluster.GetState(call, 0).failure.value();
  EXPECT_EQ(failure.code, FailureCode::kNoCapacity);
  EXPECT_THAT(failure.message,
              AllOf(HasSubstr("need 1690080 bytes"), ContainsRegex("only [0-9]{6} bytes free")));
  cluster.Decide(call, {});
  cluster.CommitStep(job, {0, 1, 2, 3}, true, 200);
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 2), FetchStatus::kOk);
}

TEST(BackupTest, ClusterWithFullDisksStartsServesAndRecoversAfterARelease) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0, 1, 2, 3}, false, 3000);
  cluster.Run(std::chrono::seconds(3));
  for (auto& machine : cluster.machines) machine.disk.SetCapacity(machine.disk.GetUsedBytes());
  for (int restart = 0; restart < 50; ++restart) {
    cluster.RestartAll();
    for (auto& machine : cluster.machines) machine.store->SaveCheckpoint({kTestCluster});
    cluster.Run();
  }
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 2), FetchStatus::kOk);
  EXPECT_EQ(cluster.Release(0, step), "");
  cluster.Run();
  cluster.CommitStep(job, {0, 1, 2, 3}, true, 1000);
}

TEST(BackupTest, SlowDiskDelaysOneStepAndIsNamedUntilItRecovers) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(10));
  const CallId call = cluster.GetNextCall(job);
  for (const MachineId rank : {0, 1}) cluster.StoreResults(call, rank, 50);
  cluster.Run(milliseconds(300));
  for (const MachineId rank : {0, 1}) ASSERT_TRUE(cluster.GetState(call, rank).is_confirmed);
  cluster.Decide(call, {0, 1});
  const StepId step = cluster.CommitStep(job, {0, 1});
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(1));
  EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 0U);
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 1), FetchStatus::kOk);

  cluster.machines[1].disk.SetSyncDelay({});
  cluster.Run(std::chrono::seconds(30));
  EXPECT_TRUE(cluster.machines[0].store->GetSlowDisks().IsEmpty());
  cluster.BeginResults(cluster.GetNextCall(job), 0, 1);
  EXPECT_THAT(cluster.machines[0].store->GetBackupHolders(cluster.GetNextCall(job)),
              ElementsAre(1));
}

// Makes the disk of machine 1 lose against a replacement, and lets the sources forget that.
JobId DetectSlowDisk(TestStoreCluster& cluster) {
  const JobId job = cluster.CreateJob();
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(1));
  const CallId call = cluster.GetNextCall(job);
  cluster.StoreResults(call, 0, 50);
  cluster.Run(milliseconds(300));
  cluster.Decide(call, {0});
  cluster.Run(std::chrono::seconds(10));
  return job;
}

TEST(BackupTest, KnownSlowDiskDelaysNoRankAndStaysNamed) {
  TestStoreCluster cluster;
  const JobId job = DetectSlowDisk(cluster);
  for (int index = 0; index < 30; ++index) {
    cluster.CommitStep(job, {0, 1, 2, 3});
    cluster.Run(std::chrono::seconds(7));
    ASSERT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(1));
  }
  EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 0U);
}

TEST(BackupTest, KnownSlowDiskTakesACopyWhenTheOthersAreFull) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(DetectSlowDisk(cluster));
  for (const MachineId id : {2, 3}) cluster.machines[id].disk.SetCapacity(0);
  cluster.StoreResults(call, 0, 5000);
  cluster.Run(std::chrono::seconds(3));
  ASSERT_TRUE(cluster.GetState(call, 0).is_confirmed);
  const StepId step = cluster.Decide(call, {0});
  cluster.Wipe(0);
  cluster.BeginEpoch();
  cluster.Run(std::chrono::seconds(3));
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kOk);
}

TEST(BackupTest, RepairAvoidsAKnownSlowDisk) {
  TestStoreCluster cluster;
  DetectSlowDisk(cluster);
  cluster.Kill(0);
  cluster.BeginEpoch();
  cluster.Run(milliseconds(100));
  EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 0U);
  cluster.Run(std::chrono::seconds(5));
  EXPECT_THAT(ListDurableCopies(cluster.machines[1].disk), IsEmpty());
}

TEST(BackupTest, WaitThatIsShortBesideTheDiskTimeOfACopyGetsNoFurtherCopy) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.BeginResults(call, 0, 50);
  cluster.machines[0].disk.SetSyncDelay(std::chrono::seconds(2));
  cluster.machines[0].store->SaveCheckpoint({kTestCluster, 1, 2, 3, 4});
  cluster.Run(std::chrono::seconds(5));
  cluster.machines[0].disk.SetSyncDelay({});
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(1));
  cluster.AppendRows(call, 0, 0, 50);
  cluster.Run(milliseconds(999));
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(1));
}

TEST(BackupTest, SlowDiskOfTheOnlyOtherHostIsAwaitedAndNamed) {
  ClusterConfig config = MakeTestConfig();
  config.host_indexes = {0, 1, 0, 0};
  TestStoreCluster cluster(config);
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(1));
  cluster.StoreResults(call, 0, 50);
  cluster.Run(milliseconds(999));
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(1));
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(1));
  cluster.Run(milliseconds(1));
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(BackupTest, EquallySlowDisksGetNoFurtherCopies) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  for (auto& machine : cluster.machines) machine.disk.SetSyncDelay(std::chrono::seconds(3));
  cluster.machines[1].disk.SetSyncDelay(std::chrono::seconds(5));
  cluster.StoreResults(call, 0, 50);
  cluster.backup_bytes = 0;
  cluster.Run(std::chrono::seconds(5));
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
  EXPECT_THAT(cluster.machines[0].store->GetSlowDisks().ToVector(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(cluster.backup_bytes, 0U);
}

TEST(BackupTest, SlowHolderIsNotReplacedByAnEquallySlowOne) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  for (const MachineId id : {1, 2, 3}) {
    cluster.machines[id].disk.SetSyncDelay(std::chrono::seconds(10));
  }
  cluster.StoreResults(call, 0, 50);
  cluster.Run(std::chrono::seconds(9));
  EXPECT_THAT(cluster.GetState(call, 0).awaited_holders.ToVector(), ElementsAre(1));
  cluster.Run(std::chrono::seconds(1));
  EXPECT_TRUE(cluster.GetState(call, 0).is_confirmed);
}

TEST(BackupTest, SmallResultsOfManyMachinesOnOneHostShareFewHolders) {
  TestStoreCluster cluster(MakeTestConfig("8x8x4"));
  const std::vector<MachineId> ranks = MachineSet::MakeFull(256).ToVector();
  const StepId step = cluster.CommitStep(cluster.CreateJob(), ranks, true, 1);
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  std::vector<MachineId> holders = ranks;
  std::erase_if(holders,
                [&](MachineId id) { return ListDurableCopies(cluster.machines[id].disk).empty(); });
  ASSERT_LT(holders.size(), 40U);
  cluster.Wipe(holders.back());
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.GetFetchStatus(1, step, holders.back()), FetchStatus::kOk);
}

TEST(BackupTest, CheckpointIsDurableSoonAfterItIsSaved) {
  TestStoreCluster cluster;
  cluster.machines[1].store->SaveCheckpoint({kTestCluster, 1, 2, 3, 4});
  cluster.Run(milliseconds(60));
  cluster.Kill(1);
  cluster.machines[1].disk.LoseAllUnsyncedData();
  cluster.Start(1);
  EXPECT_EQ(cluster.machines[1].store->LoadCheckpoint().log_hash, 4U);
}

TEST(BackupTest, DirectoryOfAnotherMachineOrClusterIsRefusedAndLeftUnchanged) {
  TestStoreCluster cluster;
  cluster.CommitStep(cluster.CreateJob(), {0, 1});
  cluster.Run();
  cluster.Kill(0);
  cluster.Kill(2);
  cluster.machines[2].disk = cluster.machines[0].disk;
  EXPECT_THAT([&] { cluster.Start(2); },
              ThrowsMessage<IoError>(HasSubstr("belongs to machine 0, not to machine 2")));

  const std::uint64_t sync_count = cluster.machines[0].disk.GetSyncCount();
  cluster.Start(0);
  ResultStore& store = *cluster.machines[0].store;
  store.SaveCheckpoint({kTestCluster + 1});
  cluster.Run(std::chrono::seconds(10));
  EXPECT_THAT([&] { store.BeginEpoch(kTestCluster + 1, 1, 0, MachineSet::MakeFull(4)); },
              ThrowsMessage<IoError>(HasSubstr("belongs to cluster 00000000000000c1")));
  EXPECT_EQ(cluster.machines[0].disk.GetSyncCount(), sync_count);
  EXPECT_EQ(cluster.machines[0].disk.GetUsedBytes(), cluster.machines[2].disk.GetUsedBytes());
}

TEST(BackupTest, RejectsMalformedMessages) {
  TestStoreCluster cluster;
  const BackupId id{cluster.GetNextCall(cluster.CreateJob())};
  const Bytes long_row(2 * kTestHiddenSize + 1);
  for (const Bytes& message : {Bytes(), Bytes{9}, Encode(BackupRow::kType, id),
                               Encode(BackupRow::kType, BackupRow{id, 1, {.bytes = long_row}}),
                               Encode(BackupRow::kType, BackupRow{id, 1, {kMaxBatchTokenCount}}),
                               Encode(BackupInquiry::kType, BackupInquiry{id, UINT32_MAX}),
                               Encode(ReceiptNotice::kType, MessageHeader(), ReceiptNotice{{4}})}) {
    EXPECT_THROW(cluster.machines[0].store->HandleMessage(1, message), CorruptData);
  }
}

TEST(BackupTest, MemberWithoutAPathToEtcdIdentifiesItsCopyThroughTheRoot) {
  TestStoreCluster cluster;
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 3, 5);
  cluster.Run();
  cluster.Kill(3);
  const StepId step = cluster.Decide(call, {3});
  const StepId failed_step = cluster.Decide({call.job, 1}, {});
  cluster.Wipe(2);
  cluster.machines[3].has_path_to_etcd = false;
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 0, 1}));
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 3), FetchStatus::kOk);
  cluster.machines[3].store->HandleFetch(1, {1, failed_step, 3});
  cluster.Run();
  EXPECT_EQ(cluster.TakeFetched(3).value().reply.status, FetchStatus::kStepFailed);
}

}  // namespace
}  // namespace hulmesh
