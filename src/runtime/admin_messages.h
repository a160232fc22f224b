#pragma once

#include <array>

#include "base/types.h"
#include "node/node.h"
#include "transport/link_counters.h"

// The protocol of a node's admin socket. Both ends are the same program on the same host, so the
// messages are plain structs. Each AdminRequest is answered with one NodeReport.
namespace hulmesh {

enum class AdminCommand : std::uint8_t { kReport, kReloadLinkFaults, kMeasureLinks };

struct AdminRequest {
  std::uint64_t request_id = 0;
  AdminCommand command = AdminCommand::kReport;
  Duration duration{};  // Of kMeasureLinks.
};

// Counters of one port since the start of the process, over all of its connections. The socket
// and kernel counters include 80 bytes per handshake.
struct PortReport {
  LinkByteCounts counts;           // What the node has put into frames.
  std::uint64_t socket_bytes = 0;  // What the socket has accepted.
  // Between hosts, what TCP_INFO counts as sent, without retransmissions. Else `socket_bytes`.
  std::uint64_t kernel_sent_bytes = 0;
  std::uint64_t queued_bytes = 0;  // Not cumulative: what waits for the link.
  bool is_connected = false;
  bool is_measuring = false;
  double measured_bytes_per_second = 0;  // Of the latest kMeasureLinks; 0 if it failed.
  // The port at the other end of the cable, if it is not the one that the topology names.
  Endpoint miswired_end;
};

struct NodeReport {
  std::uint64_t request_id = 0;
  std::uint64_t incarnation = 0;  // Changes with a restart, which resets the counters.
  NodeStatus status;
  std::array<PortReport, kPortCount> ports;
};

}  // namespace hulmesh
