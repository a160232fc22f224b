#pragma once

#include "io/state_directory.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/deployment/deployment.h"

// Checks that turn a start that would fail obscurely into one clear error.
namespace hulmesh {

struct FreeResources {
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;           // On the file system of the state directory.
  std::uint64_t disk_headroom_bytes = 0;  // The part of `disk_bytes` that results leave free.
};

[[nodiscard]] FreeResources MeasureFreeResources(const StateDirectory& state_directory);

// Throws Error if etcd is missing, or descriptors or `resources` do not suffice for the idle
// `processes`.
void CheckHostResources(const StateDirectory& state_directory, const ProcessList& processes,
                        const FreeResources& resources);

// Throws IoError, naming the address, unless `processes` can listen on all of their addresses.
// `cable_check` applies to those of a wiring file.
void CheckPorts(const ClusterConfig& config, const Deployment& deployment,
                const ProcessList& processes, AddressCheck cable_check = AddressCheck::kRequired);

// Returns a deployment on one random address in 127.0.0.0/8, with free ports. Clusters that start
// at the same time get different addresses, so they do not compete for ports.
[[nodiscard]] Deployment MakeLoopbackDeployment(const ClusterConfig& config);

}  // namespace hulmesh
