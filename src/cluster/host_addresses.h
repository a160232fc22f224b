#pragma once

#include <vector>

#include "deployment/deployment.h"

// Brings a host's deployment up to date before its processes start.
namespace hulmesh {

// Resolves all DNS names again. Throws IoError if this host's address is then not a local one.
void ResolveHostAddresses(Deployment& deployment);

// Exchanges addresses and the hosts of members with etcd, if that answers at once; otherwise the
// nodes do so later. It also tries `other_etcd_addresses`. Throws Error if a spare has replaced
// this host, or if this host would replace one that still runs.
void AnnounceHost(const StateDirectory& state_directory, const ClusterConfig& config,
                  const std::filesystem::path& credentials_directory,
                  const std::vector<TcpAddress>& other_etcd_addresses, Deployment& deployment);

}  // namespace hulmesh
