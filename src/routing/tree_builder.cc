#include "routing/tree_builder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "routing/load_model.h"

namespace hulmesh {
namespace {

constexpr int kInfiniteCost = std::numeric_limits<int>::max() / 2;
// Next hops whose excess cost is above this many temperatures get no traffic.
constexpr float kMaxExcessTemperatures = 4;
constexpr float kMaxPenaltyHops = 1000;
// Range of the random cost that separates equal attachment points and equal ports.
constexpr int kTieBreakingCost = kHopCost / 4;
// A terminal that is this much farther from a next hop than from the tree does not attract it.
constexpr int kLookaheadRange = 3 * kHopCost / 2;
// A hot machine's port with less capacity is drained instead of being given its share.
constexpr float kMinBalancedCapacity = 0.2F;
// A port that has no share is penalized above this multiple of the other ports' mean load.
constexpr float kUnbalancedPortLoadLimit = 1.4F;

int ConvertHopsToCost(float hops) { return static_cast<int>(hops * kHopCost); }

// Returns the machine at distance 0 that a cheapest path from `machine` reaches.
MachineId FindNearestDestination(const TreeInputs& inputs, DistanceTable::Column distances,
                                 MachineId machine) {
  while (distances[machine] > 0) {
    LinkId link = MakeLinkId(machine, 0);
    while (inputs.link_costs[link] + distances[inputs.graph.GetReceiver(link)] !=
           distances[machine]) {
      ++link;
    }
    machine = inputs.graph.GetReceiver(link);
  }
  return machine;
}

}  // namespace

TreeBuilder::TreeBuilder(const RoutingOptions& options, const BatchContext& batch,
                         int machine_count, int dispatch_load, std::uint64_t seed)
    : options_(options),
      batch_(batch),
      dispatch_load_(dispatch_load),
      random_(seed),
      rounding_offset_(static_cast<float>(random_.DrawBelow(256)) / 256),
      round_robin_weights_{1},
      credits_(MakeLinkId(machine_count, 0)),
      link_loads_(credits_.size()),
      node_indexes_(machine_count, kNoNode) {
  const int max_excess = ConvertHopsToCost(kMaxExcessTemperatures * options.temperature);
  for (int excess = 1; excess <= max_excess; ++excess) {
    round_robin_weights_.push_back(
        std::exp(static_cast<float>(-excess) / (options.temperature * kHopCost)));
  }
}

void TreeBuilder::BuildTree(const TreeInputs& inputs, std::span<const Terminal> terminals,
                            std::vector<RouteNode>& nodes) {
  BeginTree(inputs, terminals);
  int least_cost = CompleteTree(inputs);
  const int restart_count = std::min(inputs.restart_count, static_cast<int>(terminals.size()) - 1);
  for (int restart = 0; restart < restart_count; ++restart) {
    best_nodes_ = nodes_;
    BeginTree(inputs, terminals);
    if (restart < open_count_) {
      // The farthest terminals come first: the others can then attach along their paths.
      const auto open_terminals = std::span(open_terminals_).first(open_count_);
      std::ranges::nth_element(open_terminals, open_terminals.begin() + restart, std::greater(),
                               &OpenTerminal::attachment_key);
      ConnectTerminal(inputs, open_terminals[restart]);
    }
    if (const int cost = CompleteTree(inputs); cost < least_cost) {
      least_cost = cost;
    } else {
      RestoreBestTree();
    }
  }
  EmitTree(inputs.graph, nodes);
  ++tree_count_;
}

void TreeBuilder::RestoreBestTree() {
  ClearTree();
  nodes_.swap(best_nodes_);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    node_indexes_[nodes_[index].machine] = static_cast<NodeIndex>(index);
  }
}

void TreeBuilder::ClearTree() {
  for (const Node& node : nodes_) node_indexes_[node.machine] = kNoNode;
  nodes_.clear();
}

void TreeBuilder::BeginTree(const TreeInputs& inputs, std::span<const Terminal> terminals) {
  ClearTree();
  open_count_ = 0;
  served_slots_ = 0;
  for (const Terminal& terminal : terminals) {
    open_terminals_[open_count_++] = {.distances = terminal.distances,
                                      .attachment_key = std::numeric_limits<std::uint64_t>::max(),
                                      .tree_distance = kInfiniteCost,
                                      .slots = terminal.slots,
                                      .has_hot_host = terminal.has_hot_host};
  }
  AddNode(inputs, batch_.source, kNoNode, 0);
}

int TreeBuilder::CompleteTree(const TreeInputs& inputs) {
  while (open_count_ > 0) {
    ConnectTerminal(inputs, *std::ranges::min_element(std::span(open_terminals_).first(open_count_),
                                                      {}, &OpenTerminal::attachment_key));
  }
  int cost = 0;
  for (std::size_t index = nodes_.size() - 1; index > 0; --index) {
    Node& node = nodes_[index];
    node.subtree_slots |= node.slots;
    if (node.subtree_slots == 0) continue;
    nodes_[node.parent].subtree_slots |= node.subtree_slots;
    nodes_[node.parent].child_ports |= 1U << GetPort(node.inbound_link);
    cost += inputs.link_costs[node.inbound_link] + node.port_penalty;
  }
  return cost;
}

void TreeBuilder::BuildPath(const TreeInputs& inputs, DistanceTable::Column distances,
                            std::vector<Port>& path) {
  if (distances[batch_.source] == 0) return;
  // A source whose backups would fill much of one link spreads them, at the price of detours.
  const bool is_hot = inputs.hot_machines.Contains(batch_.source);
  std::array<int, kPortCount> penalties{};
  if (is_hot) {
    penalties = ComputePortPenalties(inputs, batch_.source, backup_loads_);
  } else if (inputs.reference_load > 0) {
    const float hops_per_load =
        options_.backup_spread_weight * GetBatchScale() / inputs.reference_load;
    for (int port = 0; port < kPortCount; ++port) {
      penalties[port] = ConvertHopsToCost(
          std::min(hops_per_load * static_cast<float>(backup_loads_[port]), kMaxPenaltyHops));
    }
  }
  LinkId link = SelectSourceLink(inputs, distances, penalties);
  backup_loads_[GetPort(link)] += kBackupLoad;
  while (true) {
    path.push_back(GetPort(link));
    const MachineId machine = inputs.graph.GetReceiver(link);
    if (distances[machine] == 0) break;
    link = SelectNextLink(inputs, machine, distances, 0);
    if (machine == batch_.source) path.clear();  // The first link was a dead end.
  }
  MachineId machine = batch_.source;
  for (const Port port : path) {
    link_loads_[MakeLinkId(machine, port)] += kBackupLoad;
    machine = inputs.graph.GetReceiver(MakeLinkId(machine, port));
  }
}

TreeBuilder::NodeIndex TreeBuilder::AddNode(const TreeInputs& inputs, MachineId machine,
                                            NodeIndex parent, LinkId link) {
  const auto index = static_cast<NodeIndex>(nodes_.size());
  Node node{.machine = machine, .parent = parent, .inbound_link = link};
  if (parent != kNoNode) node.depth = nodes_[parent].depth + 1;
  node.attachment_cost = ConvertHopsToCost(inputs.depth_weight * static_cast<float>(node.depth)) +
                         static_cast<int>(random_.DrawBelow(kTieBreakingCost));
  for (int open_index = open_count_ - 1; open_index >= 0; --open_index) {
    OpenTerminal& terminal = open_terminals_[open_index];
    const int distance = terminal.distances[machine];
    if (distance == 0) {
      node.slots |= terminal.slots;
      terminal = open_terminals_[--open_count_];
      continue;
    }
    const auto cost = static_cast<std::uint64_t>(distance + node.attachment_cost);
    terminal.attachment_key = std::min(terminal.attachment_key, cost << 16U | index);
    terminal.tree_distance = std::min(terminal.tree_distance, distance);
  }
  served_slots_ |= node.slots;
  node_indexes_[machine] = index;
  nodes_.push_back(node);
  return index;
}

TreeBuilder::NodeIndex TreeBuilder::FollowLink(const TreeInputs& inputs, NodeIndex from,
                                               LinkId link) {
  const MachineId machine = inputs.graph.GetReceiver(link);
  const NodeIndex existing = node_indexes_[machine];
  return existing != kNoNode ? existing : AddNode(inputs, machine, from, link);
}

TreeBuilder::NodeIndex TreeBuilder::ExtendTree(const TreeInputs& inputs, NodeIndex start,
                                               DistanceTable::Column distances, SlotMask slots) {
  NodeIndex index = start;
  if (nodes_.size() == 1 && inputs.hot_machines.Contains(batch_.source) &&
      distances[batch_.source] > 0) {
    index = FollowLink(
        inputs, index,
        SelectSourceLink(inputs, distances,
                         ComputePortPenalties(inputs, batch_.source, GetPortLoads(batch_.source))));
  }
  while ((served_slots_ & slots) == 0 && distances[nodes_[index].machine] > 0) {
    index =
        FollowLink(inputs, index, SelectNextLink(inputs, nodes_[index].machine, distances, slots));
  }
  return index;
}

void TreeBuilder::ConnectTerminal(const TreeInputs& inputs, OpenTerminal terminal) {
  const auto start = static_cast<NodeIndex>(terminal.attachment_key);
  if (terminal.has_hot_host) {
    const MachineId host =
        FindNearestDestination(inputs, terminal.distances, nodes_[start].machine);
    if (inputs.hot_machines.Contains(host)) {
      ConnectHotHost(inputs, host, terminal.slots);
      return;
    }
  }
  ExtendTree(inputs, start, terminal.distances, terminal.slots);
}

// Chooses the port of `host` first, so that its ports take turns even where that is a detour.
void TreeBuilder::ConnectHotHost(const TreeInputs& inputs, MachineId host, SlotMask slots) {
  const LinkGraph& graph = inputs.graph;
  const std::array<int, kPortCount> penalties =
      ComputePortPenalties(inputs, host, GetPortLoads(host));
  int best_cost = kInfiniteCost;
  NodeIndex best_start = 0;
  LinkId best_link = 0;
  for (int port = 0; port < kPortCount; ++port) {
    if (!graph.IsUsable(MakeLinkId(host, port))) continue;
    const LinkId link = graph.GetReverseLink(MakeLinkId(host, port));
    const DistanceTable::Column distances = inputs.table.GetDistancesTo(GetSender(link));
    std::uint64_t key = std::numeric_limits<std::uint64_t>::max();
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      const auto cost = static_cast<std::uint64_t>(distances[nodes_[index].machine] +
                                                   nodes_[index].attachment_cost);
      key = std::min(key, cost << 16U | index);
    }
    const int cost = static_cast<int>(key >> 16U) + inputs.link_costs[link] + penalties[port] +
                     static_cast<int>(random_.DrawBelow(kTieBreakingCost));
    if (cost < best_cost) {
      best_cost = cost;
      best_start = static_cast<NodeIndex>(key);
      best_link = link;
    }
  }
  const NodeIndex neighbor =
      ExtendTree(inputs, best_start, inputs.table.GetDistancesTo(GetSender(best_link)), slots);
  if ((served_slots_ & slots) != 0) return;
  const NodeIndex index = FollowLink(inputs, neighbor, best_link);
  nodes_[index].port_penalty = penalties[GetPort(graph.GetReverseLink(best_link))];
}

// Smooth weighted round robin among the next hops that get closer. A hop's weight falls with its
// excess cost and with its distance to the open terminals other than `slots`.
LinkId TreeBuilder::SelectNextLink(const TreeInputs& inputs, MachineId machine,
                                   DistanceTable::Column distances, SlotMask slots) {
  const int distance = distances[machine];
  std::array<LinkId, kPortCount> links;
  std::array<int, kPortCount> costs;
  int count = 0;
  for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
    const int remaining = distances[inputs.graph.GetReceiver(link)];
    links[count] = link;
    costs[count] = remaining + inputs.link_costs[link];
    count += remaining < distance ? 1 : 0;
  }
  if (count == 1) return links[0];

  int least_cost = kInfiniteCost;
  for (int index = 0; index < count; ++index) {
    const MachineId next = inputs.graph.GetReceiver(links[index]);
    int lookahead = 0;
    for (int open_index = 0; open_index < open_count_; ++open_index) {
      const OpenTerminal& terminal = open_terminals_[open_index];
      const int change =
          std::min(terminal.distances[next] - terminal.tree_distance, kLookaheadRange);
      lookahead += terminal.slots == slots ? 0 : change;
    }
    costs[index] += static_cast<int>(options_.lookahead_weight * static_cast<float>(lookahead));
    least_cost = std::min(least_cost, costs[index]);
  }

  std::array<float, kPortCount> weights;
  float weight_sum = 0;
  for (int index = 0; index < count; ++index) {
    const std::size_t excess = costs[index] - least_cost;
    weights[index] = excess < round_robin_weights_.size() ? round_robin_weights_[excess] : 0;
    weight_sum += weights[index];
  }
  // A random offset staggers the sources, whose credits all start at 0.
  std::uint64_t offsets = random_.DrawBits();
  float best_credit = std::numeric_limits<float>::lowest();
  LinkId best_link = links[0];
  for (int index = 0; index < count; ++index, offsets >>= 8U) {
    credits_[links[index]] += weights[index] / weight_sum;
    const float credit = credits_[links[index]] + static_cast<float>(offsets & 0xFFU) / 256;
    if (weights[index] > 0 && credit > best_credit) {
      best_credit = credit;
      best_link = links[index];
    }
  }
  credits_[best_link] -= 1;
  return best_link;
}

// Returns the cheapest first link with `penalties` added, even if it does not get closer.
LinkId TreeBuilder::SelectSourceLink(const TreeInputs& inputs, DistanceTable::Column distances,
                                     const std::array<int, kPortCount>& penalties) const {
  int best_cost = kInfiniteCost;
  LinkId best_link = 0;
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(batch_.source, port);
    if (!inputs.graph.IsUsable(link)) continue;
    const int cost =
        inputs.link_costs[link] + distances[inputs.graph.GetReceiver(link)] + penalties[port];
    if (cost < best_cost) {
      best_cost = cost;
      best_link = link;
    }
  }
  return best_link;
}

// Returns a cost for each port of the hot `machine`: its entry of `loads` above the mean, relative
// to the load that the whole batch is expected to put on each port. A link to another hot machine
// gets no reward for a low load, since only a tree that serves both of its ends should use it.
std::array<int, kPortCount> TreeBuilder::ComputePortPenalties(
    const TreeInputs& inputs, MachineId machine, std::span<const std::uint32_t> loads) const {
  std::array<float, kPortCount> capacities{};
  std::array<bool, kPortCount> has_no_share{};
  float load_sum = 0;
  float capacity_sum = 0;
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    capacities[port] = inputs.graph.GetCapacity(link);
    has_no_share[port] = capacities[port] < kMinBalancedCapacity ||
                         inputs.hot_machines.Contains(inputs.graph.GetReceiver(link));
    if (has_no_share[port]) continue;
    capacity_sum += capacities[port];
    load_sum += static_cast<float>(loads[port]);
  }
  std::array<int, kPortCount> penalties{};
  if (capacity_sum == 0) return penalties;
  const float mean_load = load_sum / capacity_sum;
  const float expected_load = (load_sum + kTermLoad) / capacity_sum * GetBatchScale();
  const float hops_per_load = options_.port_balance_weight / expected_load;
  for (int port = 0; port < kPortCount; ++port) {
    if (capacities[port] == 0) continue;
    // One record is a large share of a slow port's quota, so each source rounds that differently.
    const float rounding = rounding_offset_ * kTermLoad * (1 - capacities[port]);
    const float load = (static_cast<float>(loads[port]) + rounding) / capacities[port];
    const float excess = has_no_share[port]
                             ? std::max(0.0F, load - kUnbalancedPortLoadLimit * mean_load)
                             : load - mean_load;
    penalties[port] = ConvertHopsToCost(std::min(hops_per_load * excess, kMaxPenaltyHops));
  }
  return penalties;
}

float TreeBuilder::GetBatchScale() const {
  constexpr float kPriorTreeCount = 8;
  return (static_cast<float>(batch_.GetTokenCount()) + kPriorTreeCount) /
         (static_cast<float>(tree_count_) + kPriorTreeCount);
}

// Counts the loads of the branches that serve a slot, and writes them in preorder.
void TreeBuilder::EmitTree(const LinkGraph& graph, std::vector<RouteNode>& nodes) {
  for (const Node& node : std::span(nodes_).subspan(1)) {
    const SlotMask slots = node.subtree_slots;
    if (slots == 0) continue;
    link_loads_[node.inbound_link] += dispatch_load_;
    link_loads_[graph.GetReverseLink(node.inbound_link)] +=
        (slots & (slots - 1)) == 0 ? kTermLoad : kSumLoad;
  }
  stack_.push_back(0);
  while (!stack_.empty()) {
    const Node& node = nodes_[stack_.back()];
    stack_.pop_back();
    nodes.push_back({node.child_ports, node.slots});
    for (unsigned ports = node.child_ports; ports != 0;) {
      const int port = static_cast<int>(std::bit_width(ports)) - 1;
      ports ^= 1U << port;
      stack_.push_back(node_indexes_[graph.GetReceiver(MakeLinkId(node.machine, port))]);
    }
  }
}

}  // namespace hulmesh
