#include <spdlog/spdlog.h>

#include <csignal>

#include "base/check.h"
#include "cli/command_registry.h"
#include "cluster/process.h"
#include "runtime/cluster_log.h"
#include "runtime/daemon.h"

namespace hulmesh {
namespace {

struct NodeArguments {
  std::string state_directory;
  MachineId machine = 0;
};

int RunNode(const NodeArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  Require(std::filesystem::exists(state_directory.GetMachineDirectory(arguments.machine)),
          "state directory {} has no machine {}; create it with `hulmesh up --prepare-only`",
          state_directory.GetRoot().native(), arguments.machine);
  ClaimPidFile(state_directory.GetNodePidPath(arguments.machine));
  StartLogging(fmt::format("machine {}", arguments.machine));
  // A write past the file size limit must end in an error message, and not in a signal.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  try {
    RunDaemon(state_directory, arguments.machine);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return 1;
  }
}

CommandRunner DefineNode(CLI::App& command) {
  command.description("Run one machine in the foreground, for systemd, Slurm or containers");
  command.footer(
      "Example:\n"
      "  hulmesh up --state-dir /srv/mesh --torus 2x2x2 --prepare-only\n"
      "  hulmesh node --state-dir /srv/mesh --machine 5");
  const auto arguments = std::make_shared<NodeArguments>();
  command.add_option("--state-dir", arguments->state_directory, "Directory of the cluster's files")
      ->required();
  command.add_option("--machine", arguments->machine, "Index of the machine")->required();
  return [arguments] { return RunNode(*arguments); };
}

const CommandRegistration kRegistration("node", DefineNode);

}  // namespace
}  // namespace hulmesh
