#include "control/commit/log_writer.h"

#include <gmock/gmock.h>

#include "control/commit/checkpoint_checks.h"
#include "control/commit/log_reader.h"
#include "control/commit/log_recovery.h"
#include "control/commit/testing/key_value_store.h"

namespace hulmesh {
namespace {

constexpr LogLimits kLimits{.snapshot_interval_bytes = 500,
                            .snapshot_part_bytes = 100,
                            .archive_chunk_length = 4,
                            .recent_outcome_count = 4};

// A process that reads the log at its start, and may then write it.
struct Process final : LogConsumer {
  Process(KeyValueStore& etcd, std::uint64_t incarnation, const Checkpoint& seen = {})
      : store(etcd) {
    registry.placements.BindConfig(config);
    LogReader reader(config, kLimits, replica, *this, seen);
    while (!reader.HandleResponse(store.ApplyRequest(reader.MakeRequest()))) continue;
    head = reader.GetHead();
    writer.emplace(kLimits, replica, incarnation, head, reader.GetEncodedHead());
  }

  void AdoptBatch(ByteView bytes) override {
    replica.ApplyBatch(Decode<LogBatch>(bytes), bytes, [](const Outcome& /*outcome*/) {});
  }
  void AdoptSnapshot(ByteView bytes) override { replica.InstallSnapshot(DecodeSnapshot(bytes)); }

  // Only the last attempt is answered. Returns false if another process holds the head.
  bool WriteEntry(const LogEntry& entry, int attempt_count = 1) {
    std::deque<LogEntry> entries{entry};
    const EtcdRequest request = writer->MakeTransaction(entries);
    while (--attempt_count > 0) store.ApplyRequest(request);
    const std::optional<Bytes> batch = writer->HandleResponse(store.ApplyRequest(request), {}, {});
    if (batch) AdoptBatch(*batch);
    return batch.has_value();
  }
  bool WriteEpoch() {
    return WriteEntry(EpochRecord{registry.epoch + 1, 0, writer->GetClusterId(),
                                  replica.GetCursor(), std::vector<MemberRecord>(2, {1})});
  }
  bool WriteStep(int attempt_count = 1) {
    const StepId step = registry.decided_step_count;
    return WriteEntry(CallDecided{{.step = step, .call = {1, step}}}, attempt_count);
  }

  KeyValueStore& store;
  const ClusterConfig config{
      .topology = MakeTorus({2, 1, 1}), .placement = {{0, 1}}, .expert_count = 2};
  Registry registry;
  LogReplica replica{config, kLimits, registry};
  LogHead head;
  std::optional<LogWriter> writer;
};

class LogWriterTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(root_.WriteEpoch() && root_.WriteEntry(JobCreated{1, 1})); }

  KeyValueStore store_;
  Process root_{store_, 1};
};

TEST_F(LogWriterTest, ReaderReachesTheWritersStateAfterEachTransaction) {
  for (int step = 0; step < 100; ++step) {
    ASSERT_TRUE(root_.WriteStep(/*attempt_count=*/1 + step % 2));
    const Process reader(store_, 3, MakeCheckpoint(root_.registry));
    ASSERT_EQ(reader.replica.EncodeSnapshot(), root_.replica.EncodeSnapshot()) << step;
  }
  EXPECT_EQ(root_.registry.decided_step_count, 100);
  EXPECT_FALSE(store_.values.contains(MakeKey(KeySpace::kLog, 0)));
}

TEST_F(LogWriterTest, OnlyTheFirstOfTwoWritersOfAHeadSucceedsEvenWithEqualEntries) {
  Process successor(store_, 3);
  ASSERT_TRUE(successor.WriteStep());
  const KeyValueStore::Values values = store_.values;
  EXPECT_FALSE(root_.WriteStep());
  EXPECT_EQ(store_.values, values);
}

TEST_F(LogWriterTest, ReaderRejectsALogThatIsBehindItsCheckpoint) {
  KeyValueStore backup = store_;
  ASSERT_TRUE(root_.WriteStep());
  EXPECT_THAT([&] { Process(backup, 3, MakeCheckpoint(root_.registry)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("restored from an old disk")));
}

TEST_F(LogWriterTest, RecoveryOvertakesTheLostEntriesAndKeepsTheSettings) {
  ASSERT_TRUE(root_.WriteEntry(SettingsChanged{{{"--retain-steps", "10", "default"}}}));
  KeyValueStore survivor = store_;
  ASSERT_TRUE(root_.WriteEpoch() && root_.WriteStep());
  const Process reader(survivor, 3);
  const LogRecovery recovery =
      PlanLogRecovery(kLimits, reader.replica, reader.head, /*now=*/0, /*member=*/0);
  for (const EtcdRequest& request : recovery.requests) survivor.ApplyRequest(request);

  Process successor(survivor, 5, MakeCheckpoint(root_.registry));
  EXPECT_GT(recovery.next_step, root_.registry.decided_step_count);
  EXPECT_EQ(successor.registry.decided_step_count, recovery.next_step);
  EXPECT_TRUE(successor.registry.jobs.GetJobs().empty());
  EXPECT_EQ(successor.registry.setting_overrides, root_.registry.setting_overrides);
  EXPECT_TRUE(successor.WriteEpoch());
}

TEST(LogReaderTest, PagesOfLargeBatchesAreBoundedInBytes) {
  constexpr LogLimits kLargeLimits{.snapshot_interval_bytes = SIZE_MAX};
  KeyValueStore store;
  Process process(store, 1);
  process.writer.emplace(kLargeLimits, process.replica, 1, process.head, Bytes());
  ASSERT_TRUE(process.WriteEpoch());
  for (int index = 0; index < 40; ++index)
    ASSERT_TRUE(process.WriteEntry(PlacementAbandoned{1, std::string(1 << 20, 'x')}));
  KeyValueStore empty_store;
  Process successor(empty_store, 2);
  LogReader reader(successor.config, kLargeLimits, successor.replica, successor, {});
  for (bool is_complete = false; !is_complete;) {
    const EtcdResponse response = store.ApplyRequest(reader.MakeRequest());
    EXPECT_LE(response.values.size(), 5);
    is_complete = reader.HandleResponse(response);
  }
  EXPECT_EQ(successor.replica.GetCursor(), process.replica.GetCursor());
  EXPECT_GE(reader.GetMaxResponseBytes(), 3 << 20);
}

TEST_F(LogWriterTest, RecoveriesFromDifferentMembersShareNoStepOrJobNumber) {
  constexpr std::uint64_t kMinDistance = 500'000'000'000;
  const auto recover = [](KeyValueStore& store, UnixMilliseconds now, int member) {
    const Process reader(store, 3);
    const LogRecovery recovery = PlanLogRecovery(kLimits, reader.replica, reader.head, now, member);
    for (const EtcdRequest& request : recovery.requests) store.ApplyRequest(request);
    const Process successor(store, 5);
    EXPECT_GT(recovery.next_step, reader.registry.decided_step_count + kMinDistance);
    return std::array{recovery.next_step, successor.registry.jobs.GetNextJobId()};
  };
  // The first clock is unset. The common recovery puts the numbers ahead of the second.
  // Without a common recovery, the first numbers of all members follow the clock.
  for (const auto& [now, has_common_recovery] :
       {std::pair(0LL, true), std::pair(1'800'000'000'000LL, true),
        std::pair(1'800'000'000'000LL, false)}) {
    KeyValueStore common = store_;
    if (has_common_recovery) recover(common, now, 0);
    std::array<std::vector<std::uint64_t>, 2> first_numbers;
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      KeyValueStore branch = common;
      for (int count = 0; count < 3; ++count) {
        const auto numbers = recover(branch, now, member);
        for (const int kind : {0, 1}) first_numbers.at(kind).push_back(numbers.at(kind));
      }
    }
    for (std::vector<std::uint64_t>& numbers : first_numbers) {
      std::ranges::sort(numbers);
      for (std::size_t index = 1; index < numbers.size(); ++index)
        EXPECT_GE(numbers[index] - numbers[index - 1], kMinDistance);
    }
  }
}

TEST_F(LogWriterTest, RecoveriesFromDifferentMembersShareNoEpoch) {
  std::vector<Epoch> epochs;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    KeyValueStore branch = store_;
    for (int count = 0; count < 3; ++count) {  // The first follows the clock.
      const Process reader(branch, 3);
      const LogRecovery recovery =
          PlanLogRecovery(kLimits, reader.replica, reader.head, 1'800'000'000'000, member);
      for (const EtcdRequest& request : recovery.requests) branch.ApplyRequest(request);
      epochs.push_back(Process(branch, 5).registry.epoch);
    }
  }
  std::ranges::sort(epochs);
  for (std::size_t index = 1; index < epochs.size(); ++index)
    EXPECT_GE(epochs[index] - epochs[index - 1], 100'000);
}

TEST_F(LogWriterTest, RecoveriesFromTwoDisksOfOneMemberShareNoStepNumber) {  // OP150
  constexpr UnixMilliseconds kNow = 1'800'000'000'000;
  constexpr StepId kMaxStepsPerMillisecond = 32;
  const auto recover = [](KeyValueStore& store, UnixMilliseconds now) {
    const Process reader(store, 3);
    const LogRecovery recovery =
        PlanLogRecovery(kLimits, reader.replica, reader.head, now, /*member=*/0);
    for (const EtcdRequest& request : recovery.requests) store.ApplyRequest(request);
    return recovery.next_step;
  };
  ASSERT_TRUE(root_.WriteEpoch());
  // These put the numbers ahead of the clock.
  for (int count = 0; count < 3; ++count) recover(store_, kNow);
  KeyValueStore first_disk = store_;
  const StepId first_step = recover(first_disk, kNow);
  // From a second to 30 years. 22.6 days were the period of an earlier rule.
  for (const UnixMilliseconds delay :
       {1000LL, 86'400'000LL, 1'953'125'000LL, 31'250'000'000LL, 1'000'000'000'000LL}) {
    KeyValueStore second_disk = store_;
    const StepId second_step = recover(second_disk, kNow + delay);
    EXPECT_TRUE(second_step >= first_step + delay * kMaxStepsPerMillisecond ||
                second_step + kStepGap <= first_step)
        << "delay=" << delay << " first_step=" << first_step << " second_step=" << second_step;
  }
}

}  // namespace
}  // namespace hulmesh
