#pragma once

#include "protocol/control_messages.h"

namespace hulmesh {

// A request that a tool makes through one machine's admin socket to another machine, or its reply.
struct AdminMessage {
  static constexpr auto kType = ControlMessageType::kAdmin;
  std::uint64_t connection_id = 0;  // Of the tool.
  bool is_reply = false;
  Bytes content;
  HULMESH_FIELDS(connection_id, is_reply, content)
};

struct ReceivedAdminMessage {
  MachineId sender = 0;
  AdminMessage message;
};

}  // namespace hulmesh
