#include "routing/tree_builder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "routing/guidance.h"
#include "routing/load_model.h"

namespace hulmesh {
namespace {

constexpr int kInfiniteCost = std::numeric_limits<int>::max() / 2;
constexpr float kMaxPenaltyHops = 1000;
// Range of the random cost that separates equal attachment points and equal ports.
constexpr int kTieBreakingCost = kHopCost / 4;
// A terminal that is this much farther from a next hop than from the tree does not attract it.
constexpr int kLookaheadRange = 3 * kHopCost / 2;
// Bounds the attraction of one terminal, and of all, so that the lanes do not overflow.
constexpr int kMaxLookaheadGain = 4 * kHopCost;
constexpr int kMaxLookaheadSum = NextHopSelector::kMaxExtraCost;
// A hot machine's port with less capacity is drained instead of being given its share.
constexpr float kMinBalancedCapacity = 0.2F;
// A link between hot machines is penalized above this multiple of the other ports' mean load.
constexpr float kUnbalancedPortLoadLimit = 1.4F;

int ConvertHopsToCost(float hops) { return static_cast<int>(hops * kHopCost); }

// Returns the machine at distance 0 that a cheapest path from `machine` reaches.
MachineId FindNearestDestination(const TreeInputs& inputs, DistanceTable::Column distances,
                                 MachineId machine) {
  while (distances[machine] > 0) {
    LinkId link = MakeLinkId(machine, 0);
    while (inputs.costs.edge_costs[link] + distances[inputs.graph.GetReceiver(link)] >
           distances[machine]) {
      ++link;
    }
    machine = inputs.graph.GetReceiver(link);
  }
  return machine;
}

// Returns the cost of the edge into each port of the hot `host`. A port with one detoured direction
// costs as much as the cheapest port and that detour.
std::array<int, kPortCount> GetEntryCosts(const TreeInputs& inputs, MachineId host) {
  constexpr int kDetourCost = 2 * kHopCost;
  const LinkGraph& graph = inputs.graph;
  std::array<int, kPortCount> costs;
  for (int port = 0; port < kPortCount; ++port) {
    costs[port] = inputs.costs.edge_costs[graph.GetReverseLink(MakeLinkId(host, port))];
  }
  for (int port = 0; port < kPortCount && inputs.is_port_limited; ++port) {
    const LinkId link = MakeLinkId(host, port);
    if (graph.GetDetouredEdgeCapacity(link) > graph.GetEdgeCapacity(link)) {
      costs[port] = std::ranges::min(costs) + kDetourCost;
    }
  }
  return costs;
}

}  // namespace

TreeBuilder::TreeBuilder(const RoutingOptions& options, const BatchContext& batch,
                         int machine_count, int dispatch_load, std::uint64_t seed)
    : options_(options),
      batch_(batch),
      dispatch_load_(dispatch_load),
      lookahead_sixteenths_(std::clamp(static_cast<int>(16 * options.lookahead_weight), 0, 16)),
      random_(seed),
      rounding_offset_(static_cast<float>(random_.DrawIndex(256)) / 256),
      selector_(machine_count, options.temperature, random_.DrawBits()),
      counters_(std::size_t{2} * MakeLinkId(machine_count, 0)),
      terminal_set_(machine_count),
      node_indexes_(machine_count, kNoNode) {}

void TreeBuilder::BuildTree(const TreeInputs& inputs, std::span<const Terminal> terminals,
                            std::vector<RouteNode>& nodes) {
  terminals_ = terminals;
  terminal_set_.SetTerminals(terminals);
  depth_cost_ = inputs.depth_weight * kHopCost;
  BeginTree();
  const int cost = CompleteTree(inputs);
  if (inputs.restart_count > 0) RestartTree(inputs, cost);
  EmitTree(inputs.graph, nodes);
  ++tree_count_;
}

void TreeBuilder::RestartTree(const TreeInputs& inputs, int least_cost) {
  // The farthest terminals come first: the others can then attach along their paths.
  std::array<int, kMaxTopK> keys;
  const int terminal_count = static_cast<int>(terminals_.size());
  for (int index = 0; index < terminal_count; ++index) {
    keys[index] = terminals_[index].distances[batch_.source] * kMaxTopK + index;
  }
  const auto keep_tree = [&] {
    for (const Node& node : nodes_) node_indexes_[node.machine] = kNoNode;
    nodes_.swap(best_nodes_);
    nodes_.clear();
  };
  keep_tree();
  for (int restart = 0; restart < std::min(inputs.restart_count, terminal_count - 1); ++restart) {
    int key = 0;
    for (int index = 0; index < terminal_count; ++index) key = std::max(key, keys[index]);
    if (key < kMaxTopK) break;  // The source serves all remaining terminals.
    keys[key % kMaxTopK] = 0;
    BeginTree();
    ConnectTerminal(inputs, {.terminal_index = key % kMaxTopK});
    if (const int cost = CompleteTree(inputs); cost < least_cost) {
      least_cost = cost;
      keep_tree();
    }
  }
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

void TreeBuilder::BeginTree() {
  ClearTree();
  served_slots_ = 0;
  terminal_set_.OpenAll();
  AddNode(batch_.source, kNoNode, 0);
}

int TreeBuilder::CompleteTree(const TreeInputs& inputs) {
  while (terminal_set_.HasOpenTerminal()) {
    ConnectTerminal(inputs, terminal_set_.FindCheapestAttachment());
  }
  int cost = 0;
  for (std::size_t index = nodes_.size() - 1; index > 0; --index) {
    Node& node = nodes_[index];
    node.subtree_slots |= node.slots;
    if (node.subtree_slots == 0) continue;
    nodes_[node.parent].subtree_slots |= node.subtree_slots;
    nodes_[node.parent].child_ports |= 1U << GetPort(node.inbound_link);
    cost += inputs.costs.edge_costs[node.inbound_link] + node.port_penalty;
  }
  return cost;
}

void TreeBuilder::BuildPath(const TreeInputs& inputs, DistanceTable::Column distances,
                            std::vector<Port>& path) {
  if (distances[batch_.source] == 0) return;
  // A source whose backups would fill much of one link spreads them, at the price of detours.
  const bool is_hot = inputs.hot_machines.Contains(batch_.source);
  PortPenalties penalties{};
  if (is_hot) {
    penalties = ComputePortPenalties(inputs, batch_.source, backup_loads_);
    // A hot neighbor would forward all of its share over one link, which its own results fill.
    for (int port = 0; port < kPortCount; ++port) {
      const MachineId neighbor = inputs.graph.GetReceiver(MakeLinkId(batch_.source, port));
      if (inputs.hot_machines.Contains(neighbor) && distances[neighbor] > 0) {
        penalties[port] = ConvertHopsToCost(kMaxPenaltyHops);
      }
    }
  } else if (inputs.reference_load > 0) {
    const float hops_per_load =
        options_.backup_spread_weight * GetBatchScale() / inputs.reference_load;
    for (int port = 0; port < kPortCount; ++port) {
      penalties[port] = ConvertHopsToCost(
          std::min(hops_per_load * static_cast<float>(backup_loads_[port]), kMaxPenaltyHops));
    }
  }
  LinkId link = SelectSourceLink(inputs.graph, inputs.costs.backup_costs, distances, penalties);
  backup_loads_[GetPort(link)] += kBackupLoad;
  while (true) {
    path.push_back(GetPort(link));
    const MachineId machine = inputs.graph.GetReceiver(link);
    if (distances[machine] == 0) break;
    link =
        selector_.SelectLink(inputs.graph, inputs.costs.backup_costs, machine, distances, Lanes{});
    if (machine == batch_.source) path.clear();  // The first link was a dead end.
  }
  MachineId machine = batch_.source;
  for (const Port port : path) {
    counters_[inputs.graph.GetLinkIdCount() + MakeLinkId(machine, port)] +=
        kBackupLoad / kExtraLoadUnit;
    machine = inputs.graph.GetReceiver(MakeLinkId(machine, port));
  }
}

void TreeBuilder::AppendLoads(std::vector<std::uint32_t>& report) {
  reported_counters_.resize(counters_.size());
  const std::size_t offset = report.size();
  report.resize(offset + counters_.size());
  std::transform(counters_.begin(), counters_.end(), reported_counters_.begin(), &report[offset],
                 std::minus());
  reported_counters_ = counters_;
}

inline TreeBuilder::NodeIndex TreeBuilder::AddNode(MachineId machine, NodeIndex parent,
                                                   LinkId link) {
  const auto index = static_cast<NodeIndex>(nodes_.size());
  const int depth = parent == kNoNode ? 0 : nodes_[parent].depth + 1;
  const int attachment_cost =
      std::min(static_cast<int>(depth_cost_ * static_cast<float>(depth)), kMaxCost / 2) +
      static_cast<int>(random_.DrawIndex(kTieBreakingCost));
  const SlotMask slots = terminal_set_.AddNode(index, machine, attachment_cost);
  served_slots_ |= slots;
  node_indexes_[machine] = index;
  Node& node = nodes_.emplace_back();
  node.machine = machine;
  node.parent = parent;
  node.inbound_link = link;
  node.depth = depth;
  node.attachment_cost = attachment_cost;
  node.slots = slots;
  return index;
}

inline TreeBuilder::NodeIndex TreeBuilder::FollowLink(const TreeInputs& inputs, NodeIndex from,
                                                      LinkId link) {
  const MachineId machine = inputs.graph.GetReceiver(link);
  const NodeIndex existing = node_indexes_[machine];
  return existing != kNoNode ? existing : AddNode(machine, from, link);
}

// Among the next hops that get closer, those near the other open terminals are preferred.
[[gnu::flatten]] TreeBuilder::NodeIndex TreeBuilder::ExtendTree(const TreeInputs& inputs,
                                                                NodeIndex start,
                                                                DistanceTable::Column distances,
                                                                int terminal_index) {
  const LinkGraph& graph = inputs.graph;
  const SlotMask slots = terminals_[terminal_index].slots;
  NodeIndex index = start;
  if (nodes_.size() == 1 && inputs.hot_machines.Contains(batch_.source) &&
      distances[batch_.source] > 0) {
    const PortPenalties penalties =
        ComputePortPenalties(inputs, batch_.source, GetPortLoads(graph, batch_.source));
    index = FollowLink(inputs, index,
                       SelectSourceLink(graph, inputs.costs.edge_costs, distances, penalties));
  }
  MachineId machine = nodes_[index].machine;
  while (distances[machine] > 0 && (served_slots_ & slots) == 0) {
    const Lanes changes =
        terminal_set_.SumDistanceChanges(&graph.GetReceivers()[MakeLinkId(machine, 0)],
                                         terminal_index, -kMaxLookaheadGain, kLookaheadRange);
    const Lanes lookahead =
        Max(Min(changes, Broadcast(kMaxLookaheadSum)), Broadcast(-kMaxLookaheadSum)) *
            Broadcast(lookahead_sixteenths_) >>
        4;
    const LinkId link =
        selector_.SelectLink(graph, inputs.costs.edge_costs, machine, distances, lookahead);
    machine = graph.GetReceiver(link);
    index = FollowLink(inputs, index, link);
  }
  return index;
}

void TreeBuilder::ConnectTerminal(const TreeInputs& inputs, TerminalSet::Attachment attachment) {
  const Terminal& terminal = terminals_[attachment.terminal_index];
  const auto start = static_cast<NodeIndex>(attachment.node_index);
  if (terminal.has_hot_host) {
    const MachineId host =
        terminal.only_host != kNoMachine
            ? terminal.only_host
            : FindNearestDestination(inputs, terminal.distances, nodes_[start].machine);
    if (inputs.hot_machines.Contains(host)) {
      ConnectHotHost(inputs, host, attachment.terminal_index);
      return;
    }
  }
  ExtendTree(inputs, start, terminal.distances, attachment.terminal_index);
}

// Chooses the port of `host` first, so that its ports take turns even where that is a detour.
void TreeBuilder::ConnectHotHost(const TreeInputs& inputs, MachineId host, int terminal_index) {
  const LinkGraph& graph = inputs.graph;
  const PortPenalties penalties = ComputePortPenalties(inputs, host, GetPortLoads(graph, host));
  const std::array<int, kPortCount> entry_costs = GetEntryCosts(inputs, host);
  std::uint64_t best_key = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t tie_breakers = random_.DrawBits();
  for (int port = 0; port < kPortCount; ++port, tie_breakers >>= 8U) {
    if (!graph.IsUsable(MakeLinkId(host, port))) continue;
    const LinkId link = graph.GetReverseLink(MakeLinkId(host, port));
    const DistanceTable::Column distances = inputs.table.GetDistancesTo(GetSender(link));
    std::uint32_t key = std::numeric_limits<std::uint32_t>::max();
    std::uint32_t index = 0;
    for (const Node& node : nodes_) {
      const auto cost = static_cast<std::uint32_t>(distances[node.machine] + node.attachment_cost);
      key = std::min(key, cost << 16U | index++);
    }
    const std::uint64_t port_cost =
        kInfiniteCost + entry_costs[port] + penalties[port] + tie_breakers % kTieBreakingCost;
    best_key = std::min(best_key, ((port_cost << 16U) + key) * kLaneCount + port);
  }
  const auto port = static_cast<Port>(best_key % kLaneCount);
  const LinkId link = graph.GetReverseLink(MakeLinkId(host, port));
  const NodeIndex neighbor =
      ExtendTree(inputs, static_cast<NodeIndex>(best_key / kLaneCount),
                 inputs.table.GetDistancesTo(GetSender(link)), terminal_index);
  if ((served_slots_ & terminals_[terminal_index].slots) != 0) return;
  nodes_[FollowLink(inputs, neighbor, link)].port_penalty = penalties[port];
}

// Returns the cheapest first link with `penalties` added, even if it does not get closer.
LinkId TreeBuilder::SelectSourceLink(const LinkGraph& graph, std::span<const Cost> link_costs,
                                     DistanceTable::Column distances,
                                     const PortPenalties& penalties) const {
  int best_cost = kInfiniteCost;
  LinkId best_link = 0;
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(batch_.source, port);
    if (!graph.IsUsable(link)) continue;
    const int cost = link_costs[link] + distances[graph.GetReceiver(link)] + penalties[port];
    if (cost < best_cost) {
      best_cost = cost;
      best_link = link;
    }
  }
  return best_link;
}

TreeBuilder::PortLoads TreeBuilder::GetPortLoads(const LinkGraph& graph, MachineId machine) const {
  PortLoads loads;
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    loads[port] = dispatch_load_ * counters_[link] +
                  kTermLoad * counters_[graph.GetReverseLink(link)] +
                  kExtraLoadUnit * counters_[graph.GetLinkIdCount() + link];
  }
  return loads;
}

// Returns a cost for each port of the hot `machine`: its entry of `loads` above the mean, relative
// to the load that the whole batch is expected to put on each port. A link to another hot machine
// gets no reward for a low load, since only a tree that serves both of its ends should use it.
[[gnu::noinline]] TreeBuilder::PortPenalties TreeBuilder::ComputePortPenalties(
    const TreeInputs& inputs, MachineId machine, const PortLoads& loads) const {
  std::array<float, kPortCount> capacities{};
  std::array<bool, kPortCount> has_no_share{};
  float load_sum = 0;
  float capacity_sum = 0;
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    capacities[port] = inputs.is_port_limited ? inputs.graph.GetDetouredEdgeCapacity(link)
                                              : inputs.graph.GetEdgeCapacity(link);
    has_no_share[port] = capacities[port] < kMinBalancedCapacity ||
                         inputs.hot_machines.Contains(inputs.graph.GetReceiver(link));
    if (has_no_share[port]) continue;
    capacity_sum += capacities[port];
    load_sum += static_cast<float>(loads[port]);
  }
  PortPenalties penalties{};
  if (capacity_sum == 0) return penalties;
  const float mean_load = load_sum / capacity_sum;
  const float expected_load = (load_sum + kTermLoad) / capacity_sum * GetBatchScale();
  const float hops_per_load = options_.port_balance_weight / expected_load;
  for (int port = 0; port < kPortCount; ++port) {
    if (capacities[port] == 0) continue;
    // One record is a large share of a slow port's quota, so each source rounds that differently.
    const float rounding = rounding_offset_ * kTermLoad * (1 - capacities[port]);
    const float load = (static_cast<float>(loads[port]) + rounding) / capacities[port];
    const float limit = capacities[port] < kMinBalancedCapacity ? 1 : kUnbalancedPortLoadLimit;
    const float excess =
        has_no_share[port] ? std::max(0.0F, load - limit * mean_load) : load - mean_load;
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
    ++counters_[node.inbound_link];
    static_assert(kSumLoad - kTermLoad == kExtraLoadUnit);
    counters_[graph.GetLinkIdCount() + graph.GetReverseLink(node.inbound_link)] +=
        (slots & (slots - 1)) == 0 ? 0 : 1;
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
