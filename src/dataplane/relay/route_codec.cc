#include "dataplane/relay/route_codec.h"

#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

constexpr unsigned kPortBits = 0x3F;
constexpr unsigned kHasCount = 0x40;
constexpr unsigned kHasSlots = 0x80;
constexpr unsigned kSlotIndexBits = 0x1F;
constexpr unsigned kHasMoreSlots = 0x80;
constexpr int kMaxAnnouncingMachineCount = 64;

}  // namespace

std::vector<std::uint16_t> CountAnnouncedSlots(const Placement& placement, int machine_count,
                                               int layer, std::span<const ExpertId> expert_ids) {
  if (machine_count > kMaxAnnouncingMachineCount ||
      expert_ids.size() < SlotAssignment::kMinAnnouncedCount * machine_count)
    return {};
  std::array<std::uint32_t, kMaxAnnouncingMachineCount> host_counts{};
  MachineSet replica_hosts;
  for (const ExpertId expert : expert_ids) {
    if (expert == kNoExpert) continue;
    const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
    for (const MachineId host : hosts) {
      ++host_counts[host];
      if (hosts.size() > 1) replica_hosts.Insert(host);
    }
  }
  std::vector<std::uint16_t> counts(placement.GetExpertCount());
  for (int expert = 0; expert < placement.GetExpertCount(); ++expert) {
    const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
    if (hosts.empty() || replica_hosts.Contains(hosts[0])) continue;
    const std::uint32_t count = host_counts[hosts[0]];
    if (count >= SlotAssignment::kMinAnnouncedCount && count <= UINT16_MAX) counts[expert] = count;
  }
  return counts;
}

void EncodeRoute(std::span<const RouteNode> nodes, std::span<const ExpertId> expert_ids,
                 std::span<const float> weights, Bytes& route,
                 std::span<const std::uint16_t> announced_counts) {
  const auto get_count = [&](const RouteNode& node) -> std::uint16_t {
    if (announced_counts.empty() || node.slots == 0) return 0;
    return announced_counts[expert_ids[std::countr_zero(node.slots)]];
  };
  std::size_t size = 0;
  for (const RouteNode& node : nodes) {
    size += kRouteNodeBytes + kRouteSlotBytes * std::popcount(node.slots) +
            (get_count(node) != 0 ? sizeof(std::uint16_t) : 0);
  }
  route.resize(size);
  std::uint8_t* output = route.data();
  for (const RouteNode& node : nodes) {
    const std::uint16_t count = get_count(node);
    *output++ = node.child_ports | (node.slots != 0 ? kHasSlots : 0) | (count != 0 ? kHasCount : 0);
    if (count != 0) StoreUnaligned(std::exchange(output, output + sizeof(count)), count);
    for (SlotMask slots = node.slots; slots != 0; output += kRouteSlotBytes) {
      const unsigned slot = std::countr_zero(slots);
      slots &= slots - 1;
      output[0] = slot | (slots != 0 ? kHasMoreSlots : 0);
      StoreUnaligned(output + 1, expert_ids[slot]);
      StoreUnaligned(output + 3, weights[slot]);
    }
  }
}

void FindSlotHosts(const Topology& topology, MachineId source, std::span<const RouteNode> nodes,
                   MachineId* hosts) {
  std::vector<MachineId> stack;
  for (const RouteNode& node : nodes) {
    if (stack.empty()) stack.push_back(source);
    const MachineId machine = stack.back();
    stack.pop_back();
    for (SlotMask slots = node.slots; slots != 0; slots &= slots - 1) {
      hosts[std::countr_zero(slots)] = machine;
    }
    for (int port = kPortCount - 1; port >= 0; --port) {
      if (((node.child_ports >> port) & 1) == 0) continue;
      stack.push_back(topology.GetEndpoint(MakeLinkId(machine, port)).machine);
    }
  }
}

std::optional<Port> FindTransitPort(ByteView route) {
  if (route.empty() || route[0] > kPortBits || !std::has_single_bit(route[0])) return std::nullopt;
  return std::countr_zero(route[0]);
}

template <typename SlotHandler>
std::uint8_t RouteReader::ParseNode(SlotHandler handle_slot) {
  const auto flags = reader_.Take<std::uint8_t>();
  const std::uint16_t count = (flags & kHasCount) != 0 ? reader_.Take<std::uint16_t>() : 0;
  for (bool has_slot = (flags & kHasSlots) != 0; has_slot;) {
    const std::uint8_t* bytes = reader_.TakeBytes(kRouteSlotBytes).data();
    const std::uint8_t slot = bytes[0] & kSlotIndexBits;
    Require<CorruptData>(((slots_ >> slot) & 1U) == 0, "route has slot={} twice", slot);
    slots_ |= 1U << slot;
    handle_slot(SlotAssignment{slot, LoadUnaligned<ExpertId>(bytes + 1),
                               LoadUnaligned<float>(bytes + 3), count});
    has_slot = (bytes[0] & kHasMoreSlots) != 0;
  }
  return flags & kPortBits;
}

std::uint8_t RouteReader::ReadNode(std::vector<SlotAssignment>& slots) {
  return ParseNode([&](const SlotAssignment& slot) { slots.push_back(slot); });
}

ByteView RouteReader::ReadSubtree() {
  const ByteView start = reader_.GetRemainingBytes();
  for (int pending_count = 1; pending_count > 0; --pending_count) {
    pending_count += std::popcount(ParseNode([](const SlotAssignment&) {}));
  }
  return start.first(start.size() - reader_.GetRemainingBytes().size());
}

}  // namespace hulmesh
