#include <spdlog/spdlog.h>

#include <csignal>

#include "base/check.h"
#include "cli/command_registry.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/host_addresses.h"
#include "operations/cluster/linked_data.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "runtime/cluster_log.h"
#include "runtime/daemon.h"

namespace hulmesh {
namespace {

struct NodeArguments {
  std::filesystem::path state_directory;
  std::optional<MachineId> machine;
  bool forks_local_machines = false;
};

int RunNode(const NodeArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  Require(arguments.machine || arguments.forks_local_machines, "--machine is required");
  RequireOwner(state_directory.GetRoot());
  CpuContention& contention = CpuContention::CreateShared();
  StartBarrier barrier;
  std::optional<ClusterConfig> config;  // Forked nodes share its pages.
  if (arguments.forks_local_machines) config = LoadClusterConfig(state_directory);
  const std::optional<MachineId> machine =
      arguments.forks_local_machines ? ForkLocalNodes(state_directory) : arguments.machine;
  if (!machine) return 0;
  Require(std::filesystem::exists(state_directory.GetMachineDirectory(*machine)),
          "state directory {} has no machine {}; create it with `hulmesh up --prepare-only`",
          state_directory.GetRoot().native(), *machine);
  if (!FindProcess(state_directory.GetNodePidPath(*machine))) UpdateNodeReserve(state_directory);
  if (ClaimPidFile(state_directory.GetNodePidPath(*machine))) {
    UpdateDeployment(state_directory, ResolveHostAddresses);  // Otherwise `up` has done so.
  }
  AddLinkedDataReferences(state_directory, state_directory.GetDataDirectory(*machine));
  StartLogging(fmt::format("machine {}", *machine));
  // A write past the file size limit must end in an error message, and not in a signal.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  try {
    if (!config) config = LoadClusterConfig(state_directory);
    RunDaemon(state_directory, *config, *machine, contention, barrier);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
  }
  return 1;
}

CommandRunner DefineNode(CLI::App& command) {
  command.description("Run one machine in the foreground, for systemd, Slurm or containers");
  command.footer(
      "Example:\n"
      "  hulmesh up --state-dir /srv/mesh --torus 2x2x2 --prepare-only\n"
      "  hulmesh node --state-dir /srv/mesh --machine 5");
  const auto arguments = std::make_shared<NodeArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_option("--machine", arguments->machine, "Index of the machine (required)");
  command.add_flag(std::string(kForkNodesFlag), arguments->forks_local_machines)->group("");
  return [arguments] { return RunNode(*arguments); };
}

const CommandRegistration kRegistration("node", DefineNode);

}  // namespace
}  // namespace hulmesh
