#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "io/state_directory.h"
#include "operations/deployment/deployment.h"

// Starts the single processes of a cluster. `executable` is the `hulmesh` program.
namespace hulmesh {

struct ProcessList {
  std::vector<MachineId> machines;
  std::vector<int> etcd_members;

  [[nodiscard]] std::size_t GetCount() const { return machines.size() + etcd_members.size(); }
};

// Returns the nodes and etcd members that belong to this host.
[[nodiscard]] ProcessList ListLocalProcesses(const ClusterConfig& config,
                                             const Deployment& deployment);
// Returns those of `processes` that do not run. A paused process runs.
[[nodiscard]] ProcessList ListMissingProcesses(const StateDirectory& state_directory,
                                               ProcessList processes);

void SpawnNode(const StateDirectory& state_directory, MachineId machine,
               const std::filesystem::path& executable);
// Starts this host's missing nodes as forks of one process, `hulmesh node` with kForkNodesFlag.
// They thus have the same random address layout, and so share the entries of a core's branch
// predictors. Measurements: journal/small-step-latency.md.
void SpawnLocalNodes(const StateDirectory& state_directory,
                     const std::filesystem::path& executable);
inline constexpr std::string_view kForkNodesFlag = "--fork-local-machines";
// Runs in that process. Returns the machine in each fork, and std::nullopt in the process itself.
[[nodiscard]] std::optional<MachineId> ForkLocalNodes(const StateDirectory& state_directory);

void SpawnEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable);
// Makes `hulmesh etcd` call RunIsolatedEtcdMember.
inline constexpr std::string_view kIsolatedEtcdFlag = "--isolated";

// Returns the pid files that the nodes and etcd members of this host have or would have.
[[nodiscard]] std::vector<std::filesystem::path> ListPidPaths(
    const StateDirectory& state_directory);

[[nodiscard]] inline std::filesystem::path GetEtcdLogPath(const StateDirectory& state_directory,
                                                          int member) {
  return state_directory.GetEtcdDirectory(member) / "etcd.log";
}

}  // namespace hulmesh
