#pragma once

#include <string>

#include "control/registry/registry.h"
#include "protocol/client_messages.h"

// Text for the event log of a simulation.
namespace hulmesh {

[[nodiscard]] std::string DescribeEntry(const LogEntry& entry);
// Returns an empty string for the messages that carry rows, and for heartbeats.
[[nodiscard]] std::string DescribeMessage(const ClientMessageView& message);

}  // namespace hulmesh
