#include "tools/workload/step_metrics.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "tools/workload/fault_schedule.h"

namespace hulmesh {
namespace {

// A ring of four machines: each has a port of capacity 2. A copy takes 132 bytes out and 256 back.
class IdealSwitchTest : public testing::Test {
 protected:
  static constexpr double kDispatchBytes = 132;
  static constexpr double kCombineBytes = 256;

  void SetPlacement(std::vector<ExpertId> row) {
    config_.expert_count = std::ranges::max(row) + 1;
    config_.placement = {std::move(row)};
  }
  void AddTokens(MachineId source, int count, std::array<ExpertId, 2> experts) {
    for (int index = 0; index < count; ++index) {
      tokens_.expert_ids[source].insert(tokens_.expert_ids[source].end(), experts.begin(),
                                        experts.end());
    }
  }
  [[nodiscard]] SwitchLoads ComputeLoads() const {
    return ComputeSwitchLoads(config_, config_.MakePlacement(), faults_.ComputeView(), tokens_);
  }
  [[nodiscard]] double CountBusiestPortCopies() const {
    return ComputeLoads().dispatch * 2 / kDispatchBytes;
  }

  ClusterConfig config_{.topology = MakeTorus({4, 1, 1}),
                        .top_k = 2,
                        .hidden_size = 128,
                        .dispatch_dtype = DispatchDtype::kFp8};
  FaultState faults_{config_.topology};
  StepTokens tokens_{.top_k = 2, .expert_ids = std::vector<std::vector<ExpertId>>(4)};
};

TEST_F(IdealSwitchTest, CarriesTokenOnceToEachDistinctRemoteMachine) {
  SetPlacement({0, 1, 2, -1, -1, -1, -1, -1});
  AddTokens(0, 50, {0, 1});
  AddTokens(2, 10, {0, 1});
  AddTokens(3, 10, {0, 0});
  const SwitchLoads loads = ComputeLoads();
  EXPECT_DOUBLE_EQ(loads.dispatch, 20 * kDispatchBytes / 2);
  EXPECT_DOUBLE_EQ(loads.combine, 20 * kCombineBytes / 2);
}

TEST_F(IdealSwitchTest, OverlapAddsOwnDispatchToReturnedResults) {
  SetPlacement({0, 1, -1, -1});
  AddTokens(0, 4, {1, kNoExpert});
  AddTokens(2, 10, {0, kNoExpert});
  EXPECT_DOUBLE_EQ(ComputeLoads().overlapped, (4 * kDispatchBytes + 10 * kCombineBytes) / 2);
}

TEST_F(IdealSwitchTest, SplitsReplicasAroundFixedLoad) {
  SetPlacement({0, 1, 0, -1, -1, -1, -1, -1});
  for (const MachineId source : {2, 3}) {
    AddTokens(source, 20, {0, kNoExpert});
    AddTokens(source, 30, {1, kNoExpert});
  }
  // An even split of expert 0 would give machine 0 80 copies.
  EXPECT_NEAR(CountBusiestPortCopies(), 60, 1e-3);
}

TEST_F(IdealSwitchTest, LevelsChainOfReplicatedExperts) {
  config_.topology = MakeTorus({6, 1, 1});
  faults_ = FaultState(config_.topology);
  tokens_.expert_ids.resize(6);
  SetPlacement({0, -1, 0, 1, 1, 2, -1, -1, -1, -1, -1, -1});
  for (const MachineId source : {3, 4, 5}) {
    AddTokens(source, 10, {0, kNoExpert});
    AddTokens(source, 10, {1, kNoExpert});
  }
  AddTokens(0, 30, {2, kNoExpert});
  EXPECT_NEAR(CountBusiestPortCopies(), 30, 1e-2);
}

TEST_F(IdealSwitchTest, ServesTwoReplicatedExpertsWithOneCopy) {
  SetPlacement({0, 1, 0, 1, -1, -1, -1, -1});
  AddTokens(2, 30, {0, 1});
  AddTokens(3, 30, {1, 0});
  EXPECT_NEAR(CountBusiestPortCopies(), 30, 1e-6);
}

TEST_F(IdealSwitchTest, HasSameDeadMachinesAndLostCapacity) {
  SetPlacement({0, 0, -1, -1});
  AddTokens(1, 99, {0, kNoExpert});
  AddTokens(3, 10, {0, kNoExpert});
  faults_.ApplyFault({.kind = FaultKind::kKill, .machine = 1});
  EXPECT_DOUBLE_EQ(ComputeLoads().dispatch, 10 * kDispatchBytes);
  faults_.ApplyFault(
      {.kind = FaultKind::kSlowLink, .machine = 3, .fraction = 0.5, .is_one_way = true});
  EXPECT_DOUBLE_EQ(ComputeLoads().dispatch, 20 * kDispatchBytes);
  EXPECT_DOUBLE_EQ(ComputeLoads().combine, 10 * kCombineBytes);
}

TEST_F(IdealSwitchTest, LoadRatioIsThatOfTheWorsePhase) {
  SetPlacement({0, -1, -1, -1});
  AddTokens(1, 10, {0, kNoExpert});
  LinkTraffic traffic{std::vector<std::uint64_t>(24), std::vector<std::uint64_t>(24), 10};
  traffic.dispatch_bytes[MakeLinkId(1, 1)] = 990;
  traffic.combine_bytes[MakeLinkId(0, 0)] = 2560;
  const StepMetrics metrics =
      ComputeStepMetrics(config_, config_.MakePlacement(), faults_.ComputeView(), tokens_, traffic);
  EXPECT_DOUBLE_EQ(metrics.dispatch_ratio, 1.5);
  EXPECT_DOUBLE_EQ(metrics.load_ratio, 2);
  EXPECT_EQ(metrics.busiest_link_bytes, 2560);
  EXPECT_DOUBLE_EQ(metrics.mean_link_bytes, 3550.0 / 8);
  EXPECT_DOUBLE_EQ(metrics.links_per_token, 1);
}

TEST_F(IdealSwitchTest, BytesCountAtTheCapacityOfTheirTimeAndTheSwitchHasTheMean) {
  SetPlacement({0, -1, -1, -1});
  AddTokens(1, 10, {0, kNoExpert});
  faults_.ApplyFault({.kind = FaultKind::kSlowLink, .machine = 0, .fraction = 0.125});
  LinkTraffic traffic{std::vector<std::uint64_t>(24), std::vector<std::uint64_t>(24), 10};
  traffic.combine_bytes[MakeLinkId(0, 0)] = 1100;
  traffic.capacity_changes = {{MakeLinkId(0, 0), 1, 0.75, 0, 1000},
                              {MakeLinkId(1, 1), 1, 0.75, 0, 0}};
  const StepMetrics metrics =
      ComputeStepMetrics(config_, config_.MakePlacement(), faults_.ComputeView(), tokens_, traffic);
  EXPECT_DOUBLE_EQ(metrics.busiest_link_load, 1000 + 100 * 8);
  EXPECT_DOUBLE_EQ(metrics.switch_loads.combine, 10 * kCombineBytes / (1 + 0.75 + 0.25 * 0.125));
}

TEST_F(IdealSwitchTest, RatiosAreUndefinedWithoutRemoteCopies) {
  SetPlacement({0, -1, -1, -1});
  AddTokens(0, 10, {0, kNoExpert});
  const LinkTraffic traffic{std::vector<std::uint64_t>(24, 1), std::vector<std::uint64_t>(24)};
  EXPECT_TRUE(std::isnan(
      ComputeStepMetrics(config_, config_.MakePlacement(), faults_.ComputeView(), tokens_, traffic)
          .load_ratio));
}

}  // namespace
}  // namespace hulmesh
