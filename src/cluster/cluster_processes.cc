#include "cluster/cluster_processes.h"

#include "cluster/process.h"
#include "runtime/deployment.h"

namespace hulmesh {

// The canonical path gives the process the program's name in place of "exe".
void SpawnNode(const StateDirectory& state_directory, MachineId machine,
               const std::filesystem::path& executable) {
  SpawnProcess({.arguments = {std::filesystem::canonical(executable), "node", "--state-dir",
                              state_directory.GetRoot(), "--machine", std::to_string(machine)},
                .log_path = state_directory.GetLogPath(),
                .pid_path = state_directory.GetNodePidPath(machine)});
}

void SpawnEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable) {
  SpawnProcess({.arguments = {std::filesystem::canonical(executable), "etcd", "--state-dir",
                              state_directory.GetRoot(), "--member", std::to_string(member)},
                .log_path = GetEtcdLogPath(state_directory, member),
                .pid_path = state_directory.GetEtcdPidPath(member)});
}

std::vector<std::filesystem::path> ListPidPaths(const StateDirectory& state_directory) {
  std::vector<std::filesystem::path> paths;
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    paths.push_back(state_directory.GetNodePidPath(machine));
  }
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    paths.push_back(state_directory.GetEtcdPidPath(member));
  }
  return paths;
}

}  // namespace hulmesh
