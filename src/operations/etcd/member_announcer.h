#pragma once

#include <vector>

#include "operations/deployment/deployment.h"

// Addresses are records in etcd, so a host that was down while the members moved to new addresses
// cannot learn those. The hosts of such members therefore send their address to all others, in UDP
// datagrams. A datagram only says where to look: TLS and the id of the cluster verify the answer.
namespace hulmesh {

// Sends the address to `max_host_count` hosts from index `first_host` on, if this host has a member
// and an address that the cluster has not had from its creation.
void AnnounceEtcdHost(const Deployment& deployment, int first_host, int max_host_count);

class EtcdAnnouncementListener {
 public:
  // Opens the socket if it is closed and its port is free. Returns the addresses at which the
  // announcements since the previous call place a member.
  [[nodiscard]] std::vector<TcpAddress> ReceiveAddresses(const Deployment& deployment);
  void Close() { socket_ = {}; }

 private:
  FileDescriptor socket_;
};

}  // namespace hulmesh
