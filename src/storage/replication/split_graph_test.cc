// P4 on sparse graphs: `copy_count` copies suffice, whichever part continues after a crash.
#include <gtest/gtest.h>

#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

struct Layout {
  std::string name;
  std::string topology;
  std::vector<std::uint16_t> host_indexes;
  std::vector<std::uint16_t> rack_indexes;
  std::vector<MachineId> absent_machines;  // They leave between the first and the second step.
};

std::vector<Layout> ListLayouts() {
  return {{"Line", "mesh:5x1x1"},
          {"MeshWithoutAMachine", "mesh:3x3x1", {}, {}, {1}},
          {"LineOfHosts", "mesh:2x4x1", {0, 0, 1, 1, 2, 2, 3, 3}},
          {"RingOfRacksWithoutARack",
           "2x4x1",
           {0, 1, 2, 3, 4, 5, 6, 7},
           {0, 0, 1, 1, 2, 2, 3, 3},
           {6, 7}},
          {"InterleavedHosts", "9x1x1", {0, 1, 2, 0, 3, 4, 0, 5, 6}},
          {"InterleavedRacks", "6x1x1", {0, 1, 2, 3, 4, 5}, {0, 1, 2, 0, 1, 2}}};
}

std::size_t CountCopies(TestStoreCluster& cluster) {
  std::size_t copy_count = 0;
  for (const MachineId id : cluster.registry.members.ToVector()) {
    copy_count +=
        ListStoredCopies(cluster.machines[id].disk, cluster.config.GetResultRowBytes()).size();
  }
  return copy_count;
}

class SplitGraphTest : public testing::TestWithParam<std::size_t> {
 protected:
  // Commits a step, repairs it after `absent_machines` have left, and commits another one.
  void CommitSteps(TestStoreCluster& cluster) {
    std::erase_if(
        ranks_, [&](MachineId id) { return std::ranges::count(layout_.absent_machines, id) > 0; });
    const JobId job = cluster.CreateJob();
    cluster.CommitStep(job, ranks_);
    for (const MachineId id : layout_.absent_machines) cluster.Wipe(id);
    cluster.BeginEpoch();
    cluster.Run();
    cluster.CommitStep(job, ranks_);
  }

  ClusterConfig MakeConfig() const {
    ClusterConfig config = MakeTestConfig(layout_.topology);
    config.host_indexes = layout_.host_indexes;
    config.rack_indexes = layout_.rack_indexes;
    return config;
  }

  const Layout layout_ = ListLayouts()[GetParam()];
  std::vector<MachineId> ranks_ = MachineSet::MakeFull(MakeConfig().GetMachineCount()).ToVector();
};

TEST_P(SplitGraphTest, StepHasExactlyCopyCountCopiesAndNeedsNoRepair) {
  TestStoreCluster cluster(MakeConfig());
  CommitSteps(cluster);
  cluster.bulk_bytes = 0;
  EXPECT_EQ(CountCopies(cluster), 2 * ranks_.size() * cluster.config.copy_count);
  cluster.Run();
  EXPECT_EQ(cluster.GetCounts(), ResultCounts());
  EXPECT_EQ(cluster.bulk_bytes, 0U);
}

// One machine is the smallest part that can continue, so this covers each split.
TEST_P(SplitGraphTest, AnySurvivorFetchesEachResultAfterTheLossOfAnyFailureDomain) {
  const ClusterConfig config = MakeConfig();
  const auto get_domain = [&](MachineId id) {
    return config.GetFailureDomains().empty() ? id : config.GetFailureDomains()[id];
  };
  for (int domain = 0; domain <= get_domain(config.GetMachineCount() - 1); ++domain) {
    for (MachineId survivor = 0; survivor < config.GetMachineCount(); ++survivor) {
      TestStoreCluster cluster(config);
      CommitSteps(cluster);
      for (const MachineId id : ranks_) {
        cluster.machines[id].is_cut_off = id != survivor;
        if (get_domain(id) == domain) cluster.Wipe(id);
      }
      if (!cluster.machines[survivor].store) continue;
      cluster.BeginEpoch();
      for (const StepId step : {0, 1}) {
        for (const MachineId rank : ranks_) {
          ASSERT_EQ(cluster.GetFetchStatus(survivor, step, rank), FetchStatus::kOk)
              << "domain=" << domain << " survivor=" << survivor << " step=" << step
              << " rank=" << rank;
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, SplitGraphTest,
                         testing::Range<std::size_t>(0, ListLayouts().size()),
                         [](const auto& info) { return ListLayouts()[info.param].name; });

}  // namespace
}  // namespace hulmesh
