#pragma once

#include <filesystem>
#include <vector>

#include "io/state_directory.h"

// Starts the single processes of a cluster. `executable` is the `hulmesh` program.
namespace hulmesh {

void SpawnNode(const StateDirectory& state_directory, MachineId machine,
               const std::filesystem::path& executable);
void SpawnEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable);

// Returns the pid files that the nodes and etcd members of this host have or would have.
[[nodiscard]] std::vector<std::filesystem::path> ListPidPaths(
    const StateDirectory& state_directory);

[[nodiscard]] inline std::filesystem::path GetEtcdLogPath(const StateDirectory& state_directory,
                                                          int member) {
  return state_directory.GetEtcdDirectory(member) / "etcd.log";
}

}  // namespace hulmesh
