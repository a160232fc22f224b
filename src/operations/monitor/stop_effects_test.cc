#include "operations/monitor/stop_effects.h"

#include <gmock/gmock.h>

#include <utility>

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

TEST(StopEffectsTest, CopyOnADrainedMachineMakesNoStopSafe) {  // OP1066
  Snapshot snapshot{.config = {.topology = MakeTorus({4, 1, 1}),
                               .placement = {MakePlacementRow({{1}}, 4)},
                               .expert_count = 1,
                               .top_k = 1},
                    .deployment = {.etcd_host_indexes = {1, 2, 3}},
                    .running_process_count = 1};
  snapshot.config.host_indexes = {0, 1, 2, 3};
  ClusterStatus& status = snapshot.status.emplace();
  status.members = MachineSet::MakeFull(4);
  for (LinkId link = 0; std::cmp_less(link, snapshot.config.topology.GetLinkIdCount()); ++link) {
    if (snapshot.config.topology.HasLink(link))
      status.links.push_back({.link = link, .is_live = true});
  }
  status.drained.Insert(3);
  const auto has_only_copy = testing::Contains(testing::HasSubstr("only copy"));
  status.result_counts = ResultCounts{};
  EXPECT_THAT(ListStopEffects(snapshot, /*deletes_data=*/true), testing::Not(has_only_copy));
  status.result_counts = ResultCounts{.repair_count = 1};
  EXPECT_THAT(ListStopEffects(snapshot, /*deletes_data=*/true), has_only_copy);
}

}  // namespace
}  // namespace hulmesh
