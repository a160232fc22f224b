#include "net/link/link.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/unix_socket.h"
#include "net/link/local_channel.h"

namespace hulmesh {
namespace {

// Per round, so that a fast receiver cannot keep the loop from reading.
constexpr std::size_t kMaxTransmitBytes = 4 * LinkChannel::kMaxFrameBudget;
constexpr std::size_t kMaxPaddingRecordBytes = 64 << 10;

}  // namespace

Link::Link(Port port, const ClusterConfig& config, const LinkAddresses& addresses, Time now)
    : port_(port),
      is_emulated_(config.emulates_links),
      nominal_rate_(config.link_bytes_per_second) {
  const double rate = config.link_bytes_per_second;
  if (addresses.uses_tcp) {
    auto channel = std::make_unique<TcpChannel>(connection_, rate, config.emulates_links,
                                                addresses.is_cable, config.data_thread_count);
    tcp_ = channel.get();
    channel_ = std::move(channel);
  } else {
    channel_ = std::make_unique<LocalChannel>(connection_, rate);
  }
  const bool is_ideal = rate == 0 && config.link_latency == Duration{} && !config.allow_faults;
  if (is_emulated_ && !is_ideal) AddWire(rate, config.link_latency, now);
}

void Link::AddWire(double rate, Duration latency, Time now) {
  auto wire = std::make_unique<EmulatedWire>(std::move(channel_), connection_, rate, latency, now);
  wire_ = wire.get();
  channel_ = std::move(wire);
}

void Link::ShareWire(const Link& node_link) {
  if (wire_ != nullptr) wire_->ShareRate(*node_link.wire_);
  if (tcp_ != nullptr) tcp_->JoinGroup(*node_link.tcp_);
}

void Link::SetNominalRate(double rate, Time now, const Link* node_link) {
  nominal_rate_ = rate;
  channel_->SetNominalRate(rate, now);
  if (!is_emulated_ || wire_ != nullptr) return;
  AddWire(rate, /*latency=*/{}, now);
  if (node_link != nullptr) wire_->ShareRate(*node_link->wire_);
}

LinkDemand Link::GetDemand() const {
  if (wire_ != nullptr && wire_->IsCut()) return LinkDemand::kRefuse;
  return connection_.socket.IsOpen() ? LinkDemand::kNone : LinkDemand::kConnect;
}

void Link::Attach(BufferedSocket socket, LinkEndpoint& endpoint, Time now) {
  RequestReset();
  Disconnect(endpoint, now);
  connection_.socket = std::move(socket);
  connection_.socket.ReplayTail([&](ByteView bytes) { return DeliverBytes(bytes, endpoint); });
}

void Link::SetFraction(double fraction, LinkEndpoint& endpoint, Time now) {
  if (wire_ != nullptr && !wire_->SetFraction(fraction, now)) Disconnect(endpoint, now);
}

void Link::StartMeasurement(Duration duration, Time now) {
  totals_.measured_bytes_per_second = 0;
  if (IsUp()) measurement_ = {now + duration / 4, now + duration};
}

Time Link::GetNextDeadline(const LinkEndpoint& endpoint) const {
  if (is_reset_requested_) return Time::zero();
  return std::min(measurement_.end_time, channel_->GetNextDeadline(GetQueuedBytes(endpoint)));
}

void Link::AddTo(PollSet& poll_set, bool expects_input) {
  is_watched_ = !expects_input || HasOutput();
  if (is_watched_) connection_.socket.AddTo(poll_set);
}

std::size_t Link::Receive(const PollSet& poll_set, LinkEndpoint& endpoint) {
  BufferedSocket& socket = connection_.socket;
  if (!IsUp() || (is_watched_ && !poll_set.IsReadable(socket.GetDescriptor()))) return 0;
  const std::size_t size =
      socket.Receive([&](ByteView bytes) { return DeliverBytes(bytes, endpoint); });
  if (socket.HasEnded()) Disconnect(endpoint, ReadClock());
  return size;
}

std::size_t Link::Transmit(const PollSet& poll_set, LinkEndpoint& endpoint) {
  const Time now = ReadClock();
  if (tcp_ != nullptr && tcp_->DetectFailure(now)) {
    if (IsUp())
      spdlog::warn("link {} is closed: its connection delivers no byte", FormatDirection(port_));
    is_reset_requested_ = true;
  }
  if (is_reset_requested_) Disconnect(endpoint, now);
  channel_->Update(now);
  if (poll_set.IsWritable(connection_.socket.GetDescriptor())) connection_.socket.Flush();
  padding_bytes_ += channel_->TakeProbeBytes(now);
  if (!channel_->IsProbing(now)) padding_bytes_ = 0;
  if (measurement_.end_time != kNever) AdvanceMeasurement(now);
  std::size_t sent_bytes = 0;
  while (true) {
    if (wire_ != nullptr) {
      wire_->SetUrgent(endpoint.HasUrgentRecord(port_));
      wire_->SetWeight(endpoint.GetWireWeight(port_));
    }
    if (wire_ != nullptr) wire_->SetMemoryState(endpoint.HasWireMemory(wire_->GetDelayedBytes()));
    const std::size_t budget = channel_->GetBudget(GetQueuedBytes(endpoint), now);
    if (budget == 0 || sent_bytes >= kMaxTransmitBytes) break;
    if (padding_bytes_ > 0) QueuePadding(endpoint, budget);
    const Frame frame = endpoint.FillFrame(port_, budget, now);
    if (frame.size == 0) break;
    sent_bytes += frame.size;
    endpoint.SetCacheBypass(port_, channel_->Send(frame, now));
  }
  const Duration busy_time = channel_->TakeBacklogTime() +
                             (sent_bytes > 0 ? channel_->GetBusyTime(sent_bytes) : Duration{});
  if (busy_time > Duration{}) {
    counters_.transmitted_bytes += sent_bytes;
    counters_.busy_time += busy_time;
    counters_.nominal_time +=
        nominal_rate_ == 0 ? busy_time : ComputeTransmitTime(sent_bytes, nominal_rate_);
    endpoint.HandleInterfaceCounters(port_, counters_);
  }
  return sent_bytes;
}

pid_t Link::GetNeighborPid() const {
  return IsUp() ? GetPeerCredentials(connection_.socket.GetDescriptor()).pid : 0;
}

PortReport Link::MakeReport(const LinkEndpoint& endpoint) const {
  PortReport report = ReadSocketCounters();
  report.counts = endpoint.GetLinkByteCounts(port_);
  report.queued_bytes = endpoint.GetQueuedBytes(port_);
  report.is_connected = IsUp();
  report.is_measuring = measurement_.end_time != kNever;
  return report;
}

PortReport Link::ReadSocketCounters() const {
  PortReport report = totals_;
  if (!connection_.socket.IsOpen()) return report;
  report.socket_bytes += connection_.socket.GetWrittenBytes();
  report.kernel_sent_bytes += channel_->ReadSentBytes();
  return report;
}

std::size_t Link::DeliverBytes(ByteView bytes, LinkEndpoint& endpoint) const {
  return IsUp() ? endpoint.HandleLinkBytes(port_, bytes, ReadClock()) : bytes.size();
}

void Link::Disconnect(LinkEndpoint& endpoint, Time now) {
  if (!connection_.socket.IsOpen()) return;
  const bool was_up = IsUp();
  totals_ = ReadSocketCounters();
  channel_->HandleDisconnection();
  connection_ = {};
  is_reset_requested_ = false;
  padding_bytes_ = 0;
  measurement_ = {};
  if (!was_up) return;
  spdlog::debug("link {} lost its connection", FormatDirection(port_));
  endpoint.HandleLinkDown(port_, now);
}

void Link::AdvanceMeasurement(Time now) {
  padding_bytes_ = 2 * kMaxTransmitBytes;
  if (now < measurement_.start_time) return;
  if (!measurement_.start_bytes) {
    measurement_ = {now, now + (measurement_.end_time - measurement_.start_time),
                    channel_->ReadSentBytes()};
  } else if (now >= measurement_.end_time) {
    totals_.measured_bytes_per_second =
        static_cast<double>(channel_->ReadSentBytes() - *measurement_.start_bytes) /
        ConvertToSeconds(now - measurement_.start_time);
    measurement_ = {};
    padding_bytes_ = 0;
  }
}

// Padding only fills what the endpoint's own records leave of the budget.
void Link::QueuePadding(LinkEndpoint& endpoint, std::size_t budget) {
  for (std::size_t queued_bytes = endpoint.GetQueuedBytes(port_);
       padding_bytes_ > 0 && queued_bytes < budget;) {
    const std::size_t size =
        std::min({padding_bytes_, budget - queued_bytes, kMaxPaddingRecordBytes});
    endpoint.SendPadding(port_, size);
    padding_bytes_ -= size;
    queued_bytes += size;
  }
}

}  // namespace hulmesh
