#include "client/library/step_size_estimator.h"

#include <gtest/gtest.h>

namespace hulmesh::internal {
namespace {

// Adds a step in which two shards each have `slot_count` slots from each of two sources.
void AddStep(StepSizeEstimator& estimator, CallIndex index, std::uint32_t slot_count) {
  for (const MachineId source : {0, 1, 0, 1}) estimator.AddRequest(source, {1, index}, slot_count);
}

TEST(StepSizeEstimatorTest, ExpectsTheSlotsOfShardsThatHaveNotBegun) {
  StepSizeEstimator estimator;
  AddStep(estimator, 0, 10);
  AddStep(estimator, 1, 10);
  estimator.AddRequest(0, {1, 2}, 10);
  estimator.AddRequest(1, {1, 2}, 10);
  EXPECT_EQ(estimator.GetRemainingSlotCount(), 20U);
  estimator.AddRequest(0, {1, 2}, 25);
  EXPECT_EQ(estimator.GetRemainingSlotCount(), 0U);
}

TEST(StepSizeEstimatorTest, DoesNotExpectOneLargeStepAgain) {
  StepSizeEstimator estimator;
  AddStep(estimator, 0, 1);
  AddStep(estimator, 1, 100);
  estimator.AddRequest(0, {1, 2}, 1);
  EXPECT_EQ(estimator.GetRemainingSlotCount(), 3U);
}

}  // namespace
}  // namespace hulmesh::internal
