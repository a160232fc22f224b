#include "routing/tree_builder.h"

#include <algorithm>
#include <climits>

namespace hulmesh {
namespace {

constexpr int kMaxLane = SHRT_MAX;
// Scores up to this leave 3 bits of a lane for the port.
constexpr int kMaxKey = kMaxLane / kLaneCount;
constexpr int kMaxDepthCost = kMaxLane - kUnreachedCost;

template <int kGroupCount>
std::array<Lanes, kGroupCount> LoadDistances(const TableToken& token, MachineId machine) {
  std::array<Lanes, kGroupCount> distances;
  for (int group = 0; group < kGroupCount; ++group) {
    distances[group] =
        LoadLanes(token.table.GetDistances(machine) + token.first_column + group * kLaneCount);
  }
  return distances;
}

// Returns -1 in the lanes of `group` whose slots are in `slots`.
Lanes ExpandSlots(SlotMask slots, int group) {
  return (Broadcast(static_cast<int>((slots >> (group * kLaneCount)) & 0xFFU)) &
          Lanes{1, 2, 4, 8, 16, 32, 64, 128}) != 0;
}

}  // namespace

TreeBuilder::TreeBuilder(const RoutingOptions& options, int machine_count)
    : options_(options),
      node_indexes_(machine_count, -1),
      lookahead_quarters_(static_cast<int>(4 * options.lookahead_weight)) {}

void TreeBuilder::BuildTree(const TableToken& token, std::span<const Cost> link_costs,
                            float depth_weight, std::vector<RouteNode>& nodes) {
  if (token.slots >> kLaneCount == 0) {
    SelectTree<1>(token, link_costs, depth_weight);
  } else if (token.slots >> (2 * kLaneCount) == 0) {
    SelectTree<2>(token, link_costs, depth_weight);
  } else {
    SelectTree<4>(token, link_costs, depth_weight);
  }
  AppendNodes(token.graph, nodes);
}

// The first choice decides most of a tree. So the candidates start with the nearest expert, and
// then with each of the farthest ones.
template <int kGroupCount>
void TreeBuilder::SelectTree(const TableToken& token, std::span<const Cost> link_costs,
                             float depth_weight) {
  const Cost* const distances = token.table.GetDistances(token.source) + token.first_column;
  int best_cost = INT_MAX;
  SlotMask untried_slots = token.slots;
  const int candidate_count =
      depth_weight > 0
          ? 1
          : std::min(static_cast<int>(options_.candidate_count), std::popcount(token.slots));
  for (int candidate = 0; candidate < candidate_count; ++candidate) {
    int key = 0;
    for (SlotMask slots = untried_slots; slots != 0; slots &= slots - 1) {
      key = std::max(key, distances[std::countr_zero(slots)] * kMaxTopK + std::countr_zero(slots));
    }
    const bool is_nearest = candidate == 0;
    if (!is_nearest) untried_slots &= ~(SlotMask{1} << (key % kMaxTopK));
    const int cost =
        GrowTree<kGroupCount>(token, link_costs, depth_weight, is_nearest ? -1 : key % kMaxTopK);
    if (cost >= best_cost) continue;
    best_cost = cost;
    tree_.swap(best_tree_);
  }
}

template <int kGroupCount>
int TreeBuilder::GrowTree(const TableToken& token, std::span<const Cost> link_costs,
                          float depth_weight, int first_slot) {
  // The cost of connecting each open slot, and the node from which to do so. Other slots have 0.
  SlotLanes<kGroupCount> gaps = LoadDistances<kGroupCount>(token, token.source);
  SlotLanes<kGroupCount> attachments{};
  tree_.assign(1, {.machine = token.source});
  node_indexes_[token.source] = 0;
  const auto depth_quarters = static_cast<int>(4 * depth_weight);
  int slot = first_slot;
  for (SlotMask open_slots = token.slots; open_slots != 0; slot = -1) {
    if (slot < 0) {
      int key = INT_MAX;
      for (SlotMask slots = open_slots; slots != 0; slots &= slots - 1) {
        const int index = std::countr_zero(slots);
        key = std::min(key, gaps[index / kLaneCount][index % kLaneCount] * kMaxTopK + index);
      }
      slot = key % kMaxTopK;
    }
    open_slots &= ~(SlotMask{1} << slot);
    for (int group = 0; group < kGroupCount; ++group) gaps[group] &= ExpandSlots(open_slots, group);
    ConnectSlot<kGroupCount>(token, link_costs, depth_quarters, slot, gaps, attachments);
  }
  int cost = PruneTree(link_costs);
  for (int count = std::popcount(token.slots);
       count > 0 && depth_quarters == 0 && MoveBranch<kGroupCount>(token, link_costs); --count) {
    cost = PruneTree(link_costs);
  }
  for (const Node& node : tree_) node_indexes_[node.machine] = -1;
  return cost;
}

template <int kGroupCount>
inline void TreeBuilder::ConnectSlot(const TableToken& token, std::span<const Cost> link_costs,
                                     int depth_quarters, int slot, SlotLanes<kGroupCount>& gaps,
                                     SlotLanes<kGroupCount>& attachments) {
  std::int16_t index = attachments[slot / kLaneCount][slot % kLaneCount];
  MachineId machine = tree_[index].machine;
  while (token.table.GetDistances(machine)[token.first_column + slot] > 0) {
    const LinkId link = SelectNextLink<kGroupCount>(token, machine, slot, gaps);
    machine = token.graph.GetReceiver(link);
    const std::int16_t parent = std::exchange(index, node_indexes_[machine]);
    if (index >= 0) continue;
    index = node_indexes_[machine] = static_cast<std::int16_t>(tree_.size());
    const int depth_cost = depth_quarters == 0
                               ? 0
                               : std::min(kMaxDepthCost, tree_[parent].depth_cost +
                                                             link_costs[link] * depth_quarters / 4);
    Node& node = tree_.emplace_back();
    node.machine = machine;
    node.parent = parent;
    node.inbound_link = link;
    node.depth_cost = static_cast<std::int16_t>(depth_cost);
    const Lanes attachment_cost = Broadcast(depth_cost);
    const SlotLanes<kGroupCount> distances = LoadDistances<kGroupCount>(token, machine);
    for (int group = 0; group < kGroupCount; ++group) {
      const Lanes costs = distances[group] + attachment_cost;
      attachments[group] = costs < gaps[group] ? Broadcast(index) : attachments[group];
      gaps[group] = Min(costs, gaps[group]);
    }
  }
  tree_[index].slots |= SlotMask{1} << slot;
}

int TreeBuilder::PruneTree(std::span<const Cost> link_costs) {
  for (Node& node : tree_) node.subtree_slots = node.slots;
  int cost = 0;
  for (std::size_t index = tree_.size() - 1; index > 0; --index) {
    const Node& node = tree_[index];
    tree_[node.parent].subtree_slots |= node.subtree_slots;
    cost += node.subtree_slots != 0 ? link_costs[node.inbound_link] : 0;
  }
  return cost;
}

// A branch that was the cheapest when it was added may no longer be, since later ones pass nearer
// to its expert's hosts.
template <int kGroupCount>
bool TreeBuilder::MoveBranch(const TableToken& token, std::span<const Cost> link_costs) {
  // Per slot: the cost of the links that serve it alone, and of connecting it without them.
  SlotLanes<kGroupCount> branch_costs{};
  SlotLanes<kGroupCount> gaps = LoadDistances<kGroupCount>(token, token.source);
  SlotLanes<kGroupCount> attachments{};
  for (std::size_t index = 1; index < tree_.size(); ++index) {
    const Node& node = tree_[index];
    if (node.subtree_slots == 0) continue;
    const SlotMask only_slot =
        (node.subtree_slots & (node.subtree_slots - 1)) == 0 ? node.subtree_slots : 0;
    const SlotLanes<kGroupCount> distances = LoadDistances<kGroupCount>(token, node.machine);
    for (int group = 0; group < kGroupCount; ++group) {
      const Lanes is_branch = ExpandSlots(only_slot, group);
      branch_costs[group] =
          Min(branch_costs[group] + (is_branch & Broadcast(token.table_costs[node.inbound_link])),
              Broadcast(kUnreachedCost));
      const Lanes is_nearer = ~is_branch & (distances[group] < gaps[group]);
      attachments[group] = is_nearer ? Broadcast(static_cast<int>(index)) : attachments[group];
      gaps[group] = is_nearer ? distances[group] : gaps[group];
    }
  }
  int key = 0;
  for (int slot = 0; slot < kGroupCount * kLaneCount; ++slot) {
    const int saving =
        (branch_costs[slot / kLaneCount] - gaps[slot / kLaneCount])[slot % kLaneCount];
    key = std::max(key, saving * kMaxTopK + slot);
  }
  if (key / kMaxTopK < kHopCost / 2) return false;
  const int slot = key % kMaxTopK;
  for (std::size_t index = 1; index < tree_.size(); ++index) {
    Node& node = tree_[index];
    node.slots &= ~(SlotMask{1} << slot);
    if ((node.subtree_slots & ~(SlotMask{1} << slot)) == 0 &&
        node_indexes_[node.machine] == static_cast<int>(index))
      node_indexes_[node.machine] = -1;
  }
  gaps = {};
  ConnectSlot<kGroupCount>(token, link_costs, 0, slot, gaps, attachments);
  return true;
}

// Scores each link that approaches `slot` by its path's cost, less a credit for approaching the
// other slots.
template <int kGroupCount>
inline LinkId TreeBuilder::SelectNextLink(const TableToken& token, MachineId machine, int slot,
                                          const SlotLanes<kGroupCount>& gaps) const {
  constexpr int kMaxCredit = kMaxLinkCost / kGroupCount / 2;
  const LinkId first_link = MakeLinkId(machine, 0);
  const int column = token.first_column + slot;
  LaneMatrix credits{};
  Lanes distances = Broadcast(kUnreachedCost);
#pragma GCC unroll 6
  for (int port = 0; port < kPortCount; ++port) {
    const MachineId neighbor = token.graph.GetReceiver(first_link + port);
    distances[port] = token.table.GetDistances(neighbor)[column];
    const SlotLanes<kGroupCount> others = LoadDistances<kGroupCount>(token, neighbor);
    for (int group = 0; group < kGroupCount; ++group) {
      // A slot attracts the path from one hop farther than its present attachment point.
      const Lanes range = gaps[group] + (Broadcast(kHopCost) & (gaps[group] > 0));
      credits[port] += Min(Max(range - others[group], Lanes{}), Broadcast(kMaxCredit));
    }
  }
  const Lanes own_distance = Broadcast(token.table.GetDistances(machine)[column]);
  const Lanes is_closer = distances < own_distance;
  const Lanes credit = (SumRows(credits) >> 2) * Broadcast(lookahead_quarters_);
  const Lanes path_costs = Max(distances - own_distance, Broadcast(-kMaxLinkCost)) +
                           LoadLanes(&token.table_costs[first_link]);
  const Lanes scores =
      is_closer ? Min(Max(path_costs - credit, Broadcast(-kMaxKey)), Broadcast(kMaxKey - 1))
                : Broadcast(kMaxKey);
  return first_link + (ReduceMin(scores * kLaneCount + kLaneIndexes)[0] & (kLaneCount - 1));
}

void TreeBuilder::AppendNodes(const LinkGraph& graph, std::vector<RouteNode>& nodes) {
  node_indexes_[best_tree_.front().machine] = 0;
  for (std::size_t index = 1; index < best_tree_.size(); ++index) {
    const Node& node = best_tree_[index];
    if (node.subtree_slots == 0) continue;
    node_indexes_[node.machine] = static_cast<std::int16_t>(index);
    best_tree_[node.parent].child_ports |= 1U << GetPort(node.inbound_link);
  }
  for (stack_.push_back(0); !stack_.empty();) {
    const Node& node = best_tree_[stack_.back()];
    stack_.pop_back();
    nodes.push_back({node.child_ports, node.slots});
    for (unsigned ports = node.child_ports; ports != 0;) {
      const int port = static_cast<int>(std::bit_width(ports)) - 1;
      ports ^= 1U << port;
      stack_.push_back(node_indexes_[graph.GetReceiver(MakeLinkId(node.machine, port))]);
    }
  }
  for (const Node& node : best_tree_) node_indexes_[node.machine] = -1;
}

}  // namespace hulmesh
