#include "dataplane/expert/worker_monitor.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class WorkerMonitorTest : public testing::Test {
 protected:
  // Returns true if the worker has counted as unresponsive during the call.
  bool RunCall(Duration duration, std::size_t request_count = 2) {
    for (std::size_t count = 1; count <= request_count; ++count)
      monitor_.HandleRequest(count, now_);
    now_ += duration;
    const bool is_late = monitor_.Poll(now_);
    for (std::size_t count = request_count; count-- > 0;) monitor_.HandleReply(count, now_);
    EXPECT_FALSE(monitor_.IsUnresponsive());
    return is_late;
  }

  WorkerMonitor monitor_;
  Time now_ = 1s;
};

TEST_F(WorkerMonitorTest, ReportsEachOfRepeatedPauses) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_FALSE(RunCall(1ms));
    EXPECT_TRUE(RunCall(30ms));
  }
}

TEST_F(WorkerMonitorTest, AcceptsALowerSpeedAfterTwoCalls) {
  EXPECT_FALSE(RunCall(1ms));
  EXPECT_TRUE(RunCall(500ms));
  EXPECT_TRUE(RunCall(500ms));
  EXPECT_FALSE(RunCall(500ms));
}

TEST_F(WorkerMonitorTest, ReportsNeitherTheFirstCallNorAMuchLargerOne) {
  EXPECT_FALSE(RunCall(1s));
  for (int count = 0; count < 5; ++count) {
    for (int step = 0; step < 30000; ++step) ASSERT_FALSE(RunCall(1ms));
    EXPECT_FALSE(RunCall(1s, /*request_count=*/1000));
  }
}

TEST_F(WorkerMonitorTest, ReportsNoWorkerWhoseRequestsWereCancelledInTime) {
  EXPECT_FALSE(RunCall(1ms));
  monitor_.HandleRequest(1, now_);
  monitor_.HandleCancellation();
  EXPECT_FALSE(monitor_.Poll(now_ + 1h));
}

TEST_F(WorkerMonitorTest, OverdueWorkerIsBlockedAfterASecondUntilItsCallsEnd) {
  EXPECT_FALSE(RunCall(1ms));
  monitor_.HandleRequest(1, now_);
  EXPECT_TRUE(monitor_.Poll(now_ + 900ms));
  EXPECT_FALSE(monitor_.IsBlocked());
  EXPECT_FALSE(monitor_.Poll(now_ + 1100ms));
  EXPECT_TRUE(monitor_.IsBlocked());
  monitor_.HandleProgress(0, now_ + 2s);
  EXPECT_FALSE(monitor_.IsBlocked() || monitor_.IsUnresponsive());
}

TEST_F(WorkerMonitorTest, WorkerIsBlockedInACancelledFirstCallOnlyIfThatGoesOn) {
  for (const bool has_returned : {true, false}) {
    monitor_.HandleRequest(1, now_);
    EXPECT_TRUE(monitor_.AbandonRequests());
    monitor_.HandleCancellation();
    if (has_returned) monitor_.HandleProgress(0, now_);
    now_ += 2s;
    EXPECT_FALSE(monitor_.Poll(now_));
    EXPECT_EQ(monitor_.IsBlocked(), !has_returned);
  }
}

}  // namespace
}  // namespace hulmesh
