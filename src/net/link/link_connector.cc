#include "net/link/link_connector.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/backoff.h"
#include "base/check.h"
#include "base/hash.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The kernel would repeat a lost SYN after 1 s and 3 s. Dialing anew sooner brings all links of a
// host back together, so that it does not rejoin through a few of them.
constexpr Duration kConnectTimeout = 300ms;
constexpr Duration kMinBackoff = 10ms;
constexpr std::size_t kMaxAttemptCount = 32;
// Holds what a link sends in the longest batching delay.
constexpr int kLocalSendBufferBytes = 256 << 10;
// Holds a whole round, because the part of a frame that does not fit is copied twice.
constexpr int kFastSendBufferBytes = 1 << 20;

std::uint64_t ComputeConfigDigest(ClusterConfig config) {
  // Each host tunes these with its own math library, and sources need not agree on them.
  config.static_link_prices.clear();
  return HashBytes(Encode(ConvertConfigToJson(config).dump()));
}

// With the addresses in the digest, a replaced host that still runs cannot take the spare's links.
std::uint64_t AddAddressesToDigest(std::uint64_t config_digest,
                                   const std::optional<LinkAddresses>& addresses) {
  const LinkAddresses link = addresses.value_or(LinkAddresses{});
  const auto [low_ip, high_ip] = std::minmax(link.local.ip, link.remote.ip);
  return HashBytes(Encode(config_digest, low_ip, high_ip));
}

// The name is as unique, and as widely reachable, as a loopback address.
std::string MakeLocalSocketName(const TcpAddress& address) {
  return "hulmesh/" + address.ToString();
}

// An abstract socket has no permissions, and only the start of a link is authenticated, so a
// process of another user must not get between the two ends.
void PrepareLocalLink(const FileDescriptor& socket, const ClusterConfig& config) {
  const uid_t peer_user = GetPeerCredentials(socket).uid;
  Require<IoError>(peer_user == geteuid(), "the peer runs as uid={}, and this node as uid={}",
                   peer_user, geteuid());
  SetSendBufferSize(socket, config.link_bytes_per_second == 0 || config.GetPlaneCount() > 0
                                ? kFastSendBufferBytes
                                : kLocalSendBufferBytes);
}

std::vector<Listener> ListenOnAll(const std::vector<TcpAddress>& addresses, AddressCheck check) {
  std::vector<Listener> listeners;
  listeners.reserve(addresses.size());
  for (const TcpAddress& address : addresses)
    listeners.emplace_back(ListenOnTcpSocket(address, check));
  return listeners;
}

}  // namespace

FileDescriptor ConnectToLocalNode(const TcpAddress& address, const ClusterConfig& config) {
  FileDescriptor descriptor = ConnectToAbstractSocket(MakeLocalSocketName(address));
  if (descriptor.IsOpen()) PrepareLocalLink(descriptor, config);
  return descriptor;
}

bool IsLocalNodeAbsent(const TcpAddress& address) {
  return IsAbstractSocketUnused(MakeLocalSocketName(address));
}

// A socket accepts the greeting as soon as it is connected.
Time LinkConnector::Attempt::GetDeadline() const {
  return start_time + (socket.HasOutput() ? kConnectTimeout : kHandshakeTimeout);
}

std::uint64_t ComputeLinkDigest(const ClusterConfig& config,
                                const std::optional<LinkAddresses>& addresses) {
  return AddAddressesToDigest(ComputeConfigDigest(config), addresses);
}

std::uint64_t ComputeDeploymentId(const Deployment& deployment) {
  if (deployment.host_ips.size() == 1) return kSingleHostDeploymentId;
  if (deployment.etcd_cluster_id.empty()) return 0;
  return HashBytes(Encode(deployment.etcd_cluster_id)) | 1U;
}

LinkConnector::LinkConnector(const ClusterConfig& config, const Deployment& deployment,
                             KeyLoader load_keys, MachineId machine)
    : config_(config),
      is_wired_(!deployment.link_ips.empty()),
      load_keys_(std::move(load_keys)),
      config_digest_(ComputeConfigDigest(config)),
      machine_(machine),
      tcp_listeners_(ListenOnAll(deployment.ListListenAddresses(config, machine),
                                 is_wired_ ? AddressCheck::kNone : AddressCheck::kRequired)),
      local_listener_(
          ListenOnAbstractSocket(MakeLocalSocketName(deployment.GetNodeAddress(config, machine)))) {
  SetDeployment(deployment);
}

void LinkConnector::SetDeployment(const Deployment& deployment) {
  addresses_ = deployment.GetPortAddresses(config_, machine_);
  deployment_id_ = ComputeDeploymentId(deployment);
  for (Port port = 0; port < kPortCount; ++port)
    link_digests_[port] = AddAddressesToDigest(config_digest_, addresses_[port]);
}

void LinkConnector::AddTo(PollSet& poll_set) const {
  for (const Listener& listener : tcp_listeners_) listener.AddTo(poll_set);
  local_listener_.AddTo(poll_set);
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
    if (NeedsDial(port, demands) && now >= dialers_[port].retry_time) Dial(port, now);
  }
  const auto fail_attempt = [this](Attempt& attempt) {
    attempt.has_ended = true;
    if (attempt.dialed_port) FailDial(*attempt.dialed_port, attempt.start_time);
  };
  for (Attempt& attempt : attempts_) {
    if (!attempt.has_ended && !AdvanceAttempt(attempt, poll_set, demands, now))
      fail_attempt(attempt);
  }
  std::vector<AuthenticatedConnection> connections;
  for (Attempt& attempt : attempts_) {
    if (attempt.has_ended || !attempt.handshake.IsComplete() ||
        attempt.handshake.GetBundleMember().index != 0) {
      continue;
    }
    std::optional<AuthenticatedConnection> connection = TakeBundle(attempt);
    if (!connection) continue;
    connections.push_back(std::move(*connection));
    if (attempt.dialed_port)
      ScheduleRedial(*attempt.dialed_port, /*has_succeeded=*/true, attempt.start_time);
  }
  RedialLateMembers(now);
  for (Attempt& attempt : attempts_) {
    if (!attempt.has_ended && now >= attempt.GetDeadline()) fail_attempt(attempt);
  }
  std::erase_if(attempts_, [](const Attempt& attempt) { return attempt.has_ended; });
  try {
    for (Listener& listener : tcp_listeners_) AcceptConnections(listener, poll_set, now);
    AcceptConnections(local_listener_, poll_set, now);
  } catch (const Error& error) {
    LogFailure(error, now);
  }
  return connections;
}

bool LinkConnector::NeedsDial(Port port, const Demands& demands) const {
  return demands[port] == LinkDemand::kConnect && !dialers_[port].is_active &&
         IsDialedLink(config_.topology, MakeLinkId(machine_, port)) &&
         !addresses_[port]->remote.ip.empty();
}

void LinkConnector::StartAttempt(FileDescriptor descriptor, std::optional<Port> dialed_port,
                                 BundleMember member, Time now) {
  auto identity = std::make_unique<ClusterIdentity>(ClusterIdentity{
      .keys = load_keys_(), .link_digests = link_digests_, .deployment_id = deployment_id_});
  const LinkHandshake handshake(*identity, config_.topology, machine_, dialed_port, member);
  attempts_.push_back(
      {BufferedSocket(std::move(descriptor)), std::move(identity), handshake, dialed_port, now});
  attempts_.back().socket.Queue(attempts_.back().handshake.TakeOutput());
}

void LinkConnector::Dial(Port port, Time now) {
  dialers_[port].is_active = true;
  for (BundleMember member{DrawRandomBits()};
       dialers_[port].is_active && member.index <= config_.GetPlaneCount(); ++member.index) {
    DialMember(port, member, now);
  }
}

void LinkConnector::DialMember(Port port, BundleMember member, Time now) {
  const LinkAddresses addresses = addresses_[port].value_or(LinkAddresses{});
  try {
    FileDescriptor descriptor =
        addresses.uses_tcp
            ? ConnectToTcpSocket(addresses.remote, is_wired_ ? addresses.local.ip : "")
            : ConnectToLocalNode(addresses.remote, config_);
    if (descriptor.IsOpen()) return StartAttempt(std::move(descriptor), port, member, now);
  } catch (const Error& error) {
    LogFailure(error, now);
  }
  FailDial(port, now);
}

// Under packet loss, a large bundle hardly ever connects all at once. The handshake timeout of its
// first connection still bounds the whole.
void LinkConnector::RedialLateMembers(Time now) {
  for (Attempt& attempt : attempts_) {
    if (attempt.has_ended || !attempt.dialed_port || !attempt.socket.HasOutput() ||
        now < attempt.GetDeadline()) {
      continue;
    }
    const auto is_connected_member = [&](const Attempt& other) {
      return !other.has_ended && other.dialed_port == attempt.dialed_port &&
             !other.socket.HasOutput();
    };
    if (std::ranges::none_of(attempts_, is_connected_member)) continue;
    attempt.has_ended = true;
    DialMember(*attempt.dialed_port, attempt.handshake.GetBundleMember(), now);
  }
}

void LinkConnector::AcceptConnections(Listener& listener, const PollSet& poll_set, Time now) {
  for (int count = 0; count < kPortCount; ++count) {
    FileDescriptor descriptor = listener.Accept(poll_set);
    if (!descriptor.IsOpen()) return;
    if (&listener == &local_listener_) PrepareLocalLink(descriptor, config_);
    // Dropping the oldest keeps idle connections of strangers from excluding the neighbors.
    if (attempts_.size() >= kMaxAttemptCount * (1 + config_.GetPlaneCount())) {
      attempts_.erase(std::ranges::find_if(
          attempts_, [](const Attempt& attempt) { return !attempt.dialed_port; }));
    }
    StartAttempt(std::move(descriptor), std::nullopt, {}, now);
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
    if (!attempt.handshake.IsProbe()) LogFailure(error, now);
  }
  const std::optional<Port> port = attempt.handshake.GetPort();
  if (port && demands[*port] == LinkDemand::kRefuse) return false;
  attempt.socket.Queue(attempt.handshake.TakeOutput());
  attempt.socket.Flush();
  return !is_rejected && !attempt.socket.HasEnded();
}

std::optional<AuthenticatedConnection> LinkConnector::TakeBundle(Attempt& first) {
  const LinkHandshake& handshake = first.handshake;
  std::vector<Attempt*> members(handshake.IsDirect() ? 1 : 1 + config_.GetPlaneCount());
  for (Attempt& attempt : attempts_) {
    const BundleMember& member = attempt.handshake.GetBundleMember();
    if (!attempt.has_ended && attempt.handshake.IsComplete() && member.index < members.size() &&
        attempt.handshake.GetPort() == handshake.GetPort() &&
        member.bundle_id == handshake.GetBundleMember().bundle_id) {
      members[member.index] = &attempt;
    }
  }
  members[0] = &first;
  if (std::ranges::count(members, nullptr) > 0) return std::nullopt;
  AuthenticatedConnection connection{handshake.GetPort().value_or(0), handshake.GetSession(),
                                     std::move(first.socket), handshake.IsDirect()};
  for (Attempt* member : members) {
    member->has_ended = true;
    if (member != &first) connection.plane_sockets.push_back(std::move(member->socket));
  }
  return connection;
}

void LinkConnector::FailDial(Port port, Time attempt_time) {
  for (Attempt& attempt : attempts_) attempt.has_ended |= attempt.dialed_port == port;
  ScheduleRedial(port, /*has_succeeded=*/false, attempt_time);
}

void LinkConnector::LogFailure(const Error& error, Time now) {
  if (warning_limiter_.TryAcquire(now)) spdlog::warn("rejected a link: {}", error.what());
}

void LinkConnector::ScheduleRedial(Port port, bool has_succeeded, Time attempt_time) {
  Dialer& dialer = dialers_[port];
  dialer.is_active = false;
  dialer.backoff = ComputeRetryDelay(has_succeeded ? Duration{} : dialer.backoff, kMinBackoff);
  dialer.retry_time = attempt_time + dialer.backoff;
}

}  // namespace hulmesh
