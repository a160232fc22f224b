#include "routing/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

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
  for (const LinkId end : {link, topology.GetReverseLink(link)}) view.link_capacities.Set(end, 0);
}

void RemoveMachine(const Topology& topology, MachineId machine, NetworkView& view) {
  view.members.Erase(machine);
  for (int port = 0; port < kPortCount; ++port) {
    if (topology.HasLink(MakeLinkId(machine, port)))
      CutLink(topology, MakeLinkId(machine, port), view);
  }
}

std::shared_ptr<const Placement> MakeSharedPlacement(const ClusterConfig& config) {
  return std::make_shared<Placement>(config.MakePlacement());
}

// Returns a router whose parent never answers, or a root without children.
std::unique_ptr<Router> MakeIsolatedRouter(const ClusterConfig& config, const NetworkView& view,
                                           MachineId machine, bool is_root) {
  auto router = MakeRouter(config, machine);
  router->BeginEpoch(view, is_root ? TreePosition{} : TreePosition{.parent_port = 0});
  router->SetPlacement(MakeSharedPlacement(config));
  return router;
}

// Routes each token when it is due, until `token_count` tokens are routed or none is left.
std::vector<TokenRoute> RouteTokens(Router& router, BatchRouter& batch, Time& now,
                                    std::size_t token_count = SIZE_MAX) {
  std::vector<TokenRoute> routes;
  while (batch.GetNextSendTime() != kNever && routes.size() < token_count) {
    const Time poll_time = router.Poll(now, {});
    now = std::max(now, std::min(poll_time, batch.GetNextSendTime()));
    if (now >= batch.GetNextSendTime()) batch.RouteNextToken(now, routes.emplace_back());
  }
  return routes;
}

// Runs a step in which only `source` has tokens.
std::vector<TokenRoute> RouteBatch(const ClusterConfig& config, const NetworkView& view,
                                   MachineId source, BatchRequest request) {
  const auto router = MakeIsolatedRouter(config, view, source, true);
  request.placement = MakeSharedPlacement(config);
  Time now{};
  return RouteTokens(*router, *router->BeginBatch({}, request, false, now), now);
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

// Plans `request` and checks every route against the contract in route.h.
void ExpectValidRoutes(const ClusterConfig& config, const NetworkView& view, MachineId source,
                       const BatchRequest& request) {
  const Placement placement = config.MakePlacement();
  const std::vector<TokenRoute> routes = RouteBatch(config, view, source, request);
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
      MachineSet hosts =
          view.members & MachineSet(is_pinned ? request.pinned_hosts.subspan(index, 1)
                                              : placement.GetHosts(0, expert));
      if (!request.excluded_hosts.empty()) hosts = hosts - request.excluded_hosts[index];
      if (!hosts.IsSubsetOf(request.avoided_hosts)) hosts = hosts - request.avoided_hosts;
      if (hosts.IsEmpty()) expected_refused_slots |= SlotMask{1} << slot;
      if (route.refused_slots != 0) continue;
      ASSERT_EQ(decoded.slot_hosts[slot].size(), 1U);
      ASSERT_TRUE(hosts.Contains(decoded.slot_hosts[slot][0]));
    }
    ASSERT_EQ(route.refused_slots, expected_refused_slots);

    const bool is_padding = route.refused_slots == 0 && route.nodes.empty();
    for (std::size_t index = 0; index < request.backup_holders.size(); ++index) {
      MachineId machine = source;
      for (const Port port : route.backup_paths[index]) {
        ASSERT_GT(view.link_capacities[MakeLinkId(machine, port)], 0);
        machine = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
        ASSERT_NE(machine, source);
      }
      ASSERT_EQ(machine, is_padding ? source : request.backup_holders[index]);
    }
  }
}

// Checks skewed random batches with unused slots, repeated experts and constrained hosts.
void ExpectValidRandomRoutes(const ClusterConfig& config, const NetworkView& view) {
  const Placement placement = config.MakePlacement();
  const std::vector<MachineId> members = view.members.ToVector();
  std::mt19937 random(members.size());
  for (const int token_count : {0, 1, 8, 9, 700}) {
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> pinned_hosts;
    std::vector<MachineSet> excluded_hosts;
    for (int index = 0; index < token_count * config.top_k; ++index) {
      const int range = random() % 2 == 0 ? 3 : config.expert_count + 1;
      const auto expert = static_cast<ExpertId>(static_cast<int>(random() % range) - 1);
      expert_ids.push_back(expert);
      const bool is_pinned = expert != kNoExpert && random() % 8 == 0;
      pinned_hosts.push_back(is_pinned ? placement.GetHosts(0, expert).back() : kNoMachine);
      excluded_hosts.emplace_back();
      if (expert != kNoExpert && random() % 16 == 0) {
        excluded_hosts.back().Insert(placement.GetHosts(0, expert).back());
      }
    }
    for (const MachineId source : {members.back(), placement.GetHosts(0, 0).front()}) {
      if (!view.members.Contains(source)) continue;
      std::vector<MachineId> holders = members;
      std::erase(holders, source);
      std::ranges::shuffle(holders, random);
      holders.resize(std::min<std::size_t>(holders.size(), kMaxCopyCount - 1));
      ExpectValidRoutes(config, view, source,
                        {.expert_ids = expert_ids, .backup_holders = holders});
      ExpectValidRoutes(config, view, source,
                        {.expert_ids = expert_ids,
                         .pinned_hosts = pinned_hosts,
                         .excluded_hosts = excluded_hosts,
                         .avoided_hosts = MachineSet(placement.GetHosts(0, 1).first(1)),
                         .backup_holders = holders});
    }
  }
}

class RouterTest : public ::testing::TestWithParam<Policy> {};

TEST_P(RouterTest, RoutesOnToriOfAnySize) {
  for (const std::array<int, 3> shape : std::vector<std::array<int, 3>>{
           {1, 1, 1}, {2, 1, 1}, {2, 2, 2}, {1, 3, 5}, {4, 4, 4}, {1, 1, 300}}) {
    for (const int replica_count : {1, 2}) {
      const ClusterConfig config = MakeConfig(shape, GetParam(), replica_count);
      SCOPED_TRACE(config.topology.GetName());
      ExpectValidRandomRoutes(config, MakeHealthyView(config.topology));
    }
  }
}

TEST_P(RouterTest, AvoidsDeadMachinesAndLinksAndRefusesOnlyExpertsWithoutHost) {
  for (const int replica_count : {1, 2}) {
    const ClusterConfig config = MakeConfig({4, 3, 3}, GetParam(), replica_count);
    NetworkView view = MakeHealthyView(config.topology);
    const Placement placement = config.MakePlacement();
    view.link_capacities.Set(MakeLinkId(placement.GetHosts(0, 0).front(), 2), 0.1F);
    view.link_capacities.Set(MakeLinkId(9, 4), 1e-4F);
    CutLink(config.topology, MakeLinkId(placement.GetHosts(0, 0).front(), 0), view);
    RemoveMachine(config.topology, placement.GetHosts(0, 1).back(), view);
    ExpectValidRandomRoutes(config, view);
  }
}

TEST_P(RouterTest, RoutesTokensWithMoreTerminalsThanLanes) {
  ClusterConfig config = MakeConfig({4, 4, 3}, GetParam());
  config.top_k = kMaxTopK;
  config.expert_count = 60;
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, 2);
  ExpectValidRandomRoutes(config, MakeHealthyView(config.topology));
}

TEST_P(RouterTest, RoutesOnRingThatIsCutIntoLine) {
  const ClusterConfig config = MakeConfig({20, 1, 1}, GetParam());
  NetworkView view = MakeHealthyView(config.topology);
  CutLink(config.topology, MakeLinkId(7, 0), view);
  ExpectValidRandomRoutes(config, view);
}

TEST_P(RouterTest, RetryFollowsItsOwnPlacementAndHolderAndTheLatestView) {
  const ClusterConfig config = MakeConfig({8, 1, 1}, GetParam());
  NetworkView view = MakeHealthyView(config.topology);
  const auto router = MakeIsolatedRouter(config, view, 0, true);
  // Returns the hop counts of a token's route and of its backup.
  const auto count_hops = [&](MachineId host, MachineId holder) {
    std::vector<ExpertId> row(8, kNoExpert);
    row[host] = 0;
    const std::vector<ExpertId> token{0, kNoExpert, kNoExpert, kNoExpert};
    TokenRoute route;
    router->RouteToken({.placement = std::make_shared<Placement>(PlacementRows{row}, 8, 1, 1),
                        .expert_ids = token,
                        .backup_holders = {&holder, 1}},
                       route);
    return std::vector{route.nodes.size() - 1, route.backup_paths[0].size()};
  };
  EXPECT_THAT(count_hops(2, 1), ElementsAre(2, 1));
  EXPECT_THAT(count_hops(2, 6), ElementsAre(2, 2));
  EXPECT_THAT(count_hops(3, 6), ElementsAre(3, 2));
  CutLink(config.topology, MakeLinkId(1, 0), view);
  router->BeginEpoch(view, {});
  EXPECT_THAT(count_hops(3, 6), ElementsAre(5, 2));
  RemoveMachine(config.topology, 2, view);
  router->BeginEpoch(view, {});
  EXPECT_THAT(count_hops(3, 2), ElementsAre(5, 0));
}

TEST_P(RouterTest, BatchFinishesWithoutAnyMessageAndFollowsANewEpoch) {
  const ClusterConfig config = MakeConfig({4, 4, 4}, GetParam());
  NetworkView view = MakeHealthyView(config.topology);
  const auto router = MakeIsolatedRouter(config, view, 1, false);
  std::vector<ExpertId> expert_ids(std::size_t{200} * config.top_k);
  for (std::size_t index = 0; index < expert_ids.size(); ++index) {
    expert_ids[index] = static_cast<ExpertId>(index % config.expert_count);
  }
  Time now{};
  const auto batch = router->BeginBatch(
      {}, {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids}, false, now);
  std::set<std::uint32_t> token_indexes;
  for (const TokenRoute& route : RouteTokens(*router, *batch, now, 101)) {
    token_indexes.insert(route.token_index);
  }
  for (int port = 1; port < kPortCount; ++port) CutLink(config.topology, MakeLinkId(1, port), view);
  router->BeginEpoch(view, {.parent_port = 0});
  for (const TokenRoute& route : RouteTokens(*router, *batch, now)) {
    EXPECT_TRUE(token_indexes.insert(route.token_index).second);
    for (const LinkId link : DecodeRoute(config.topology, 1, route).links) {
      ASSERT_GT(view.link_capacities[link], 0);
    }
  }
  EXPECT_EQ(token_indexes.size(), 200U);
}

TEST_P(RouterTest, PaddingDoesNotMakeASmallBatchSendMessagesOrWait) {
  const ClusterConfig config = MakeConfig({4, 4, 4}, GetParam());
  const auto router = MakeIsolatedRouter(config, MakeHealthyView(config.topology), 1, false);
  std::vector<ExpertId> expert_ids(std::size_t{4096} * config.top_k, kNoExpert);
  expert_ids[17] = 3;
  Time now{};
  const auto batch = router->BeginBatch(
      {}, {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids}, false, now);
  EXPECT_EQ(RouteTokens(*router, *batch, now).size(), 4096U);
  EXPECT_EQ(now, Time{});
  EXPECT_TRUE(router->TakeMessages().empty());
}

TEST_P(RouterTest, RootHasAllSamplesBeforeItsFirstPriceUpdate) {
  const ClusterConfig config = MakeConfig({4, 4, 4}, GetParam());
  const auto router = MakeIsolatedRouter(config, MakeHealthyView(config.topology), 0, true);
  const std::vector<ExpertId> expert_ids(std::size_t{4000} * config.top_k, 5);
  Time now{};
  const auto batch = router->BeginBatch(
      {}, {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids, .source_count = 1},
      false, now);
  EXPECT_EQ(RouteTokens(*router, *batch, now).size(), 4000U);
  EXPECT_GT(now, Time{});
}

TEST_P(RouterTest, RejectsMalformedMessage) {
  const ClusterConfig config = MakeConfig({2, 2, 2}, GetParam());
  const auto router = MakeIsolatedRouter(config, MakeHealthyView(config.topology), 1, false);
  EXPECT_THROW(router->HandleMessage(0, Bytes{1, 2, 3}, Time{}), CorruptData);
}

INSTANTIATE_TEST_SUITE_P(AllPolicies, RouterTest,
                         ::testing::Values(Policy::kAdaptive, Policy::kStaticTree, Policy::kEcmp,
                                           Policy::kDimensionOrder));

// Returns the links of each of `token_count` tokens from machine 0 of a 5x5x5 torus to `hosts`.
std::vector<std::vector<LinkId>> RouteToHosts(Policy policy, const std::vector<MachineId>& hosts,
                                              float first_link_capacity = 1, int token_count = 1,
                                              const RoutingOptions& options = {}) {
  ClusterConfig config = MakeConfig({5, 5, 5}, policy);
  config.top_k = static_cast<int>(hosts.size());
  NetworkView view = MakeHealthyView(config.topology);
  for (const LinkId end : {LinkId{0}, config.topology.GetReverseLink(0)})
    view.link_capacities.Set(end, first_link_capacity);
  std::vector<MachineId> pinned_hosts;
  for (int token = 0; token < token_count; ++token)
    std::ranges::copy(hosts, std::back_inserter(pinned_hosts));
  const std::vector<ExpertId> expert_ids(pinned_hosts.size());
  const auto router = MakeRouter(config, 0, options);
  router->BeginEpoch(view, {.parent_port = 0});
  Time now{};
  const auto batch = router->BeginBatch({},
                                        {.placement = MakeSharedPlacement(config),
                                         .expert_ids = expert_ids,
                                         .pinned_hosts = pinned_hosts},
                                        false, now);
  std::vector<std::vector<LinkId>> links;
  for (const TokenRoute& route : RouteTokens(*router, *batch, now)) {
    links.push_back(DecodeRoute(config.topology, 0, route).links);
  }
  return links;
}

TEST(RouteTest, DimensionOrderMovesAlongXThenYThenZ) {
  EXPECT_THAT(RouteToHosts(Policy::kDimensionOrder, {1 + 5 * (4 + 5 * 1)})[0],
              ElementsAre(MakeLinkId(0, 0), MakeLinkId(1, 3), MakeLinkId(21, 4)));
}

TEST(RouteTest, TreeRelaysThroughExpertHostsWhereUnicastRepeatsLinks) {
  EXPECT_EQ(RouteToHosts(Policy::kAdaptive, {6, 12})[0].size(), 4U);
  EXPECT_EQ(RouteToHosts(Policy::kEcmp, {6, 12})[0].size(), 6U);
}

TEST(RouteTest, TreeDropsABranchWhenALaterPathPassesAnotherReplica) {
  ClusterConfig config = MakeConfig({12, 1, 1}, Policy::kStaticTree);
  config.expert_count = config.top_k = 2;
  config.placement = {std::vector<ExpertId>(12, kNoExpert)};
  config.placement[0][11] = config.placement[0][3] = 0;
  config.placement[0][4] = 1;
  // The only candidate first connects the nearest replica, on machine 11.
  const auto router = MakeRouter(config, 0, {.candidate_count = 1});
  router->BeginEpoch(MakeHealthyView(config.topology), {.parent_port = 0});
  std::vector<ExpertId> expert_ids;
  for (int token = 0; token < 20; ++token) expert_ids.insert(expert_ids.end(), {0, 1});
  Time now{};
  const auto batch = router->BeginBatch(
      {}, {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids}, false, now);
  for (const TokenRoute& route : RouteTokens(*router, *batch, now))
    EXPECT_THAT(DecodeRoute(config.topology, 0, route).slot_hosts[0], ElementsAre(3));
}

TEST(RouteTest, OnlyAdaptivePolicyDetoursAroundSlowLink) {
  EXPECT_EQ(RouteToHosts(Policy::kAdaptive, {1}, 0.1F)[0].size(), 3U);
  EXPECT_THAT(RouteToHosts(Policy::kStaticTree, {1}, 0.1F)[0], ElementsAre(0));
}

TEST(RouteTest, EqualPathsTakeTurnsWithoutNoise) {
  const auto count_x_first = [](float turn_cost) {
    return std::ranges::count(
        RouteToHosts(Policy::kStaticTree, {6}, 1, 400, {.link_noise = 0, .turn_cost = turn_cost}),
        MakeLinkId(0, 0), [](const std::vector<LinkId>& links) { return links[0]; });
  };
  EXPECT_EQ(count_x_first(0), 400);
  EXPECT_NEAR(count_x_first(RoutingOptions().turn_cost), 200, 8);
}

TEST(RouteTest, TreesAvoidADrainedRelay) {
  const ClusterConfig config = MakeConfig({8, 1, 1}, Policy::kAdaptive);
  NetworkView view = MakeHealthyView(config.topology);
  view.drained.Insert(1);
  const std::vector<ExpertId> token{0, kNoExpert, kNoExpert, kNoExpert};
  const std::vector<MachineId> hosts(token.size(), 2);
  EXPECT_EQ(
      RouteBatch(config, view, 0, {.expert_ids = token, .pinned_hosts = hosts})[0].nodes.size(),
      7U);
}

TEST(RouteTest, OnlyARetryAvoidsAnUnresponsiveLink) {
  const ClusterConfig config = MakeConfig({8, 1, 1}, Policy::kAdaptive);
  NetworkView view = MakeHealthyView(config.topology);
  const std::unique_ptr<Router> router = MakeRouter(config, 0);
  router->BeginEpoch(view, {});
  const std::vector<float> weights = router->GetLinkWeights();
  const std::vector<ExpertId> token{0, kNoExpert, kNoExpert, kNoExpert};
  const std::vector<MachineId> hosts(token.size(), 2);
  const auto count_nodes = [&](std::vector<LinkId> unresponsive_links) {
    view.unresponsive_links = std::move(unresponsive_links);
    router->SetView(view);
    EXPECT_EQ(router->GetLinkWeights(), weights);
    TokenRoute route;
    router->RouteToken(
        {.placement = std::make_shared<Placement>(), .expert_ids = token, .pinned_hosts = hosts},
        route);
    return route.nodes.size();
  };
  EXPECT_EQ(count_nodes({MakeLinkId(1, 0)}), 7U);
  EXPECT_EQ(count_nodes({}), 3U);
}

TEST(RouteTest, TokensThatAFaultHasLeftDoNotChangeTheLayersPrices) {
  const ClusterConfig config = MakeConfig({4, 4, 4}, Policy::kAdaptive);
  NetworkView view = MakeHealthyView(config.topology);
  const auto router = MakeIsolatedRouter(config, view, 0, true);
  Time now{};
  const auto run_batch = [&](std::uint64_t step_index, std::size_t token_count, ExpertId expert) {
    const std::vector<ExpertId> expert_ids(token_count * config.top_k, expert);
    const auto batch = router->BeginBatch(
        {.job = 1, .index = step_index},
        {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids, .source_count = 1},
        false, now);
    RouteTokens(*router, *batch, now);
    for (Time time = now; time != kNever; time = router->Poll(now, {})) now = std::max(now, time);
  };
  run_batch(0, 8000, 5);
  CutLink(config.topology, MakeLinkId(42, 0), view);
  router->BeginEpoch(view, {});
  const std::vector<float> weights = router->GetLinkWeights();
  run_batch(0, 2000, 9);
  EXPECT_EQ(router->GetLinkWeights(), weights);
  run_batch(1, 2000, 9);
  EXPECT_NE(router->GetLinkWeights(), weights);
}

TEST(RouteTest, OverlappingStepsDoNotExtendOneRoundWithoutEnd) {
  const ClusterConfig config = MakeConfig({3, 3, 3}, Policy::kAdaptive);
  const auto router = MakeIsolatedRouter(config, MakeHealthyView(config.topology), 0, true);
  constexpr std::size_t kTokenCount = 2000;
  const std::vector<ExpertId> expert_ids(kTokenCount * config.top_k, 5);
  Time now{};
  std::unique_ptr<BatchRouter> previous;
  std::vector<Duration> durations;
  for (std::uint64_t index = 0; index < 12; ++index) {
    auto batch = router->BeginBatch(
        {.job = 1, .index = index},
        {.placement = MakeSharedPlacement(config), .expert_ids = expert_ids, .source_count = 1},
        false, now);
    if (previous) RouteTokens(*router, *previous, now);
    RouteTokens(*router, *batch, now, kTokenCount / 2);
    durations.push_back(batch->GetExpectedDuration());
    previous = std::move(batch);
  }
  EXPECT_LT(std::ranges::max(durations), 3 * durations.front());
}

TEST(RouteTest, HolderBehindASlowLinkLosesItsRank) {
  const ClusterConfig config = MakeConfig({8, 1, 1}, Policy::kAdaptive);
  NetworkView view = MakeHealthyView(config.topology);
  const auto sort_holders = [&] {
    std::vector<MachineId> holders{1, 7};
    MakeIsolatedRouter(config, view, 0, true)->SortBackupHolders(0, holders);
    return holders;
  };
  EXPECT_THAT(sort_holders(), ElementsAre(1, 7));
  for (const LinkId end : {LinkId{0}, config.topology.GetReverseLink(0)})
    view.link_capacities.Set(end, 0.1F);
  EXPECT_THAT(sort_holders(), ElementsAre(7, 1));
}

}  // namespace
}  // namespace hulmesh
