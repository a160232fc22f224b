#include "runtime/link.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace hulmesh {
namespace {

// Per round, so that a fast receiver cannot keep the loop from reading.
constexpr std::size_t kMaxTransmitBytes = 4 * RateLimiter::kMaxBudgetBytes;
// Far above the delay of an acknowledgement, which is 40 ms.
constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(150);
// Fewer late bytes, such as a lost heartbeat, say nothing about the rate.
constexpr std::uint64_t kMinBacklogBytes = 8 << 10;

}  // namespace

Link::Link(Port port, double bytes_per_second, bool crosses_hosts, Time now)
    : port_(port),
      nominal_bytes_per_second_(bytes_per_second),
      crosses_hosts_(crosses_hosts),
      limiter_(bytes_per_second, now) {}

LinkDemand Link::GetDemand() const {
  if (is_cut_) return LinkDemand::kRefuse;
  return socket_.IsOpen() ? LinkDemand::kNone : LinkDemand::kConnect;
}

void Link::Attach(AuthenticatedConnection connection, Node& node, Time now) {
  Disconnect(node, now);
  socket_ = std::move(connection.socket);
  node.HandleLinkUp(port_, connection.session, now);
  socket_.ReplayTail([&](ByteView bytes) { return DeliverBytes(bytes, node); });
}

void Link::SetFraction(double fraction, Node& node, Time now) {
  is_cut_ = fraction == 0;
  if (is_cut_) return;
  if (!limiter_.IsUnlimited()) limiter_.SetRate(nominal_bytes_per_second_ * fraction, now);
  abandoned_socket_ = {};
  if (has_lost_bytes_) Disconnect(node, now);
}

Time Link::GetNextDeadline(const Node& node) const {
  if (is_reset_requested_) return Time::zero();
  if (!socket_.IsOpen() || socket_.HasOutput()) return kNever;
  const Time deadline = limiter_.GetNextTransmitTime();
  // The node may have queued a frame after this link's turn in the round.
  return deadline == kNever && node.GetQueuedBytes(port_) > 0 ? Time::zero() : deadline;
}

std::size_t Link::Receive(const PollSet& poll_set, Node& node) {
  if (!IsUp() || !poll_set.IsReadable(socket_.GetDescriptor())) return 0;
  const std::size_t size =
      socket_.Receive([&](ByteView bytes) { return DeliverBytes(bytes, node); });
  if (socket_.HasEnded()) Disconnect(node, ReadClock());
  return size;
}

std::size_t Link::Transmit(const PollSet& poll_set, Node& node) {
  const Time now = ReadClock();
  if (is_reset_requested_) Disconnect(node, now);
  if (poll_set.IsWritable(socket_.GetDescriptor())) socket_.Flush();
  MeasureStall(now);
  std::size_t sent_bytes = 0;
  while (true) {
    const std::size_t budget = limiter_.GetBudget(IsUp() ? node.GetQueuedBytes(port_) : 0, now);
    if (budget == 0 || socket_.HasOutput() || sent_bytes >= kMaxTransmitBytes) break;
    const Frame frame = node.FillFrame(port_, budget, now);
    if (frame.size == 0) break;
    limiter_.RecordTransmission(frame.size);
    sent_bytes += frame.size;
    has_sent_control_message_ |= frame.has_control_message && !is_cut_ && !crosses_hosts_;
    if (is_cut_) {
      has_lost_bytes_ = true;
    } else if (crosses_hosts_) {
      socket_.SendParts(frame.parts);
    } else {
      node.SetCacheBypass(port_, splice_sender_.SendParts(socket_, frame.parts, frame.chunks));
    }
  }
  if (sent_bytes > 0 && !limiter_.IsUnlimited()) {
    if (crosses_hosts_) MeasureBacklog(now);
    InterfaceCounters counters = limiter_.GetCounters();
    counters.busy_time = busy_time_meter_.Update(counters.busy_time, now);
    node.HandleInterfaceCounters(port_, counters);
    if (crosses_hosts_ && socket_.HasOutput()) {
      stall_start_ = ReadTcpCounters(socket_.GetDescriptor()).network_time;
    }
  }
  return sent_bytes;
}

PortReport Link::MakeReport(const Node& node) const {
  PortReport report = ReadSocketCounters();
  report.counts = node.GetLinkByteCounts(port_);
  report.queued_bytes = node.GetQueuedBytes(port_);
  report.is_connected = IsUp();
  return report;
}

PortReport Link::ReadSocketCounters() const {
  PortReport report = closed_totals_;
  if (!socket_.IsOpen()) return report;
  report.socket_bytes += socket_.GetWrittenBytes();
  report.kernel_sent_bytes += crosses_hosts_ ? ReadTcpCounters(socket_.GetDescriptor()).sent_bytes
                                             : socket_.GetWrittenBytes();
  return report;
}

std::size_t Link::DeliverBytes(ByteView bytes, Node& node) const {
  return IsUp() ? node.HandleLinkBytes(port_, bytes, ReadClock()) : bytes.size();
}

void Link::Disconnect(Node& node, Time now) {
  if (!socket_.IsOpen()) return;
  const bool was_up = IsUp();
  closed_totals_ = ReadSocketCounters();
  splice_sender_.AbandonChunks();
  if (is_cut_) abandoned_socket_ = std::move(socket_);
  socket_ = {};
  is_reset_requested_ = false;
  has_lost_bytes_ = false;
  stall_start_.reset();
  backlog_sample_ = {};
  if (!was_up) return;
  spdlog::debug("link {} lost its connection", FormatDirection(port_));
  node.HandleLinkDown(port_, now);
}

// A full socket means a slow network or a receiver that waits for a CPU. Only the first is busy
// time, and the kernel tells them apart: a late receiver closes its window.
void Link::MeasureStall(Time now) {
  if (socket_.HasOutput() || !stall_start_) return;
  const Duration duration = ReadTcpCounters(socket_.GetDescriptor()).network_time - *stall_start_;
  limiter_.RecordStall(duration, now);
  busy_time_meter_.RecordStall(duration);
  stall_start_.reset();
}

// The buffers of the kernel and the network can hold seconds of a slow link's traffic, so that the
// socket is seldom full. The link is also busy while bytes wait there.
void Link::MeasureBacklog(Time now) {
  if (now < backlog_sample_.deadline) return;
  const TcpCounters counters = ReadTcpCounters(socket_.GetDescriptor());
  if (counters.acknowledged_bytes + kMinBacklogBytes <= backlog_sample_.written_bytes) {
    busy_time_meter_.RecordBacklog(counters.network_time - backlog_sample_.network_time);
  }
  backlog_sample_ = {now + counters.min_round_trip_time + kMaxQueueingDelay,
                     socket_.GetWrittenBytes(), counters.network_time};
}

}  // namespace hulmesh
