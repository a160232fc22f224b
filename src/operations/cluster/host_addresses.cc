#include "operations/cluster/host_addresses.h"

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "io/retry.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_membership.h"
#include "operations/etcd/port_probe.h"

namespace hulmesh {

void ResolveHostAddresses(Deployment& deployment) {
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    ResolveHostAddress(deployment, host);
  }
  std::ignore = ListenOnTcpSocket({deployment.GetLocalIp()});
}

void RequireRunningEtcdMember(const Deployment& deployment, Duration timeout) {
  Require<Error>(RetryUntil(ReadClock() + timeout,
                            [&] { return IsAnyPortOpen(ListEtcdAddresses(deployment)); }),
                 "this state directory is new, and no etcd member of the host file answers. To "
                 "create a cluster, add --create on all hosts. To join an existing one, start "
                 "its other hosts first; if two members have lost their data, see "
                 "`hulmesh recover`");
}

std::optional<ClusterConfig> FindRunningCluster(const ClusterConfig& config,
                                                const std::filesystem::path& credentials_directory,
                                                Deployment& deployment) {
  if (deployment.host_ips.size() == 1) return std::nullopt;
  deployment.has_unchecked_settings = !deployment.GetLocalMachines(config).empty();
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  EtcdGateway gateway(ListEtcdAddresses(deployment), credentials_directory,
                      EtcdConnection::kTransferTimeout);
  try {
    return CheckNewHost(config, gateway, deployment);
  } catch (const IoError&) {
    return std::nullopt;
  }
}

bool AnnounceHost(const StateDirectory& state_directory, const ClusterConfig& config,
                  const std::vector<TcpAddress>& other_etcd_addresses, Deployment& deployment,
                  std::chrono::milliseconds timeout) {
  if (deployment.host_ips.size() == 1) return true;
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::vector<TcpAddress> addresses = ListEtcdAddresses(deployment);
  for (const TcpAddress& address : other_etcd_addresses) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  EtcdGateway gateway(addresses, state_directory.GetCredentialsDirectory(), timeout);
  try {
    SynchronizeDeployment(state_directory, config, gateway, deployment);
    RequireUnreplacedHost(deployment);
    UpdatePeerUrls(state_directory, deployment, gateway);
    return true;
  } catch (const IoError&) {
    return false;  // etcd has no quorum while a whole cluster starts.
  }
}

bool AnnounceHostToQuorum(const StateDirectory& state_directory, const ClusterConfig& config) {
  bool has_answered = false;
  UpdateDeployment(state_directory, [&](Deployment& deployment) {
    has_answered =
        AnnounceHost(state_directory, config, {}, deployment, EtcdConnection::kTransferTimeout);
  });
  return has_answered;
}

}  // namespace hulmesh
