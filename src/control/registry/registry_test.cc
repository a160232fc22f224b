#include "control/registry/registry.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using testing::ElementsAre;

class RegistryTest : public testing::Test {
 protected:
  static constexpr int kMachineCount = 3;

  RegistryTest() {
    registry_.placements.BindConfig(config_);
    AddEpoch({1, 1, 1});
  }

  // An incarnation of 0 omits the machine.
  void AddEpoch(const std::array<std::uint64_t, kMachineCount>& incarnations,
                const MachineSet& drained = {}) {
    std::vector<MemberRecord> machines;
    for (const std::uint64_t incarnation : incarnations) machines.push_back({incarnation});
    registry_.ApplyEntry(EpochRecord{.epoch = registry_.epoch + 1,
                                     .base = {registry_.position},
                                     .machines = machines,
                                     .drained = drained});
  }
  JobId CreateJob() {
    const JobId job = registry_.jobs.GetNextJobId();
    registry_.ApplyEntry(JobCreated{job, /*group=*/job});
    return job;
  }
  void CommitSteps(JobId job, int step_count) {
    for (int count = 0; count < step_count; ++count) {
      registry_.ApplyEntry(CallDecided{{.step = registry_.decided_step_count,
                                        .call = {job, registry_.jobs.GetJob(job).next_index},
                                        .epoch = registry_.epoch}});
    }
  }
  void SetLimits(const RetentionLimits& limits) {
    registry_.ApplyEntry(ResultRetentionUpdated{limits});
  }
  [[nodiscard]] std::vector<StepId> ListRecentSteps(JobId job) const {
    std::vector<StepId> steps;
    for (StepId step = 0; step < registry_.decided_step_count; ++step) {
      if (registry_.results.IsRecent(step, job)) steps.push_back(step);
    }
    return steps;
  }
  void PreparePlacement(std::uint64_t request_id, const std::vector<ExpertId>& row) {
    registry_.ApplyEntry(
        PlacementStaged{1, static_cast<std::uint32_t>(row.size()), false, {{0, 0, row}}});
    registry_.ApplyEntry(PlacementPrepared{request_id});
  }

  const ClusterConfig config_{.topology = MakeTorus({kMachineCount, 1, 1}),
                              .placement = {{0, 1, kNoExpert}},
                              .expert_count = 2};
  Registry registry_;
};

TEST_F(RegistryTest, RaisedRetentionKeepsLaterStepsAndRevivesNone) {
  const JobId job = CreateJob();
  SetLimits({2, 2});
  CommitSteps(job, 5);
  SetLimits({4, 4});
  EXPECT_THAT(ListRecentSteps(job), ElementsAre(3, 4));
  CommitSteps(job, 3);
  EXPECT_THAT(ListRecentSteps(job), ElementsAre(4, 5, 6, 7));
  SetLimits({1, 1});
  EXPECT_THAT(ListRecentSteps(job), ElementsAre(7));
}

TEST_F(RegistryTest, StepsOfOtherJobsDisplaceThoseOfAJobOnlyAfterItsEnd) {
  const JobId job = CreateJob();
  SetLimits({2, 2});
  CommitSteps(job, 2);
  CommitSteps(CreateJob(), 10);
  EXPECT_TRUE(registry_.results.IsRecent(0, job));
  registry_.ApplyEntry(JobEnded{job});
  EXPECT_FALSE(registry_.results.IsRecent(1, job));
}

TEST_F(RegistryTest, UnclaimedResultsExpireAfterTheLatestRetentionTime) {
  SetLimits({1, 1, 6400});
  CommitSteps(CreateJob(), 3);
  registry_.ApplyEntry(ServingTimeAdvanced{1});
  SetLimits({1, 1, 64000});
  registry_.ApplyEntry(ServingTimeAdvanced{63999});
  EXPECT_EQ(registry_.results.GetFirstUnexpiredStep(), 0);
  registry_.ApplyEntry(ServingTimeAdvanced{1001});
  EXPECT_EQ(registry_.results.GetFirstUnexpiredStep(), 3);
}

TEST_F(RegistryTest, EvictionPinsOutcomesUntilTheMachineHasReturnedAndSynced) {
  const JobId job = CreateJob();
  CommitSteps(job, 4);
  AddEpoch({1, 1, 0});
  CommitSteps(job, 4);
  for (int count = 0; count < 2; ++count) registry_.ApplyEntry(RetentionAdvanced{});
  const RangeSet pinned_steps = registry_.retention.GetPinnedSteps();
  EXPECT_TRUE(pinned_steps.Contains(0) && pinned_steps.Contains(3) && !pinned_steps.Contains(4));
  EXPECT_TRUE(registry_.results.WasMemberSince(2, 3));
  EXPECT_FALSE(registry_.results.WasMemberSince(2, 4));
  EXPECT_TRUE(registry_.joined_machines.Contains(2));
  AddEpoch({1, 1, 3});
  registry_.ApplyEntry(RetentionAdvanced{});
  EXPECT_TRUE(registry_.retention.GetPinnedSteps().IsEmpty());
}

TEST_F(RegistryTest, SkippedStepsStayPinnedUntilTheirResultsAndALaterOutcomeExpire) {  // ST1043
  registry_.results.SkipSteps({0, 100}, 3);
  registry_.retention.PinOutcomes(registry_.members, 100);
  registry_.decided_step_count = 200;
  const auto is_pinned = [&](bool is_released, StepId expired_step_count) {
    Registry registry = registry_;
    ResultRetentionUpdated release;
    if (is_released) release.released_steps.InsertRange({0, 100});
    registry.ApplyEntry(release);
    for (int count = 0; count < 3; ++count)
      registry.ApplyEntry(RetentionAdvanced{expired_step_count});
    return registry.retention.GetPinnedSteps().Contains(99);
  };
  EXPECT_TRUE(is_pinned(/*is_released=*/false, 200));
  EXPECT_TRUE(is_pinned(/*is_released=*/true, 100));
  EXPECT_FALSE(is_pinned(/*is_released=*/true, 200));
}

TEST_F(RegistryTest, RestartEndsACompleteRepairButAnEpochWithTheSameProcessesDoesNot) {
  EXPECT_FALSE(registry_.repairs.IsRepairComplete());
  registry_.ApplyEntry(RepairCompleted{});
  AddEpoch({1, 1, 1});
  EXPECT_TRUE(registry_.repairs.IsRepairComplete());
  AddEpoch({1, 3, 1});
  EXPECT_FALSE(registry_.repairs.IsRepairComplete());
  EXPECT_THAT(registry_.repairs.GetPeriods().at(0).departed.ToVector(), ElementsAre(1));
}

TEST_F(RegistryTest, CheckpointBeyondTheEndOfItsEpochIsOnAnotherLog) {
  CreateJob();
  Checkpoint checkpoint{.epoch = registry_.epoch,
                        .position = registry_.position,
                        .log_hash = registry_.epochs.GetLatestHash()};
  AddEpoch({1, 1, 0});
  EXPECT_FALSE(registry_.epochs.Contradicts(checkpoint));
  ++checkpoint.position;
  EXPECT_TRUE(registry_.epochs.Contradicts(checkpoint));
  --checkpoint.position;
  ++checkpoint.log_hash;
  EXPECT_TRUE(registry_.epochs.Contradicts(checkpoint));
}

TEST_F(RegistryTest, MachineNeedsOldAndNewExpertsFromPrepareToRetire) {
  const PlacementTable& table = registry_.placements;
  PreparePlacement(7, {1, kNoExpert, 0});
  EXPECT_THAT(table.GetRequiredExperts(0), ElementsAre(ElementsAre(0, 1)));
  EXPECT_EQ(table.FindResult(7), nullptr);
  registry_.ApplyEntry(PlacementSwitched{});
  EXPECT_THAT(table.GetRequiredHosts().ToVector(), ElementsAre(0, 1, 2));
  EXPECT_EQ(table.FindResult(7)->error, "");
  registry_.ApplyEntry(PlacementRetired{});
  EXPECT_THAT(table.GetRequiredExperts(0), ElementsAre(ElementsAre(1)));
  EXPECT_THAT(table.GetRequiredHosts().ToVector(), ElementsAre(0, 2));
}

TEST_F(RegistryTest, AbandonedPlacementUsesUpItsVersionAndOtherRequestsDoNotEndIt) {
  PreparePlacement(7, {1, kNoExpert, 0});
  registry_.ApplyEntry(PlacementAbandoned{8});
  ASSERT_NE(registry_.placements.FindPrepared(), nullptr);
  registry_.ApplyEntry(PlacementAbandoned{7, "a load has failed"});
  EXPECT_EQ(registry_.placements.FindPrepared(), nullptr);
  PreparePlacement(9, {1, 0, kNoExpert});
  EXPECT_EQ(registry_.placements.FindPrepared()->version, 2);
}

TEST_F(RegistryTest, KeepsThePlacementFromBeforeADrainUntilTheUndrain) {
  AddEpoch({1, 1, 1}, MachineSet({{1}}));
  PreparePlacement(7, {0, kNoExpert, 1});
  registry_.ApplyEntry(PlacementSwitched{});
  EXPECT_EQ(registry_.placements.GetRowsBeforeDrain(), config_.placement);
  AddEpoch({1, 1, 1});
  EXPECT_THAT(registry_.placements.GetRowsBeforeDrain(), ElementsAre(ElementsAre(0, kNoExpert, 1)));
}

}  // namespace
}  // namespace hulmesh
