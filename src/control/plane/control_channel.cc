#include "control/plane/control_channel.h"

namespace hulmesh {
namespace {

// A snapshot has up to four placements.
constexpr std::size_t kMaxMessageBytes = 4 * kMaxPlacementMessageBytes;

}  // namespace

template <typename Send>
void ControlChannel::SendFragments(ByteView message, Send send) const {
  if (message.size() <= limits_.fragment_bytes) return send(message);
  while (!message.empty()) {
    const std::size_t size = std::min(message.size(), limits_.fragment_bytes);
    send(EncodeControlMessage(Fragment{size == message.size(), message.first(size)}));
    message = message.subspan(size);
  }
}

void ControlChannel::SendToNeighbor(Port port, ByteView message) {
  SendFragments(message, [&](ByteView record) {
    transport_.SendToNeighbor(port, record, /*outlives_epoch=*/false);
  });
}

void ControlChannel::SendToChildren(ByteView message) {
  for (const Port port : state_.child_ports) SendToNeighbor(port, message);
}

void ControlChannel::SendToMachine(MachineId destination, ByteView message) {
  SendFragments(message, [&](ByteView record) {
    transport_.SendUnicast(Channel::kControl, destination, record);
  });
}

std::optional<Bytes> ControlChannel::AppendFragment(std::optional<Port> port, MachineId sender,
                                                    const Fragment& fragment) {
  const auto entry = partial_messages_.try_emplace({port, sender}).first;
  Bytes& message = entry->second;
  Require<CorruptData>(message.size() + fragment.bytes.size() <= kMaxMessageBytes,
                       "control message exceeds {} bytes", kMaxMessageBytes);
  message.insert(message.end(), fragment.bytes.begin(), fragment.bytes.end());
  if (!fragment.is_last) return std::nullopt;
  return std::move(partial_messages_.extract(entry).mapped());
}

}  // namespace hulmesh
