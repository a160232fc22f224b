#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "operations/deployment/deployment.h"

namespace hulmesh {

// Returns whether the open port at `address` presents a certificate of another authority.
[[nodiscard]] bool IsUnrelatedEtcdPort(const TcpAddress& address,
                                       const std::filesystem::path& credentials_directory);

// Returns whether a node or an etcd member of this host may run at `ip`. A paused one answers
// nothing, so an open port counts unless it proves to be another program's or another cluster's.
// The process must ignore SIGPIPE.
[[nodiscard]] bool IsPredecessorRunning(const ClusterConfig& config, Deployment deployment,
                                        const std::filesystem::path& credentials_directory,
                                        const std::string& ip);

// Returns another host on which a node with the credentials runs that has reached a quorum of etcd.
// The process must ignore SIGPIPE.
[[nodiscard]] std::optional<int> FindEstablishedHost(
    const ClusterConfig& config, const Deployment& deployment,
    const std::filesystem::path& credentials_directory);

// Returns whether the node of `machine` answers, and was started with `config`. The process must
// ignore SIGPIPE.
[[nodiscard]] bool IsNodeRunningWithConfig(const ClusterConfig& config, Deployment deployment,
                                           const std::filesystem::path& credentials_directory,
                                           MachineId machine);

}  // namespace hulmesh
