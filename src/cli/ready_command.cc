#include <fmt/core.h>

#include "base/check.h"
#include "cli/cluster_flags.h"
#include "cli/command_registry.h"
#include "operations/cluster/node_probe.h"

namespace hulmesh {
namespace {

struct ReadyArguments {
  std::filesystem::path state_directory;
  std::vector<std::string> machine_ranges;
  double timeout_seconds = 1;
};

// Only the nodes themselves are asked, so the probes of a large cluster do not load its root.
int RunReady(const ReadyArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  NodeProbe probe(state_directory);
  const std::vector<MachineId> local_machines = ListLocalMachines(state_directory);
  const std::vector<MachineId> machines =
      arguments.machine_ranges.empty()
          ? local_machines
          : ParseMachineRanges(arguments.machine_ranges, LoadClusterConfig(state_directory))
                .ToVector();
  const MachineSet remote_machines = MachineSet(machines) - MachineSet(local_machines);
  Require(remote_machines.IsEmpty(), "machines {} are not on this host",
          remote_machines.ToString());
  Require(!machines.empty(), "this host has no machine");
  const auto reports = probe.SendCommand(AdminCommand::kReport, machines,
                                         ConvertToDuration(arguments.timeout_seconds));
  for (const MachineId machine : machines) {
    const std::optional<NodeReport>& report = reports[machine];
    if (!report) throw Error(fmt::format("machine {} does not answer", machine));
    Require<Error>(report->status.is_serving, "machine {} does not serve in its latest epoch={}",
                   machine, report->status.epoch);
    Require<Error>(
        !report->may_be_evicted,
        "machine {} has no link or path to members of its latest epoch={}, and may be evicted",
        machine, report->status.epoch);
  }
  fmt::print("machines {} serve\n", MachineSet(machines).ToString());
  return 0;
}

CommandRunner DefineReady(CLI::App& command) {
  command.description("Exit with 0 if this host's machines serve: a container's readiness probe");
  command.footer("Example:\n  hulmesh ready --state-dir /srv/mesh --machine 5");
  const auto arguments = std::make_shared<ReadyArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command
      .add_option("--machine,--machines", arguments->machine_ranges, "Only these, such as 5 or 0-3")
      ->delimiter(',');
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for their answers")
      ->check(CLI::Range(0.01, 3600.0));
  return [arguments] { return RunReady(*arguments); };
}

const CommandRegistration kRegistration("ready", DefineReady);

}  // namespace
}  // namespace hulmesh
