#include "exchange/expert_batcher.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCycleTime = 4ms;
constexpr std::uint32_t kManySlots = ExpertBatcher::kMinAwaitedSlotCount;

// Each of three sources has a job of its own.
class ExpertBatcherTest : public testing::Test {
 protected:
  void AddRequest(MachineId source, std::uint32_t slot_count, std::size_t byte_count = 100) {
    batcher_.AddRequest(source, {source + 1U, call_index_}, slot_count, byte_count, now_);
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
  EXPECT_EQ(batcher_.EndBatch(), kManySlots - 1);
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
