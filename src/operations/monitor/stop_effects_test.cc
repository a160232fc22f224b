#include "operations/monitor/stop_effects.h"

#include <gtest/gtest.h>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

TEST(StopEffectsTest, CopyOnAStalledDiskMakesNoStopSafe) {  // OP1054
  ClusterConfig config{.topology = MakeTorus({4, 1, 1})};
  config.host_indexes = {0, 1, 2, 3};
  ClusterStatus status;
  status.members = MachineSet::MakeFull(4);
  const auto has_risk = [&](MachineId machine) {
    return DescribeUncountedRisk(config, status, MachineSet({{machine}})).has_value();
  };
  EXPECT_FALSE(has_risk(0));
  status.stalled_disks.Insert(1);
  EXPECT_TRUE(has_risk(0));
  EXPECT_FALSE(has_risk(1));
  status.drained.Insert(0);  // Each result then has two other copies.
  EXPECT_FALSE(has_risk(0));
  status.stalled_disks.Insert(2);
  EXPECT_TRUE(has_risk(0));
}

}  // namespace
}  // namespace hulmesh
