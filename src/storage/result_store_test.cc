#include "storage/result_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/file_block.h"
#include "storage/step_set.h"
#include "storage/test_store_cluster.h"

namespace hulmesh {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(ResultStoreTest, ConfirmsOnlyAfterHolderHasAllTokensInAnyOrder) {
  TestStoreCluster cluster;
  const CallId key{1, 0};
  cluster.GetStore(0).BeginResults(key, 3);
  for (const std::uint32_t token : {2, 0, 1}) cluster.AppendToken(0, key, token);
  EXPECT_FALSE(cluster.GetStore(0).GetConfirmedResult(key));
  std::reverse(cluster.messages.begin(), cluster.messages.end());
  cluster.DeliverMessages();
  const RankResult result = cluster.GetStore(0).GetConfirmedResult(key).value_or(RankResult());
  EXPECT_EQ(result.token_count, 3);
  EXPECT_EQ(result.refused_count, 1);
  EXPECT_EQ(result.backup_holders[0], 1);
  EXPECT_EQ(cluster.sent_message_count, 4);  // Three records and one confirmation.
}

TEST(ResultStoreTest, RankWithoutTokensNeedsNoWriteOrMessage) {
  TestStoreCluster cluster;
  cluster.GetStore(0).BeginResults({1, 0}, 0);
  EXPECT_EQ(cluster.GetStore(0).GetConfirmedResult({1, 0}), RankResult{.rank = 0});
  EXPECT_EQ(cluster.sent_message_count, 0);
  EXPECT_EQ(cluster.disks[0].GetUsedBytes(), 0);
}

TEST(ResultStoreTest, NewEpochVoidsConfirmationAndResendsOnlyMissingTokens) {
  TestStoreCluster cluster;
  const CallId key{1, 0};
  cluster.GetStore(0).BeginResults(key, 10);
  for (std::uint32_t token = 0; token < 10; ++token) cluster.AppendToken(0, key, token);
  cluster.messages.resize(8);
  cluster.DeliverMessages();
  cluster.sent_message_count = 0;
  cluster.BeginEpoch();
  cluster.DeliverMessages();
  EXPECT_EQ(cluster.sent_message_count,
            5);  // Inventory request and reply, 2 records, confirmation.
  EXPECT_TRUE(cluster.GetStore(0).GetConfirmedResult(key));
  cluster.BeginEpoch();
  EXPECT_FALSE(cluster.GetStore(0).GetConfirmedResult(key));
}

TEST(ResultStoreTest, RepairLetsResultsSurviveSuccessiveDiskLosses) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 2000);  // Several transfer windows.
  for (const MachineId machine : {0, 1, 3}) {
    cluster.Kill(machine);
    cluster.BeginEpoch();
    cluster.DeliverMessages();
    EXPECT_EQ(cluster.Fetch(2, step, 0), FetchStatus::kOk) << "after machine " << machine;
  }
}

TEST(ResultStoreTest, ReportsLossOfAllCopies) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 5);
  cluster.Kill(0);
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(2, step, 0), FetchStatus::kLost);
}

TEST(ResultStoreTest, FetchUsesOtherCopyAndRepairsCorruptOne) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 50);
  cluster.disks[0].WriteFile("segment-0", 5000, Bytes(8, 0xAB));
  EXPECT_EQ(cluster.Fetch(2, step, 0), FetchStatus::kOk);
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(2, step, 0), FetchStatus::kOk);
}

TEST(ResultStoreTest, CommitsRecoveredCopyWhenOutcomeIsPassedAgain) {
  TestStoreCluster cluster;
  const Outcome outcome = cluster.PrepareStep(0, 5);
  cluster.Kill(0);
  cluster.Kill(1);
  cluster.RecordOutcome(outcome);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, outcome.step, 0), FetchStatus::kOk);
}

// Commits a step of rank 0 whose outcome neither holder sees, and 200 further steps.
StepId CommitStepWithoutHolders(TestStoreCluster& cluster) {
  const Outcome outcome = cluster.PrepareStep(0, 5);
  cluster.Kill(0);
  cluster.Kill(1);
  cluster.RecordOutcome(outcome);
  cluster.BeginEpoch();
  for (int count = 0; count < 200; ++count) cluster.CommitStep(2, 1);
  return outcome.step;
}

TEST(ResultStoreTest, IdentifiesAndRepairsCopyWhoseOutcomeHasLeftHistory) {
  TestStoreCluster cluster;
  const StepId step = CommitStepWithoutHolders(cluster);
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kLost);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kOk);
  EXPECT_FALSE(cluster.archive.contains("missed/1/00000000000000000000"));
  EXPECT_TRUE(cluster.archive.contains("missed/0/00000000000000000000"));
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kOk);
}

TEST(ResultStoreTest, KeepsUnidentifiedCopyAndDelaysFetchWhileArchiveIsUnreachable) {
  TestStoreCluster cluster;
  const StepId step = CommitStepWithoutHolders(cluster);
  cluster.is_archive_reachable = false;
  cluster.Start(1);
  cluster.BeginEpoch();
  cluster.GetStore(3).HandleFetch(1, {.step = step, .rank = 0});
  for (int minute = 0; minute < 3; ++minute) {
    cluster.PollStores(std::chrono::minutes(1));
    cluster.DeliverMessages();
  }
  EXPECT_FALSE(cluster.HasReply());
  EXPECT_EQ(cluster.GetStore(1).GetUnderReplicatedCount(), 1);
  cluster.is_archive_reachable = true;
  EXPECT_EQ(cluster.AwaitFetch(step), FetchStatus::kOk);
}

TEST(ResultStoreTest, NeverServesCopyWhoseDigestDiffersFromOutcome) {
  TestStoreCluster cluster;
  Outcome outcome = cluster.PrepareStep(0, 5);
  ++outcome.results[0].digest;
  cluster.RecordOutcome(outcome);
  EXPECT_EQ(cluster.Fetch(0, outcome.step, 0), FetchStatus::kLost);
}

TEST(ResultStoreTest, SyncedResultsSurvivePowerLossOnAllHolders) {
  TestStoreCluster cluster(/*fsync=*/true);
  const StepId step = cluster.CommitStep(0, 50);
  std::mt19937_64 random(1);
  for (const MachineId machine : {0, 1}) {
    cluster.Kill(machine);
    cluster.disks[machine].LoseUnsyncedData(random);
    cluster.Start(machine);
  }
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(2, step, 0), FetchStatus::kOk);
}

TEST(ResultStoreTest, ExpiresReceivedResultsAndReusesTheirFiles) {
  TestStoreCluster cluster;
  const std::size_t initial_file_count = cluster.disks[0].ListFiles().size();
  StepId step = 0;
  for (int count = 0; count < 50; ++count) {
    step = cluster.CommitStep(0, 3);
    cluster.GetStore(0).MarkReceived(step);
  }
  EXPECT_EQ(cluster.Fetch(2, step - 2, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.Fetch(2, step - 1, 0), FetchStatus::kOk);
  for (const MachineId machine : {0, 1}) {
    MemoryDisk& disk = cluster.disks[machine];
    const std::vector<std::string> names = disk.ListFiles();
    EXPECT_LE(names.size(), initial_file_count + 2);  // Only the ledger's files are new.
    std::array<std::uint8_t, 1> byte{};
    const auto is_used = [&](const std::string& name) { return disk.ReadFile(name, 0, byte) > 0; };
    EXPECT_LE(std::ranges::count_if(names, is_used), 5);  // 3 segments and 2 ledger files.
  }
}

TEST(ResultStoreTest, RetainsUnreceivedResultsBeyondHistoryUntilReleased) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 3);
  for (int count = 0; count < 200; ++count) {
    cluster.GetStore(2).MarkReceived(cluster.CommitStep(2, 1));
  }
  cluster.Kill(0);
  cluster.Kill(1);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster.Release(3, step), "");
  cluster.Start(0);  // Its disk still has the copy.
  cluster.BeginEpoch();
  cluster.DeliverMessages();
  for (const MachineId machine : {0, 1, 2, 3}) {
    EXPECT_EQ(cluster.Fetch(machine, step, 0), FetchStatus::kExpired);
  }
}

TEST(ResultStoreTest, ReleasesOldStepAfterMoreDisjointReleasesThanLedgerKeeps) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 3);
  for (std::size_t count = 0; count < StepSet::kMaxRangeCount; ++count) {
    cluster.CommitStep(2, 0);
    ASSERT_EQ(cluster.Release(2, cluster.CommitStep(2, 0)), "");
  }
  EXPECT_EQ(cluster.Release(3, step), "");
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kExpired);
}

TEST(ResultStoreTest, DropsSurplusCopyOnlyAfterHoldersHaveTheirs) {
  TestStoreCluster cluster;
  cluster.Kill(1);
  cluster.BeginEpoch();
  const StepId step = cluster.CommitStep(0, 3);  // Held by machines 0 and 3.
  cluster.Start(1);
  cluster.BeginEpoch();
  cluster.PollStores();
  EXPECT_EQ(cluster.GetStore(3).GetUnderReplicatedCount(), 1);
  cluster.DeliverMessages();
  EXPECT_EQ(cluster.GetStore(3).GetUnderReplicatedCount(), 0);
  cluster.Kill(0);
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kLost);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.Fetch(3, step, 0), FetchStatus::kOk);
}

TEST(ResultStoreTest, DescribesStepsWithoutResults) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 0);
  cluster.RecordOutcome({.step = step + 1, .key = {2, 0}, .failure_reason = "timeout"});
  EXPECT_EQ(cluster.Fetch(1, step, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster.Fetch(1, step, 2), FetchStatus::kRankMissing);
  EXPECT_EQ(cluster.Fetch(1, step, 999), FetchStatus::kRankMissing);
  EXPECT_EQ(cluster.Fetch(1, step + 1, 0), FetchStatus::kStepFailed);
  EXPECT_EQ(cluster.Fetch(1, step + 2, 0), FetchStatus::kUndecided);
  EXPECT_THAT(cluster.Release(1, step + 2), HasSubstr("no outcome yet"));
}

TEST(ResultStoreTest, DescribesStepsWithoutResultsBeyondHistory) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(0, 0);
  cluster.RecordOutcome({.step = step + 1, .key = {2, 0}, .failure_reason = "timeout"});
  cluster.Kill(0);
  cluster.BeginEpoch();
  for (int count = 0; count < 200; ++count) cluster.CommitStep(2, 1);
  EXPECT_EQ(cluster.Fetch(1, step, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.Fetch(1, step, 2), FetchStatus::kRankMissing);
  EXPECT_EQ(cluster.Fetch(1, step + 1, 0), FetchStatus::kStepFailed);
  EXPECT_EQ(cluster.Fetch(1, step + 1, 2), FetchStatus::kStepFailed);
  EXPECT_EQ(cluster.Fetch(1, step + 2, 0), FetchStatus::kRankMissing);
}

TEST(ResultStoreTest, FullDiskThrowsInsteadOfConfirming) {
  TestStoreCluster cluster;
  cluster.disks[1].SetCapacity(100);
  EXPECT_THROW(static_cast<void>(cluster.PrepareStep(0, 3)), IoError);
  EXPECT_FALSE(cluster.GetStore(0).GetConfirmedResult({1, 0}));
}

TEST(ResultStoreTest, TornCheckpointLeavesPreviousOne) {
  TestStoreCluster cluster;
  cluster.GetStore(0).SaveCheckpoint({.epoch = 4});
  cluster.GetStore(0).SaveCheckpoint({.epoch = 5});
  cluster.Start(0);
  EXPECT_EQ(cluster.GetStore(0).LoadCheckpoint().epoch, 5);
  cluster.disks[0].WriteFile("checkpoint-0", 20, Bytes(4, 0xFF));
  cluster.Start(0);
  EXPECT_EQ(cluster.GetStore(0).LoadCheckpoint().epoch, 4);
}

TEST(ResultStoreTest, RefusesDiskOfAnotherFormatVersion) {
  TestStoreCluster cluster;
  cluster.disks[0].WriteFile("segment-0", 0, EncodeBlock(Bytes(10), kStorageFormatVersion + 1));
  EXPECT_THAT([&] { cluster.Start(0); }, ThrowsMessage<IoError>(HasSubstr("format version=2")));
}

TEST(ResultStoreTest, RejectsMalformedMessages) {
  TestStoreCluster cluster;
  EXPECT_THROW(cluster.GetStore(0).HandleMessage(1, Bytes{200}), CorruptData);
  EXPECT_THROW(cluster.GetStore(0).HandleMessage(1, Bytes{1, 2, 3}), CorruptData);
}

}  // namespace
}  // namespace hulmesh
