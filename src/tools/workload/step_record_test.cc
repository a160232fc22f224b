#include "tools/workload/step_record.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

nlohmann::ordered_json GetCause(double load_ratio, double bound_ratio, double achievable_ratio) {
  StepRecord record;
  record.metrics.load_ratio = load_ratio;
  record.metrics.bound.ratio = bound_ratio;
  record.metrics.achievable_ratio = achievable_ratio;
  return ConvertStepToJson({.config = {.topology = MakeTorus({2, 1, 1})}}, record)
      .at("load_promise_cause");
}

TEST(StepRecordTest, BlamesPlacementOnlyIfNoRoutingKeepsTheLoadPromise) {
  EXPECT_EQ(GetCause(1.21, 1.0, 1.15), "routing");
  EXPECT_EQ(GetCause(1.21, 1.15, kUndefined), nullptr);
  EXPECT_EQ(GetCause(1.3, 1.25, kUndefined), "placement");
  EXPECT_EQ(GetCause(1.3, 1.0, 1.25), "placement");
  EXPECT_EQ(GetCause(1.5, 1.0, 1.25), "routing and placement");
}

}  // namespace
}  // namespace hulmesh
