#include <gmock/gmock.h>

#include "placer/host_lists.h"
#include "placer/link_time_model.h"
#include "placer/placement_repair.h"
#include "placer/placement_search.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

class RefinementTest : public testing::Test {
 protected:
  static constexpr int kMachineCount = 64;
  static constexpr int kExpertCount = 32;

  [[nodiscard]] LayerDemand MakeDemand(int hot_expert) const {
    std::vector<double> counts(kExpertCount, 1);
    counts[hot_expert] = 12;
    return SynthesizeDemands({counts}, 4, members_)[0];
  }

  const ClusterConfig config_{.topology = MakeTorus({4, 4, 4})};
  const MachineSet members_ = MachineSet::MakeFull(kMachineCount);
  const MachineGraph graph_{config_.topology, members_};
  const HostLists hosts_ = Placement(MakeDefaultPlacement(config_.topology, kExpertCount, 1),
                                     kMachineCount, kExpertCount, 1)
                               .ListLiveHosts(0, members_);
  RefinementOptions options_{{kMachineCount, std::vector<int>(kMachineCount, 1)}};
};

TEST_F(RefinementTest, FollowsANewHotExpertWithinTheBudget) {
  const HostLists first = RefineHosts(graph_, MakeDemand(3), hosts_, options_);
  const LayerDemand demand = MakeDemand(20);
  const HostLists second = RefineHosts(graph_, demand, first, options_);
  EXPECT_GE(first[3].size(), 5);
  EXPECT_GE(second[20].size(), 5);
  EXPECT_EQ(CountReplicas(second), kMachineCount);
  EXPECT_EQ(std::ranges::max(CountHostedExperts(second, kMachineCount)), 1);
  EXPECT_LT(PredictBusiestLinkBytes(config_, graph_, demand, second),
            0.7 * PredictBusiestLinkBytes(config_, graph_, demand, first));
}

TEST_F(RefinementTest, SpendsALimitedNumberOfMovesOnTheHotExpert) {
  const HostLists first = RefineHosts(graph_, MakeDemand(3), hosts_, options_);
  options_.max_move_count = 4;
  const HostLists second = RefineHosts(graph_, MakeDemand(20), first, options_);
  EXPECT_LE(CountMoves(first, second), 4);
  EXPECT_GT(second[20].size(), first[20].size());
}

TEST_F(RefinementTest, TakesReplicasForANewHotExpertWithoutASearch) {
  const HostLists first = RefineHosts(graph_, MakeDemand(3), hosts_, options_);
  const HostLists second = AddReplicas(graph_, MakeDemand(20).pick_rates, first, options_, true);
  EXPECT_GE(second[20].size(), 5);
  EXPECT_EQ(CountReplicas(second), kMachineCount);
  EXPECT_EQ(std::ranges::max(CountHostedExperts(second, kMachineCount)), 1);
  EXPECT_TRUE(std::ranges::none_of(second, &std::vector<MachineId>::empty));
}

TEST_F(RefinementTest, UsesEveryMachineBeforeAnyGetsASecondExpert) {
  options_.slot_count = kMachineCount + 1;
  options_.capacities.assign(kMachineCount, 2);
  options_.relative_move_cost = 0;
  const HostLists refined = RefineHosts(graph_, MakeDemand(3), hosts_, options_);
  EXPECT_THAT(CountHostedExperts(refined, kMachineCount), testing::Each(testing::Ge(1)));
}

TEST_F(RefinementTest, LeavesAMachineWithoutCapacityAsItIs) {
  for (int machine = 0; machine < kMachineCount / 2; ++machine) options_.capacities[machine] = 0;
  const HostLists refined = RefineHosts(graph_, MakeDemand(3), hosts_, options_);
  const MachineSet frozen = MachineSet::MakeFull(kMachineCount / 2);
  for (int expert = 0; expert < kExpertCount; ++expert) {
    EXPECT_EQ(MachineSet(refined[expert]) & frozen, MachineSet(hosts_[expert]) & frozen);
  }
  EXPECT_GT(CountMoves(hosts_, refined), 0);
}

// Three hosts, each with a slab of 16 machines. Sources of the first one pick only the first
// experts, so shorter trees would put all of their replicas there.
class RedundancyTest : public testing::Test {
 protected:
  static constexpr int kMachineCount = 48;
  static constexpr int kExpertCount = 18;

  RedundancyTest() {
    for (MachineId machine = 0; machine < kMachineCount; ++machine) {
      config_.host_indexes.push_back(machine / 16);
      for (int token = 0; token < 60; ++token) {
        demand_.sources.push_back(machine);
        demand_.expert_ids.push_back(static_cast<ExpertId>(machine / 16 * 6 + token % 6));
      }
    }
    config_.placement = MakeDefaultPlacement(config_.topology, kExpertCount, 2);
    config_.placement = SpreadPlacementOverDomains(config_);
  }

  [[nodiscard]] int CountViolations(const HostLists& hosts) const {
    const RedundancyRule rule(config_, members_);
    return static_cast<int>(std::ranges::count_if(
        hosts, [&](const auto& expert_hosts) { return !rule.IsSatisfiedBy(expert_hosts); }));
  }
  [[nodiscard]] HostLists ListHosts(PlacementRows rows) const {
    return Placement(std::move(rows), kMachineCount, kExpertCount, 1).ListLiveHosts(0, members_);
  }

  ClusterConfig config_{
      .topology = MakeTorus({2, 2, 12}), .expert_count = kExpertCount, .min_replica_count = 2};
  const MachineSet members_ = MachineSet::MakeFull(kMachineCount);
  LayerDemand demand_{.pick_rates = std::vector(kExpertCount, 1.0 / kExpertCount), .top_k = 1};
};

TEST_F(RedundancyTest, SearchKeepsTheDomainsThatShorterTreesWouldGiveUp) {
  const auto search = [&](const ClusterConfig& config) {
    return ListHosts(
        SearchPlacement(config, members_, {&demand_, 1}, {.slot_count = 48, .sweep_count = 20}));
  };
  EXPECT_EQ(CountViolations(search(config_)), 0);
  ClusterConfig unconstrained = config_;
  unconstrained.min_replica_count = 1;
  EXPECT_GT(CountViolations(search(unconstrained)), 0);
}

TEST_F(RedundancyTest, RefinementAndNewPeakKeepTheDomains) {
  const MachineGraph graph(config_.topology, members_);
  const RefinementOptions options{{.slot_count = 40,
                                   .capacities = std::vector<int>(kMachineCount, 1),
                                   .redundancy = RedundancyRule(config_, members_)}};
  const HostLists refined = RefineHosts(graph, demand_, ListHosts(config_.placement), options);
  EXPECT_EQ(CountViolations(refined), 0);
  demand_.pick_rates[0] = 10;
  const HostLists replicated = AddReplicas(graph, demand_.pick_rates, refined, options, true);
  EXPECT_EQ(replicated[0].size(), 6);
  EXPECT_EQ(CountViolations(replicated), 0);
}

TEST_F(RedundancyTest, RepairRestoresTheDomainsOfALostHostAndMovesNothingElse) {
  const MachineSet survivors = MachineSet::MakeFull(32);
  const HostLists before = config_.MakePlacement().ListLiveHosts(0, survivors);
  const HostLists repaired =
      ListHosts(RepairPlacement(config_, survivors, {std::vector<double>(kExpertCount, 1)}));
  EXPECT_EQ(CountViolations(repaired), 0);
  EXPECT_EQ(CountMoves(before, repaired), CountViolations(before));
  EXPECT_GT(CountViolations(before), 0);
}

TEST(RepairHostsTest, PrefersAFirstHostToAnotherExpertsRedundancy) {
  const ClusterConfig config{.topology = MakeTorus({2, 1, 1}), .min_replica_count = 2};
  const MachineSet members = MachineSet::MakeFull(2);
  RepairLimits limits{RedundancyRule(config, members), {1, 1}};
  EXPECT_THAT(
      RepairHosts(MachineGraph(config.topology, members), {{0, 1}, {}}, members, {1, 1}, limits),
      testing::UnorderedElementsAre(ElementsAre(0), ElementsAre(1)));
}

TEST(PlanNextChangeTest, FreesTheSlotOfAFullMachineBeforeItLoads) {
  const HostLists current = {{0, 1}, {2}};
  const HostLists target = {{0}, {1, 2}};
  const std::vector<int> full_limits = {1, 1, 1};
  const HostLists first = PlanNextChange(current, target, full_limits);
  EXPECT_EQ(first, (HostLists{{0}, {2}}));
  EXPECT_EQ(PlanNextChange(first, target, full_limits), target);
  EXPECT_EQ(PlanNextChange(current, target, std::vector<int>{2, 2, 2}), target);
}

TEST(PlanNextChangeTest, NeverDropsAnOnlyHost) {
  const HostLists current = {{0}, {1}};
  EXPECT_EQ(PlanNextChange(current, {{1}, {0}}, std::vector<int>{1, 1}), current);
}

TEST(RepairHostsTest, RespectsTheSlotLimits) {
  const MachineGraph graph(MakeTorus({3, 1, 1}), MachineSet::MakeFull(3));
  RepairLimits limits{.slot_limits = {0, 1, 1}};
  EXPECT_THAT(
      RepairHosts(graph, {{0, 1}, {2}, {}}, MachineSet(graph.GetMembers()), {1, 1, 1}, limits),
      ElementsAre(ElementsAre(0), ElementsAre(2), ElementsAre(1)));
  EXPECT_TRUE(
      RepairHosts(graph, {{1}, {2}, {}}, MachineSet(graph.GetMembers()), {1, 1, 1}, limits)[2]
          .empty());
}

}  // namespace
}  // namespace hulmesh
