#include "routing/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "routing/link_graph.h"
#include "routing/next_hop_selector.h"
#include "routing/weight_controller.h"

namespace hulmesh {
namespace {

using ::testing::ElementsAre;

ClusterConfig MakeConfig(std::array<int, 3> shape, Policy policy, int replica_count = 1) {
  ClusterConfig config{.topology = MakeTorus(shape), .expert_count = 16, .top_k = 4};
  config.policy = policy;
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count,
                                          std::min(replica_count, config.GetMachineCount()));
  return config;
}

void CutLink(const Topology& topology, LinkId link, NetworkView& view) {
  view.link_capacities[link] = view.link_capacities[topology.GetReverseLink(link)] = 0;
}

void RemoveMachine(const Topology& topology, MachineId machine, NetworkView& view) {
  view.members.Erase(machine);
  for (int port = 0; port < kPortCount; ++port) {
    if (topology.HasLink(MakeLinkId(machine, port)))
      CutLink(topology, MakeLinkId(machine, port), view);
  }
}

// Runs all rounds of a step in which only `source` has tokens.
std::vector<TokenRoute> PlanBatch(const ClusterConfig& config, const NetworkView& view,
                                  MachineId source, const BatchRequest& request) {
  const auto placement = std::make_shared<Placement>(config.MakePlacement());
  const auto planner = MakePlanner(config, source);
  const auto controller = MakeWeightController(config);
  planner->SetView(view);
  planner->SetPlacement(placement);
  controller->SetView(view);
  controller->SetPlacement(placement);
  const auto batch = planner->BeginBatch(request);
  const auto step = controller->BeginStep(request.layer);
  std::vector<TokenRoute> routes;
  while (true) {
    while (batch->CanPlanToken()) batch->PlanNextToken(routes.emplace_back());
    if (!batch->NeedsGuidance()) return routes;
    batch->ApplyGuidance(step->ComputeGuidance(batch->TakeReport()));
  }
}

TEST(PlannerTest, FirstReportCountsCopiesThatShareAHostWithAnEarlierOne) {
  ClusterConfig config{.topology = MakeTorus({2, 1, 1}), .expert_count = 4, .top_k = 2};
  config.placement = {{0, 1, 2, 3}};
  const auto planner = MakePlanner(config, 0);
  planner->SetView(MakeHealthyView(config.topology));
  planner->SetPlacement(std::make_shared<Placement>(config.MakePlacement()));
  std::vector<ExpertId> expert_ids;
  for (int index = 0; index < 5; ++index) expert_ids.insert(expert_ids.end(), {3, 2, 0, 2});
  EXPECT_THAT(planner->BeginBatch({.expert_ids = expert_ids})->TakeReport(),
              ElementsAre(10, 5, 0, 10, 5, 0, 0, 5, 0));
}

struct DecodedRoute {
  std::vector<LinkId> links;
  std::array<std::vector<MachineId>, kMaxTopK> slot_hosts;
};

// Decodes the subtree at `index` and returns its slots.
SlotMask DecodeSubtree(const Topology& topology, const TokenRoute& route, MachineId machine,
                       std::size_t& index, std::set<MachineId>& visited, DecodedRoute& decoded) {
  EXPECT_TRUE(visited.insert(machine).second) << "machine " << machine << " repeats in a tree";
  const RouteNode node = route.nodes.at(index++);
  for (int slot = 0; slot < kMaxTopK; ++slot) {
    if (((node.slots >> slot) & 1U) != 0) decoded.slot_hosts[slot].push_back(machine);
  }
  SlotMask slots = node.slots;
  for (int port = 0; port < kPortCount; ++port) {
    if (((node.child_ports >> port) & 1U) == 0) continue;
    decoded.links.push_back(MakeLinkId(machine, port));
    slots |= DecodeSubtree(topology, route, topology.GetEndpoint(decoded.links.back()).machine,
                           index, visited, decoded);
  }
  EXPECT_NE(slots, 0U) << "the subtree at machine " << machine << " serves no slot";
  return slots;
}

DecodedRoute DecodeRoute(const Topology& topology, MachineId source, const TokenRoute& route) {
  DecodedRoute decoded;
  for (std::size_t index = 0; index < route.nodes.size();) {
    std::set<MachineId> visited;
    DecodeSubtree(topology, route, source, index, visited, decoded);
  }
  return decoded;
}

// Plans `request` and checks every route against the contract in planner.h.
void ExpectValidRoutes(const ClusterConfig& config, const NetworkView& view, MachineId source,
                       const BatchRequest& request) {
  const Placement placement = config.MakePlacement();
  const std::vector<TokenRoute> routes = PlanBatch(config, view, source, request);
  ASSERT_EQ(routes.size(), request.expert_ids.size() / config.top_k);
  std::set<std::uint32_t> token_indexes;
  for (const TokenRoute& route : routes) {
    ASSERT_TRUE(token_indexes.insert(route.token_index).second);
    const DecodedRoute decoded = DecodeRoute(config.topology, source, route);
    for (const LinkId link : decoded.links) ASSERT_GT(view.link_capacities[link], 0);
    SlotMask expected_refused_slots = 0;
    for (int slot = 0; slot < config.top_k; ++slot) {
      const std::size_t index = std::size_t{route.token_index} * config.top_k + slot;
      const ExpertId expert = request.expert_ids[index];
      if (expert == kNoExpert || route.refused_slots != 0) {
        ASSERT_TRUE(decoded.slot_hosts[slot].empty());
      }
      if (expert == kNoExpert) continue;
      const bool is_pinned =
          !request.pinned_hosts.empty() && request.pinned_hosts[index] != kNoMachine;
      const MachineSet hosts =
          view.members & MachineSet(is_pinned ? request.pinned_hosts.subspan(index, 1)
                                              : placement.GetHosts(0, expert));
      if (hosts.IsEmpty()) expected_refused_slots |= SlotMask{1} << slot;
      if (route.refused_slots != 0) continue;
      ASSERT_EQ(decoded.slot_hosts[slot].size(), 1U);
      ASSERT_TRUE(hosts.Contains(decoded.slot_hosts[slot][0]));
    }
    ASSERT_EQ(route.refused_slots, expected_refused_slots);

    for (std::size_t index = 0; index < request.backup_holders.size(); ++index) {
      MachineId machine = source;
      for (const Port port : route.backup_paths[index]) {
        ASSERT_GT(view.link_capacities[MakeLinkId(machine, port)], 0);
        machine = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
        ASSERT_NE(machine, source);
      }
      ASSERT_EQ(machine, request.backup_holders[index]);
    }
  }
}

// Checks skewed random batches with unused slots, repeated experts and pinned hosts.
void ExpectValidRandomRoutes(const ClusterConfig& config, const NetworkView& view) {
  const Placement placement = config.MakePlacement();
  const std::vector<MachineId> members = view.members.ToVector();
  std::mt19937 random(members.size());
  for (const int token_count : {0, 1, 8, 9, 700}) {
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> pinned_hosts;
    for (int index = 0; index < token_count * config.top_k; ++index) {
      const int range = random() % 2 == 0 ? 3 : config.expert_count + 1;
      const auto expert = static_cast<ExpertId>(static_cast<int>(random() % range) - 1);
      expert_ids.push_back(expert);
      const bool is_pinned = expert != kNoExpert && random() % 8 == 0;
      pinned_hosts.push_back(is_pinned ? placement.GetHosts(0, expert).back() : kNoMachine);
    }
    for (const MachineId source : {members.back(), placement.GetHosts(0, 0).front()}) {
      if (!view.members.Contains(source)) continue;
      std::vector<MachineId> holders = members;
      std::erase(holders, source);
      std::ranges::shuffle(holders, random);
      holders.resize(std::min<std::size_t>(holders.size(), kMaxCopyCount - 1));
      ExpectValidRoutes(config, view, source, {0, expert_ids, {}, holders});
      ExpectValidRoutes(config, view, source, {0, expert_ids, pinned_hosts, holders});
    }
  }
}

class PolicyTest : public ::testing::TestWithParam<Policy> {};

TEST_P(PolicyTest, RoutesOnToriOfAnySize) {
  for (const std::array<int, 3> shape : std::vector<std::array<int, 3>>{
           {1, 1, 1}, {2, 1, 1}, {2, 2, 2}, {1, 3, 5}, {4, 4, 4}, {1, 1, 300}}) {
    for (const int replica_count : {1, 2}) {
      const ClusterConfig config = MakeConfig(shape, GetParam(), replica_count);
      SCOPED_TRACE(config.topology.GetName());
      ExpectValidRandomRoutes(config, MakeHealthyView(config.topology));
    }
  }
}

TEST_P(PolicyTest, AvoidsDeadMachinesAndLinksAndRefusesOnlyExpertsWithoutHost) {
  for (const int replica_count : {1, 2}) {
    const ClusterConfig config = MakeConfig({4, 3, 3}, GetParam(), replica_count);
    NetworkView view = MakeHealthyView(config.topology);
    const Placement placement = config.MakePlacement();
    view.link_capacities[MakeLinkId(placement.GetHosts(0, 0).front(), 2)] = 0.1F;
    view.link_capacities[MakeLinkId(9, 4)] = 1e-4F;
    CutLink(config.topology, MakeLinkId(placement.GetHosts(0, 0).front(), 0), view);
    RemoveMachine(config.topology, placement.GetHosts(0, 1).back(), view);
    ExpectValidRandomRoutes(config, view);
  }
}

TEST_P(PolicyTest, RoutesTokensWithMoreTerminalsThanLanes) {
  ClusterConfig config = MakeConfig({4, 4, 3}, GetParam());
  config.top_k = kMaxTopK;
  config.expert_count = 60;
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, 2);
  ExpectValidRandomRoutes(config, MakeHealthyView(config.topology));
}

TEST_P(PolicyTest, SmallBatchFollowsNewViewPlacementAndBackupHolder) {
  const ClusterConfig config = MakeConfig({8, 1, 1}, GetParam());
  const auto planner = MakePlanner(config, 0);
  const auto set_host = [&](MachineId host) {
    std::vector<ExpertId> row(8, kNoExpert);
    row[host] = 0;
    planner->SetPlacement(std::make_shared<Placement>(PlacementRows{row}, 8, 1, 1));
  };
  // Returns the hop counts of a token's route and of its backup.
  const auto count_hops = [&](MachineId holder) {
    const std::vector<ExpertId> token{0, kNoExpert, kNoExpert, kNoExpert};
    TokenRoute route;
    planner->BeginBatch({0, token, {}, {&holder, 1}})->PlanNextToken(route);
    return std::vector{route.nodes.size() - 1, route.backup_paths[0].size()};
  };
  NetworkView view = MakeHealthyView(config.topology);
  planner->SetView(view);
  set_host(2);
  EXPECT_THAT(count_hops(1), ElementsAre(2, 1));
  EXPECT_THAT(count_hops(6), ElementsAre(2, 2));
  set_host(3);
  EXPECT_THAT(count_hops(6), ElementsAre(3, 2));
  CutLink(config.topology, MakeLinkId(1, 0), view);
  planner->SetView(view);
  EXPECT_THAT(count_hops(6), ElementsAre(5, 2));
}

TEST_P(PolicyTest, RoutesOnRingThatIsCutIntoLine) {
  const ClusterConfig config = MakeConfig({20, 1, 1}, GetParam());
  NetworkView view = MakeHealthyView(config.topology);
  CutLink(config.topology, MakeLinkId(7, 0), view);
  ExpectValidRandomRoutes(config, view);
}

TEST_P(PolicyTest, RejectsMalformedGuidance) {
  const ClusterConfig config = MakeConfig({2, 2, 2}, GetParam());
  const auto planner = MakePlanner(config, 0);
  planner->SetView(MakeHealthyView(config.topology));
  planner->SetPlacement(std::make_shared<Placement>(config.MakePlacement()));
  EXPECT_THROW(planner->BeginBatch({})->ApplyGuidance(Bytes{1, 2, 3}), CorruptData);
}

INSTANTIATE_TEST_SUITE_P(AllPolicies, PolicyTest,
                         ::testing::Values(Policy::kAdaptive, Policy::kStaticTree, Policy::kEcmp,
                                           Policy::kDimensionOrder));

// Returns the links of one token from machine 0 of a 5x5x5 torus to `hosts`.
std::vector<LinkId> PlanLinks(Policy policy, const std::vector<MachineId>& hosts,
                              float first_link_capacity = 1) {
  ClusterConfig config = MakeConfig({5, 5, 5}, policy);
  config.top_k = static_cast<int>(hosts.size());
  NetworkView view = MakeHealthyView(config.topology);
  view.link_capacities[0] = first_link_capacity;
  const std::vector<ExpertId> expert_ids(hosts.size());
  const auto routes = PlanBatch(config, view, 0, {0, expert_ids, hosts, {}});
  return DecodeRoute(config.topology, 0, routes.at(0)).links;
}

TEST(PlannerTest, DimensionOrderMovesAlongXThenYThenZ) {
  EXPECT_THAT(PlanLinks(Policy::kDimensionOrder, {1 + 5 * (4 + 5 * 1)}),
              ElementsAre(MakeLinkId(0, 0), MakeLinkId(1, 3), MakeLinkId(21, 4)));
}

TEST(PlannerTest, TreeRelaysThroughExpertHostsWhereUnicastRepeatsLinks) {
  EXPECT_EQ(PlanLinks(Policy::kAdaptive, {6, 12}).size(), 4U);
  EXPECT_EQ(PlanLinks(Policy::kEcmp, {6, 12}).size(), 6U);
}

TEST(PlannerTest, OnlyAdaptivePolicyDetoursAroundSlowLink) {
  EXPECT_EQ(PlanLinks(Policy::kAdaptive, {1}, 0.1F).size(), 3U);
  EXPECT_THAT(PlanLinks(Policy::kStaticTree, {1}, 0.1F), ElementsAre(0));
}

TEST(NextHopSelectorTest, SharesTurnsInProportionToWeights) {
  const Topology torus = MakeTorus({5, 5, 5});
  const LinkGraph graph(torus, MakeHealthyView(torus));
  const std::vector<Cost> costs(graph.GetLinkIdCount(), kHopCost);
  const std::vector<ColumnDestination> destinations{{0, 1 + 5 * (1 + 5 * 1)}};
  const DistanceTable table(graph, costs, 1, destinations);
  // At a temperature of 16 cost units, 11 units halve the weight of port 2.
  NextHopSelector selector(graph.GetMachineCount(), 0.5F, 1);
  std::array<double, kPortCount> counts{};
  for (int turn = 0; turn < 50; ++turn) {
    ++counts[selector.SelectLink(graph, costs, 0, table.GetColumn(0), Lanes{0, 0, 11})];
  }
  // Costs are integers, so a port can be one turn ahead.
  EXPECT_THAT(counts, testing::Pointwise(testing::DoubleNear(1), {20, 0, 10, 0, 20, 0}));
}

}  // namespace
}  // namespace hulmesh
