#include "cluster/host_addresses.h"

#include <algorithm>
#include <csignal>

#include "cluster/etcd_member.h"
#include "cluster/etcd_membership.h"
#include "etcd/deployment_records.h"

namespace hulmesh {
namespace {

// Each member that waits for a quorum delays the start of a whole cluster by this time.
constexpr std::chrono::milliseconds kProbeTimeout{400};

}  // namespace

void ResolveHostAddresses(Deployment& deployment) {
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    ResolveHostAddress(deployment, host);
  }
  std::ignore = ListenOnTcpSocket({deployment.GetLocalIp()});
}

void AnnounceHost(const StateDirectory& state_directory, const ClusterConfig& config,
                  const std::filesystem::path& credentials_directory,
                  const std::vector<TcpAddress>& other_etcd_addresses, Deployment& deployment) {
  if (deployment.host_ips.size() == 1) return;
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::vector<TcpAddress> addresses = ListEtcdAddresses(deployment);
  for (const TcpAddress& address : other_etcd_addresses) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  EtcdGateway gateway(addresses, credentials_directory, kProbeTimeout);
  try {
    SynchronizeDeployment(config, gateway, deployment);
    RequireUnreplacedHost(deployment);
    for (const int member : deployment.GetLocalEtcdMembers()) {
      if (HasEtcdData(state_directory, member)) {
        UpdatePeerUrl(state_directory, deployment, member, gateway);
      }
    }
  } catch (const IoError&) {
    // etcd has no quorum while a whole cluster starts.
  }
}

}  // namespace hulmesh
