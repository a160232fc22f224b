#pragma once

#include <vector>

#include "operations/deployment/deployment.h"

// Brings a host's deployment up to date before its processes start.
namespace hulmesh {

// Resolves all DNS names again. Throws IoError if this host's address is then not a local one.
void ResolveHostAddresses(Deployment& deployment);

// Throws InvalidArgument if neither DNS nor etcd has given the address of a host with a DNS name.
void RequireResolvedNames(const Deployment& deployment);

// Throws Error, which names `--create`, unless an etcd member accepts a connection within
// `timeout`.
void RequireRunningEtcdMember(const Deployment& deployment, Duration timeout);

// For a new state directory: calls CheckNewHost, and returns its result, or std::nullopt if etcd
// has no quorum, as while a cluster is being created. With `may_create_cluster`, throws Error if a
// member without a quorum runs on a host that the host file does not mark, or if this host would
// create an etcd by itself beside the nodes of an existing cluster.
[[nodiscard]] std::optional<ClusterConfig> FindRunningCluster(
    const ClusterConfig& config, const std::filesystem::path& credentials_directory,
    bool may_create_cluster, Deployment& deployment);

// Exchanges addresses and the hosts of members with etcd, if that answers within `timeout`;
// otherwise the nodes do so later. It also tries `other_etcd_addresses`. Throws Error if a spare
// has replaced this host, or if this host would replace one that still runs. With the default
// timeout, members that wait for a quorum hardly delay the start of a cluster.
// Returns false if etcd has not answered.
bool AnnounceHost(const StateDirectory& state_directory, const ClusterConfig& config,
                  const std::vector<TcpAddress>& other_etcd_addresses, Deployment& deployment,
                  std::chrono::milliseconds timeout = std::chrono::milliseconds(400));
// The same for the directory's own deployment, when etcd is expected to have a quorum.
bool AnnounceHostToQuorum(const StateDirectory& state_directory, const ClusterConfig& config);

}  // namespace hulmesh
