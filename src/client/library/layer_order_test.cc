#include "client/library/layer_order.h"

#include <gtest/gtest.h>

namespace hulmesh::internal {
namespace {

TEST(LayerOrderTest, JobThatHasBegunItsNextPassIsAhead) {
  LayerOrder order(24);
  order.RecordArrival(1, 1);
  order.RecordArrival(2, 22);
  order.RecordArrival(3, 23);
  EXPECT_TRUE(order.HasSeveralLayers());
  EXPECT_EQ(order.GetLead(22), 0);
  EXPECT_EQ(order.GetLead(1), 3);
  EXPECT_EQ(order.ComputeTrailingRatio(22), 0);
  EXPECT_EQ(order.ComputeTrailingRatio(23), 0.5);
  EXPECT_EQ(order.ComputeTrailingRatio(1), 2);
  order.RecordArrival(2, 1);
  order.RecordArrival(3, 1);
  EXPECT_FALSE(order.HasSeveralLayers());
}

TEST(LayerOrderTest, OrderOfArrivalsDoesNotDecideATie) {
  LayerOrder first(24);
  LayerOrder second(24);
  for (const JobId job : {0, 1}) {
    first.RecordArrival(job, 12 * job);
    second.RecordArrival(1 - job, 12 * (1 - job));
  }
  EXPECT_EQ(first.GetLead(12), second.GetLead(12));
}

TEST(LayerOrderTest, ForgetsJobsThatHaveEnded) {
  LayerOrder order(24);
  for (JobId job = 2; job < 1000; ++job) order.RecordArrival(job, 0);
  for (int batch = 0; batch < 70; ++batch) {
    order.RecordArrival(1, 5);
    if (batch == 0) {
      EXPECT_TRUE(order.HasSeveralLayers());
    }
    order.RecordBatch();
  }
  EXPECT_FALSE(order.HasSeveralLayers());
}

}  // namespace
}  // namespace hulmesh::internal
