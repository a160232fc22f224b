#include "client/library/failure_tracker.h"

#include <gmock/gmock.h>

namespace hulmesh::internal {
namespace {

using testing::ElementsAre;

class FailureTrackerTest : public testing::Test {
 protected:
  FailureTrackerTest() { tracker_.SetExperts({{0, 1, 2, 3}}, {}); }

  // Expert 0 succeeds in each batch, if `has_success`.
  void RecordFailures(const std::vector<std::int32_t>& experts, bool has_success = true) {
    std::vector<FailureTracker::ExpertCall> calls;
    if (has_success) calls.push_back({.experts = {0}, .row_counts = {1}});
    for (const std::int32_t expert : experts)
      calls.push_back({.has_failed = true, .experts = {expert}, .row_counts = {1}});
    for (int batch = 0; batch < 3; ++batch) tracker_.RecordBatch(calls);
  }
  // Returns the experts of the next probe, which succeeds.
  std::vector<std::int32_t> PassProbe() {
    const std::optional<FailureTracker::ExpertCall> probe = tracker_.TakeProbe();
    if (!probe) return {};
    tracker_.RecordProbe(*probe, false);
    return probe->experts;
  }

  FailureTracker tracker_;
};

TEST_F(FailureTrackerTest, LoadWaitsOnlyForTheProbesOfItsReturningExperts) {  // PL1065
  RecordFailures({1, 2, 3});
  tracker_.SetExperts({{0, 1, 2}}, {});
  tracker_.SetExperts({{0, 1, 2, 3}}, {});
  EXPECT_TRUE(tracker_.IsLoadWaiting());
  EXPECT_THAT(PassProbe(), ElementsAre(3));
  EXPECT_THAT(PassProbe(), ElementsAre(1));
  EXPECT_FALSE(tracker_.IsLoadWaiting());
}

TEST_F(FailureTrackerTest, RecoveryEndsAlthoughInvalidRowsKeepArriving) {
  RecordFailures({1, 2}, /*has_success=*/false);
  EXPECT_TRUE(tracker_.TakeReport(1).value_or(ExpertState{}).is_failing);
  for (int probe_count = 0; probe_count < 3; ++probe_count) {
    RecordFailures({1, 2});
    PassProbe();
  }
  EXPECT_FALSE(tracker_.TakeReport(1).value_or(ExpertState{.is_failing = true}).is_failing);
}

}  // namespace
}  // namespace hulmesh::internal
