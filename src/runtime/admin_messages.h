#pragma once

#include <array>

#include "base/types.h"
#include "link/port_report.h"
#include "node/node.h"

// The protocol of a node's admin socket. Both ends are the same program on the same host, so the
// messages are plain structs. Each AdminRequest is answered with one NodeReport.
namespace hulmesh {

enum class AdminCommand : std::uint8_t { kReport, kReloadLinkFaults, kMeasureLinks };

struct AdminRequest {
  std::uint64_t request_id = 0;
  AdminCommand command = AdminCommand::kReport;
  Duration duration{};  // Of kMeasureLinks.
};

struct NodeReport {
  std::uint64_t request_id = 0;
  std::uint64_t incarnation = 0;  // Changes with a restart, which resets the counters.
  NodeStatus status;
  std::array<PortReport, kPortCount> ports;
};

}  // namespace hulmesh
