#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/machine_set.h"
#include "base/types.h"
#include "protocol/padding.h"
#include "topology/placement.h"

// The input and the output of route planning.
namespace hulmesh {

// One machine of a route tree.
struct RouteNode {
  std::uint8_t child_ports = 0;  // Bit p is set if a child is behind port p.
  SlotMask slots = 0;            // The slots whose experts run on this machine.
};

struct TokenRoute {
  std::uint32_t token_index = 0;  // Index in BatchRequest::expert_ids / top_k.
  // The slots that have no usable host among the members. If any is set, `nodes` is empty.
  SlotMask refused_slots = 0;
  // Zero or more trees, each rooted at the source and in preorder with children by ascending port.
  // Each used slot is in exactly one node. A multicast policy gives one tree, a unicast policy one
  // path per host. A padding token, whose slots are all kNoExpert, has no node.
  std::vector<RouteNode> nodes;
  // The ports from the source to each of BatchRequest::backup_holders. A path is empty for a
  // padding token, and for a holder that is not a member.
  BackupPaths backup_paths;
};

// The tokens of one source in one step, or one token for a retry.
struct BatchRequest {
  int layer = 0;
  std::shared_ptr<const Placement> placement;
  std::span<const ExpertId> expert_ids;  // [token_count, top_k]; may repeat within a token.
  // Empty, or [token_count, top_k]: the host that must serve a slot, or kNoMachine for any host of
  // its expert. A slot is refused if its pinned host is excluded or is not a member.
  std::span<const MachineId> pinned_hosts;
  // Empty, or [token_count, top_k]: the hosts that must not serve a slot.
  std::span<const MachineSet> excluded_hosts;
  // Machines whose worker seems unavailable, or has another model. One serves a slot only if no
  // other host can.
  MachineSet avoided_hosts;
  std::span<const MachineId> backup_holders;  // Without the source.
  int source_count = 0;  // The ranks that take part in the step; 0 means all members.
  std::uint32_t first_token_count = 0;  // The tokens below this index are sent before the others.
  int other_source_count = 0;           // The ranks of all other running jobs.
  std::uint32_t other_token_count = 0;  // The rank's tokens of this step on other data threads.
  std::uint64_t model_hash = 0;
};

// The part of a route below one link.
struct Subtree {
  int node_count = 1;
  SlotMask slots = 0;
  int depth = 0;  // Links to its farthest machine.
};

// Calls visit(link, subtree) for each link of the tree that starts at nodes[0] on `machine`, and
// returns that tree.
template <typename Visitor>
// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the tree.
Subtree VisitSubtree(const Topology& topology, MachineId machine, const RouteNode* nodes,
                     Visitor& visit) {
  Subtree tree{.slots = nodes->slots};
  for (unsigned ports = nodes->child_ports; ports != 0; ports &= ports - 1) {
    const LinkId link = MakeLinkId(machine, std::countr_zero(ports));
    const Subtree child =
        VisitSubtree(topology, topology.GetEndpoint(link).machine, nodes + tree.node_count, visit);
    visit(link, child);
    tree = {tree.node_count + child.node_count, tree.slots | child.slots,
            std::max(tree.depth, child.depth + 1)};
  }
  return tree;
}

// Calls visit(link, subtree) for each link of the trees of `route`, children first.
template <typename Visitor>
void VisitTreeLinks(const Topology& topology, MachineId source, const TokenRoute& route,
                    Visitor visit) {
  for (std::size_t index = 0; index < route.nodes.size();) {
    index += VisitSubtree(topology, source, &route.nodes[index], visit).node_count;
  }
}

// True if is_match(link) for a link of the trees of `route`.
template <typename Predicate>
[[nodiscard]] bool HasTreeLink(const Topology& topology, MachineId source, const TokenRoute& route,
                               Predicate is_match) {
  bool has_match = false;
  VisitTreeLinks(topology, source, route, [&](LinkId link, const Subtree& /*subtree*/) {
    has_match = has_match || is_match(link);
  });
  return has_match;
}

// Calls visit(link) for each link of the backup paths of `route`.
template <typename Visitor>
void VisitBackupLinks(const Topology& topology, MachineId source, const TokenRoute& route,
                      Visitor visit) {
  for (const std::vector<Port>& path : route.backup_paths) {
    MachineId machine = source;
    for (const Port port : path) {
      visit(MakeLinkId(machine, port));
      machine = topology.GetEndpoint(MakeLinkId(machine, port)).machine;
    }
  }
}

}  // namespace hulmesh
