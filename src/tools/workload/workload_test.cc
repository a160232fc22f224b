#include "tools/workload/workload.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "hulmesh/error.h"
#include "tools/workload/subset_sampler.h"

namespace hulmesh {
namespace {

using ::testing::AllOf;
using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

StepTokens GenerateStep(const WorkloadSpec& spec, std::uint64_t step) {
  return MakeWorkload(spec, MakeWorkloadConfig(spec))->GenerateStep(step);
}

// Returns each expert's copies over the mean.
std::vector<double> MeasurePopularity(const StepTokens& tokens) {
  std::vector<double> popularity(256);
  const auto copy_count = static_cast<double>(tokens.GetTotalTokenCount() * tokens.top_k);
  for (const auto& batch : tokens.expert_ids) {
    for (const ExpertId expert : batch) popularity[expert] += 256 / copy_count;
  }
  return popularity;
}

std::set<int> FindHotExperts(const StepTokens& tokens) {
  const std::vector<double> popularity = MeasurePopularity(tokens);
  std::set<int> experts;
  for (int expert = 0; expert < 256; ++expert) {
    if (popularity[expert] < 2) continue;
    EXPECT_NEAR(popularity[expert], 4, 0.12) << "expert " << expert;
    experts.insert(expert);
  }
  return experts;
}

std::vector<double> MeasureInclusion(const std::vector<double>& weights, int subset_size) {
  constexpr int kDrawCount = 40000;
  const SubsetSampler sampler(weights, subset_size);
  Random random(1, RandomStream::kExpertIds);
  std::vector<double> frequencies(weights.size());
  std::vector<ExpertId> subset(subset_size);
  for (int draw = 0; draw < kDrawCount; ++draw) {
    sampler.DrawSubset(random, subset.data());
    for (const ExpertId item : std::set(subset.begin(), subset.end())) {
      frequencies[item] += 1.0 / kDrawCount;
    }
  }
  return frequencies;
}

TEST(SubsetSamplerTest, IncludesItemsInProportionToWeight) {
  EXPECT_THAT(MeasureInclusion({4, 2, 1, 1, 0, 2}, 2),
              testing::Pointwise(DoubleNear(0.01), {0.8, 0.4, 0.2, 0.2, 0.0, 0.4}));
}

TEST(SubsetSamplerTest, GivesExcessOfCertainItemToOthers) {
  EXPECT_THAT(MeasureInclusion({100, 1, 1, 2}, 2),
              testing::Pointwise(DoubleNear(0.01), {1.0, 0.25, 0.25, 0.5}));
}

TEST(SubsetSamplerTest, DrawsDistinctItemsWhenSubsetIsNearlyAll) {
  EXPECT_THAT(MeasureInclusion(std::vector<double>(20, 1), 18), Each(DoubleNear(0.9, 0.01)));
}

TEST(WorkloadTest, HotExpertsReceiveFourTimesTheMean) {
  EXPECT_EQ(FindHotExperts(GenerateStep({.name = "reference"}, 0)).size(), 8);
  EXPECT_EQ(FindHotExperts(GenerateStep({.name = "many_hot"}, 0)).size(), 32);
  EXPECT_EQ(FindHotExperts(GenerateStep({.name = "regional"}, 0)).size(), 8);
  EXPECT_EQ(FindHotExperts(GenerateStep({.name = "uniform"}, 0)).size(), 0);
  EXPECT_EQ(FindHotExperts(GenerateStep({.name = "hot_ring"}, 0)),
            std::set({0, 1, 2, 3, 4, 5, 6, 7}));
}

TEST(WorkloadTest, SeedAndStepDetermineTokens) {
  const StepTokens tokens = GenerateStep({.seed = 5}, 3);
  EXPECT_EQ(tokens.GetTotalTokenCount(), 150016);
  EXPECT_EQ(tokens.expert_ids, GenerateStep({.seed = 5}, 3).expert_ids);
  const StepTokens next_tokens = GenerateStep({.seed = 5}, 4);
  EXPECT_NE(tokens.expert_ids, next_tokens.expert_ids);
  EXPECT_EQ(FindHotExperts(tokens), FindHotExperts(next_tokens));
  EXPECT_NE(FindHotExperts(tokens), FindHotExperts(GenerateStep({.seed = 6}, 3)));
}

TEST(WorkloadTest, ShiftingChangesHotExpertsEveryFiveSteps) {
  const auto find_hot_experts = [](int step) {
    return FindHotExperts(GenerateStep({.name = "shifting"}, step));
  };
  EXPECT_EQ(find_hot_experts(0), find_hot_experts(4));
  EXPECT_NE(find_hot_experts(4), find_hot_experts(5));
}

TEST(WorkloadTest, RegionalLoadComesFromHalfOfTheMachines) {
  const StepTokens tokens = GenerateStep({.name = "regional"}, 0);
  for (const int expert : FindHotExperts(tokens)) {
    // A machine sends about 64 copies from inside the region and 9 from outside.
    const auto is_inside = [&](const auto& batch) {
      return std::ranges::count(batch, expert) > 30;
    };
    EXPECT_EQ(std::ranges::count_if(tokens.expert_ids, is_inside), 256);
  }
}

TEST(WorkloadTest, LayerCycleHasLongTailsAndFourGroupsPerToken) {
  std::set<std::ptrdiff_t> busiest_experts;
  for (const int step : {0, 1, 2, 3, 57, 58}) {
    const StepTokens tokens = GenerateStep({.name = "layer_cycle"}, step);
    EXPECT_EQ(tokens.layer, step % 58);
    const std::vector<double> popularity = MeasurePopularity(tokens);
    EXPECT_THAT(std::ranges::max(popularity), AllOf(Ge(3.9), Le(14.2)));
    busiest_experts.insert(std::ranges::max_element(popularity) - popularity.begin());
    for (std::size_t index = 0; index < tokens.GetTokenCount(0); ++index) {
      std::set<int> groups;
      for (const ExpertId expert : tokens.GetToken(0, index)) groups.insert(expert / 32);
      ASSERT_EQ(groups.size(), 4);
    }
  }
  EXPECT_EQ(busiest_experts.size(), 5);
}

TEST(WorkloadTest, BalancedGivesMostReplicasToBusiestExpert) {
  const WorkloadSpec spec{.name = "balanced"};
  const ClusterConfig config = MakeWorkloadConfig(spec);
  ASSERT_EQ(config.placement.size(), 58);
  EXPECT_EQ(config.placement[7].size(), 1024);
  const Placement placement = config.MakePlacement();
  const std::vector<double> popularity = MeasurePopularity(GenerateStep(spec, 7));
  std::size_t host_count = 0;
  for (int expert = 0; expert < 256; ++expert) {
    host_count += placement.GetHosts(7, expert).size();
    EXPECT_LT(popularity[expert] / placement.GetHosts(7, expert).size(), 0.32);
  }
  EXPECT_EQ(host_count, 1024);
}

TEST(WorkloadTest, SmallDecodeLeavesHalfOfTheMachinesIdle) {
  const StepTokens tokens = GenerateStep({.name = "small_decode"}, 0);
  EXPECT_EQ(std::ranges::count(tokens.expert_ids, std::vector<ExpertId>{}), 256);
  EXPECT_THAT(tokens.expert_ids, Each(testing::SizeIs(Le(8 * 8))));
}

TEST(WorkloadTest, IncastTokensAllPickTheSameExperts) {
  const std::vector<double> popularity = MeasurePopularity(GenerateStep({.name = "incast"}, 0));
  EXPECT_EQ(std::ranges::count(popularity, 0), 248);
}

TEST(WorkloadTest, AllWorkloadsGiveDistinctValidExpertsOnUnusualClusters) {
  for (const std::string& name : GetWorkloadNames()) {
    for (const auto& [size, expert_count, top_k] :
         {std::array{1, 1, 1}, {3, 8, 8}, {5, 24, 5}, {2, 40, 32}, {7, 64, 6}}) {
      SCOPED_TRACE(testing::Message() << name << " expert_count=" << expert_count);
      const WorkloadSpec spec{.name = name, .token_count = 6};
      ClusterConfig config{.topology = MakeTorus({size, 1, 1}),
                           .expert_count = expert_count,
                           .top_k = top_k,
                           .layer_count = 2};
      config.placement = MakeWorkloadPlacement(spec, config);
      EXPECT_NO_THROW(ValidateClusterConfig(config));
      const StepTokens tokens = MakeWorkload(spec, config)->GenerateStep(1);
      for (int machine = 0; machine < size; ++machine) {
        for (std::size_t index = 0; index < tokens.GetTokenCount(machine); ++index) {
          const auto token = tokens.GetToken(machine, index);
          const std::set<int> experts(token.begin(), token.end());
          ASSERT_EQ(experts.size(), top_k);
          ASSERT_THAT(experts, Each(AllOf(Ge(0), Le(expert_count - 1))));
        }
      }
    }
  }
}

TEST(WorkloadTest, RejectsUnknownNameAndNegativeTokenCount) {
  EXPECT_THROW(GenerateStep({.name = "skewed"}, 0), InvalidArgument);
  EXPECT_THROW(GenerateStep({.token_count = -1}, 0), InvalidArgument);
}

}  // namespace
}  // namespace hulmesh
