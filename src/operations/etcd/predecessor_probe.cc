#include "operations/etcd/predecessor_probe.h"

#include <algorithm>

#include "io/poll_set.h"
#include "io/retry.h"
#include "net/link/link_connector.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/tls_stream.h"

namespace hulmesh {
namespace {

std::optional<Bytes> RequestGreeting(const TcpAddress& address, const LinkKey& key) {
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
    return RetryUntil(ReadClock() + kConnectionTimeout, transfer_bytes) ? std::optional(reply)
                                                                        : std::nullopt;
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
bool IsUnrelatedNodePort(const TcpAddress& address, std::span<const LinkKey> keys, bool is_wired) {
  if (const std::optional<Bytes> reply = RequestGreeting(address, keys.front()))
    return !IsGreetingOfCluster(*reply, keys);
  return !is_wired && IsUdpPortClosed(address);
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
  std::vector<TcpAddress> etcd_addresses;
  for (const int member : deployment.GetLocalEtcdMembers()) {
    etcd_addresses.push_back(deployment.GetEtcdPeerAddress(member));
  }
  std::vector<TcpAddress> addresses = etcd_addresses;
  for (const MachineId machine : deployment.GetLocalMachines(config)) {
    addresses.push_back(deployment.GetNodeAddress(config, machine));
  }
  const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(credentials_directory);
  return !std::ranges::all_of(
      ListOpenPorts(addresses, kAbsenceTimeout), [&](const TcpAddress& address) {
        return std::ranges::count(etcd_addresses, address) != 0
                   ? IsUnrelatedEtcdPort(address, credentials_directory)
                   : IsUnrelatedNodePort(address, keys, !deployment.link_ips.empty());
      });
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
