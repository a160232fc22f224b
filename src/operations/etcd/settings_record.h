#pragma once

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_gateway.h"

// The record in etcd of the cluster's settings and host names, against which a host is checked
// before it takes a name. Until a root has written it, any host passes. The functions throw IoError
// if etcd does not answer.
namespace hulmesh {

// Exists from a recovery of etcd, which may revert the record, until the next PublishSettings.
inline constexpr const char* kRecoveredSettingsKey = "recovered_settings";

// Only the root calls this, since its settings are those of all members.
void PublishSettings(const ClusterConfig& config, const Deployment& deployment,
                     EtcdGateway& gateway);

// Returns `config` with the cluster's values of the settings that can change. Throws
// InvalidArgument if the cluster has other fixed settings or hosts.
ClusterConfig ReadClusterSettings(const ClusterConfig& config, const Deployment& deployment,
                                  EtcdGateway& gateway);

// Returns the keys of cluster.json in which the two differ.
[[nodiscard]] std::vector<std::string> ListChangedSettings(const ClusterConfig& first,
                                                           const ClusterConfig& second);

// Returns the keys with which `config` protects results less than `current`.
[[nodiscard]] std::vector<std::string> ListWeakenedSettings(const ClusterConfig& config,
                                                            const ClusterConfig& current);

// Returns the keys in which a settings file, which may be outdated, must not replace `current`:
// all that differ, except those with which `config` protects results better.
[[nodiscard]] std::vector<std::string> ListSettingsRequiringFlags(const ClusterConfig& config,
                                                                  const ClusterConfig& current);

}  // namespace hulmesh
