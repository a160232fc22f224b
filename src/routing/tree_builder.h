#pragma once

#include <array>
#include <span>
#include <vector>

#include "routing/route_table.h"
#include "routing/routing_options.h"
#include "routing/split_mix.h"

namespace hulmesh {

// The inputs of one tree.
struct TreeInputs {
  const LinkGraph& graph;
  std::span<const Cost> link_costs;
  const RouteTable& table;
  const MachineSet& hot_machines;
  float depth_weight = 0;    // Cost of each hop between the source and an attachment point.
  int restart_count = 0;     // Attempts to find a cheaper tree than the first.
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
  // Returns the load on each LinkId of all trees and paths so far.
  [[nodiscard]] std::span<const std::uint32_t> GetLinkLoads() const { return link_loads_; }

 private:
  using NodeIndex = std::uint16_t;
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

  // A terminal that the tree does not serve yet.
  struct OpenTerminal {
    DistanceTable::Column distances;
    std::uint64_t attachment_key = 0;  // The least cost from the tree, then that node's index.
    int tree_distance = 0;             // Without attachment costs.
    SlotMask slots = 0;
    bool has_hot_host = false;
  };

  void ClearTree();
  void RestoreBestTree();
  void BeginTree(const TreeInputs& inputs, std::span<const Terminal> terminals);
  // Connects the open terminals, marks the branches that serve a slot, and returns their cost.
  int CompleteTree(const TreeInputs& inputs);
  NodeIndex AddNode(const TreeInputs& inputs, MachineId machine, NodeIndex parent, LinkId link);
  // Returns the node behind `link`, which is added if the tree does not contain it.
  NodeIndex FollowLink(const TreeInputs& inputs, NodeIndex from, LinkId link);
  // Extends the tree from `start` until distance 0, or until `slots` are served.
  NodeIndex ExtendTree(const TreeInputs& inputs, NodeIndex start, DistanceTable::Column distances,
                       SlotMask slots);
  void ConnectTerminal(const TreeInputs& inputs, OpenTerminal terminal);
  void ConnectHotHost(const TreeInputs& inputs, MachineId host, SlotMask slots);
  LinkId SelectNextLink(const TreeInputs& inputs, MachineId machine,
                        DistanceTable::Column distances, SlotMask slots);
  [[nodiscard]] LinkId SelectSourceLink(const TreeInputs& inputs, DistanceTable::Column distances,
                                        const std::array<int, kPortCount>& penalties) const;
  // Returns the factor from the loads so far to those expected of the whole batch.
  [[nodiscard]] float GetBatchScale() const;
  [[nodiscard]] std::array<int, kPortCount> ComputePortPenalties(
      const TreeInputs& inputs, MachineId machine, std::span<const std::uint32_t> loads) const;
  [[nodiscard]] std::span<const std::uint32_t> GetPortLoads(MachineId machine) const {
    return GetLinkLoads().subspan(MakeLinkId(machine, 0), kPortCount);
  }
  void EmitTree(const LinkGraph& graph, std::vector<RouteNode>& nodes);

  const RoutingOptions& options_;
  const BatchContext& batch_;
  int dispatch_load_;
  SplitMix random_;
  float rounding_offset_;                   // In [0, 1).
  std::vector<float> round_robin_weights_;  // By excess cost.
  std::vector<float> credits_;              // Per LinkId, for smooth weighted round robin.
  std::vector<std::uint32_t> link_loads_;
  std::uint32_t tree_count_ = 0;
  std::array<std::uint32_t, kPortCount> backup_loads_{};  // By first port.

  // The tree under construction.
  std::vector<Node> nodes_;
  std::vector<Node> best_nodes_;
  std::vector<NodeIndex> node_indexes_;  // Per machine.
  std::vector<NodeIndex> stack_;
  std::array<OpenTerminal, kMaxTopK> open_terminals_;
  int open_count_ = 0;
  SlotMask served_slots_ = 0;
};

}  // namespace hulmesh
