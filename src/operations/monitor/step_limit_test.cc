#include "operations/monitor/step_limit.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace hulmesh {
namespace {

nlohmann::json DescribeStep(ResourceKind kind, Microseconds busy_time, std::uint8_t flags = 0) {
  StepTiming timing{.total = 1000, .exchange = 1000, .last_rank = 1, .flags = flags};
  timing.AddResource({busy_time, 2, kind});
  return DescribeStepLimit(timing, 0);
}

TEST(StepLimitTest, HalfIdleLinkIsNoLimitUnlessItsDirectionsTakeTurns) {
  const nlohmann::json limit = DescribeStep(ResourceKind::kLink, 550);
  EXPECT_EQ(limit["limit"], "latency");
  EXPECT_THAT(limit["waited_for"].get<std::string>(),
              testing::HasSubstr("link +x of machine 2, busy for 55%"));
  EXPECT_EQ(DescribeStep(ResourceKind::kLink, 700)["limit"], "link");
  EXPECT_EQ(DescribeStep(ResourceKind::kLink, 550, StepTiming::kIsTwoCall)["limit"], "link");
  EXPECT_EQ(DescribeStep(ResourceKind::kWorker, 550)["limit"], "worker");
}

TEST(StepLimitTest, StartOfAJobBlamesNoRank) {
  StepTiming timing{.total = 1000, .exchange = 100, .last_rank = 1};
  EXPECT_EQ(DescribeStepLimit(timing, 0)["limit"], "late_rank");
  timing.flags = StepTiming::kHasJobStart;
  EXPECT_EQ(DescribeStepLimit(timing, 0)["limit"], "job_start");
  EXPECT_EQ(DescribeStep(ResourceKind::kRank, 900, StepTiming::kHasJobStart)["limit"], "job_start");
}

}  // namespace
}  // namespace hulmesh
