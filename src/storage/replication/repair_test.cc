// Repair, counts and the statuses of a fetch.
#include <gmock/gmock.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(RepairTest, ResultsSurviveSuccessiveDiskLosses) {
  TestStoreCluster cluster(MakeTestConfig("2x2x2"));
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0, 1, 5}, true, 4000);
  for (MachineId id = 0; id < 6; ++id) {
    cluster.Wipe(id);
    cluster.BeginEpoch();
    EXPECT_FALSE(cluster.GetCounts());
    cluster.Run();
    EXPECT_EQ(cluster.GetCounts().value().under_replicated_count, 0U);
  }
  for (const MachineId rank : {0, 1, 5}) {
    EXPECT_EQ(cluster.GetFetchStatus(7, step, rank), FetchStatus::kOk);
  }
}

TEST(RepairTest, ResultCountsAsUnderReplicatedUntilItsNewCopyIsSynced) {
  TestStoreCluster cluster;
  cluster.CommitStep(cluster.CreateJob(), {0});
  cluster.Run();
  cluster.Kill(1);
  cluster.machines[2].disk.SetSyncDelay(std::chrono::milliseconds(400));
  cluster.BeginEpoch();
  cluster.Run(std::chrono::milliseconds(399));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({1, 0, 0, 1}));
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RepairTest, CopiesOnOneHostAreUnderReplicatedUntilAnotherHostReturns) {
  ClusterConfig config = MakeTestConfig();
  config.host_indexes = {0, 0, 1, 1};
  TestStoreCluster cluster(config);
  for (const MachineId id : {2, 3}) cluster.Kill(id);
  cluster.BeginEpoch();
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0, 1});
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({2, 0, 0}));
  cluster.Start(3);
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  for (const MachineId id : {0, 1}) cluster.Kill(id);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(3, step, 0), FetchStatus::kOk);
}

TEST(RepairTest, CopiesAreInDifferentRacksAndThenOnDifferentHostsOfTheLastRack) {
  ClusterConfig config = MakeTestConfig("2x2x2");
  config.host_indexes = {0, 0, 1, 1, 2, 2, 3, 3};
  config.rack_indexes = {0, 0, 0, 0, 1, 1, 1, 1};
  TestStoreCluster cluster(config);
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0, 1, 2, 3});
  cluster.Run();
  for (const MachineId id : {0, 1, 2, 3}) cluster.Wipe(id);
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({4, 0, 0}));
  for (const MachineId id : {4, 5}) cluster.Wipe(id);
  cluster.BeginEpoch();
  for (const MachineId rank : {0, 1, 2, 3}) {
    EXPECT_EQ(cluster.GetFetchStatus(7, step, rank), FetchStatus::kOk);
  }
}

TEST(RepairTest, WaitsForSpaceWhenAllOtherDisksAreFull) {
  TestStoreCluster cluster;
  cluster.CommitStep(cluster.CreateJob(), {0}, true, 3000);
  cluster.Kill(1);
  for (const MachineId id : {2, 3}) cluster.machines[id].disk.SetCapacity(100000);
  cluster.BeginEpoch();
  cluster.Run(std::chrono::seconds(5));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({1, 0, 0, 1}));
  cluster.machines[3].disk.SetCapacity(10000000);
  cluster.Run(std::chrono::seconds(2));
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RepairTest, FetchTellsUnreachableFromLost) {
  TestStoreCluster cluster(MakeTestConfig("2x2x2"));
  cluster.Kill(7);
  cluster.BeginEpoch();
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0, 4});
  cluster.Run();
  for (const MachineId id : {0, 1}) cluster.Wipe(id);
  cluster.BeginEpoch();
  const FetchReply reply = cluster.Fetch(2, step, 0).reply;
  EXPECT_EQ(reply.status, FetchStatus::kUnreachable);
  EXPECT_THAT(reply.absent_machines.ToVector(), ElementsAre(0, 1));
  for (const MachineId id : {0, 1}) cluster.Start(id);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kLost);
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 1, 0}));
}

TEST(RepairTest, CountsTheResultsThatAPowerLossTookFromUnsyncedDisks) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (auto& machine : cluster.machines) machine.disk.SetSyncsDurable(false);
  for (int step = 0; step < 5; ++step) cluster.CommitStep(job, {0, 1, 2, 3});
  for (auto& machine : cluster.machines) machine.disk.LoseAllUnsyncedData();
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 12, 0}));
  EXPECT_EQ(cluster.Release(1, 0, 5), "");
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RepairTest, SyncedResultsSurviveRepeatedPowerLossesOfAllMachines) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int round = 0; round < 100; ++round) {
    const StepId step = cluster.CommitStep(job, {0, 1, 2, 3}, true, cluster.random() % 300);
    for (auto& machine : cluster.machines) machine.disk.SetSyncDelay(std::chrono::seconds(9));
    cluster.StoreResults({job, 1000}, round % 4, 100);
    cluster.Run(std::chrono::milliseconds(cluster.random() % 100));
    for (auto& machine : cluster.machines) {
      machine.disk.LoseUnsyncedData(cluster.random);
      machine.disk.SetSyncDelay({});
    }
    cluster.RestartAll();
    for (MachineId rank = 0; rank < 4; ++rank) {
      ASSERT_EQ(cluster.GetFetchStatus(0, step - std::min(round, 2), rank), FetchStatus::kOk);
    }
    ASSERT_EQ(cluster.GetCounts().value().lost_count, 0U);
  }
}

TEST(RepairTest, FetchUsesTheOtherCopyAndTheCorruptOneIsReplaced) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 3000);
  cluster.Run();
  for (int flip = 0; flip < 5; ++flip) cluster.machines[0].disk.CorruptFiles(1, cluster.random);
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 0), FetchStatus::kOk);
  EXPECT_THAT(cluster.machines[0].warnings, HasSubstr("step 0 and rank 0 is corrupt"));
  cluster.Run();
  cluster.Wipe(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kOk);
}

TEST(RepairTest, FetchDescribesStepsWithoutResults) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId committed_step = cluster.CommitStep(job, {0});
  const StepId failed_step = cluster.Decide(cluster.GetNextCall(job), {});
  EXPECT_EQ(cluster.GetFetchStatus(1, committed_step, 2), FetchStatus::kRankMissing);
  EXPECT_EQ(cluster.GetFetchStatus(1, committed_step, 999), FetchStatus::kRankMissing);
  EXPECT_EQ(cluster.GetFetchStatus(1, failed_step, 0), FetchStatus::kStepFailed);
  EXPECT_EQ(cluster.GetFetchStatus(1, failed_step + 1, 0), FetchStatus::kUndecided);
}

TEST(RepairTest, MachineThatLagsBehindTheLogDoesNotCallAStepUndecided) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  cluster.machines[3].is_lagging = true;
  const StepId step = cluster.CommitStep(job, {0});
  cluster.machines[3].store->HandleFetch(1, {1, step, 0});
  EXPECT_FALSE(cluster.TakeFetched(3));
  cluster.machines[3].is_lagging = false;
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.TakeFetched(3).value().reply.status, FetchStatus::kOk);
}

TEST(RepairTest, RecoveryOfTheLogCountsLostResultsButNotThoseThatSkippedStepsHaveDisplaced) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int step = 0; step < 3; ++step) cluster.CommitStep(job, {0, 2});
  ResultRetention recovered_retention = cluster.registry.results;
  recovered_retention.skipped_steps.InsertRange({3, 100});
  cluster.Run();
  cluster.Kill(2);  // So the receipts of rank 2 lack the skipped steps.
  cluster.BeginEpoch();
  for (int step = 3; step < 5; ++step) cluster.CommitStep(job, {0});
  cluster.Start(2);
  cluster.BeginEpoch();
  cluster.Run();
  cluster.Append(JobEnded{job});  // As in each recovery.
  cluster.registry.results = recovered_retention;
  cluster.registry.decided_step_count = 100;
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.GetFetchStatus(0, 1, 2), FetchStatus::kExpired);
  for (const MachineId id : {0, 1}) cluster.Wipe(id);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(0, 2, 0), FetchStatus::kLost);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 1, 0}));
}

// Restarts all machines after a recovery that has missed step 0, and returns its outcome.
Outcome RecoverWithoutOutcome(TestStoreCluster& cluster) {
  const CallId call = cluster.GetNextCall(cluster.CreateJob());
  cluster.StoreResults(call, 0, 5);
  cluster.Run();
  Outcome outcome{0, call, cluster.registry.epoch};
  outcome.ranks = MachineRanges(MachineSet({{0}}));
  for (MachineId id = 0; id < cluster.machines.size(); ++id) cluster.Kill(id);
  cluster.registry.jobs.EndAllJobs(100);
  cluster.registry.results.SkipSteps({0, 100}, cluster.config.GetMachineCount());
  cluster.registry.decided_step_count = 100;
  cluster.RestartAll();
  return outcome;
}

TEST(RepairTest, SealedCopyOutlastsARecoveryUntilItsOutcomeIsImported) {
  TestStoreCluster cluster;
  const Outcome outcome = RecoverWithoutOutcome(cluster);
  cluster.Run(std::chrono::minutes(1));
  cluster.RestartAll();
  cluster.outcomes.push_back(outcome);
  cluster.Run(std::chrono::seconds(10));
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kOk);
}

TEST(RepairTest, ResultOfAMissedStepIsLostNeitherBeforeNorRightAfterTheImport) {  // ST884
  TestStoreCluster cluster;
  const Outcome outcome = RecoverWithoutOutcome(cluster);
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kOutcomeMissed);
  cluster.outcomes.push_back(outcome);
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kOk);
}

TEST(RepairTest, HolderOfACopyThatAwaitsItsOutcomeIsASoleHolderUntilTheImport) {  // OP1041
  TestStoreCluster cluster;
  const Outcome outcome = RecoverWithoutOutcome(cluster);
  const auto list_sole_holders = [&] {
    cluster.Run(std::chrono::seconds(10));
    return cluster.machines[0].store->FindSoleHolders().value().ToVector();
  };
  EXPECT_THAT(list_sole_holders(), ElementsAre(0, 1));
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_THAT(list_sole_holders(), ElementsAre(0, 1));
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_THAT(list_sole_holders(), ElementsAre(0, 1));
  cluster.outcomes.push_back(outcome);
  EXPECT_THAT(list_sole_holders(), ElementsAre());
}

TEST(RepairTest, ReleaseOutlastsARecoveryThatLosesItsEntry) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0});
  cluster.Run();
  ResultRetention recovered_retention = cluster.registry.results;
  recovered_retention.skipped_steps.InsertRange({1, 2});
  cluster.Release(0, step);
  cluster.Run();
  cluster.registry.results = recovered_retention;
  cluster.registry.decided_step_count = 2;
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kExpired);
}

TEST(RepairTest, FailedStepsThatARecoveryHasSkippedDisplaceNoResult) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0});
  cluster.Run();
  ResultRetention recovered_retention = cluster.registry.results;
  recovered_retention.skipped_steps.InsertRange({1, 6});
  for (int index = 0; index < 4; ++index) cluster.Decide(cluster.GetNextCall(job), {});
  cluster.Kill(1);
  cluster.BeginEpoch();  // Machine 2 gets a copy and the receipts.
  cluster.Run();
  cluster.Start(1);
  cluster.BeginEpoch();  // It drops that copy.
  cluster.Run(std::chrono::seconds(5));
  cluster.registry.results = recovered_retention;
  cluster.registry.decided_step_count = 6;
  for (const MachineId id : {0, 1}) cluster.Wipe(id);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 1, 0}));
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kLost);
}

TEST(RepairTest, NextTrackerLearnsOfACorruptCopyThatWasDroppedJustBeforeItsPredecessorDied) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {2}, false, 3000);
  for (int index = 0; index < 5; ++index) cluster.CommitStep(job, {0});
  cluster.Run();
  TestStoreCluster::Machine& holder = cluster.machines[3];
  for (int flip = 0; flip < 5; ++flip) holder.disk.CorruptFiles(1, cluster.random);
  holder.store->HandleFetch(1, {1, step, 2});
  while (holder.warnings.empty()) ASSERT_TRUE(cluster.RunRound());
  cluster.Kill(2);
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts().value().lost_count, 1U);
  EXPECT_THAT(cluster.machines[0].store->FindSoleHolders().value().ToVector(), ElementsAre(2));
}

TEST(RepairTest, FetchNeedsNoEpochAfterTheCrashOfTheTracker) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0});
  cluster.is_etcd_reachable = false;
  cluster.Kill(0);
  for (const MachineId id : {1, 2, 3}) {
    cluster.machines[id].store->HandleFetch(1, {1, step, 0});
    cluster.Run(std::chrono::milliseconds(1100));
    EXPECT_EQ(cluster.TakeFetched(id).value().rows.size(), 5U);
  }
}

}  // namespace
}  // namespace hulmesh
