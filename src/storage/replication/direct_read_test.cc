#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/replication/direct_messages.h"
#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr MachineId kReader = 7;
constexpr std::uint32_t kLargeRowCount = 30'000;  // Four windows.

// The results of rank 0 are on the machines 0 and 1, and the machines 4 to 7 stay members.
class DirectReadTest : public testing::Test {
 protected:
  StepId CommitStep(std::uint32_t row_count = 5, bool is_received = false) {
    const StepId step = cluster_.CommitStep(job_, {0}, is_received, row_count);
    cluster_.Run();
    return step;
  }
  void CutOffHolders() {
    for (MachineId id = 0; id < 4; ++id) cluster_.machines[id].is_cut_off = true;
    cluster_.BeginEpoch();
  }
  void PreventRepairs() {
    for (MachineId id = 4; id < 8; ++id) cluster_.machines[id].disk.SetCapacity(0);
  }
  void Restart(MachineId id) {
    cluster_.Kill(id);
    cluster_.Start(id);
  }
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> GetUnderReplicatedAndLostCounts() const {
    const ResultCounts counts = cluster_.GetCounts().value();
    return {counts.under_replicated_count, counts.lost_count};
  }
  // Leaves the first rows of a large result unread in the client's connection.
  void StartPausedFetch(StepId step) {
    cluster_.machines[kReader].is_client_paused = true;
    cluster_.machines[kReader].store->HandleFetch(1, {1, step, 0});
    cluster_.Run();
    ASSERT_FALSE(cluster_.machines[kReader].client_bytes.empty());
  }
  TestStoreCluster::Fetched ResumeFetch() {
    cluster_.machines[kReader].is_client_paused = false;
    cluster_.Run();
    return cluster_.TakeFetched(kReader).value();
  }

  TestStoreCluster cluster_{MakeTestConfig("2x2x2")};
  const JobId job_ = cluster_.CreateJob();
};

using Counts = std::pair<std::uint64_t, std::uint64_t>;

TEST_F(DirectReadTest, FetchesAResultThatNoMemberCanStore) {
  const StepId step = CommitStep(kLargeRowCount);
  PreventRepairs();
  CutOffHolders();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster_.fetched_row_count, kLargeRowCount);
  cluster_.Run();
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(1, 0));
}

TEST_F(DirectReadTest, FetchesFromANonMemberWhileTheOtherHoldersDiskIsStalled) {  // ST70
  const StepId step = CommitStep();
  cluster_.machines[1].disk.SetStalled(true);
  cluster_.machines[0].is_cut_off = true;
  cluster_.BeginEpoch();
  cluster_.machines[kReader].store->HandleFetch(1, {1, step, 0});
  cluster_.Run(1100ms);
  const auto fetched = cluster_.TakeFetched(kReader);
  ASSERT_TRUE(fetched.has_value());
  EXPECT_EQ(fetched.value().rows.size(), 5U);
}

TEST_F(DirectReadTest, RepairsFromANonMember) {
  const StepId step = CommitStep(kLargeRowCount);
  CutOffHolders();
  cluster_.Run();
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(0, 0));
  for (MachineId id = 0; id < 5; ++id) cluster_.Wipe(id);
  cluster_.BeginEpoch();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
}

TEST_F(DirectReadTest, CountsAndRepairsOldUnclaimedResultsOfANonMemberThatStartsLater) {
  constexpr std::uint64_t kStepCount = DirectListQuery::kMaxRecordCount + 10;
  for (StepId step = 1; step < kStepCount; ++step) cluster_.CommitStep(job_, {0}, false);
  const CallId call = cluster_.GetNextCall(job_);
  cluster_.StoreResults(call, 0, 5);
  cluster_.Run();
  for (const MachineId id : {0, 1}) cluster_.Kill(id);
  const StepId unidentified_step = cluster_.Decide(call, {0});
  for (int count = 0; count < 3; ++count) {
    // Committed steps without results make the others old.
    const Outcome outcome{cluster_.registry.decided_step_count, cluster_.GetNextCall(job_),
                          cluster_.registry.epoch};
    cluster_.outcomes.push_back(outcome);
    cluster_.Append(CallDecided{outcome});
  }
  CutOffHolders();
  cluster_.Run(5s);
  cluster_.Start(1);
  cluster_.Run(10s);
  EXPECT_EQ(cluster_.GetCounts(), ResultCounts({0, 0, kStepCount}));
  cluster_.Wipe(1);
  for (const StepId step : {StepId{0}, unidentified_step}) {
    EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
  }
}

TEST_F(DirectReadTest, FirstCountsIncludeAnOldUnclaimedResultOfANonMember) {
  CommitStep(kLargeRowCount);
  for (int count = 0; count < 3; ++count) cluster_.CommitStep(job_, {0});
  cluster_.Run();
  cluster_.Kill(0);
  cluster_.machines[1].is_paused = true;
  PreventRepairs();
  CutOffHolders();
  cluster_.Run();
  EXPECT_EQ(cluster_.GetCounts(), std::nullopt);
  cluster_.machines[1].is_paused = false;
  cluster_.Run();
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(4, 0));
}

TEST_F(DirectReadTest, RepairedResultKeepsTheReceiptOfTheNonMember) {
  CommitStep(5, /*is_received=*/true);
  CutOffHolders();
  cluster_.Run(2s);
  EXPECT_EQ(cluster_.GetCounts(), ResultCounts());
}

TEST_F(DirectReadTest, CountsAResultAsLostOnlyWhileNoHolderAnswers) {
  CommitStep(kLargeRowCount);
  PreventRepairs();
  cluster_.machines[0].is_paused = cluster_.machines[1].is_paused = true;
  CutOffHolders();
  cluster_.Run();
  EXPECT_EQ(cluster_.GetCounts(), std::nullopt);
  for (const MachineId id : {0, 1}) cluster_.Kill(id);
  cluster_.Run();
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(0, 1));
  cluster_.machines[1].is_paused = false;
  cluster_.Start(1);
  cluster_.Run(3s);
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(1, 0));
  cluster_.Kill(1);
  cluster_.Run(3s);
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(0, 1));
}

TEST_F(DirectReadTest, ReadsFromARestartedHolderThatHasMissedTheOutcome) {
  const CallId call = cluster_.GetNextCall(job_);
  cluster_.StoreResults(call, 0, 5);
  cluster_.Run();
  for (const MachineId id : {0, 1}) cluster_.Kill(id);
  const StepId step = cluster_.Decide(call, {0});
  cluster_.Start(1);
  const std::uint64_t sync_count = cluster_.machines[1].disk.GetSyncCount();
  CutOffHolders();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
  EXPECT_EQ(cluster_.machines[1].disk.GetSyncCount(), sync_count);
}

TEST_F(DirectReadTest, IgnoresACopyThatWasSealedInAnotherEpoch) {
  const CallId call = cluster_.GetNextCall(job_);
  cluster_.StoreResults(call, 0, 5);
  cluster_.Run();
  cluster_.Kill(1);
  const MemoryDisk old_disk = cluster_.machines[1].disk;
  Restart(0);
  cluster_.Start(1);
  cluster_.BeginEpoch();
  cluster_.StoreResults(call, 0, 6);
  cluster_.Run();
  const StepId step = cluster_.Decide(call, {0});
  for (const MachineId id : {0, 1}) cluster_.Kill(id);
  cluster_.machines[1].disk = old_disk;
  cluster_.Start(1);
  CutOffHolders();
  const FetchReply reply = cluster_.Fetch(kReader, step, 0).reply;
  EXPECT_EQ(reply.status, FetchStatus::kUnreachable);
  EXPECT_THAT(reply.absent_machines.ToVector(), ElementsAre(0));
  cluster_.Start(0);
  EXPECT_EQ(cluster_.Fetch(kReader, step, 0).rows.size(), 6U);
}

TEST_F(DirectReadTest, ReadsACommittedCopyWhoseOutcomeHasLeftEtcd) {
  const StepId step = CommitStep();
  cluster_.outcomes.clear();
  CutOffHolders();
  EXPECT_EQ(cluster_.Fetch(kReader, step, 0).rows.size(), 5U);
}

TEST_F(DirectReadTest, IgnoresTheDataDirectoryOfAnotherCluster) {
  TestStoreCluster other_cluster(cluster_.config, /*starts=*/false);
  other_cluster.cluster_id = kTestCluster + 1;
  other_cluster.RestartAll();
  const StepId step = CommitStep();
  ASSERT_EQ(other_cluster.CommitStep(other_cluster.CreateJob(), {0}, false, 6), step);
  ASSERT_EQ(other_cluster.outcomes[0].epoch, cluster_.outcomes[0].epoch);
  other_cluster.Run();
  other_cluster.Kill(1);
  for (const MachineId id : {0, 1}) cluster_.Kill(id);
  cluster_.machines[1].disk = other_cluster.machines[1].disk;
  cluster_.Start(1);
  CutOffHolders();
  const FetchReply reply = cluster_.Fetch(kReader, step, 0).reply;
  EXPECT_EQ(reply.status, FetchStatus::kUnreachable);
  EXPECT_THAT(reply.absent_machines.ToVector(), ElementsAre(0, 1));
}

TEST_F(DirectReadTest, ReportsALossOnceEachNonMemberHasAnsweredWithoutACopy) {
  const StepId step = CommitStep();
  for (const MachineId id : {0, 1}) {
    cluster_.Wipe(id);
    cluster_.Start(id);
  }
  CutOffHolders();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kLost);
}

TEST_F(DirectReadTest, DoesNotReturnAReleasedResultThatANonMemberStillHas) {
  const StepId step = CommitStep();
  CutOffHolders();
  ASSERT_EQ(cluster_.Release(kReader, step), "");
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kExpired);
}

TEST_F(DirectReadTest, UsesTheOtherHolderOfACorruptCopy) {
  const StepId step = CommitStep(kLargeRowCount);
  for (int count = 0; count < 10; ++count) {
    cluster_.machines[0].disk.CorruptFiles(1, cluster_.random);
  }
  CutOffHolders();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
  cluster_.Run(5s);
  EXPECT_EQ(GetUnderReplicatedAndLostCounts(), Counts(0, 0));
}

TEST_F(DirectReadTest, DoesNotWaitForAPausedHolderIfAnotherAnswers) {
  const StepId step = CommitStep();
  cluster_.machines[0].is_paused = true;
  CutOffHolders();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
}

TEST_F(DirectReadTest, PausesForItsClientAndContinuesInTheNextEpoch) {
  const StepId step = CommitStep(kLargeRowCount);
  PreventRepairs();
  CutOffHolders();
  StartPausedFetch(step);
  EXPECT_LT(cluster_.machines[kReader].client_bytes.size(), 5U << 19U);
  cluster_.BeginEpoch();
  EXPECT_EQ(ResumeFetch().reply.status, FetchStatus::kOk);
  EXPECT_EQ(cluster_.fetched_row_count, kLargeRowCount);
}

TEST_F(DirectReadTest, StartsOverIfTheHolderRestartsOrDiesDuringADownload) {
  const StepId step = CommitStep(kLargeRowCount);
  PreventRepairs();
  CutOffHolders();
  StartPausedFetch(step);
  Restart(0);
  EXPECT_EQ(ResumeFetch().rows.size(), kLargeRowCount);
  StartPausedFetch(step);
  cluster_.Kill(0);
  EXPECT_EQ(ResumeFetch().rows.size(), kLargeRowCount);
}

TEST_F(DirectReadTest, SendsNoDirectRequestWhileAMemberHasACopy) {
  const StepId step = CommitStep();
  cluster_.Kill(0);
  cluster_.BeginEpoch();
  EXPECT_EQ(cluster_.GetFetchStatus(kReader, step, 0), FetchStatus::kOk);
  cluster_.Run(10s);
  EXPECT_EQ(cluster_.direct_request_count, 0U);
}

TEST(DirectReadScaleTest, BoundsTheRequestsToAThousandPausedMachines) {
  TestStoreCluster cluster(MakeTestConfig("10x10x10"));
  const StepId step = cluster.CommitStep(cluster.CreateJob(), {500});
  for (MachineId id = 2; id < cluster.machines.size(); ++id) {
    cluster.machines[id].is_cut_off = cluster.machines[id].is_paused = true;
  }
  cluster.BeginEpoch();
  cluster.Run();
  EXPECT_EQ(cluster.direct_request_count, 16U);
  const std::uint64_t repair_request_count = cluster.direct_request_count;
  for (int count = 0; count < 100; ++count)
    cluster.machines[1].store->HandleFetch(1, {1, step, 500});
  cluster.Run();
  EXPECT_EQ(cluster.direct_request_count - repair_request_count, 256U);
}

}  // namespace
}  // namespace hulmesh
