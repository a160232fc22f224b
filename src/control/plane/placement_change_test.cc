#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class PlacementChangeTest : public testing::Test, public TestCluster {
 protected:
  static constexpr MachineId kRequester = 2;

  PlacementChangeTest() : TestCluster(MakeTorus({4, 1, 1})) {
    config.placement = {{0, 1, 2, 3}};
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }

  void SendRequest(const PlacementRows& rows, std::uint32_t timeout_milliseconds = 30000) {
    machines[kRequester]->control.ForwardToRoot(
        1, EncodeClientMessage(ApplyPlacementRequest{++last_id, timeout_milliseconds, rows}));
  }
  void SendComputedRequest(const PlacementRows& rows, const PlacementBasis& basis) {
    machines[kRequester]->control.ForwardToRoot(
        1, EncodeClientMessage(ApplyPlacementRequest{++last_id, 30000, rows, basis}));
  }
  // All machines have a worker, and that of machine 3 dies while it loads `reversed_rows_`.
  void LoseWorkerDuringLoad(const std::function<void()>& send_request) {
    UpdateConfig([](ClusterConfig& each) { each.expert_mode = ExpertMode::kClient; });
    AttachClient({.id = 1, .serves_experts = true, .expert_slot_count = kCallbackSlotCount});
    machines[3]->facts.are_experts_loaded = false;
    RunFor(1s);
    send_request();
    RunFor(1s);
    due_entries = {WorkersDetached{MachineRanges(MachineSet({{3}}))}};
    RunFor(100ms);
    machines[3]->facts = {};
    RunFor(5s);
    EXPECT_EQ(GetTable().GetCurrent().version, 0);
  }
  // Returns the reply's error.
  std::string WaitForReply() {
    std::vector<Bytes>& replies = machines[kRequester]->replies;
    if (!RunUntil([&] { return !replies.empty(); })) return "no reply";
    const std::vector<Bytes> taken = std::exchange(replies, {});
    return Decode<RequestReply>(ByteView(taken.front()).subspan(5)).error;
  }
  // Sends a DrainRequest or a StoppableRequest for machine 3, and waits for its reply.
  template <typename Request>
  void SetFlag(bool value) {
    machines[kRequester]->control.ForwardToRoot(
        1, EncodeClientMessage(Request{++last_id, machine_3_, value}));
    EXPECT_EQ(WaitForReply(), "");
    RunFor(100ms);
  }
  [[nodiscard]] const PlacementTable& GetTable(MachineId machine = 3) const {
    return machines[machine]->state.registry.placements;
  }
  void AttachClient(const ClientDescription& client) {
    const MachineRanges world(MachineSet::MakeFull(4));
    due_entries = {JobCreated{1, 1, world}, ClientAttached{1, client, 1, world, world}};
  }

  const PlacementRows reversed_rows_{{3, 2, 1, 0}};
  const PlacementRows drained_rows_{{0, 3, 1, -1, 2, -1, -1, -1}};
  const MachineSet machine_3_ = MachineSet({{3}});
};

TEST_F(PlacementChangeTest, StoppableMachineStaysDrainedAndGetsNoComputedPlacement) {  // OP889
  SetFlag<DrainRequest>(true);
  SendRequest(drained_rows_);
  ASSERT_EQ(WaitForReply(), "");
  SetFlag<StoppableRequest>(true);
  SendComputedRequest(reversed_rows_, {1, machine_3_});
  EXPECT_THAT(WaitForReply(), HasSubstr("machines [3] are drained"));
  SetFlag<DrainRequest>(false);
  EXPECT_EQ(GetTable().drained_machines, machine_3_);

  SetFlag<StoppableRequest>(false);
  SendComputedRequest(reversed_rows_, {1, machine_3_});
  EXPECT_EQ(WaitForReply(), "");
  SetFlag<DrainRequest>(false);
  EXPECT_TRUE(GetTable().drained_machines.IsEmpty());
}

TEST_F(PlacementChangeTest, MachineIsStoppableOnlyIfItIsDrainedAndGetsNoExpert) {
  SendRequest(drained_rows_);
  ASSERT_EQ(WaitForReply(), "");
  SetFlag<StoppableRequest>(true);
  EXPECT_TRUE(GetTable().stoppable_machines.IsEmpty());
  SetFlag<DrainRequest>(true);
  machines[3]->facts.are_experts_loaded = false;
  SendComputedRequest(reversed_rows_, {1, machine_3_});
  RunFor(1s);
  SetFlag<StoppableRequest>(true);
  EXPECT_TRUE(GetTable().stoppable_machines.IsEmpty());
}

TEST_F(PlacementChangeTest, RepairOverlapsARetirementAndKeepsItsExperts) {  // PL81
  machines[1]->facts.oldest_placement_version = 0;
  SendRequest(reversed_rows_);
  ASSERT_EQ(WaitForReply(), "");
  const auto send_repair = [&] {
    machines[kRequester]->control.ForwardToRoot(
        1, EncodeClientMessage(ApplyPlacementRequest{++last_id, 30000, drained_rows_,
                                                     PlacementBasis{1}, false, true}));
  };
  machines[2]->facts = {.are_experts_loaded = false, .load_error = "out of memory"};
  send_repair();
  EXPECT_THAT(WaitForReply(), HasSubstr("out of memory"));
  RunFor(1s);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(0, 3)));

  machines[2]->facts = {};
  send_repair();
  EXPECT_EQ(WaitForReply(), "");
  RunFor(1s);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(0, 3)));
  const Bytes snapshot = EncodeSnapshot({.registry = machines[3]->state.registry});
  EXPECT_EQ(DecodeSnapshot(snapshot).registry.placements.pinned_experts, GetTable().pinned_experts);

  machines[1]->facts = {};
  RunFor(1s);
  EXPECT_FALSE(GetTable().GetRequiredHosts().Contains(3));
}

TEST_F(PlacementChangeTest, RepairWithoutASlotBesideTheRetiringExpertsWaits) {
  AttachClient({.id = 1, .serves_experts = true, .expert_slot_count = 2});
  machines[1]->facts.oldest_placement_version = 0;
  SendRequest(reversed_rows_);
  ASSERT_EQ(WaitForReply(), "");
  machines[kRequester]->control.ForwardToRoot(
      1, EncodeClientMessage(ApplyPlacementRequest{
             ++last_id, 30000, {{2, 3, 1, 0}}, PlacementBasis{1}, false, true}));
  RunFor(1s);
  EXPECT_EQ(GetTable().GetCurrent().version, 1);
  machines[1]->facts = {};
  EXPECT_EQ(WaitForReply(), "");
}

TEST_F(PlacementChangeTest, DrainRequestThatAnotherNodeRepeatsChangesNothing) {
  const Bytes request = EncodeClientMessage(DrainRequest{++last_id, machine_3_, true});
  machines[kRequester]->control.ForwardToRoot(1, request);
  EXPECT_EQ(WaitForReply(), "");
  SetFlag<DrainRequest>(false);
  machines[1]->control.ForwardToRoot(1, request);
  RunFor(3s);
  EXPECT_TRUE(GetTable().drained_machines.IsEmpty());
}

TEST_F(PlacementChangeTest, SwitchesAfterLoadsAndRetiresAfterOldCalls) {
  machines[3]->facts.are_experts_loaded = false;
  machines[1]->facts.oldest_placement_version = 0;
  SendRequest(reversed_rows_);
  RunFor(1s);
  EXPECT_EQ(GetTable().GetCurrent().version, 0);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(0, 3)));

  machines[3]->facts.are_experts_loaded = true;
  EXPECT_EQ(WaitForReply(), "");
  for (const MachineId id : {0, 1, 2, 3}) EXPECT_EQ(GetTable(id).GetCurrent().version, 1);
  RunFor(1s);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(0, 3)));

  machines[1]->facts.oldest_placement_version = 1;
  RunFor(1s);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(0)));
  EXPECT_EQ(ReadHead().epoch, 1);
}

TEST_F(PlacementChangeTest, TimeoutNamesLateWorkerAndIsFinal) {
  machines[3]->facts.are_experts_loaded = false;
  SendRequest(reversed_rows_, 500);
  EXPECT_THAT(WaitForReply(), HasSubstr("ranks [3]"));
  machines[3]->facts.are_experts_loaded = true;
  RunFor(1s);
  EXPECT_EQ(GetTable().GetCurrent().version, 0);
  EXPECT_THAT(GetTable().GetRequiredExperts(3), ElementsAre(ElementsAre(3)));
}

TEST_F(PlacementChangeTest, FailedLoadAbandonsChange) {
  machines[1]->facts = {.are_experts_loaded = false, .load_error = "out of memory"};
  SendRequest(reversed_rows_);
  EXPECT_THAT(WaitForReply(), testing::AllOf(HasSubstr("rank=1"), HasSubstr("out of memory")));
}

TEST_F(PlacementChangeTest, ReplyNamesTheWorkerThatHasFailedToLoad) {
  machines[1]->facts = {.are_experts_loaded = false, .load_error = "out of memory"};
  SendRequest(reversed_rows_);
  const std::vector<Bytes>& replies = machines[kRequester]->replies;
  ASSERT_TRUE(RunUntil([&] { return !replies.empty(); }));
  EXPECT_THAT(Decode<RequestReply>(ByteView(replies[0]).subspan(5)).failed_hosts.ToVector(),
              ElementsAre(1));
}

TEST_F(PlacementChangeTest, AbandonsComputedRequestWhoseBasisHasChanged) {
  SendComputedRequest(reversed_rows_, {0, MachineSet({{3}})});
  EXPECT_EQ(WaitForReply(), kOutdatedBasisError);
  SendComputedRequest(reversed_rows_, {});
  EXPECT_EQ(WaitForReply(), "");
  for (const PlacementRows& rows : {config.placement, reversed_rows_}) {
    SendComputedRequest(rows, {});
    EXPECT_EQ(WaitForReply(), kOutdatedBasisError);
  }
  EXPECT_EQ(GetTable().GetCurrent().placement->GetRows(), reversed_rows_);
}

TEST_F(PlacementChangeTest, AbandonsComputedChangeIfTheNewHostsWorkerDiesDuringItsLoad) {
  LoseWorkerDuringLoad([&] { SendComputedRequest(reversed_rows_, {}); });
  ASSERT_FALSE(machines[kRequester]->replies.empty());
  EXPECT_THAT(WaitForReply(), HasSubstr("expert 0 of layer 0 would be only on machines [3]"));
}

TEST_F(PlacementChangeTest, NewRootAbandonsTheRebalancersChangeIfTheNewHostsWorkerDies) {
  UpdateConfig([](ClusterConfig& each) { each.rebalance_slot_count = 4; });
  const ApplyPlacementRequest request{++last_id, 30000, {{0, 1, 3, 2}}, PlacementBasis{}};
  LoseWorkerDuringLoad([&] {
    machines[0]->control.ForwardToRoot(1, EncodeClientMessage(request));
    RunFor(1s);
    StopMachine(0);
  });
  const PlacementResult* result = GetTable().FindResult(request.request_id);
  ASSERT_NE(result, nullptr);
  EXPECT_THAT(result->error, HasSubstr("expert 2 of layer 0 would be only on machines [3]"));
}

TEST_F(PlacementChangeTest, AbandonsComputedChangeThatTakesTheLastReplicaOfOneModel) {
  const PlacementRows both_models{{0, 1, 2, 3, 0, 1, 2, 3}};
  SendRequest(both_models);
  ASSERT_EQ(WaitForReply(), "");
  UpdateConfig([](ClusterConfig& each) { each.expert_mode = ExpertMode::kClient; });
  for (const MachineId job : {1, 2}) {
    const MachineRanges world(job == 1 ? MachineSet({{0, 1}}) : MachineSet({{2, 3}}));
    const ClientDescription worker{job, "", fmt::format("v{}", job), true};
    due_entries = {JobCreated{job, job, world}, ClientAttached{job, worker, 1, world, world}};
    RunFor(1s);
  }
  SendComputedRequest({{0, 1, 2, 0, 0, 1, 2, 3}}, {1});
  EXPECT_THAT(WaitForReply(), HasSubstr("expert 3 of layer 0 would be only on machines [3], which "
                                        "do not serve the model of workers [0, 1]"));
  EXPECT_EQ(GetTable().GetCurrent().placement->GetRows(), both_models);
}

TEST_F(PlacementChangeTest, ExplicitChangeAwaitsTheNewHostsWorkerIfItDiesDuringItsLoad) {
  LoseWorkerDuringLoad([&] { SendRequest(reversed_rows_); });
  const MachineRanges world(MachineSet::MakeFull(4));
  const ClientDescription worker{
      .id = 1, .serves_experts = true, .expert_slot_count = kCallbackSlotCount};
  due_entries = {ClientAttached{1, worker, 2, world, world}};
  machines[3]->facts.has_available_worker = true;
  EXPECT_EQ(WaitForReply(), "");
}

TEST_F(PlacementChangeTest, NewRootContinuesChange) {
  machines[3]->facts.are_experts_loaded = false;
  SendRequest(reversed_rows_);
  RunFor(1s);
  StopMachine(0);
  RunFor(1s);
  machines[3]->facts.are_experts_loaded = true;
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_EQ(GetTable().GetCurrent().version, 1);
}

TEST_F(PlacementChangeTest, RejectsChangeWhenFixedPlacementClientAttachesBeforeSwitch) {
  machines[3]->facts.are_experts_loaded = false;
  SendRequest(reversed_rows_);
  RunFor(1s);
  AttachClient({.id = 1, .process = "process 7", .has_fixed_placement = true});
  machines[3]->facts.are_experts_loaded = true;
  EXPECT_THAT(WaitForReply(), HasSubstr("process 7"));
  SendRequest(reversed_rows_);
  EXPECT_THAT(WaitForReply(), HasSubstr("process 7"));
  SendRequest(config.placement);
  EXPECT_EQ(WaitForReply(), "");
}

TEST_F(PlacementChangeTest, RejectsChangeWithoutSpareSlot) {
  AttachClient({.id = 1, .serves_experts = true, .expert_slot_count = 1});
  ASSERT_TRUE(RunUntilSettled());
  SendRequest(reversed_rows_);
  EXPECT_THAT(WaitForReply(), HasSubstr("has 1 slots, but needs 2"));
}

TEST_F(PlacementChangeTest, RejectsInvalidRows) {
  SendRequest({{0, 1, 2, 2}});
  EXPECT_THAT(WaitForReply(), HasSubstr("3"));
  SendRequest({});
  EXPECT_NE(WaitForReply(), "");
  EXPECT_TRUE(GetTable().IsInitial());
}

TEST_F(PlacementChangeTest, KeepsTheHostsOfRowsOfUnequalLength) {
  const std::vector<ExpertId> short_row{1, 0, 2, 3};
  const std::vector<ExpertId> padded_row{1, -1, 0, -1, 2, -1, 3, -1};
  const std::vector<ExpertId> long_row{0, 1, 0, 1, 2, 3, 2, 3};
  SendRequest({short_row, long_row});
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_THAT(GetTable().GetCurrent().placement->GetRows(), ElementsAre(padded_row, long_row));
  SendRequest({long_row, short_row});
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_THAT(GetTable().GetCurrent().placement->GetRows(), ElementsAre(long_row, padded_row));
}

TEST_F(PlacementChangeTest, TreatsRecordedInvalidPlacementAsAbandoned) {
  for (const SlotRun& run : {SlotRun{0, 0, {0, 1, 0, 1}}, SlotRun{0, 2, {0, 1, 2, 3}}}) {
    due_entries = {PlacementStaged{1, 4, false, {run}}, PlacementPrepared{++last_id}};
    const std::uint64_t request_id = last_id;
    ASSERT_TRUE(RunUntilSettled());
    StartAllMachines();
    ASSERT_TRUE(RunUntilSettled());
    ASSERT_THAT(errors, testing::Each(""));
    EXPECT_NE(GetTable().FindResult(request_id)->error, "");
    EXPECT_TRUE(GetTable().IsInitial());
  }
  SendRequest(reversed_rows_);
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_EQ(GetTable().GetCurrent().placement->GetRows(), reversed_rows_);
}

TEST_F(PlacementChangeTest, AppliesPlacementLargerThanBatchAndThenOnlyItsChanges) {
  PlacementRows rows(2, std::vector<ExpertId>(4000));
  for (std::size_t slot = 0; slot < 4000; ++slot) {
    rows[0][slot] = rows[1][slot] = static_cast<ExpertId>(slot / 1000);
  }
  SendRequest(rows);
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_LE(largest_put_bytes, limits.max_batch_bytes + 100);
  RunFor(1s);

  rows[1][17] = 2;
  rows[1][3999] = kNoExpert;
  const LogPosition position = ReadHead().cursor.position;
  SendRequest(rows);
  EXPECT_EQ(WaitForReply(), "");
  EXPECT_LE(ReadHead().cursor.position, position + 4);

  StartAllMachines();
  ASSERT_TRUE(RunUntilSettled());
  EXPECT_EQ(GetTable().GetCurrent().placement->GetRows(), rows);
}

}  // namespace
}  // namespace hulmesh
