#include "operations/etcd/member_announcer.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/serialization.h"

namespace hulmesh {
namespace {

constexpr int kMaxReceiveCount = 256;

struct Announcement {
  std::string etcd_cluster_id;
  std::string ip;
  HULMESH_FIELDS(etcd_cluster_id, ip)
};

// etcd uses only the TCP port of this number.
TcpAddress GetAnnouncementAddress(const Deployment& deployment, int host) {
  return {deployment.host_ips.at(host), deployment.GetEtcdPeerAddress(0).port};
}

}  // namespace

void AnnounceEtcdHost(const Deployment& deployment, int first_host, int max_host_count) {
  const int local_host = deployment.local_host_index;
  if (deployment.GetLocalEtcdMembers().empty() ||
      deployment.GetHostAddress(local_host).generation <= 1) {
    return;
  }
  const FileDescriptor socket = BindUdpSocket({deployment.GetLocalIp()});
  const Bytes datagram = Encode(Announcement{deployment.etcd_cluster_id, deployment.GetLocalIp()});
  const auto host_count = static_cast<int>(deployment.host_ips.size());
  for (int offset = 0; offset < std::min(host_count, max_host_count); ++offset) {
    const int host = (first_host + offset) % host_count;
    if (host != local_host && !deployment.host_ips[host].empty())
      SendDatagram(socket, GetAnnouncementAddress(deployment, host), datagram);
  }
}

std::vector<TcpAddress> EtcdAnnouncementListener::ReceiveAddresses(const Deployment& deployment) {
  try {
    if (!socket_.IsOpen())
      socket_ = BindUdpSocket(GetAnnouncementAddress(deployment, deployment.local_host_index));
  } catch (const IoError&) {
    return {};  // The previous poller of this host still has the port.
  }
  std::set<std::string> ips;
  std::array<std::uint8_t, 256> buffer{};
  for (int count = 0; count < kMaxReceiveCount && ips.size() < kEtcdMemberCount; ++count) {
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size(), 0);
    if (size < 0) break;
    try {
      const auto announcement = Decode<Announcement>(ByteView(buffer).first(size));
      // A host that has stopped right after its first start may lack the id.
      const bool may_be_own_cluster = deployment.etcd_cluster_id.empty() ||
                                      announcement.etcd_cluster_id == deployment.etcd_cluster_id;
      if (may_be_own_cluster && IsIpAddress(announcement.ip)) ips.insert(announcement.ip);
    } catch (const CorruptData&) {
      // The datagram is from another program.
    }
  }
  std::vector<TcpAddress> addresses;
  for (const std::string& ip : ips) {
    if (std::ranges::count(deployment.host_ips, ip) > 0) continue;  // FindMovedEtcdMembers has it.
    for (int member = 0; member < kEtcdMemberCount; ++member)
      addresses.push_back({ip, deployment.GetEtcdClientAddress(member).port});
  }
  return addresses;
}

}  // namespace hulmesh
