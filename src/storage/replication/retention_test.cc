// Expiry, release and listing of results.
#include <gmock/gmock.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

void CommitSteps(TestStoreCluster& cluster, JobId job, int step_count, MachineId rank = 0) {
  for (int index = 0; index < step_count; ++index) cluster.CommitStep(job, {rank});
  cluster.Run();
}

TEST(RetentionTest, ReceivedResultExpiresAfterNewerCommittedStepsAndStaysExpired) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  CommitSteps(cluster, job, 3);
  for (int index = 0; index < 10; ++index) cluster.Decide(cluster.GetNextCall(job), {});
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kOk);
  CommitSteps(cluster, job, 1);
  EXPECT_EQ(cluster.GetFetchStatus(1, 0, 0), FetchStatus::kExpired);
  cluster.Wipe(0);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(0, 0, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(0, 1, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RetentionTest, LiveJobKeepsItsPassWhateverOtherJobsCommit) {
  ClusterConfig config = MakeTestConfig();
  config.retained_step_count.reset();
  config.layer_count = 20;
  TestStoreCluster cluster(config);
  const JobId job = cluster.CreateJob();
  CommitSteps(cluster, job, 23);  // One more than an iteration has.
  CommitSteps(cluster, cluster.CreateJob(), 50);
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(2, 1, 0), FetchStatus::kOk);
  cluster.Append(JobEnded{job});
  EXPECT_EQ(cluster.GetFetchStatus(2, 22, 0), FetchStatus::kExpired);
}

TEST(RetentionTest, UnclaimedResultExpiresByServingTimeAlone) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0, 3}, false);
  CommitSteps(cluster, job, 10);
  cluster.Run(std::chrono::hours(100));
  cluster.RestartAll();
  cluster.Append(ServingTimeAdvanced{});
  for (int minute = 0; minute < 60; ++minute) cluster.Append(ServingTimeAdvanced{60000});
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 3), FetchStatus::kOk);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 0, 2}));
  cluster.Append(ServingTimeAdvanced{120000});
  cluster.Run();
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 3), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RetentionTest, UnclaimedResultStaysWithNeverUntilItsLateReceipt) {
  ClusterConfig config = MakeTestConfig();
  config.unclaimed_retention.reset();
  TestStoreCluster cluster(config);
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0}, false);
  CommitSteps(cluster, job, 10);
  for (int index = 0; index < 3; ++index) cluster.Append(ServingTimeAdvanced{1ULL << 50U});
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 0), FetchStatus::kOk);
  cluster.machines[0].store->MarkReceived(step);
  cluster.Run();
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 0), FetchStatus::kExpired);
}

TEST(RetentionTest, ReleaseReachesAMachineThatWasAbsent) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, false);
  cluster.Run();
  cluster.Kill(1);
  cluster.BeginEpoch();
  EXPECT_THAT(cluster.Release(3, step + 1), HasSubstr("step=1 is not decided"));
  EXPECT_EQ(cluster.Release(3, step), "");
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RetentionTest, ReleasesAnOldStepAfterMoreDisjointReleasesThanTheLogKeeps) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId old_step = cluster.CommitStep(job, {0}, false);
  for (int index = 0; index < 1100; ++index) {
    cluster.Decide(cluster.GetNextCall(job), {});
    cluster.Release(0, cluster.Decide(cluster.GetNextCall(job), {}));
  }
  cluster.Release(0, old_step);
  EXPECT_EQ(cluster.GetFetchStatus(1, old_step, 0), FetchStatus::kExpired);
}

TEST(RetentionTest, ListsStepsInPagesWithTheirUnclaimedRanks) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int index = 0; index < 300; ++index) cluster.CommitStep(job, {0, 3}, false);
  cluster.machines[0].store->MarkReceived(299);
  cluster.machines[1].store->HandleList(1, {1, 0});
  const auto first_page = cluster.TakeReply<ListResultsReply>(1).steps;
  cluster.machines[1].store->HandleList(1, {1, first_page.back().step + 1});
  const auto second_page = cluster.TakeReply<ListResultsReply>(1).steps;
  ASSERT_THAT(second_page, SizeIs(300 - first_page.size()));
  EXPECT_THAT(second_page.back().ranks.ToVector(), ElementsAre(0, 3));
  EXPECT_THAT(second_page.back().unclaimed_ranks.ToVector(), ElementsAre(3));
  EXPECT_EQ(second_page.back().token_count, 12U);
}

TEST(RetentionTest, ReleasedSpaceReturnsToTheDisk) {
  TestStoreCluster cluster;
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {0}, true, 30000);
  EXPECT_GT(cluster.machines[1].disk.GetUsedBytes(), 5000000U);
  cluster.Release(0, step);
  cluster.Run(seconds(2));
  EXPECT_LT(cluster.machines[1].disk.GetUsedBytes(), 200000U);
}

TEST(RetentionTest, ScatteredUnclaimedResultsAreCopiedForwardAndPinNoSegments) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  std::size_t peak_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    const bool is_received = index % 20 != 0;
    cluster.CommitStep(job, {0}, is_received, is_received ? 300 : 10);
    cluster.Run(std::chrono::milliseconds(100));
    peak_bytes = std::max(peak_bytes, cluster.machines[1].disk.GetUsedBytes());
  }
  EXPECT_LT(peak_bytes, 10000000U);  // 50 MB were written.
  cluster.Run(seconds(5));
  EXPECT_LT(cluster.machines[1].disk.GetUsedBytes(), 700000U);
  cluster.Wipe(0);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 0, 50}));
  for (StepId step = 0; step < 1000; step += 20) {
    EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kOk);
  }
  cluster.Run(seconds(5));
  for (const auto& machine : cluster.machines) EXPECT_EQ(machine.store->GetNextDeadline(), kNever);
}

// Returns a job whose only rank is 0.
JobId CreateJobOfOneRank(TestStoreCluster& cluster) {
  const JobId job = cluster.registry.jobs.GetNextJobId();
  const MachineRanges world(MachineSet::MakeFull(1));
  cluster.Append(JobCreated{job, job, world});
  cluster.Append(ClientAttached{job, {kTestClient}, 1, world, world});
  return job;
}

void AdvanceMinutes(TestStoreCluster& cluster, int minute_count) {
  for (int minute = 0; minute < minute_count; ++minute) cluster.Append(ServingTimeAdvanced{60000});
}

class EvictedJobTest : public testing::Test {
 protected:
  // Step 0 is the job's only one, and is not among the cluster's recent steps.
  void SetUp() override {
    CommitSteps(cluster_, job_, 1);
    CommitSteps(cluster_, cluster_.CreateJob(), 5, 3);
    AdvanceMinutes(cluster_, 200);
    EvictRank();
  }
  void EvictRank() {
    cluster_.Kill(0);
    cluster_.BeginEpoch();
    cluster_.Run();
  }
  FetchStatus GetFetchStatus() { return cluster_.GetFetchStatus(2, 0, 0); }

  TestStoreCluster cluster_;
  const JobId job_ = CreateJobOfOneRank(cluster_);
  const MachineRanges world_{MachineSet::MakeFull(1)};
};

TEST_F(EvictedJobTest, KeepsItsResultsForTheUnclaimedRetention) {
  AdvanceMinutes(cluster_, 60);
  EXPECT_EQ(GetFetchStatus(), FetchStatus::kOk);
  AdvanceMinutes(cluster_, 1);
  EXPECT_EQ(GetFetchStatus(), FetchStatus::kExpired);
  EXPECT_EQ(cluster_.GetCounts(), ResultCounts());
}

TEST_F(EvictedJobTest, ReturnOfItsClientRestartsTheRetention) {
  AdvanceMinutes(cluster_, 50);
  cluster_.RestartAll();
  cluster_.Append(ClientAttached{job_, {kTestClient}, 2, world_, world_});
  EvictRank();
  AdvanceMinutes(cluster_, 60);
  EXPECT_EQ(GetFetchStatus(), FetchStatus::kOk);
}

TEST_F(EvictedJobTest, LosesItsResultsWhenItEnds) {
  cluster_.Append(JobEnded{job_});
  EXPECT_EQ(GetFetchStatus(), FetchStatus::kExpired);
}

TEST_F(EvictedJobTest, ResultWithoutItsOutcomeIsStillRetained) {
  for (const MachineId machine : {1, 2}) cluster_.Kill(machine);
  cluster_.Wipe(3);
  cluster_.Start(3);
  cluster_.BeginEpoch();
  cluster_.outcomes.clear();
  EXPECT_EQ(cluster_.Fetch(3, 0, 0).reply.status, FetchStatus::kUnreachable);
}

TEST(RetentionTest, LowerLimitAppliesWithoutACommit) {
  TestStoreCluster cluster;
  CommitSteps(cluster, cluster.CreateJob(), 3);
  cluster.Append(ResultRetentionUpdated{{1, 1}});
  EXPECT_EQ(cluster.GetFetchStatus(2, 1, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(2, 2, 0), FetchStatus::kOk);
}

TEST(RetentionTest, ReleasedStepsStayExpiredAfterManyDisjointReleases) {
  TestStoreCluster cluster;
  const StepId recent_step = cluster.CommitStep(cluster.CreateJob(), {0});
  const JobId job = cluster.CreateJob();
  const StepId kept_step = cluster.CommitStep(job, {0}, false);
  const StepId unclaimed_step = cluster.CommitStep(job, {0}, false);
  cluster.Release(0, recent_step);
  cluster.Release(0, unclaimed_step);
  CommitSteps(cluster, job, 3);
  for (int index = 0; index < 1100; ++index) {
    cluster.Decide(cluster.GetNextCall(job), {});
    cluster.Release(0, cluster.Decide(cluster.GetNextCall(job), {}));
  }
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(2, recent_step, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(2, unclaimed_step, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(2, kept_step, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts({0, 0, 1}));
}

TEST(RetentionTest, ReleaseReachesAMachineThatWasAbsentForManyDisjointReleases) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0}, false);
  CommitSteps(cluster, job, 3);
  cluster.Run();
  cluster.Kill(1);
  cluster.BeginEpoch();
  cluster.Release(0, step);
  for (int index = 0; index < 1100; ++index) {
    cluster.Decide(cluster.GetNextCall(job), {});
    cluster.Release(0, cluster.Decide(cluster.GetNextCall(job), {}));
  }
  EXPECT_EQ(cluster.GetFetchStatus(0, step, 0), FetchStatus::kExpired);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(1, step, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
}

TEST(RetentionTest, ReceivedResultStaysExpiredAfterManyUnclaimedSteps) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int index = 0; index < 2200; ++index) cluster.CommitStep(job, {0}, index % 2 == 0);
  cluster.Run();
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kExpired);
  EXPECT_EQ(cluster.GetFetchStatus(2, 1, 0), FetchStatus::kOk);

  MemoryDisk& disk = cluster.machines[0].disk;
  for (const FileDescription& file : disk.ListFiles()) disk.SetFile(file.name, Bytes(file.size));
  cluster.Wipe(1);
  cluster.Start(1);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(2, 1, 0), FetchStatus::kLost);
}

TEST(RetentionTest, ExpiredResultStaysExpiredWhileAllDisksAreReplaced) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  CommitSteps(cluster, job, 1);
  CommitSteps(cluster, job, 5, 1);
  for (const MachineId machine : {3, 2, 1, 0}) {
    cluster.Wipe(machine);
    cluster.Start(machine);
    cluster.BeginEpoch();
    cluster.Run();
  }
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kExpired);
}

TEST(RetentionTest, LostResultIsNotCalledExpiredAfterManyDisjointReleases) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  const StepId step = cluster.CommitStep(job, {0}, false);
  CommitSteps(cluster, job, 3, 2);
  for (int index = 0; index < 1100; ++index) {
    cluster.Decide(cluster.GetNextCall(job), {});
    cluster.Release(0, cluster.Decide(cluster.GetNextCall(job), {}));
  }
  for (const MachineId machine : {0, 1}) cluster.Wipe(machine);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetFetchStatus(2, step, 0), FetchStatus::kLost);
}

TEST(RetentionTest, ReceivedResultIsNotCalledUnreachableAfterManyUnclaimedSteps) {
  TestStoreCluster cluster;
  const JobId job = cluster.CreateJob();
  for (int index = 0; index < 3000; ++index) cluster.CommitStep(job, {0}, index % 2 == 0);
  cluster.Run();
  cluster.Kill(3);
  cluster.BeginEpoch();
  EXPECT_EQ(cluster.GetFetchStatus(2, 0, 0), FetchStatus::kExpired);
}

}  // namespace
}  // namespace hulmesh
