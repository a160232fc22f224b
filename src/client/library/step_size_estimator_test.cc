#include "client/library/step_size_estimator.h"

#include <gmock/gmock.h>

namespace hulmesh::internal {
namespace {

using testing::FieldsAre;

constexpr std::uint32_t kManySlots = SlotAssignment::kMinAnnouncedCount;

// Each source has a job of its own.
class StepSizeEstimatorTest : public testing::Test {
 protected:
  void AddRequest(MachineId source, std::uint32_t slot_count, std::uint16_t announced_count = 0) {
    const std::vector<SlotAssignment> slots(slot_count, {.announced_slot_count = announced_count});
    estimator_.AddRequest(source, {source + 1U, call_index_}, slots);
  }
  void RunSteps(int step_count, std::uint32_t slot_count, MachineId source_count = 3) {
    for (int step = 0; step < step_count; ++step, ++call_index_) {
      for (MachineId source = 0; source < source_count; ++source) AddRequest(source, slot_count);
    }
  }

  StepSizeEstimator estimator_;
  CallIndex call_index_ = 0;
};

TEST_F(StepSizeEstimatorTest, AwaitsEachSourceThatHadManySlotsTwice) {
  RunSteps(2, kManySlots);
  AddRequest(1, kManySlots);
  AddRequest(0, kManySlots);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(kManySlots, true));
  AddRequest(2, 1);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(kManySlots - 1, false));
}

TEST_F(StepSizeEstimatorTest, AwaitsExactlyTheSlotsThatASourceHasAnnounced) {
  RunSteps(2, 100, /*source_count=*/1);
  AddRequest(0, 7, /*announced_count=*/10);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(3, true));
  AddRequest(0, 3, /*announced_count=*/10);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(0, false));
}

TEST_F(StepSizeEstimatorTest, DoesNotAwaitSourcesWithFewSlots) {
  RunSteps(5, kManySlots - 1);
  AddRequest(0, 1);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(3 * (kManySlots - 1) - 1, false));
}

TEST_F(StepSizeEstimatorTest, AwaitsSourceThatHasStoppedOnlyOnce) {
  RunSteps(5, kManySlots);
  RunSteps(1, kManySlots, /*source_count=*/2);
  AddRequest(0, 1);
  AddRequest(1, 1);
  EXPECT_FALSE(estimator_.GetRemainingSlots().awaits_source);
}

TEST_F(StepSizeEstimatorTest, DoesNotExpectOneLargeStepAgain) {
  RunSteps(1, 1);
  RunSteps(1, 100);
  AddRequest(0, 1);
  EXPECT_THAT(estimator_.GetRemainingSlots(), FieldsAre(2, false));
}

}  // namespace
}  // namespace hulmesh::internal
