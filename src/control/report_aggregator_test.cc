#include "control/report_aggregator.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The subtree is machines 0-2, and the world is machines 1-3.
class ReportAggregatorTest : public testing::Test {
 public:
  ReportAggregatorTest() { state.subtree = MachineSet::MakeFull(3); }

  std::optional<Report> AddReport(MachineId rank, std::uint16_t layer = 0) {
    return aggregator.AddReport({.world = MachineSet(std::vector<MachineId>{1, 2, 3}),
                                 .ranks = MachineSet(std::span(&rank, 1)),
                                 .layer = layer,
                                 .timeout_nanoseconds = Duration(10s).count(),
                                 .counts = PackedCounts::Pack(std::vector<std::uint32_t>{rank, 5})},
                                {});
  }

  const ClusterConfig config{
      .topology = MakeTorus({4, 1, 1}), .placement = {{0, 1, 2, 3}}, .expert_count = 4};
  ClusterState state{config, 0, 1};
  ReportAggregator aggregator{state};
};

TEST_F(ReportAggregatorTest, AddsCountsOnceWorldRanksOfSubtreeHaveReported) {
  EXPECT_FALSE(AddReport(1));
  const std::optional<Report> merged = AddReport(2);
  ASSERT_TRUE(merged);
  std::vector<std::uint32_t> sums;
  merged->counts.AddTo(sums);
  EXPECT_THAT(sums, testing::ElementsAre(3, 10));
  EXPECT_EQ(merged->error, "");
}

TEST_F(ReportAggregatorTest, NamesRanksThatDisagreeOnLayer) {
  EXPECT_FALSE(AddReport(1, 4));
  EXPECT_THAT(AddReport(2, 5)->error, testing::ContainsRegex("\\[1\\].*layer=4.*\\[2\\].*layer=5"));
}

TEST_F(ReportAggregatorTest, RejectsSecondReportOfRank) {
  EXPECT_FALSE(AddReport(1));
  EXPECT_THROW(AddReport(1), CorruptData);
}

TEST_F(ReportAggregatorTest, SendsProgressAtHalfOfTimeout) {
  EXPECT_FALSE(AddReport(1));
  EXPECT_TRUE(aggregator.TakeOverdueProgress(4s).empty());
  const std::vector<Progress> progress = aggregator.TakeOverdueProgress(5s);
  ASSERT_EQ(progress.size(), 1);
  EXPECT_THAT(progress[0].report.ranks.ToVector(), testing::ElementsAre(1));
}

}  // namespace
}  // namespace hulmesh
