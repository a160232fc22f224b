#include "dataplane/relay/hedge_budget.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

int TakeHedges(HedgeBudget& budget, std::size_t pending_count, int max_count) {
  int count = 0;
  for (; count < max_count && budget.CanHedge(pending_count); ++count)
    budget.RecordHedge(pending_count);
  return count;
}

TEST(HedgeBudgetTest, LargeBurstLeavesSmallStepsTheReserveAndItsRefills) {
  HedgeBudget budget;
  EXPECT_EQ(TakeHedges(budget, 4000, 4000), 4000);
  EXPECT_EQ(TakeHedges(budget, 8, 1000), 256);
  for (int count = 0; count < 10 * 128; ++count) budget.RecordSentToken();
  EXPECT_EQ(TakeHedges(budget, 8, 1000), 10);
  EXPECT_EQ(TakeHedges(budget, 4000, 4000), 0);
  for (int count = 0; count < (4000 + 256) * 128; ++count) budget.RecordSentToken();
  EXPECT_EQ(TakeHedges(budget, 4000, 10'000), 4000 + 256);
}

}  // namespace
}  // namespace hulmesh
