#include "topology/cluster_config.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

TEST(ClusterConfigTest, CompressesOnlyLinksThatAreSlowerThanTheDataThreads) {
  ClusterConfig ring{.topology = MakeTorus({8, 1, 1}), .link_bytes_per_second = 10e9 / 8};
  EXPECT_FALSE(ring.CompressesLinkRows());
  ring.data_thread_count = 2;
  EXPECT_TRUE(ring.CompressesLinkRows());
  ring.compresses_rows = false;
  EXPECT_FALSE(ring.CompressesLinkRows());
}

TEST(ClusterConfigTest, CompressesUnlimitedLinksBetweenHostsAndInLargeClusters) {
  ClusterConfig config{.topology = MakeTorus({2, 1, 1}), .link_bytes_per_second = 0};
  EXPECT_FALSE(config.CompressesLinkRows());
  config.host_indexes = {0, 1};
  EXPECT_TRUE(config.CompressesLinkRows());
  config = {.topology = MakeTorus({8, 8, 8}), .link_bytes_per_second = 0};
  EXPECT_TRUE(config.CompressesLinkRows());
}

}  // namespace
}  // namespace hulmesh
