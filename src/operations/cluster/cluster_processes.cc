#include "operations/cluster/cluster_processes.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"

namespace hulmesh {
namespace {

std::filesystem::path GetNodeParentPidPath(const StateDirectory& state_directory) {
  return state_directory.GetMachinesRoot() / "parent_pid";
}

// Turns kForkNodesFlag, the last argument, into "--machine N" for tools such as ps.
void ShowMachineInCommandLine(MachineId machine) {
  char* argument = program_invocation_name;
  while (argument != kForkNodesFlag) argument += std::strlen(argument) + 1;
  std::ranges::fill_n(argument, std::ssize(kForkNodesFlag), '\0');
  fmt::format_to_n(argument, kForkNodesFlag.size(), "--machine{}{}", '\0', machine);
}

}  // namespace

ProcessList ListLocalProcesses(const ClusterConfig& config, const Deployment& deployment) {
  return {deployment.GetLocalMachines(config), deployment.GetLocalEtcdMembers()};
}

ProcessList ListMissingProcesses(const StateDirectory& state_directory, ProcessList processes) {
  std::erase_if(processes.machines, [&](MachineId machine) {
    return FindProcess(state_directory.GetNodePidPath(machine)).has_value();
  });
  std::erase_if(processes.etcd_members, [&](int member) {
    return FindProcess(state_directory.GetEtcdPidPath(member)).has_value();
  });
  return processes;
}

// The canonical path gives the process the program's name in place of "exe".
void SpawnNode(const StateDirectory& state_directory, MachineId machine,
               const std::filesystem::path& executable) {
  UpdateNodeReserve(state_directory);
  SpawnProcess({.arguments = {std::filesystem::canonical(executable), "node", "--state-dir",
                              state_directory.GetRoot(), "--machine", std::to_string(machine)},
                .log_path = state_directory.GetLogPath(),
                .pid_path = state_directory.GetNodePidPath(machine)});
}

void SpawnLocalNodes(const StateDirectory& state_directory,
                     const std::filesystem::path& executable) {
  const std::filesystem::path pid_path = GetNodeParentPidPath(state_directory);
  const bool has_succeeded =
      RunProcess({.arguments = {std::filesystem::canonical(executable), "node", "--state-dir",
                                state_directory.GetRoot(), std::string(kForkNodesFlag)},
                  .log_path = state_directory.GetLogPath(),
                  .pid_path = pid_path});
  DeletePidFile(pid_path);
  Require<Error>(has_succeeded, "cannot start the nodes; see {}",
                 state_directory.GetLogPath().native());
}

std::optional<MachineId> ForkLocalNodes(const StateDirectory& state_directory) {
  // The lower machine of a link dials, so in this order it mostly finds its peer listening.
  std::vector<MachineId> machines =
      ListMissingProcesses(state_directory, {ListLocalMachines(state_directory)}).machines;
  std::ranges::reverse(machines);
  std::vector<std::filesystem::path> pid_paths;
  for (const MachineId machine : machines)
    pid_paths.push_back(state_directory.GetNodePidPath(machine));
  const std::optional<std::size_t> index = ForkProcesses(pid_paths);
  if (!index) return std::nullopt;
  ShowMachineInCommandLine(machines[*index]);
  return machines[*index];
}

void SpawnEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable) {
  SpawnProcess({.arguments = {std::filesystem::canonical(executable), "etcd", "--state-dir",
                              state_directory.GetRoot(), "--member", std::to_string(member)},
                .log_path = GetEtcdLogPath(state_directory, member),
                .pid_path = state_directory.GetEtcdPidPath(member)});
}

std::vector<std::filesystem::path> ListPidPaths(const StateDirectory& state_directory) {
  std::vector<std::filesystem::path> paths = {GetNodeParentPidPath(state_directory)};
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    paths.push_back(state_directory.GetNodePidPath(machine));
  }
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    paths.push_back(state_directory.GetEtcdPidPath(member));
  }
  return paths;
}

}  // namespace hulmesh
