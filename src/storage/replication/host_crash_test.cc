#include <gtest/gtest.h>

#include "storage/replication/test_store_cluster.h"

namespace hulmesh {
namespace {

constexpr int kRowLength = 2;

// Each row of the topology is a host or a rack. The first `row_count` rows form a line, and the
// others have left. Row `crashed_row` crashes, and the rows on one of its sides continue.
void ExpectResultsAfterCrash(const ClusterConfig& config, int row_count, int crashed_row,
                             bool keeps_lower_rows) {
  TestStoreCluster cluster(config);
  const std::vector<MachineId> ranks = MachineSet::MakeFull(row_count * kRowLength).ToVector();
  const JobId job = cluster.CreateJob();
  const StepId repaired_step = cluster.CommitStep(job, ranks);
  for (int id = row_count * kRowLength; id < config.GetMachineCount(); ++id) cluster.Kill(id);
  cluster.BeginEpoch();
  cluster.Run(std::chrono::seconds(10));
  ASSERT_EQ(cluster.GetCounts(), ResultCounts());
  const StepId new_step = cluster.CommitStep(job, ranks);
  for (const MachineId id : ranks) {
    const int row = id / kRowLength;
    if (keeps_lower_rows ? row >= crashed_row : row <= crashed_row) cluster.Kill(id);
  }
  cluster.BeginEpoch();
  for (const StepId step : {repaired_step, new_step}) {
    for (const MachineId rank : ranks) {
      EXPECT_EQ(cluster.GetFetchStatus(keeps_lower_rows ? ranks.front() : ranks.back(), step, rank),
                FetchStatus::kOk)
          << "row_count=" << row_count << " crashed_row=" << crashed_row << " step=" << step
          << " rank=" << rank;
    }
  }
}

TEST(HostCrashTest, LargerSideOfACrashedHostOrRackHasEveryResult) {
  for (const auto& [name, row_count] :
       {std::pair("mesh:2x3x1", 3), {"mesh:2x4x1", 4}, {"2x6x1", 5}}) {
    for (const bool has_racks : {false, true}) {
      ClusterConfig config = MakeTestConfig(name);
      for (int id = 0; id < config.GetMachineCount(); ++id) {
        config.host_indexes.push_back(has_racks ? id : id / kRowLength);
        if (has_racks) config.rack_indexes.push_back(id / kRowLength);
      }
      for (int row = 0; row < row_count; ++row) {
        if (2 * row + 1 >= row_count) ExpectResultsAfterCrash(config, row_count, row, true);
        if (2 * row + 1 <= row_count) ExpectResultsAfterCrash(config, row_count, row, false);
      }
    }
  }
}

}  // namespace
}  // namespace hulmesh
