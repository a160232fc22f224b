#pragma once

#include <memory>

#include "dataplane/transport/link_endpoint.h"
#include "net/link/emulated_wire.h"
#include "net/link/link_connector.h"
#include "net/link/port_report.h"
#include "net/link/tcp_channel.h"

namespace hulmesh {

// One port of a LinkEndpoint. It moves bytes between the endpoint and the port's connection.
class Link {
 public:
  Link(Port port, const ClusterConfig& config, const LinkAddresses& addresses, Time now);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  [[nodiscard]] LinkDemand GetDemand() const;
  // Makes this unused link share the rate of `node_link`, which another thread may use.
  void ShareWire(const Link& node_link);
  // Keeps the connection. A plane passes the `node_link` of ShareWire, which already has the rate.
  void SetNominalRate(double rate, Time now, const Link* node_link = nullptr);
  [[nodiscard]] double GetNominalRate() const { return nominal_rate_; }
  // Replaces any earlier connection, without telling the endpoint, which must know of the new one.
  void Attach(BufferedSocket socket, LinkEndpoint& endpoint, Time now);
  // Ends the connection without telling the endpoint, which may call this.
  void RequestReset() { is_reset_requested_ = connection_.socket.IsOpen(); }
  // Sets the fault of the emulated wire, if there is one; see link_fault.h.
  void SetFraction(double fraction, LinkEndpoint& endpoint, Time now);
  // Fills the link with padding for `duration`. The report then has the rate that it carried.
  void StartMeasurement(Duration duration, Time now);

  // With `expects_input`, the next Receive reads without asking `poll_set`, which then does not
  // watch the socket. That saves a callback in the kernel for each write and each read.
  void AddTo(PollSet& poll_set, bool expects_input);
  [[nodiscard]] Time GetNextDeadline(const LinkEndpoint& endpoint) const;
  // Both return the number of bytes moved.
  std::size_t Receive(const PollSet& poll_set, LinkEndpoint& endpoint);
  std::size_t Transmit(const PollSet& poll_set, LinkEndpoint& endpoint);

  // As in EmulatedWire.
  void ReleaseFrames(Time now) {
    if (wire_ != nullptr) wire_->ReleaseFrames(now);
  }
  [[nodiscard]] Time GetNextReleaseTime() const {
    return wire_ != nullptr ? wire_->GetNextReleaseTime() : kNever;
  }
  [[nodiscard]] bool HasOutput() const { return connection_.socket.HasOutput(); }
  void ReportProgress(LinkMonitor& monitor, Time now) {
    if (tcp_ != nullptr) tcp_->ReportProgress(monitor, port_, now);
  }
  // Returns nullptr unless the neighbor is on another host.
  [[nodiscard]] RateEstimator* GetRateEstimator() {
    return tcp_ != nullptr ? tcp_->GetRateEstimator() : nullptr;
  }
  // Returns whether a control message was written since the previous call.
  [[nodiscard]] bool TakeControlFlag() {
    return std::exchange(connection_.has_sent_control_message, false);
  }

  // Returns 0 unless the neighbor is connected by a Unix socket and is in this PID namespace.
  [[nodiscard]] pid_t GetNeighborPid() const;
  [[nodiscard]] PortReport MakeReport(const LinkEndpoint& endpoint) const;

 private:
  struct Measurement {
    Time start_time = kNever;  // After the buffers have filled.
    Time end_time = kNever;
    std::optional<std::uint64_t> start_bytes;
  };

  [[nodiscard]] bool IsUp() const { return connection_.socket.IsOpen() && !is_reset_requested_; }
  // Includes padding that is still to be queued.
  [[nodiscard]] std::size_t GetQueuedBytes(const LinkEndpoint& endpoint) const {
    return IsUp() ? endpoint.GetQueuedBytes(port_) + padding_bytes_ : 0;
  }
  void AddWire(double rate, Duration latency, Time now);
  [[nodiscard]] PortReport ReadSocketCounters() const;
  std::size_t DeliverBytes(ByteView bytes, LinkEndpoint& endpoint) const;
  void Disconnect(LinkEndpoint& endpoint, Time now);
  void AdvanceMeasurement(Time now);
  void QueuePadding(LinkEndpoint& endpoint, std::size_t budget);

  Port port_;
  bool is_emulated_;
  double nominal_rate_;
  LinkConnection connection_;
  std::unique_ptr<LinkChannel> channel_;
  EmulatedWire* wire_ = nullptr;  // `channel_`, if links are emulated.
  TcpChannel* tcp_ = nullptr;     // `channel_` or the wire's, if the neighbor is on another host.
  bool is_reset_requested_ = false;
  bool is_watched_ = true;
  InterfaceCounters counters_;
  std::size_t padding_bytes_ = 0;
  Measurement measurement_;
  PortReport totals_;  // The counters of earlier connections, and the latest measurement.
};

}  // namespace hulmesh
