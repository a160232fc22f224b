#include "runtime/link_connector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/unix_socket.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The kernel would repeat a lost SYN after 1 s and 3 s. Dialing anew sooner brings all links of a
// host back together, so that it does not rejoin through a few of them.
constexpr Duration kConnectTimeout = 300ms;
constexpr Duration kHandshakeTimeout = 3s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 200ms;
constexpr Duration kWarningInterval = 60s;
constexpr std::size_t kMaxAttemptCount = 32;

}  // namespace

// A socket accepts the greeting as soon as it is connected.
Time LinkConnector::Attempt::GetDeadline() const {
  return start_time + (socket.HasOutput() ? kConnectTimeout : kHandshakeTimeout);
}

LinkConnector::LinkConnector(const ClusterConfig& config, const Deployment& deployment,
                             const ClusterIdentity& identity, MachineId machine)
    : config_(config),
      deployment_(deployment),
      identity_(identity),
      machine_(machine),
      listener_(ListenOnTcpSocket(deployment.GetNodeAddress(config, machine))) {}

void LinkConnector::AddTo(PollSet& poll_set) const {
  poll_set.Add(listener_);
  for (const Attempt& attempt : attempts_) attempt.socket.AddTo(poll_set);
}

Time LinkConnector::GetNextDeadline(const Demands& demands) const {
  Time deadline = kNever;
  for (const Attempt& attempt : attempts_) deadline = std::min(deadline, attempt.GetDeadline());
  for (Port port = 0; port < kPortCount; ++port) {
    if (NeedsDial(port, demands)) deadline = std::min(deadline, dialers_[port].retry_time);
  }
  return deadline;
}

std::vector<AuthenticatedConnection> LinkConnector::HandleEvents(const PollSet& poll_set,
                                                                 const Demands& demands, Time now) {
  for (Port port = 0; port < kPortCount; ++port) {
    if (!NeedsDial(port, demands) || now < dialers_[port].retry_time) continue;
    const MachineId peer = config_.topology.GetEndpoint(MakeLinkId(machine_, port)).machine;
    dialers_[port].is_active = true;
    StartAttempt(ConnectToTcpSocket(deployment_.GetNodeAddress(config_, peer)), port, now);
  }
  std::vector<AuthenticatedConnection> connections;
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    const bool is_alive = AdvanceAttempt(*attempt, poll_set, demands, now);
    if (is_alive && !attempt->handshake.IsComplete()) {
      ++attempt;
      continue;
    }
    if (attempt->dialed_port) ScheduleRedial(*attempt->dialed_port, is_alive, attempt->start_time);
    if (is_alive) {
      connections.push_back({attempt->handshake.GetPort().value_or(0),
                             attempt->handshake.GetSession(), std::move(attempt->socket)});
    }
    attempt = attempts_.erase(attempt);
  }
  if (poll_set.IsReadable(listener_)) AcceptConnections(now);
  return connections;
}

bool LinkConnector::NeedsDial(Port port, const Demands& demands) const {
  return demands[port] == LinkDemand::kConnect && !dialers_[port].is_active &&
         IsDialedLink(config_.topology, MakeLinkId(machine_, port));
}

void LinkConnector::StartAttempt(FileDescriptor descriptor, std::optional<Port> dialed_port,
                                 Time now) {
  attempts_.push_back({BufferedSocket(std::move(descriptor)),
                       LinkHandshake(identity_, config_.topology, machine_, dialed_port),
                       dialed_port, now});
  attempts_.back().socket.Queue(attempts_.back().handshake.TakeOutput());
}

void LinkConnector::AcceptConnections(Time now) {
  for (int count = 0; count < kPortCount; ++count) {
    FileDescriptor descriptor = AcceptConnection(listener_);
    if (!descriptor.IsOpen()) return;
    // Dropping the oldest keeps idle connections of strangers from excluding the neighbors.
    if (attempts_.size() >= kMaxAttemptCount) {
      attempts_.erase(std::ranges::find(attempts_, std::optional<Port>(), &Attempt::dialed_port));
    }
    StartAttempt(std::move(descriptor), std::nullopt, now);
  }
}

bool LinkConnector::AdvanceAttempt(Attempt& attempt, const PollSet& poll_set,
                                   const Demands& demands, Time now) {
  bool is_rejected = false;
  try {
    if (poll_set.IsReadable(attempt.socket.GetDescriptor())) {
      attempt.socket.Receive([&](ByteView bytes) { return attempt.handshake.HandleBytes(bytes); });
    }
  } catch (const Error& error) {
    is_rejected = true;
    if (now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("rejected a link: {}", error.what());
    }
  }
  const std::optional<Port> port = attempt.handshake.GetPort();
  if (port && demands[*port] == LinkDemand::kRefuse) return false;
  attempt.socket.Queue(attempt.handshake.TakeOutput());
  attempt.socket.Flush();
  return !is_rejected && !attempt.socket.HasEnded() &&
         (attempt.handshake.IsComplete() || now < attempt.GetDeadline());
}

void LinkConnector::ScheduleRedial(Port port, bool has_succeeded, Time attempt_time) {
  Dialer& dialer = dialers_[port];
  dialer.is_active = false;
  dialer.backoff =
      has_succeeded ? kMinBackoff : std::clamp(2 * dialer.backoff, kMinBackoff, kMaxBackoff);
  dialer.retry_time = attempt_time + dialer.backoff;
}

}  // namespace hulmesh
