#include "storage/step_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace hulmesh {
namespace {

TEST(StepSetTest, AgreesWithOrderedSetAndMergesAdjacentSteps) {
  std::mt19937 random(1);
  StepSet even_steps;
  StepSet steps;
  std::set<StepId> expected;
  for (int count = 0; count < 300; ++count) {
    const StepId step = random() % 200;
    EXPECT_EQ(steps.Insert(step), expected.insert(step).second);
  }
  for (StepId step = 0; step < 200; ++step) {
    EXPECT_EQ(steps.Contains(step), expected.contains(step));
    (step % 2 == 0 ? even_steps : steps).Insert(step);
  }
  EXPECT_TRUE(steps.Merge(even_steps));
  EXPECT_FALSE(steps.Merge(even_steps));
  EXPECT_EQ(steps.GetRangeCount(), 1);
}

TEST(StepSetTest, DiscardsOldestRangeAtLimit) {
  StepSet steps;
  for (StepId index = 0; index <= StepSet::kMaxRangeCount; ++index) steps.Insert(2 * index);
  EXPECT_FALSE(steps.Contains(0));
  EXPECT_TRUE(steps.Contains(2));
}

}  // namespace
}  // namespace hulmesh
