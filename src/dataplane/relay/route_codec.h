#pragma once

#include <optional>
#include <span>

#include "base/serialization.h"
#include "protocol/client_messages.h"
#include "routing/route.h"
#include "topology/placement.h"
#include "topology/topology.h"

// A route on the wire is its nodes in preorder. A node is one byte, with the child ports in bits
// 0-5, kHasCount and kHasSlots, followed by SlotAssignment::announced_slot_count if that is not 0,
// and its slots. A slot is a byte with the slot index and kHasMoreSlots, the expert and the weight.
// Each subtree is thus a contiguous range, and a relay sends each child only its own.
namespace hulmesh {

// Returns for each expert how many of `expert_ids` go to its host, or 0 if they are too few to
// announce or depend on a choice among replicas. Returns nothing in a large cluster, where a source
// is a small part of any batch.
[[nodiscard]] std::vector<std::uint16_t> CountAnnouncedSlots(const Placement& placement,
                                                             int machine_count, int layer,
                                                             std::span<const ExpertId> expert_ids);

// Overwrites `route`. `expert_ids` and `weights` are the token's top_k entries.
// `announced_counts` is empty, or has for each expert the count of its host.
void EncodeRoute(std::span<const RouteNode> nodes, std::span<const ExpertId> expert_ids,
                 std::span<const float> weights, Bytes& route,
                 std::span<const std::uint16_t> announced_counts = {});

// Writes the machine that serves each slot of `nodes` into `hosts`.
void FindSlotHosts(const Topology& topology, MachineId source, std::span<const RouteNode> nodes,
                   MachineId* hosts);

// Returns the port of the only child of the first node, if that node has no slot. The child's
// subtree is then the route without its first kRouteNodeBytes.
[[nodiscard]] std::optional<Port> FindTransitPort(ByteView route);

// Reads an encoded route. All methods throw CorruptData.
class RouteReader {
 public:
  explicit RouteReader(ByteView route) : reader_(route) {}

  [[nodiscard]] bool IsAtEnd() const { return reader_.GetRemainingBytes().empty(); }
  // Reads one node, appends its slots to `slots` and returns its child ports.
  std::uint8_t ReadNode(std::vector<SlotAssignment>& slots);
  // Skips one node and its descendants, and returns their encoding.
  ByteView ReadSubtree();
  // Returns the slots of all nodes read so far. A slot may occur only once.
  [[nodiscard]] SlotMask GetSlots() const { return slots_; }

 private:
  template <typename SlotHandler>
  std::uint8_t ParseNode(SlotHandler handle_slot);

  Reader reader_;
  SlotMask slots_ = 0;
};

}  // namespace hulmesh
