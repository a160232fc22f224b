#include "placer/tree_cost_sampler.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::DoubleNear;
using testing::FloatNear;
using testing::Pointwise;

TEST(DetourKernelsTest, AccumulatesLikeScalarCodeWhenSumsExceedOneByte) {
  constexpr std::size_t kRowLength = 128;
  Random random(1, RandomStream::kPlacement);
  std::vector<std::vector<std::uint8_t>> rows(300, std::vector<std::uint8_t>(kRowLength));
  std::vector<DetourSample> samples;
  std::vector<std::int32_t> expected_additions(kRowLength);
  std::vector<std::int32_t> expected_moves(kRowLength);
  for (std::vector<std::uint8_t>& row : rows) {
    std::ranges::generate(row, [&] { return random.DrawIndex(MachineGraph::kMaxDistance + 1); });
    samples.push_back({row.data(), std::min(row[0], row[1]), std::max(row[0], row[1])});
    for (std::size_t machine = 0; machine < kRowLength; ++machine) {
      expected_additions[machine] += std::min(row[machine], samples.back().nearest);
      expected_moves[machine] += std::min(row[machine], samples.back().second);
    }
  }
  std::vector<std::int32_t> additions(kRowLength);
  std::vector<std::int32_t> moves(kRowLength);
  AccumulateDetours(samples, additions, moves);
  EXPECT_EQ(additions, expected_additions);
  EXPECT_EQ(moves, expected_moves);
}

TEST(PickModelTest, LearnsPairsAndSourcesButNotSamplingNoise) {
  // Each token has one of experts 0 and 1, and one of experts 2 and 3.
  const auto compute_ratios = [](auto select_second_expert) {
    Random random(1, RandomStream::kPlacement);
    LayerDemand demand{.pick_rates = {0.5, 0.5, 0.5, 0.5}, .top_k = 2};
    for (int token = 0; token < 20000; ++token) {
      const auto source = static_cast<MachineId>(random.DrawIndex(2));
      const auto first = static_cast<ExpertId>(random.DrawIndex(2));
      demand.sources.push_back(source);
      demand.expert_ids.push_back(first);
      demand.expert_ids.push_back(2 + select_second_expert(source, first, random.DrawIndex(2)));
    }
    const PickModel model(demand, 2);
    std::vector<float> ratios(model.GetRowLength());
    const double scale = model.ComputeLikelihoodRatios(1, std::vector<ExpertId>{0}, ratios);
    return std::vector{scale * ratios[0], scale * ratios[1], scale * ratios[2], scale * ratios[3]};
  };
  const auto is_near = [](std::vector<double> expected) {
    return Pointwise(DoubleNear(0.1), std::move(expected));
  };
  EXPECT_THAT(compute_ratios([](int, int first, int) { return first; }), is_near({0, 0, 4, 0}));
  EXPECT_THAT(compute_ratios([](int source, int, int) { return source; }), is_near({0, 0, 0, 4}));
  EXPECT_THAT(compute_ratios([](int, int, int noise) { return noise; }), is_near({0, 0, 2, 2}));
}

TEST(PickModelTest, CountsEvidenceOnceWhenAllExpertsOfTokenFollowFromOneTopic) {
  // A token picks one expert of each of 8 pairs, and with probability 0.9 the one of its topic.
  Random random(1, RandomStream::kPlacement);
  LayerDemand demand{.pick_rates = std::vector<double>(16, 0.5), .top_k = 8};
  for (int token = 0; token < 20000; ++token) {
    demand.sources.push_back(0);
    for (int pair = 0; pair < 8; ++pair) {
      const int member = (token + (random.DrawIndex(10) == 0 ? 1 : 0)) % 2;
      demand.expert_ids.push_back(static_cast<ExpertId>(2 * pair + member));
    }
  }
  std::vector<float> ratios(16);
  std::ignore = PickModel(demand, 1).ComputeLikelihoodRatios(
      0, std::vector<ExpertId>{0, 2, 4, 6, 8, 10, 12}, ratios);
  // The true odds are 9. The plain product of the lifts gives 40,000.
  EXPECT_THAT(ratios[14] / ratios[15], testing::AllOf(testing::Gt(3), testing::Lt(50)));
}

TEST(TreeCostSamplerTest, ComputesExactCostsForOneTokenOnLine) {
  // The source is machine 0. Expert 0 is on machine 2, and expert 1 on machines 4 and 5.
  const MachineGraph graph(MakeTopology("mesh:6x1x1"), MachineSet::MakeFull(6));
  const LayerDemand demand{
      .pick_rates = {1, 1}, .top_k = 3, .sources = {0}, .expert_ids = {0, 1, kNoExpert}};
  Random random(1, RandomStream::kPlacement);
  MoveCosts costs;
  TreeCostSampler sampler(graph, demand, random);
  const std::vector<int> experts = {0, 1};
  EXPECT_EQ(sampler.SampleTrees({{2}, {4, 5}}, experts, 100, 1), 4);
  sampler.EstimateMoveCosts(experts, costs);
  const auto expect_costs = [](const std::vector<float>& row, const std::vector<float>& expected) {
    EXPECT_THAT(std::vector(row.begin(), row.begin() + std::ssize(expected)),
                Pointwise(FloatNear(1e-4F), expected));
  };
  expect_costs(costs.moves[0], {0, 0, 0, 0, 0, 1});
  expect_costs(costs.moves[1], {-2, -2, -2, -1, 0, 1});
  expect_costs(costs.moves[2], {-2, -2, -2, -1, 0, 0});
  expect_costs(costs.additions[1], {-2, -2, -2, -1, 0, 0});
  expect_costs(costs.removals, {costs.removals[0], 1, 0});
  // Exchanging the replicas on machines 2 and 4 leaves the tree as it is.
  EXPECT_NEAR(costs.moves[1][2] + costs.proximity_gains[1][0], 0, 1e-4);
  EXPECT_NEAR(costs.moves[0][4] + costs.proximity_gains[0][1], 0, 1e-4);
}

}  // namespace
}  // namespace hulmesh
