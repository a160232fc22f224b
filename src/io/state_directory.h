#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/types.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// The layout of the files of one cluster on one host. The directory has mode 0700, which is what
// admits clients: only its owner, or also a client group, can reach the sockets.
class StateDirectory {
 public:
  using Path = std::filesystem::path;

  // Implicit, so that functions on a state directory accept a path.
  StateDirectory(const Path& root);  // NOLINT(google-explicit-constructor)

  [[nodiscard]] const Path& GetRoot() const { return root_; }  // Absolute.
  [[nodiscard]] Path GetConfigPath() const { return root_ / "cluster.json"; }
  [[nodiscard]] Path GetDeploymentPath() const { return root_ / "deployment.json"; }
  [[nodiscard]] Path GetLogPath() const { return root_ / "cluster.log"; }
  [[nodiscard]] Path GetCredentialsDirectory() const { return root_ / "credentials"; }
  [[nodiscard]] Path GetEtcdRoot() const { return root_ / "etcd"; }
  [[nodiscard]] Path GetEtcdDirectory(int member) const {
    return GetEtcdRoot() / std::to_string(member);
  }
  [[nodiscard]] Path GetEtcdPidPath(int member) const { return GetEtcdDirectory(member) / "pid"; }
  // etcd accepts only a socket name of the form "host:port".
  [[nodiscard]] Path GetEtcdSocketPath(int member) const {
    return GetEtcdDirectory(member) / "client:0";
  }
  [[nodiscard]] Path GetMachinesRoot() const { return root_ / "machines"; }
  // Exists only for the machines that run on this host.
  [[nodiscard]] Path GetMachineDirectory(MachineId machine) const {
    return GetMachinesRoot() / std::to_string(machine);
  }
  [[nodiscard]] Path GetNodePidPath(MachineId machine) const {
    return GetMachineDirectory(machine) / "pid";
  }
  [[nodiscard]] Path GetDataDirectory(MachineId machine) const {
    return GetMachineDirectory(machine) / "data";
  }
  [[nodiscard]] Path GetClientSocketPath(MachineId machine) const {
    return GetMachineDirectory(machine) / "client.sock";
  }
  [[nodiscard]] Path GetAdminSocketPath(MachineId machine) const {
    return GetMachineDirectory(machine) / "admin.sock";
  }

 private:
  Path root_;
};

// Throws InvalidArgument if the directory holds no cluster.
[[nodiscard]] ClusterConfig LoadClusterConfig(const StateDirectory& state_directory);
// Reads a copy of a cluster.json. Throws IoError or CorruptData.
[[nodiscard]] ClusterConfig LoadConfigFile(const std::filesystem::path& path);
void SaveClusterConfig(const StateDirectory& state_directory, const ClusterConfig& config);

// Returns the machines that run on this host, in ascending order: all of them without a host file.
[[nodiscard]] std::vector<MachineId> ListLocalMachines(const StateDirectory& state_directory);

}  // namespace hulmesh
