#pragma once

#include <string>

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_gateway.h"

// The parts of a deployment that change while the cluster serves are records in etcd: the address
// of each host, which only that host or its spare writes, and the hosts of the members. A host
// applies a record only if its generation is higher than the one it has, so neither a stale read
// nor a recovery of etcd reverts a change. The functions throw IoError if etcd does not answer.
namespace hulmesh {

// Exists from the first recovery of etcd, which may lose records that hosts have applied.
inline constexpr const char* kRecoveredDeploymentKey = "recovered_deployment";

// With a host's index, the key of its stage in a rotation of the credentials.
inline constexpr const char* kRotationHostPrefix = "rotation/host/";

// Returns a value that changes with each write of a record.
[[nodiscard]] std::string ReadDeploymentVersion(EtcdGateway& gateway);

// Applies the records to the `deployment` of a new state directory, and writes none. Returns
// `config` with the cluster's current settings. Throws InvalidArgument if this host does not fit
// the cluster, or is a spare with other settings or for a host that still runs.
[[nodiscard]] ClusterConfig CheckNewHost(const ClusterConfig& config, EtcdGateway& gateway,
                                         Deployment& deployment);

// Applies the newer records to `deployment`, and publishes what only this host knows. Sets
// `successor_ip` if a spare has replaced this host. Throws InvalidArgument if this host would
// replace one that still runs, or if etcd belongs to another cluster.
void SynchronizeDeployment(const StateDirectory& state_directory, const ClusterConfig& config,
                           EtcdGateway& gateway, Deployment& deployment);

// Reverts an unfinished move of `member` away from this host. SynchronizeDeployment publishes that.
void ReclaimEtcdMember(int member, Deployment& deployment);

// Records that `member` runs on this host, unless a member has moved since `checked_generation` of
// Deployment::etcd_generation. Applies the records to `deployment`, which thus has the result.
void ClaimEtcdMember(EtcdGateway& gateway, int member, std::uint64_t checked_generation,
                     Deployment& deployment);

}  // namespace hulmesh
