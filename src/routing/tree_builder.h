#pragma once

#include <vector>

#include "routing/distance_table.h"
#include "routing/lanes.h"
#include "routing/route.h"
#include "routing/routing_options.h"

namespace hulmesh {

// One token in a distance table: its slots are consecutive columns.
struct TableToken {
  const LinkGraph& graph;
  const DistanceTable& table;
  // Per LinkId: the costs of `table`, with 2 entries of padding.
  std::span<const Cost> table_costs;
  int first_column = 0;
  SlotMask slots = 0;  // Those that have an expert.
  MachineId source = 0;
};

// Builds multicast trees by connecting the nearest remaining expert, so that hosts become relays.
class TreeBuilder {
 public:
  TreeBuilder(const RoutingOptions& options, int machine_count);

  // Appends the tree of `token` to `nodes`. Candidates are compared on `link_costs`. An attachment
  // point costs `depth_weight`, in [0, 1], times its distance from the source.
  void BuildTree(const TableToken& token, std::span<const Cost> link_costs, float depth_weight,
                 std::vector<RouteNode>& nodes);

 private:
  struct Node {
    MachineId machine = 0;
    std::int16_t parent = -1;
    std::uint16_t inbound_link = 0;
    std::int16_t depth_cost = 0;  // What an attachment here pays for the path from the source.
    SlotMask slots = 0;
    SlotMask subtree_slots = 0;  // 0 if the tree does not need the node.
    std::uint8_t child_ports = 0;
  };
  // One value per slot.
  template <int kGroupCount>
  using SlotLanes = std::array<Lanes, kGroupCount>;

  template <int kGroupCount>
  void SelectTree(const TableToken& token, std::span<const Cost> link_costs, float depth_weight);
  // Sets `tree_`, with `first_slot` connected first unless it is negative. Returns its cost.
  template <int kGroupCount>
  int GrowTree(const TableToken& token, std::span<const Cost> link_costs, float depth_weight,
               int first_slot);
  // Extends `tree_` from the attachment point of `slot` to one of its hosts, and lowers the `gaps`
  // of the open slots.
  template <int kGroupCount>
  void ConnectSlot(const TableToken& token, std::span<const Cost> link_costs, int depth_quarters,
                   int slot, SlotLanes<kGroupCount>& gaps, SlotLanes<kGroupCount>& attachments);
  // Sets Node::subtree_slots, and returns the cost of the links that the tree needs.
  int PruneTree(std::span<const Cost> link_costs);
  // Connects the slot anew whose branch gains most by it. Returns false if none gains.
  template <int kGroupCount>
  bool MoveBranch(const TableToken& token, std::span<const Cost> link_costs);
  template <int kGroupCount>
  [[nodiscard]] LinkId SelectNextLink(const TableToken& token, MachineId machine, int slot,
                                      const SlotLanes<kGroupCount>& gaps) const;
  void AppendNodes(const LinkGraph& graph, std::vector<RouteNode>& nodes);

  const RoutingOptions& options_;
  std::vector<Node> tree_;
  std::vector<Node> best_tree_;
  std::vector<std::int16_t> node_indexes_;  // Per machine; -1 outside the tree.
  std::vector<std::int16_t> stack_;
  int lookahead_quarters_;
};

}  // namespace hulmesh
