#include "tools/workload/torus_bound.h"

#include <gtest/gtest.h>

#include "tools/workload/workload.h"

namespace hulmesh {
namespace {

// With switch loads of one row each, a bound is in tokens per link.
class TorusBoundTest : public testing::Test {
 protected:
  void UseTorus(std::array<int, 3> shape, int top_k) {
    config_.topology = MakeTorus(shape);
    view_ = MakeHealthyView(config_.topology);
    tokens_ = {.top_k = top_k};
    tokens_.expert_ids.resize(config_.GetMachineCount());
  }
  void AddTokensToAllMachines(const std::vector<ExpertId>& expert_ids) {
    for (std::vector<ExpertId>& batch : tokens_.expert_ids) batch = expert_ids;
  }
  [[nodiscard]] TorusBound ComputeBound(const std::vector<std::vector<MachineId>>& hosts) const {
    const int machine_count = config_.GetMachineCount();
    const Placement placement({MakePlacementRow(hosts, machine_count)}, machine_count,
                              static_cast<int>(hosts.size()), 1);
    return ComputeTorusBound(config_, placement, view_, tokens_,
                             {.dispatch = static_cast<double>(config_.GetDispatchRowBytes()),
                              .combine = static_cast<double>(config_.GetResultRowBytes())});
  }

  ClusterConfig config_{.copy_count = 1, .compresses_rows = false};
  NetworkView view_;
  StepTokens tokens_;
};

TEST_F(TorusBoundTest, CountsTokenOnceAtHostOfSeveralOfItsExperts) {
  UseTorus({4, 4, 4}, 2);
  AddTokensToAllMachines({0, 1});
  const TorusBound bound = ComputeBound({{5}, {5}});
  EXPECT_DOUBLE_EQ(bound.ratio, 63.0 / 6);
  EXPECT_EQ(bound.limit, BoundLimit::kPort);
}

TEST_F(TorusBoundTest, CountsTokenOnceAtItsSource) {
  UseTorus({4, 4, 4}, 2);
  tokens_.expert_ids[0] = {0, 1, 2, 3, 4, kNoExpert, kNoExpert, kNoExpert};
  EXPECT_DOUBLE_EQ(ComputeBound({{2}, {8}, {32}, {42}, {21}}).ratio, 3.0 / 6);
}

TEST_F(TorusBoundTest, FindsCutAroundAdjacentHosts) {
  UseTorus({4, 4, 4}, 1);
  AddTokensToAllMachines({0, 1});
  const TorusBound bound = ComputeBound({{0}, {1}});
  EXPECT_DOUBLE_EQ(bound.ratio, 2 * 62.0 / 10);
  EXPECT_EQ(bound.limit, BoundLimit::kCut);
}

TEST_F(TorusBoundTest, DividesTokensAmongLiveReplicas) {
  UseTorus({4, 4, 4}, 1);
  AddTokensToAllMachines({0});
  EXPECT_DOUBLE_EQ(ComputeBound({{0, 42}}).ratio, 62.0 / 12);
  view_.members.Erase(42);
  for (LinkId link = MakeLinkId(42, 0); link < MakeLinkId(43, 0); ++link) {
    for (const LinkId end : {link, config_.topology.GetReverseLink(link)})
      view_.link_capacities.Set(end, 0);
  }
  EXPECT_DOUBLE_EQ(ComputeBound({{0, 42}}).ratio, 62.0 / 6);
  EXPECT_EQ(ComputeBound({{42}}).ratio, 0);
}

TEST_F(TorusBoundTest, UsesCapacityOfLinkThatIsSlowInOneDirection) {
  UseTorus({4, 4, 4}, 1);
  AddTokensToAllMachines({0});
  view_.link_capacities.Set(MakeLinkId(5, 0), 0.25F);
  EXPECT_DOUBLE_EQ(ComputeBound({{5}}).ratio, 63 / 5.25);
}

TEST_F(TorusBoundTest, ComputesVolumeExactlyForPermutationAndConservativelyFromSample) {
  UseTorus({4, 4, 4}, 1);
  std::vector<std::vector<MachineId>> hosts;
  for (MachineId machine = 0; machine < 64; ++machine) {
    hosts.push_back({static_cast<MachineId>(machine ^ 0b101010U)});  // 6 hops away.
    tokens_.expert_ids[machine] = {static_cast<ExpertId>(machine)};
  }
  EXPECT_DOUBLE_EQ(ComputeBound(hosts).volume_ratio, 1);
  for (std::vector<ExpertId>& batch : tokens_.expert_ids) batch.resize(100, batch[0]);
  EXPECT_NEAR(ComputeBound(hosts).volume_ratio, 99, 0.99);
}

TEST_F(TorusBoundTest, CountsBackupsOfTokensThatAreNotPadding) {
  UseTorus({4, 4, 4}, 1);
  config_.copy_count = 3;
  AddTokensToAllMachines({0, kNoExpert});
  // The host's own backups leave through its ports at least once.
  EXPECT_DOUBLE_EQ(ComputeBound({{5}}).ratio, (63.0 + 1) / 6);
  // The mean distance is 3 hops.
  EXPECT_DOUBLE_EQ(ComputeBound({{5}}).volume_ratio, (3.0 + 2) / 6);
}

TEST_F(TorusBoundTest, NamesVolumeAsLimitOfUniformLoad) {
  const WorkloadSpec spec{.name = "uniform"};
  config_ = MakeWorkloadConfig(spec);
  config_.compresses_rows = false;
  view_ = MakeHealthyView(config_.topology);
  tokens_ = MakeWorkload(spec, config_)->GenerateStep(0);
  const Placement placement = config_.MakePlacement();
  const TorusBound bound = ComputeTorusBound(
      config_, placement, view_, tokens_, ComputeSwitchLoads(config_, placement, view_, tokens_));
  EXPECT_EQ(bound.limit, BoundLimit::kVolume);
  EXPECT_TRUE(bound.is_sampled);
  EXPECT_GT(bound.ratio, 1.2);
}

}  // namespace
}  // namespace hulmesh
