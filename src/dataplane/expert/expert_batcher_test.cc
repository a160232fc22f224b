#include "dataplane/expert/expert_batcher.h"

#include <gmock/gmock.h>

#include "dataplane/relay/route_codec.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCycleTime = 4ms;
constexpr std::uint32_t kManySlots = ExpertBatcher::kMinAwaitedSlotCount;

// Each of three sources has a job of its own.
class ExpertBatcherTest : public testing::Test {
 protected:
  void AddRequest(MachineId source, std::uint32_t slot_count, std::size_t byte_count = 100,
                  std::uint16_t announced_count = 0) {
    const std::vector<SlotAssignment> slots(slot_count, {.announced_slot_count = announced_count});
    batcher_.AddRequest(source, {source + 1U, call_index_}, slots, byte_count, now_);
  }
  void RunCycles(int cycle_count, std::uint32_t slot_count, MachineId source_count = 3) {
    for (int cycle = 0; cycle < cycle_count; ++cycle, ++call_index_, now_ += kCycleTime) {
      for (MachineId source = 0; source < source_count; ++source) AddRequest(source, slot_count);
      batcher_.EndBatch();
    }
  }

  ExpertBatcher batcher_;
  CallIndex call_index_ = 0;
  Time now_ = 1s;
};

TEST_F(ExpertBatcherTest, WaitsForEachSourceThatHadManySlotsTwice) {
  RunCycles(2, kManySlots);
  EXPECT_EQ(batcher_.GetDeadline(), kNever);
  AddRequest(1, kManySlots);
  AddRequest(0, kManySlots);
  EXPECT_EQ(batcher_.GetDeadline(), now_ + kCycleTime / 2);
  AddRequest(2, 1);
  EXPECT_EQ(batcher_.GetDeadline(), now_);
  EXPECT_EQ(batcher_.EndBatch().remaining_slot_count, kManySlots - 1);
}

TEST_F(ExpertBatcherTest, WaitsForExactlyTheSlotsThatASourceHasAnnounced) {
  RunCycles(2, 100, /*source_count=*/1);
  AddRequest(0, 7, 100, /*announced_count=*/10);
  EXPECT_EQ(batcher_.GetDeadline(), now_ + kCycleTime / 2);
  const ExpertBatchEnd early_end = batcher_.EndBatch();
  EXPECT_TRUE(early_end.remaining_slot_count == 3 && early_end.awaits_source);
  AddRequest(0, 3, 100, /*announced_count=*/10);
  EXPECT_EQ(batcher_.GetDeadline(), now_);
  EXPECT_EQ(batcher_.EndBatch().remaining_slot_count, 0U);
}

TEST(AnnouncedSlotsTest, RouteCarriesTheCountsOfHostsWithManySlotsAndNoReplica) {
  // Machine 0 has experts 0 and 1, machines 1 and 2 share expert 2, and machine 3 has expert 4.
  const Placement placement({{0, 1, 2, 3, 2, -1, 4, -1}}, /*machine_count=*/4, /*expert_count=*/5,
                            /*layer_count=*/1);
  std::vector<ExpertId> expert_ids = {4, kNoExpert};
  for (int token = 0; token < 10; ++token) expert_ids.insert(expert_ids.end(), {0, 1, 2, 3});
  const std::vector<std::uint16_t> counts = CountAnnouncedSlots(placement, 4, 0, expert_ids);
  EXPECT_THAT(counts, testing::ElementsAre(20, 20, 0, 0, 0));

  const std::array nodes = {RouteNode{.child_ports = 1, .slots = 1}, RouteNode{.slots = 2}};
  Bytes route;
  EncodeRoute(nodes, std::array<ExpertId, 2>{1, 3}, std::array{1.0F, 1.0F}, route, counts);
  RouteReader reader(route);
  std::vector<SlotAssignment> slots;
  while (!reader.IsAtEnd()) reader.ReadNode(slots);
  EXPECT_THAT(
      slots, testing::ElementsAre(testing::FieldsAre(0, 1, 1, 20), testing::FieldsAre(1, 3, 1, 0)));
}

TEST_F(ExpertBatcherTest, DoesNotWaitForSourcesWithFewSlots) {
  RunCycles(5, kManySlots - 1);
  AddRequest(0, 1);
  EXPECT_EQ(batcher_.GetDeadline(), now_);
}

TEST_F(ExpertBatcherTest, WaitsOnlyOnceForSourceThatHasStopped) {
  RunCycles(5, kManySlots);
  RunCycles(1, kManySlots, /*source_count=*/2);
  AddRequest(0, 1);
  AddRequest(1, 1);
  EXPECT_EQ(batcher_.GetDeadline(), now_);
}

TEST_F(ExpertBatcherTest, LimitsDelayAfterIdlePeriodAndBytesOfBatch) {
  RunCycles(5, kManySlots);
  now_ += 1h;
  AddRequest(0, 1);
  EXPECT_EQ(batcher_.GetDeadline(), now_ + ExpertBatcher::kMaxDelay);
  AddRequest(0, 1, ExpertBatcher::kMaxBatchBytes);
  EXPECT_EQ(batcher_.GetDeadline(), now_);
}

}  // namespace
}  // namespace hulmesh
