#include "routing/route_builder.h"

#include <algorithm>
#include <climits>
#include <cmath>

namespace hulmesh {
namespace {

constexpr int kNoiseWindowCount = 2048;

// At most this many uses of a link count, so round robin decides only among paths whose costs are
// nearly equal.
constexpr int kMaxTurnCount = 4;

// Sources share this many tables of noise.
constexpr int kNoiseTableCount = 8;

// It holds nothing between calls.
struct Workspace {
  DistanceTable table;
  std::vector<Cost> table_costs;
  std::vector<std::uint16_t> no_turns;  // Zeros.
  // Per machine, for FindBackupPath: the cost from the holder and the last link, or INT_MAX.
  std::vector<std::pair<int, LinkId>> backup_labels;
};

Workspace& GetWorkspace() {
  thread_local Workspace workspace;
  return workspace;
}

// Returns about a standard normal value: the sum of four uniform ones.
float DrawNormal(SplitMix& random) {
  const std::uint64_t bits = random.DrawBits();
  const std::uint64_t sum =
      (bits & 0xFFFFU) + ((bits >> 16U) & 0xFFFFU) + ((bits >> 32U) & 0xFFFFU) + (bits >> 48U);
  return (static_cast<float>(sum) / 0x10000 - 2) * std::sqrt(3.0F);
}

std::vector<std::uint16_t> DrawNoise(int link_id_count, float deviation, SplitMix random) {
  std::vector<std::uint16_t> factors(link_id_count + kNoiseWindowCount);
  for (std::uint16_t& factor : factors) {
    factor = static_cast<std::uint16_t>((1U << kNoiseFractionBits) *
                                        std::exp(deviation * DrawNormal(random)));
  }
  return factors;
}

}  // namespace

CandidateHosts::CandidateHosts(const LinkGraph& graph, const BatchRequest& request)
    : graph_(graph),
      request_{.layer = request.layer,
               .placement = request.placement,
               .avoided_hosts = request.avoided_hosts},
      is_unrestricted_(request.avoided_hosts.IsEmpty() &&
                       graph.GetMemberCount() == graph.GetMachineCount()) {}

std::span<const MachineId> CandidateHosts::FilterHosts(ExpertId expert) {
  hosts_.clear();
  request_.expert_ids = {&expert, 1};
  VisitCandidateHosts(graph_, request_, 0, [&](MachineId host) { hosts_.push_back(host); });
  request_.expert_ids = {};
  return hosts_;
}

RouteBuilder::RouteBuilder(const ClusterConfig& config, const RoutingOptions& options,
                           std::uint64_t seed)
    : config_(config),
      is_multicast_(config.policy == Policy::kAdaptive || config.policy == Policy::kStaticTree),
      column_stride_(std::max<int>(kLaneCount, std::bit_ceil<unsigned>(config.top_k))),
      turn_size_(static_cast<int>(options.turn_cost * (1U << kNoiseFractionBits))),
      random_(seed),
      noise_(DrawNoise(config.topology.GetLinkIdCount(), is_multicast_ ? options.link_noise : 0,
                       SplitMix(MixBits(~(seed % kNoiseTableCount))))),
      tree_builder_(options, config.GetMachineCount()),
      unicast_counts_(is_multicast_ ? 0 : config.topology.GetLinkIdCount()) {}

void RouteBuilder::RouteBlock(const LinkGraph& graph, std::span<const Cost> link_costs,
                              float depth_weight, std::span<const RouteQuery> queries,
                              std::span<TokenRoute> routes) {
  const Workspace& workspace = GetWorkspace();
  for (int max_cost = kMaxLinkCost; !ComputeTable(graph, link_costs, max_cost, queries, routes);) {
    max_cost = std::max(1, max_cost / 8);
  }
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const RouteQuery& query = queries[index];
    TokenRoute& route = routes[index];
    route.token_index = query.token_index;
    route.nodes.clear();
    if (route.refused_slots == 0 && used_slots_[index] != 0) {
      const TableToken token{graph,
                             workspace.table,
                             workspace.table_costs,
                             static_cast<int>(index) * column_stride_,
                             used_slots_[index],
                             query.source};
      if (is_multicast_) {
        tree_builder_.BuildTree(token, link_costs, depth_weight, route.nodes);
      } else {
        BuildUnicastPaths(token, route.nodes);
      }
    }
    const std::span<const MachineId> holders = query.request->backup_holders;
    const bool repeats_paths =
        index > 0 && queries[index - 1].request == query.request && used_slots_[index - 1] != 0;
    for (std::size_t copy = 0; copy < route.backup_paths.size(); ++copy) {
      std::vector<Port>& path = route.backup_paths[copy];
      path.clear();
      if (used_slots_[index] == 0 || copy >= holders.size() || !graph.IsMember(holders[copy]))
        continue;
      if (repeats_paths) {
        path = routes[index - 1].backup_paths[copy];
      } else {
        FindBackupPath(graph, workspace.table_costs, query.source, holders[copy], path);
      }
    }
  }
}

void RouteBuilder::TakeTurn(LinkId edge, int factor) {
  turns_.resize(config_.topology.GetLinkIdCount());
  turns_[edge] =
      static_cast<std::uint16_t>(turns_[edge] - turns_[edge] / kMaxTurnCount + factor * turn_size_);
}

bool RouteBuilder::ComputeTable(const LinkGraph& graph, std::span<const Cost> link_costs,
                                int max_link_cost, std::span<const RouteQuery> queries,
                                std::span<TokenRoute> routes) {
  Workspace& workspace = GetWorkspace();
  DistanceTable& table = workspace.table;
  std::vector<Cost>& table_costs = workspace.table_costs;
  table_costs.resize(link_costs.size() + kLaneCount - kPortCount);
  std::vector<std::uint16_t>& turns = turns_.empty() ? workspace.no_turns : turns_;
  turns.resize(link_costs.size());
  PerturbCosts(link_costs, &noise_[random_.DrawIndex(kNoiseWindowCount)], turns.data(),
               static_cast<Cost>(max_link_cost), table_costs.data());
  table.Reset(graph.GetMachineCount());
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const BatchRequest& request = *queries[index].request;
    used_slots_[index] = routes[index].refused_slots = 0;
    for (int slot = 0; slot < config_.top_k; ++slot) {
      const std::size_t slot_index = std::size_t{queries[index].token_index} * config_.top_k + slot;
      if (request.expert_ids[slot_index] == kNoExpert) continue;
      const int column = static_cast<int>(index) * column_stride_ + slot;
      const int host_count = VisitCandidateHosts(
          graph, request, slot_index, [&](MachineId host) { table.AddDestination(column, host); });
      used_slots_[index] |= SlotMask{1} << slot;
      if (host_count == 0) routes[index].refused_slots |= SlotMask{1} << slot;
    }
  }
  // Further sweeps would only correct fractions of a hop. Unicast paths stay shortest.
  table.ComputeDistances(
      graph, table_costs,
      static_cast<Cost>(is_multicast_ ? std::min(kHopCost, max_link_cost) - 1 : 0));

  for (std::size_t index = 0; index < queries.size(); ++index) {
    const Cost* const distances =
        table.GetDistances(queries[index].source) + index * column_stride_;
    for (SlotMask slots = used_slots_[index] & ~routes[index].refused_slots; slots != 0;
         slots &= slots - 1) {
      if (distances[std::countr_zero(slots)] < kUnreachedCost) continue;
      HULMESH_CHECK(max_link_cost > 1, "source={} cannot reach a member", queries[index].source);
      return false;
    }
  }
  return true;
}

// Policy::kEcmp and Policy::kDimensionOrder: one path of the fewest hops to the nearest replica of
// each expert.
void RouteBuilder::BuildUnicastPaths(const TableToken& token, std::vector<RouteNode>& nodes) {
  const Cost* const source_distances = token.table.GetDistances(token.source) + token.first_column;
  for (SlotMask open_slots = token.slots; open_slots != 0;) {
    const int slot = std::countr_zero(open_slots);
    MachineId machine = token.source;
    while (token.table.GetDistances(machine)[token.first_column + slot] > 0) {
      const LinkId link = SelectUnicastLink(token, machine, token.first_column + slot);
      nodes.push_back({.child_ports = static_cast<std::uint8_t>(1U << GetPort(link))});
      machine = token.graph.GetReceiver(link);
    }
    // The host also serves the token's other experts of which it is a nearest replica.
    const Cost* const distances = token.table.GetDistances(machine) + token.first_column;
    RouteNode& host = nodes.emplace_back();
    for (SlotMask slots = open_slots; slots != 0; slots &= slots - 1) {
      const int other = std::countr_zero(slots);
      if (distances[other] == 0 && source_distances[other] == source_distances[slot]) {
        host.slots |= SlotMask{1} << other;
      }
    }
    open_slots &= ~host.slots;
  }
}

// Among the next hops that get closer, ECMP takes the one that this source has used least.
// Dimension order does so within the lowest dimension that has one.
LinkId RouteBuilder::SelectUnicastLink(const TableToken& token, MachineId machine, int column) {
  const Cost own_distance = token.table.GetDistances(machine)[column];
  std::uint64_t tie_breakers = random_.DrawBits();
  std::uint64_t best_key = UINT64_MAX;
  for (int port = 0; port < kPortCount; ++port, tie_breakers >>= 8U) {
    const LinkId link = MakeLinkId(machine, port);
    const std::uint64_t dimension = config_.policy == Policy::kDimensionOrder ? port / 2 : 0;
    const std::uint64_t key = dimension << 48U | std::uint64_t{unicast_counts_[link]} << 16U |
                              (tie_breakers & 0xFFU) << 8U | port;
    const bool is_closer =
        token.table.GetDistances(token.graph.GetReceiver(link))[column] < own_distance;
    best_key = std::min(best_key, is_closer ? key : UINT64_MAX);
  }
  const LinkId link = MakeLinkId(machine, static_cast<Port>(best_key));
  ++unicast_counts_[link];
  return link;
}

// Dijkstra's algorithm from the holder. It mostly ends after a few machines.
int RouteBuilder::FindBackupPath(const LinkGraph& graph, std::span<const Cost> link_costs,
                                 MachineId source, MachineId holder, std::vector<Port>& path) {
  std::vector<std::pair<int, LinkId>>& labels = GetWorkspace().backup_labels;
  labels.resize(graph.GetMachineCount(), {INT_MAX, 0});
  const auto set_label = [&](MachineId machine, int cost, LinkId link) {
    labels[machine] = {cost, link};
    labeled_machines_.push_back(machine);
    backup_queue_.emplace_back(-cost, machine);
    std::ranges::push_heap(backup_queue_);
  };
  int last_hop_cost = INT_MAX;
  for (int port = 0; port < kPortCount; ++port) {
    last_hop_cost =
        std::min<int>(last_hop_cost, link_costs[graph.GetReverseLink(MakeLinkId(source, port))]);
  }
  for (set_label(holder, 0, 0); !backup_queue_.empty();) {
    std::ranges::pop_heap(backup_queue_);
    const auto [negated_cost, machine] = backup_queue_.back();
    backup_queue_.pop_back();
    if (last_hop_cost - negated_cost >= labels[source].first) break;
    if (-negated_cost > labels[machine].first) continue;
    for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
      const int cost = link_costs[link] - negated_cost;
      if (cost < labels[graph.GetReceiver(link)].first)
        set_label(graph.GetReceiver(link), cost, link);
    }
  }
  path.clear();
  for (MachineId machine = source; machine != holder;) {
    const LinkId link = labels[machine].second;
    path.push_back(GetPort(graph.GetReverseLink(link)));
    machine = GetSender(link);
  }
  const int cost = labels[source].first;
  for (const MachineId machine : labeled_machines_) labels[machine].first = INT_MAX;
  labeled_machines_.clear();
  backup_queue_.clear();
  return cost;
}

}  // namespace hulmesh
