#pragma once

#include <optional>

#include "io/buffered_socket.h"
#include "io/rate_limiter.h"
#include "io/splice_sender.h"
#include "io/tcp_socket.h"
#include "node/node.h"
#include "runtime/admin_messages.h"
#include "runtime/busy_time_meter.h"
#include "runtime/link_connector.h"

namespace hulmesh {

// One port of a machine: its connection, the emulated wire, and the faults injected into it.
class Link {
 public:
  // `crosses_hosts` says that a real network, which may be slower than the wire, carries the link.
  Link(Port port, double bytes_per_second, bool crosses_hosts, Time now);

  [[nodiscard]] LinkDemand GetDemand() const;
  // Replaces any earlier connection.
  void Attach(AuthenticatedConnection connection, Node& node, Time now);
  // Ends the connection without telling the node. May be called from within the node.
  void RequestReset() { is_reset_requested_ = socket_.IsOpen(); }
  // See link_fault.h.
  void SetFraction(double fraction, Node& node, Time now);

  void AddTo(PollSet& poll_set) const { socket_.AddTo(poll_set); }
  [[nodiscard]] Time GetNextDeadline(const Node& node) const;
  // Both return the number of bytes moved.
  std::size_t Receive(const PollSet& poll_set, Node& node);
  std::size_t Transmit(const PollSet& poll_set, Node& node);
  // Returns whether a control message went to a neighbor on this host since the previous call.
  [[nodiscard]] bool TakeLocalControlFlag() {
    return std::exchange(has_sent_control_message_, false);
  }

  [[nodiscard]] PortReport MakeReport(const Node& node) const;

 private:
  [[nodiscard]] bool IsUp() const { return socket_.IsOpen() && !is_reset_requested_; }
  [[nodiscard]] PortReport ReadSocketCounters() const;
  std::size_t DeliverBytes(ByteView bytes, Node& node) const;
  void Disconnect(Node& node, Time now);
  void MeasureStall(Time now);
  void MeasureBacklog(Time now);

  Port port_;
  double nominal_bytes_per_second_;
  bool crosses_hosts_;
  RateLimiter limiter_;
  BusyTimeMeter busy_time_meter_;
  BufferedSocket socket_;
  SpliceSender splice_sender_;  // For a link within the host, which is a Unix socket.
  bool is_reset_requested_ = false;
  bool is_cut_ = false;
  bool has_lost_bytes_ = false;
  bool has_sent_control_message_ = false;
  // A connection that was closed during a cut. It stays open, because its FIN would cross the cut.
  BufferedSocket abandoned_socket_;
  // TcpCounters::network_time when the socket was last found full.
  std::optional<Duration> stall_start_;
  struct BacklogSample {
    Time deadline{};  // For the acknowledgement of `written_bytes`.
    std::uint64_t written_bytes = 0;
    Duration network_time{};
  };
  BacklogSample backlog_sample_;
  PortReport closed_totals_;  // Of earlier connections.
};

}  // namespace hulmesh
