#include <fmt/core.h>

#include "base/check.h"
#include "cli/command_registry.h"
#include "cluster/cluster_guard.h"

namespace hulmesh {
namespace {

struct DownArguments {
  std::filesystem::path state_directory;
  bool removes_files = false;
  int guard_removal = -1;
};

int RunDown(const DownArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  if (arguments.guard_removal >= 0) {
    RunGuardProcess(state_directory, static_cast<Removal>(arguments.guard_removal));
    return 0;
  }
  // Directories named like a cluster's are deleted only next to its settings.
  Require(!arguments.removes_files || std::filesystem::exists(state_directory.GetConfigPath()),
          "state directory {} holds no cluster, so nothing was removed",
          state_directory.GetRoot().native());
  Require(std::filesystem::is_directory(state_directory.GetRoot()),
          "state directory {} does not exist", state_directory.GetRoot().native());
  const int process_count =
      CleanUpCluster(state_directory, arguments.removes_files ? Removal::kAll : Removal::kNothing);
  fmt::print("stopped {} processes\n", process_count);
  return 0;
}

CommandRunner DefineDown(CLI::App& command) {
  command.description("Stop the cluster's processes on this host; `up` resumes with the same data");
  command.footer("Example:\n  hulmesh down --state-dir /tmp/mesh --remove");
  const auto arguments = std::make_shared<DownArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_flag("--remove", arguments->removes_files, "Also delete the cluster's files");
  command.add_option("--guard", arguments->guard_removal)->group("");  // See ClusterGuard.
  return [arguments] { return RunDown(*arguments); };
}

const CommandRegistration kRegistration("down", DefineDown);

}  // namespace
}  // namespace hulmesh
