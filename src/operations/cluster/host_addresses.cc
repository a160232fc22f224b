#include "operations/cluster/host_addresses.h"

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "io/retry.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_membership.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/predecessor_probe.h"

namespace hulmesh {

void ResolveHostAddresses(Deployment& deployment) {
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    ResolveHostAddress(deployment, host);
  }
  std::ignore = ListenOnTcpSocket({deployment.GetLocalIp()});
}

void RequireResolvedNames(const Deployment& deployment) {
  for (const auto& [host, dns_name] : deployment.dns_names) {
    Require(!deployment.host_ips.at(host).empty(),
            "cannot resolve {} of host {} to an IP address, and no running cluster has its address",
            dns_name, deployment.GetHostName(host));
  }
}

void RequireRunningEtcdMember(const Deployment& deployment, Duration timeout) {
  const auto has_open_port = [&] {
    return IsAnyPortOpen(ListEtcdAddresses(deployment)) ||
           !FindMovedEtcdMembers(deployment).empty();
  };
  Require<Error>(RetryUntil(ReadClock() + timeout, has_open_port),
                 "this state directory is new, and no etcd member of the host file answers. To "
                 "create a cluster, add --create on all hosts. To join an existing one, start "
                 "its other hosts first; if two members have lost their data, see "
                 "`hulmesh recover`");
}

std::optional<ClusterConfig> FindRunningCluster(const ClusterConfig& config,
                                                const std::filesystem::path& credentials_directory,
                                                bool may_create_cluster, Deployment& deployment) {
  if (deployment.host_ips.size() == 1) return std::nullopt;
  deployment.has_unchecked_settings = !deployment.GetLocalMachines(config).empty();
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const auto check_host = [&](std::vector<TcpAddress> addresses) -> std::optional<ClusterConfig> {
    EtcdGateway gateway(std::move(addresses), credentials_directory,
                        EtcdConnection::kTransferTimeout);
    try {
      return CheckNewHost(config, gateway, deployment);
    } catch (const IoError&) {
      return std::nullopt;
    }
  };
  if (auto running_config = check_host(ListEtcdAddresses(deployment))) return running_config;
  // A host without a member creates nothing, and a new cluster has many of them.
  if (may_create_cluster && deployment.GetLocalEtcdMembers().empty()) return std::nullopt;
  std::vector<TcpAddress> addresses = FindMovedEtcdMembers(deployment);
  std::erase_if(addresses, [&](const TcpAddress& address) {
    return IsUnrelatedEtcdPort(address, credentials_directory);
  });
  if (addresses.empty()) {
    // Members on several hosts create a cluster only together, but these would need no other host.
    if (may_create_cluster && deployment.GetLocalEtcdMembers().size() == kEtcdMemberCount) {
      const std::optional<int> host =
          FindEstablishedHost(config, deployment, credentials_directory);
      Require<Error>(
          !host,
          "host {} runs nodes of a cluster with these credentials, so the cluster exists. "
          "Start the hosts of its etcd members, and repeat this command without --create; "
          "if no member has its data, first run `hulmesh down --remove` on all hosts",
          deployment.GetHostName(host.value_or(0)));
    }
    return std::nullopt;
  }
  if (auto running_config = check_host(addresses)) return running_config;
  Require<Error>(
      !may_create_cluster,
      "an etcd member listens at {}, where the host file has none, so the cluster exists. "
      "Start its other hosts, and repeat this command without --create; if two members "
      "have lost their data, see `hulmesh recover`",
      addresses.front().ToString());
  return std::nullopt;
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
  // A recovery may have reverted a move that this host has seen.
  if (ListLocalMembersWithData(state_directory, deployment) != deployment.GetLocalEtcdMembers())
    std::ranges::copy(FindMovedEtcdMembers(deployment), std::back_inserter(addresses));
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
