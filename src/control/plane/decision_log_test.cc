#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class DecisionLogTest : public testing::Test, public TestCluster {
 protected:
  DecisionLogTest() : TestCluster(MakeTorus({4, 1, 1})) {}

  void StartCluster() {
    StartAllMachines();
    ASSERT_TRUE(RunUntilSettled()) << testing::PrintToString(errors);
  }
  void StopCluster() {
    for (std::size_t id = 0; id < machines.size(); ++id) StopMachine(id);
  }
  void RunSteps(int step_count) {
    due_step_count = step_count;
    ASSERT_TRUE(RunUntilSettled());
  }
  // Runs enough steps and serving time for all earlier outcomes to expire.
  void RunPastRetention() {
    RunSteps(20);
    due_entries = {ServingTimeAdvanced{5000}};
    RunSteps(260);
  }
  template <typename Key>
  std::optional<Outcome> FindOutcome(MachineId machine, Key key) {
    std::optional<std::optional<Outcome>> answer;
    machines[machine]->control.FindOutcome(key, [&](const Outcome* outcome) {
      answer = outcome != nullptr ? std::optional(*outcome) : std::nullopt;
    });
    EXPECT_TRUE(RunUntil([&] { return answer.has_value(); }));
    return answer.value_or(std::nullopt);
  }
  void ExpectEqualRegistries() {
    EXPECT_THAT(errors, Each(IsEmpty()));
    for (const auto& machine : machines) {
      EXPECT_EQ(EncodeSnapshot({.registry = machine->state.registry}),
                EncodeSnapshot({.registry = machines.back()->state.registry}));
    }
  }
  void WriteFormat1State(const PlacementRows& placement) {
    const std::vector<MemberRecord> members(machines.size(), {.incarnation = 5});
    store.values[kHeadKey] = Encode(1U, Epoch{7}, StepId{41}, std::uint64_t{5}, std::uint64_t{6});
    store.values["epoch"] = Encode(Epoch{7}, MachineId{0}, StepId{30}, Epoch{3}, members);
    store.values["placement"] = Encode(placement);
    store.values["outcome/00000000000000000040"] = {1};
    checkpoints.assign(machines.size(), {.epoch = 7, .decided_step_count = 41, .log_hash = 6});
  }
};

TEST_F(DecisionLogTest, RecordsAllReadyStepsInOneTransaction) {
  StartCluster();
  RunSteps(1);
  const int previous_write_count = write_count;
  steps_per_batch = 6;
  RunSteps(6);
  EXPECT_EQ(write_count, previous_write_count + 1);
  for (const auto& machine : machines) {
    EXPECT_THAT(machine->applied_steps, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6));
  }
  ExpectEqualRegistries();
}

TEST_F(DecisionLogTest, SplitsProposalThatExceedsBatchLimit) {
  StartCluster();
  steps_per_batch = 150;
  RunSteps(150);
  EXPECT_EQ(machines[2]->applied_steps.size(), 150);
  EXPECT_LE(largest_put_bytes, limits.max_batch_bytes + 100);
}

TEST_F(DecisionLogTest, KeepsEpochWhenAnswerToAppliedTransactionIsLost) {
  StartCluster();
  lost_response_count = 2;
  RunSteps(3);
  EXPECT_THAT(machines[0]->applied_steps, testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(ReadHead().epoch, 1);
}

TEST_F(DecisionLogTest, NewRootAppliesBatchThatDeadRootHasNotAnnounced) {
  StartCluster();
  RunSteps(2);
  lost_response_count = 1;
  due_step_count = 1;
  ASSERT_TRUE(RunUntil([&] { return ReadHead().cursor.decided_step_count == 3; }));
  StopMachine(0);
  ASSERT_TRUE(RunUntilSettled());
  EXPECT_THAT(machines[3]->applied_steps, testing::ElementsAre(0, 1, 2));
}

TEST_F(DecisionLogTest, TruncatesBatchesAndRestartsFromSnapshotOfSeveralParts) {
  StartCluster();
  RunSteps(150);
  EXPECT_GT(ReadHead().first_position, 0);
  EXPECT_EQ(store.values.lower_bound(MakeKey(KeySpace::kLog, 0))->first,
            MakeKey(KeySpace::kLog, ReadHead().first_position));
  EXPECT_GT(ReadHead().snapshot_bytes, limits.snapshot_part_bytes);
  const ClusterId cluster_id = machines[0]->state.cluster_id;
  StopCluster();
  StartCluster();
  RunSteps(5);
  EXPECT_EQ(machines[2]->state.registry.totals.token_count, 3 * 155);
  EXPECT_EQ(machines[2]->state.cluster_id, cluster_id);
  ExpectEqualRegistries();
}

TEST_F(DecisionLogTest, EvictedMachineCatchesUpAfterAnyNumberOfSteps) {
  StartCluster();
  for (const int step_count : {1, 3, 60}) {
    for (const Port port : {0, 1}) CutLink(MakeLinkId(2, port));
    ASSERT_TRUE(RunUntil([&] { return machines[0]->state.view.members.GetCount() == 3; }));
    due_step_count = step_count;
    ASSERT_TRUE(RunUntil([&] { return due_step_count == 0; }));
    for (const Port port : {0, 1}) ConnectLink(MakeLinkId(2, port));
    ASSERT_TRUE(RunUntilSettled());
    ExpectEqualRegistries();
  }
  // The last gap exceeds the tail, so a snapshot skips its outcomes.
  EXPECT_THAT(machines[2]->applied_steps, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(DecisionLogTest, FindsEveryRetainedOutcomeByStepAndByCall) {
  StartCluster();
  RunSteps(101);
  StartMachine(3);
  ASSERT_TRUE(RunUntilSettled());
  for (StepId step = 0; step < 101; ++step) {
    const CallId call{1 + step % 2, step / 2};
    EXPECT_THAT(FindOutcome(3, step), testing::Optional(testing::Field(&Outcome::call, call)));
    EXPECT_THAT(FindOutcome(3, call), testing::Optional(testing::Field(&Outcome::step, step)));
  }
  EXPECT_FALSE(FindOutcome(3, StepId{101}));
  EXPECT_FALSE(FindOutcome(3, CallId{1, 51}));
}

TEST_F(DecisionLogTest, MissingKeyOfARetainedOutcomeIsNoProofOfItsExpiry) {
  StartCluster();
  RunSteps(101);
  for (const KeySpace space : {KeySpace::kIndex, KeySpace::kArchive}) {
    auto entry = store.values.extract(MakeKey(space, 0));
    std::optional<bool> is_found;
    machines[3]->control.FindOutcome(
        CallId{1, 0}, [&](const Outcome* outcome) { is_found = outcome != nullptr; });
    EXPECT_TRUE(FindOutcome(3, StepId{50}));
    RunFor(std::chrono::seconds(2));
    EXPECT_EQ(is_found, std::nullopt);
    store.values.insert(std::move(entry));
    ASSERT_TRUE(RunUntil([&] { return is_found.has_value(); }));
    EXPECT_EQ(is_found, true);
  }
}

TEST_F(DecisionLogTest, FindsNoOutcomeForCallThatEndedJobNeverMade) {
  StartCluster();
  RunSteps(2);
  due_entries = {JobCreated{3, 3}, JobEnded{3}};
  RunSteps(100);
  EXPECT_FALSE(FindOutcome(1, CallId{3, 0}));
}

TEST_F(DecisionLogTest, ExpiresOutcomeOnlyAfterBothStepCountAndServingTime) {
  StartCluster();
  RunSteps(300);
  EXPECT_TRUE(FindOutcome(1, StepId{0}));
  due_entries = {ServingTimeAdvanced{5000}};
  RunSteps(20);
  EXPECT_FALSE(FindOutcome(1, StepId{0}));
  EXPECT_FALSE(FindOutcome(1, CallId{1, 0}));
  EXPECT_TRUE(FindOutcome(1, StepId{320 - limits.retained_step_count}));
}

TEST_F(DecisionLogTest, KeepsOutcomesUntilEveryMemberHasSynced) {
  StartCluster();
  machines[2]->facts.durable_position = 0;
  RunPastRetention();
  EXPECT_TRUE(FindOutcome(1, StepId{0}));
  machines[2]->facts.durable_position = UINT64_MAX;
  RunSteps(20);
  EXPECT_FALSE(FindOutcome(1, StepId{0}));
}

TEST_F(DecisionLogTest, PinsOutcomesForEvictedMachineUntilItHasSynced) {
  StartCluster();
  RunSteps(40);
  StopMachine(2);
  ASSERT_TRUE(RunUntilSettled());
  RunPastRetention();
  EXPECT_FALSE(FindOutcome(1, StepId{0}));
  EXPECT_FALSE(FindOutcome(1, StepId{45}));
  StartMachine(2);
  machines[2]->facts.durable_position = 0;
  RunPastRetention();
  EXPECT_TRUE(FindOutcome(2, CallId{2, 19}));
  machines[2]->facts.durable_position = UINT64_MAX;
  RunSteps(30);
  EXPECT_FALSE(FindOutcome(2, CallId{2, 19}));
}

TEST_F(DecisionLogTest, KeepsOnlyTheOutcomesThatAMemberHasPinned) {
  StartCluster();
  RunSteps(40);
  due_entries = {MemberOutcomesPinned{2, {21, 23}}};
  RunPastRetention();
  StopCluster();
  StartCluster();
  RunPastRetention();
  EXPECT_FALSE(FindOutcome(1, StepId{19}));
  EXPECT_TRUE(FindOutcome(1, CallId{2, 10}));
  EXPECT_FALSE(FindOutcome(1, StepId{24}));
  due_entries = {MemberOutcomesPinned{2}};
  RunSteps(20);
  EXPECT_FALSE(FindOutcome(1, StepId{21}));
}

TEST_F(DecisionLogTest, RejectsBatchThatFailsItsHash) {
  StartCluster();
  const Bytes batch = Encode(LogBatch{ReadHead().cursor, {JobEnded{5}}});
  const Bytes message = EncodeControlMessage(LogBatchMessage{batch, HashBytes(batch) + 1});
  EXPECT_THROW(machines[1]->control.HandleMessage(1, kNoMachine, message), CorruptData);
  ExpectEqualRegistries();
}

TEST_F(DecisionLogTest, RootStopsWhenEtcdIsRestoredUnderIt) {
  StartCluster();
  const KeyValueStore backup = store;
  RunSteps(3);
  store = backup;
  due_step_count = 1;
  RunFor(10s);
  EXPECT_THAT(errors[0], HasSubstr("etcd was restored from an old disk"));
  EXPECT_EQ(store.values, backup.values);
}

TEST_F(DecisionLogTest, MachineStopsWhenRestoredEtcdHasOvertakenItsCheckpoint) {
  StartCluster();
  const KeyValueStore backup = store;
  const std::vector<Checkpoint> old_checkpoints = checkpoints;
  RunSteps(3);
  StopCluster();
  store = backup;
  std::copy_n(old_checkpoints.begin(), 3, checkpoints.begin());
  for (const MachineId id : {0, 1, 2}) StartMachine(id);
  RunSteps(50);
  StartMachine(3);
  RunFor(10s);
  EXPECT_THAT(errors, testing::ElementsAre("", "", "", HasSubstr("restored from an old disk")));
}

TEST_F(DecisionLogTest, MachineWithCheckpointOfOtherClusterStops) {
  resets_corrupt_links = true;
  StartCluster();
  for (const MachineId id : {0, 3}) {
    StopMachine(id);
    ASSERT_TRUE(RunUntilSettled());
    ++checkpoints[id].cluster;
    StartMachine(id);
    RunFor(5s);
    EXPECT_THAT(errors[id], HasSubstr("another cluster"));
  }
}

TEST_F(DecisionLogTest, NodeOfRemovedClusterStopsNoNodeOfItsSuccessor) {
  resets_corrupt_links = true;
  StartCluster();
  for (int restart = 0; restart < 4; ++restart) {
    StartMachine(1);
    ASSERT_TRUE(RunUntilSettled());
  }
  machines_without_store.Insert(3);
  for (const MachineId id : {0, 1, 2}) {
    StopMachine(id);
    checkpoints[id] = {};
  }
  store = {};
  // The old node meets its neighbors before their first epoch, and again after it.
  for (const MachineId id : {0, 1, 2}) StartMachine(id);
  RunFor(10s);
  for (Port port = 0; port < kPortCount; ++port) ConnectLink(MakeLinkId(3, port));
  RunFor(10s);
  ASSERT_THAT(errors, testing::Each(""));
  for (const MachineId id : {0, 1, 2}) {
    EXPECT_TRUE(machines[id]->state.IsServing());
    EXPECT_EQ(machines[id]->state.view.members.GetCount(), 3);
  }
  machines_without_store = {};
  RunFor(60s);
  EXPECT_THAT(errors, testing::ElementsAre("", "", "", HasSubstr("another cluster")));
}

TEST_F(DecisionLogTest, UpgradeKeepsStepCountPlacementAndOldOutcomes) {
  const PlacementRows placement{{3, 2, 1, 0}};
  WriteFormat1State(placement);
  StartCluster();
  RunSteps(30);
  const Registry& registry = machines[2]->state.registry;
  EXPECT_EQ(registry.decided_step_count, 71);
  EXPECT_EQ(registry.epoch, 8);
  EXPECT_EQ(registry.placements.GetCurrent().placement->GetRows(), placement);
  EXPECT_EQ(ReadFormatVersion(store.values[kHeadKey]), kLogFormatVersion);
  EXPECT_TRUE(store.values.contains("outcome/00000000000000000040"));
  EXPECT_FALSE(FindOutcome(2, StepId{40}));
  EXPECT_TRUE(FindOutcome(2, StepId{41}));
  EXPECT_TRUE(FindOutcome(2, CallId{1, 0}));
  ExpectEqualRegistries();
}

TEST_F(DecisionLogTest, DoesNotUpgradeEtcdThatIsBehindCheckpoints) {
  WriteFormat1State({{3, 2, 1, 0}});
  for (Checkpoint& checkpoint : checkpoints) ++checkpoint.decided_step_count;
  StartAllMachines();
  RunFor(30s);
  EXPECT_THAT(errors[0], HasSubstr("restored from an old disk"));
  EXPECT_EQ(ReadFormatVersion(store.values[kHeadKey]), 1);
}

// Programs of format version 2 refuse any other version in the head.
TEST_F(DecisionLogTest, FirstWriteRaisesFormatVersion2) {
  StartCluster();
  RunSteps(3);
  StopCluster();
  store.values[kHeadKey] = Encode(2U, ReadHead());
  StartCluster();
  EXPECT_EQ(ReadFormatVersion(store.values[kHeadKey]), 5);
  EXPECT_TRUE(FindOutcome(2, StepId{2}));
}

TEST(LogFormatTest, SnapshotHasTheTrailingFieldsOfItsRelease) {
  LogSnapshot snapshot{.log_hash = 7, .step_times = {.pending = {5}}};
  snapshot.registry.results.job_absences = {{3, 9000}};
  snapshot.registry.jobs.abandoned_calls.AddJobEnd({.id = 4}, 0, 0);
  snapshot.registry.jobs.ApplyEntry(JobDispatched{5});
  snapshot.unused_weight_states = {1, 3};
  snapshot.registry.placements.has_only_drain_changes = true;
  const Bytes encoded = EncodeSnapshot(snapshot);
  EXPECT_THAT(DecodeSnapshot(encoded).unused_weight_states, testing::ElementsAre(1, 3));
  EXPECT_TRUE(DecodeSnapshot(encoded).registry.placements.has_only_drain_changes);
  EXPECT_TRUE(DecodeSnapshot(encoded).registry.jobs.HasDispatched(5));
  EXPECT_TRUE(DecodeSnapshot(encoded).registry.jobs.abandoned_calls.HasJobEndedBefore({4, 0}));
  EXPECT_EQ(DecodeSnapshot(encoded).registry.results.job_absences.at(0).begin_milliseconds, 9000);

  const LogSnapshot of_format_2 = DecodeSnapshot(
      Encode(snapshot.log_hash, snapshot.registry, snapshot.outcomes, snapshot.step_times));
  EXPECT_THAT(of_format_2.step_times.pending, testing::ElementsAre(5));
  EXPECT_THAT(of_format_2.registry.results.job_absences, IsEmpty());
  EXPECT_EQ(
      DecodeSnapshot(Encode(snapshot.log_hash, snapshot.registry, snapshot.outcomes)).log_hash, 7);
}

TEST_F(DecisionLogTest, KeepsOutcomeUntilTheTickAfterItsRetentionTime) {
  StartCluster();
  RunSteps(300);
  // The steps may have been decided directly before the first of these four ticks.
  due_entries.assign(4, ServingTimeAdvanced{250});
  RunSteps(20);
  EXPECT_TRUE(FindOutcome(1, StepId{0}));
  due_entries = {ServingTimeAdvanced{250}};
  RunSteps(20);
  EXPECT_FALSE(FindOutcome(1, StepId{0}));
}

TEST_F(DecisionLogTest, LowersTheRateOfOutcomesWhileEtcdIsShortOfSpace) {
  limits.reduced_outcome_bytes_per_second = 10 * std::ssize(Encode(Outcome()));
  limits.outcome_burst_time = 2s;
  StartCluster();
  bool& is_short = machines[machines[0]->state.record.root]->facts.is_etcd_short_of_space;
  is_short = true;
  RunFor(60s);
  due_step_count = 200;
  RunFor(10s);
  EXPECT_NEAR(static_cast<double>(ReadHead().cursor.decided_step_count), 120, 2);
  is_short = false;
  RunFor(1s);
  EXPECT_EQ(ReadHead().cursor.decided_step_count, 200);
}

TEST_F(DecisionLogTest, LimitsTheRateOfOutcomesButNotOfEpochs) {
  const auto outcome_bytes = static_cast<int>(Encode(Outcome()).size());
  limits.outcome_bytes_per_second = 10 * outcome_bytes;
  limits.outcome_burst_time = 2s;
  StartCluster();
  RunFor(60s);
  due_step_count = 1000;
  RunFor(1s);
  EXPECT_NEAR(static_cast<double>(ReadHead().cursor.decided_step_count), 30, 2);
  RunFor(10s);
  EXPECT_NEAR(static_cast<double>(ReadHead().cursor.decided_step_count), 130, 2);

  steps_per_batch = 300;
  RunFor(1s);
  const LogHead head = ReadHead();
  StopMachine(2);
  RunFor(2s);
  EXPECT_EQ(ReadHead().epoch, head.epoch + 1);
  EXPECT_EQ(ReadHead().cursor.decided_step_count, head.cursor.decided_step_count);
}

}  // namespace
}  // namespace hulmesh
