#include <fmt/core.h>

#include "base/check.h"
#include "cli/command_registry.h"
#include "client/library/cluster_requests.h"

namespace hulmesh {
namespace {

struct ConfigureArguments {
  std::filesystem::path state_directory;
  SettingOverrides changes;
  double timeout_seconds = 60;
};

int RunConfigure(const ConfigureArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  const ClusterConfig initial_config = LoadClusterConfig(state_directory);
  std::ignore = MergeOverrides(initial_config, {}, arguments.changes);  // Needs no running cluster.
  const internal::RequestLimits limits{internal::MakeDeadline(Timeout(arguments.timeout_seconds))};
  internal::ClusterRequests requests(state_directory);
  ClusterConfig config = initial_config;
  ApplyOverrides(initial_config, requests.GetStatus(limits).setting_overrides, config);
  if (!arguments.changes.empty()) requests.ChangeSettings(arguments.changes, limits);
  for (const LiveSetting& setting : ListLiveSettings()) {
    for (const SettingOverride& change : arguments.changes) {
      if (change.flag == setting.flag) setting.parse_value(change.value, config);
    }
    fmt::print("{} {}\n", setting.flag, setting.format_value(config));
  }
  return 0;
}

CommandRunner DefineConfigure(CLI::App& command) {
  command.description("Change settings while the cluster serves, and print their values");
  command.footer(
      "Run it on one host. The change also reaches the hosts that are down.\n\n"
      "Example:\n  hulmesh configure --state-dir /tmp/mesh --link-rate 1Gbit --retain-steps 64");
  const auto arguments = std::make_shared<ConfigureArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  for (const LiveSetting& setting : ListLiveSettings()) {
    const auto add_change = [arguments, flag = setting.flag](const std::string& value) {
      arguments->changes.push_back({flag, value});
    };
    command.add_option_function<std::string>(setting.flag, add_change, setting.description);
  }
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for the cluster")
      ->check(CLI::Range(1.0, 86400.0));
  return [arguments] { return RunConfigure(*arguments); };
}

const CommandRegistration kRegistration("configure", DefineConfigure);

}  // namespace
}  // namespace hulmesh
