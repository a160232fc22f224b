#pragma once

#include "dataplane/transport/link_counters.h"
#include "topology/topology.h"

namespace hulmesh {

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

}  // namespace hulmesh
