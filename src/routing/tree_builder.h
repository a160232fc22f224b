#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/split_mix.h"
#include "routing/next_hop_selector.h"
#include "routing/route_table.h"
#include "routing/routing_options.h"
#include "routing/terminal_set.h"

namespace hulmesh {

// The inputs of one tree.
struct TreeInputs {
  const LinkGraph& graph;
  const LinkCosts& costs;
  const RouteTable& table;
  const MachineSet& hot_machines;
  float depth_weight = 0;  // Cost of each hop between the source and an attachment point.
  int restart_count = 0;   // Attempts to find a cheaper tree than the first.
  bool is_port_limited = false;
  float reference_load = 0;  // See GetReferenceLoad; 0 if unknown.
};

// Grows the multicast trees of one batch, nearest terminal first (Takahashi-Matsuyama), and keeps
// the batch's round-robin state and link loads.
class TreeBuilder {
 public:
  TreeBuilder(const RoutingOptions& options, const BatchContext& batch, int machine_count,
              int dispatch_load, std::uint64_t seed);

  // Appends one tree that serves all `terminals` to `nodes`.
  void BuildTree(const TreeInputs& inputs, std::span<const Terminal> terminals,
                 std::vector<RouteNode>& nodes);
  // Appends the ports from the source to the destination of `distances` to `path`.
  void BuildPath(const TreeInputs& inputs, DistanceTable::Column distances,
                 std::vector<Port>& path);
  // Appends the loads since the last call to `report`; see guidance.h.
  void AppendLoads(std::vector<std::uint32_t>& report);

 private:
  using NodeIndex = std::uint16_t;
  using PortLoads = std::array<std::uint32_t, kPortCount>;
  using PortPenalties = std::array<int, kPortCount>;
  static constexpr NodeIndex kNoNode = 0xFFFF;

  struct Node {
    MachineId machine = 0;
    NodeIndex parent = kNoNode;
    LinkId inbound_link = 0;
    int depth = 0;
    int attachment_cost = 0;
    int port_penalty = 0;
    SlotMask slots = 0;
    SlotMask subtree_slots = 0;
    std::uint8_t child_ports = 0;
  };

  // Builds further trees that start with the farthest terminals, and keeps the cheapest.
  void RestartTree(const TreeInputs& inputs, int least_cost);
  void ClearTree();
  void BeginTree();
  // Connects the open terminals, marks the branches that serve a slot, and returns their cost.
  int CompleteTree(const TreeInputs& inputs);
  NodeIndex AddNode(MachineId machine, NodeIndex parent, LinkId link);
  // Returns the node behind `link`, which is added if the tree does not contain it.
  NodeIndex FollowLink(const TreeInputs& inputs, NodeIndex from, LinkId link);
  // Extends the tree from `start` until distance 0, or until the terminal is served.
  NodeIndex ExtendTree(const TreeInputs& inputs, NodeIndex start, DistanceTable::Column distances,
                       int terminal_index);
  void ConnectTerminal(const TreeInputs& inputs, TerminalSet::Attachment attachment);
  void ConnectHotHost(const TreeInputs& inputs, MachineId host, int terminal_index);
  [[nodiscard]] LinkId SelectSourceLink(const LinkGraph& graph, std::span<const Cost> link_costs,
                                        DistanceTable::Column distances,
                                        const PortPenalties& penalties) const;
  // Returns the factor from the loads so far to those expected of the whole batch.
  [[nodiscard]] float GetBatchScale() const;
  [[nodiscard]] PortPenalties ComputePortPenalties(const TreeInputs& inputs, MachineId machine,
                                                   const PortLoads& loads) const;
  [[nodiscard]] PortLoads GetPortLoads(const LinkGraph& graph, MachineId machine) const;
  void EmitTree(const LinkGraph& graph, std::vector<RouteNode>& nodes);

  const RoutingOptions& options_;
  const BatchContext& batch_;
  int dispatch_load_;
  int lookahead_sixteenths_;
  SplitMix random_;
  float rounding_offset_;  // In [0, 1).
  NextHopSelector selector_;
  // The edge count of each LinkId, then its extra load, as in a report.
  std::vector<std::uint32_t> counters_;
  std::vector<std::uint32_t> reported_counters_;
  std::uint32_t tree_count_ = 0;
  PortLoads backup_loads_{};  // By first port.

  // The tree under construction.
  std::span<const Terminal> terminals_;
  TerminalSet terminal_set_;
  float depth_cost_ = 0;
  std::vector<Node> nodes_;
  std::vector<Node> best_nodes_;
  std::vector<NodeIndex> node_indexes_;  // Per machine.
  std::vector<NodeIndex> stack_;
  SlotMask served_slots_ = 0;
};

}  // namespace hulmesh
