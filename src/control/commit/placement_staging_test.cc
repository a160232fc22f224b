#include "control/commit/placement_staging.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace hulmesh {
namespace {

TEST(PlacementStagingTest, PartsOfLimitedSizeReproduceEachChange) {
  constexpr int kExpertCount = 64;
  constexpr std::size_t kMaxBytes = 40;
  constexpr std::size_t kMaxHeaderBytes = 25;  // Of a part and its first run.
  PlacementRows rows(2, std::vector<ExpertId>(kExpertCount));
  for (std::vector<ExpertId>& row : rows) std::iota(row.begin(), row.end(), 0);
  const ClusterConfig config{.topology = MakeTorus({4, 1, 1}),
                             .placement = rows,
                             .expert_count = kExpertCount,
                             .layer_count = 2};
  PlacementTable table;
  table.BindConfig(config);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int swap_count = 1; swap_count < 40; ++swap_count) {
    std::vector<ExpertId>& row = rows[swap_count % 2];
    for (int count = 0; count < swap_count; ++count)
      std::swap(row[random() % kExpertCount], row[random() % kExpertCount]);
    std::size_t slot_count = 0;
    for (const PlacementStaged& part : StagePlacement(table.GetCurrent(), rows, kMaxBytes)) {
      EXPECT_LE(Encode(part).size(), kMaxBytes + kMaxHeaderBytes);
      for (const SlotRun& run : part.runs) slot_count += run.experts.size();
      table.ApplyEntry(part, 0);
    }
    EXPECT_LE(slot_count, swap_count == 1 ? 2 * kExpertCount : kExpertCount);
    table.ApplyEntry(PlacementPrepared{}, 0);
    table.ApplyEntry(PlacementSwitched{}, 0);
    table.ApplyEntry(PlacementRetired{}, 0);
    ASSERT_EQ(table.GetCurrent().placement->GetRows(), rows);
  }
}

}  // namespace
}  // namespace hulmesh
