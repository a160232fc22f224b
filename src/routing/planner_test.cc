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

// Returns the links of one token from machine 0 of a 5x5x5 torus to `hosts`.
std::vector<LinkId> PlanLinks(Policy policy, const std::vector<MachineId>& hosts,
                              float first_link_capacity = 1) {
  ClusterConfig config = MakeConfig({5, 5, 5}, policy);
  config.top_k = static_cast<int>(hosts.size());
  NetworkView view = MakeHealthyView(config.topology);
  view.link_capacities[0] = first_link_capacity;
  const std::vector<ExpertId> expert_ids(hosts.size());
  const auto routes = PlanBatch(config, view, 0, {.expert_ids = expert_ids, .pinned_hosts = hosts});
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
