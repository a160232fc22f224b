#include "operations/etcd/predecessor_probe.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "io/poll_set.h"
#include "io/retry.h"
#include "net/link/link_connector.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/tls_stream.h"

namespace hulmesh {
namespace {

std::optional<Bytes> RequestGreeting(const TcpAddress& address, const LinkKey& key,
                                     Duration timeout = kConnectionTimeout) {
  const Bytes probe = MakeProbeGreeting(key);
  Bytes reply(probe.size());
  PlainStream stream(ConnectToTcpSocket(address));
  std::size_t sent_bytes = 0;
  std::size_t received_bytes = 0;
  const auto transfer_bytes = [&] {
    if (sent_bytes < probe.size()) sent_bytes += stream.Write(ByteView(probe).subspan(sent_bytes));
    received_bytes += stream.Read(std::span(reply).subspan(received_bytes));
    return received_bytes == reply.size();
  };
  try {
    return RetryUntil(ReadClock() + timeout, transfer_bytes) ? std::optional(reply) : std::nullopt;
  } catch (const IoError&) {
    return std::nullopt;
  }
}

// Returns whether a datagram causes an ICMP error. For a node, an empty one is only a wake-up.
bool IsUdpPortClosed(const TcpAddress& address) {
  const FileDescriptor socket = ConnectUdpSocket(address);
  SendDatagram(socket, address, {});
  pollfd entry{socket.Get(), /*events=*/0};  // Only errors end the wait.
  return PollDescriptors({&entry, 1}, ReadClock() + kConnectionTimeout);
}

// Without a wiring file, a node also has its heartbeat socket at `address`, even while it is
// paused.
bool IsUnrelatedNodePort(const TcpAddress& address, std::span<const LinkKey> keys,
                         const Deployment& deployment) {
  const std::optional<Bytes> reply = RequestGreeting(address, keys.front());
  if (!reply) return deployment.link_ips.empty() && IsUdpPortClosed(address);
  const std::uint64_t own_id = ComputeDeploymentId(deployment);
  const std::uint64_t peer_id = ParseGreetingDeploymentId(*reply);
  return !IsGreetingOfCluster(*reply, keys) || (own_id != 0 && peer_id != 0 && peer_id != own_id);
}

// Another cluster may have the same credentials. A member names its cluster without a quorum.
bool IsMemberOfOtherCluster(const Deployment& deployment, int member,
                            const std::filesystem::path& credentials_directory) {
  if (deployment.etcd_cluster_id.empty()) return false;
  try {
    return EtcdConnection(deployment.GetEtcdClientAddress(member), credentials_directory)
               .Post("/v3/cluster/member/list", "{}")
               .at("header")
               .at("cluster_id") != deployment.etcd_cluster_id;
  } catch (const IoError&) {
    return false;
  }
}

}  // namespace

// A member that cannot load its certificate aborts the handshake, so that proves nothing.
bool IsUnrelatedEtcdPort(const TcpAddress& address,
                         const std::filesystem::path& credentials_directory) {
  TlsStream stream(address, credentials_directory);
  try {
    RetryUntil(ReadClock() + kConnectionTimeout, [&] {
      std::uint8_t byte = 0;
      std::ignore = stream.Read({&byte, 1});
      return stream.IsEstablished();
    });
    return false;
  } catch (const IoError&) {
    return stream.HasRejectedServer();
  }
}

bool IsPredecessorRunning(const ClusterConfig& config, Deployment deployment,
                          const std::filesystem::path& credentials_directory,
                          const std::string& ip) {
  deployment.host_ips[deployment.local_host_index] = ip;
  const std::vector<int> members = deployment.GetLocalEtcdMembers();
  std::vector<TcpAddress> addresses;  // The members' come first.
  for (const int member : members) addresses.push_back(deployment.GetEtcdPeerAddress(member));
  for (const MachineId machine : deployment.GetLocalMachines(config)) {
    addresses.push_back(deployment.GetNodeAddress(config, machine));
  }
  const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(credentials_directory);
  return !std::ranges::all_of(
      ListOpenPorts(addresses, kAbsenceTimeout), [&](const TcpAddress& address) {
        const std::size_t index = std::ranges::find(addresses, address) - addresses.begin();
        if (index >= members.size()) return IsUnrelatedNodePort(address, keys, deployment);
        return IsUnrelatedEtcdPort(address, credentials_directory) ||
               IsMemberOfOtherCluster(deployment, members[index], credentials_directory);
      });
}

std::optional<int> FindEstablishedHost(const ClusterConfig& config, const Deployment& deployment,
                                       const std::filesystem::path& credentials_directory) {
  constexpr std::size_t kMaxProbeCount = 4;  // A paused node takes kAbsenceTimeout.
  std::vector<int> hosts;
  std::vector<TcpAddress> addresses;  // Of the first machine of each of `hosts`.
  for (MachineId machine = 0; machine < config.GetMachineCount(); ++machine) {
    const int host = GetHostIndex(config, machine);
    if (host == deployment.local_host_index || deployment.host_ips[host].empty() ||
        std::ranges::count(hosts, host) > 0) {
      continue;
    }
    hosts.push_back(host);
    addresses.push_back(deployment.GetNodeAddress(config, machine));
  }
  const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(credentials_directory);
  for (const TcpAddress& address : ListOpenPorts(addresses, kConnectionTimeout, kMaxProbeCount)) {
    const std::optional<Bytes> reply = RequestGreeting(address, keys.front(), kAbsenceTimeout);
    if (!reply || !IsGreetingOfCluster(*reply, keys)) continue;
    if (const std::uint64_t id = ParseGreetingDeploymentId(*reply);
        id != 0 && id != kSingleHostDeploymentId) {
      return hosts[std::ranges::find(addresses, address) - addresses.begin()];
    }
  }
  return std::nullopt;
}

bool IsNodeRunningWithConfig(const ClusterConfig& config, Deployment deployment,
                             const std::filesystem::path& credentials_directory,
                             MachineId machine) {
  deployment.local_host_index = GetHostIndex(config, machine);
  const std::optional<Bytes> reply = RequestGreeting(deployment.GetNodeAddress(config, machine),
                                                     LoadLinkKey(credentials_directory));
  return reply && ParseGreetingDigest(*reply) ==
                      ComputeLinkDigest(config, deployment.GetPortAddresses(config, machine)[0]);
}

}  // namespace hulmesh
