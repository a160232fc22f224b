#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class SettingsChangeTest : public testing::Test, public TestCluster {
 protected:
  static constexpr MachineId kRequester = 2;

  SettingsChangeTest() : TestCluster(MakeTorus({4, 1, 1})) { RestartMachines(); }

  void RestartMachines() {
    for (MachineId id = 0; id < config.GetMachineCount(); ++id) StopMachine(id);
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
  }
  void SendRequest(std::uint64_t request_id, const SettingOverrides& changes) {
    machines[kRequester]->control.ForwardToRoot(
        1, EncodeClientMessage(SettingsRequest{request_id, changes}));
  }
  std::string WaitForError() {
    std::vector<Bytes>& replies = machines[kRequester]->replies;
    EXPECT_TRUE(RunUntil([&] { return !replies.empty(); }) && RunUntilSettled());
    const Bytes reply = std::exchange(replies, {}).at(0);
    ByteView bytes = reply;
    return Decode<RequestReply>(TakeClientMessage(bytes).value().body).error;
  }
  void ExpectRetainedStepCount(std::optional<int> expected_count) {
    for (const auto& machine : machines)
      EXPECT_EQ(machine->state.config.retained_step_count, expected_count);
  }
};

TEST_F(SettingsChangeTest, ReachesEachMachineIfTheRootDiesAtAnyTime) {
  for (int tick_count = 0; tick_count < 12; ++tick_count) {
    StartMachine(kRequester);  // So that it is not the root.
    ASSERT_TRUE(RunUntilSettled());
    const MachineId root = machines[0]->state.record.root;
    SendRequest(++last_id, {{"--retain-steps", std::to_string(100 + tick_count)}});
    RunFor(tick_count * kTick);
    StopMachine(root);
    EXPECT_EQ(WaitForError(), "");
    StartMachine(root);
    ASSERT_TRUE(RunUntilSettled());
    ExpectRetainedStepCount(100 + tick_count);
  }
}

TEST_F(SettingsChangeTest, RepeatedRequestDoesNotRevertALaterOne) {
  for (const auto& [request_id, value] : {std::pair{1, "10"}, {2, "20"}, {1, "10"}}) {
    SendRequest(request_id, {{"--retain-steps", value}});
    EXPECT_EQ(WaitForError(), "");
  }
  ExpectRetainedStepCount(20);
}

TEST_F(SettingsChangeTest, RequestsInOneBatchKeepEachOthersChanges) {
  SendRequest(1, {{"--retain-steps", "10"}});
  SendRequest(2, {{"--link-rate", "unlimited"}});
  RunFor(1s);
  ExpectRetainedStepCount(10);
  EXPECT_EQ(machines[3]->state.config.link_bytes_per_second, 0);
}

TEST_F(SettingsChangeTest, RequestsInOneBatchApplyInTheirOrder) {
  for (int request_id = 9; request_id > 0; --request_id)
    SendRequest(request_id, {{"--retain-steps", std::to_string(100 - request_id)}});
  RunFor(1s);
  ExpectRetainedStepCount(99);
}

TEST_F(SettingsChangeTest, OneInvalidValueRefusesAll) {
  SendRequest(1, {{"--retain-steps", "10"}, {"--rebalance-slots", "1"}});
  EXPECT_THAT(WaitForError(), testing::HasSubstr("--rebalance-slots 1 is outside"));
  ExpectRetainedStepCount(std::nullopt);
}

TEST_F(SettingsChangeTest, LastsThroughSnapshotsUntilTheInitialValueChanges) {
  SendRequest(1, {{"--retain-steps", "10"}});
  EXPECT_EQ(WaitForError(), "");
  due_step_count = 200;
  ASSERT_TRUE(RunUntilSettled());
  RestartMachines();
  ExpectRetainedStepCount(10);
  for (const std::optional<int> count : {std::optional(20), std::optional<int>()}) {
    config.retained_step_count = count;
    RestartMachines();
    ExpectRetainedStepCount(count);
  }
}

TEST_F(SettingsChangeTest, LowerRetentionInTheFileAppliesOnlyIfAFlagHasSetIt) {
  SendRequest(1, {{"--retain-steps", "10"}});
  EXPECT_EQ(WaitForError(), "");
  config.retained_step_count = 5;
  RestartMachines();
  ExpectRetainedStepCount(10);
  for (const auto& machine : machines)
    machine->state.explicit_setting_keys = {"retained_step_count"};
  ++due_step_count;
  ASSERT_TRUE(RunUntilSettled());
  ExpectRetainedStepCount(5);
}

}  // namespace
}  // namespace hulmesh
