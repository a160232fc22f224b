#include <fmt/format.h>

#include "base/check.h"
#include "cli/cluster_flags.h"
#include "cli/command_registry.h"
#include "client/library/cluster_requests.h"
#include "client/library/status_query.h"
#include "io/clock.h"
#include "operations/cluster/cluster.h"
#include "operations/cluster/configured_settings.h"
#include "operations/cluster/host_file.h"
#include "operations/cluster/wiring_file.h"
#include "tools/workload/static_weights.h"
#include "topology/redundancy_rule.h"

namespace hulmesh {
namespace {

struct UpArguments {
  explicit UpArguments(CLI::App& command) : cluster_flags(command, DispatchDtype::kBf16) {}

  ClusterFlags cluster_flags;
  std::filesystem::path state_directory;
  std::string settings_file;
  std::string host_file;
  std::string host_name;
  std::string wiring_file;
  std::optional<std::string> client_group;
  std::string credentials_directory;
  int base_port = kDefaultBasePort;
  int timeout_seconds = static_cast<int>(LaunchOptions().timeout / std::chrono::seconds(1));
  bool may_create_cluster = false;
  bool skips_wait = false;
  bool only_prepares = false;
};

ClusterConfig ResolveConfig(const StateDirectory& state_directory, const UpArguments& arguments,
                            const std::vector<HostEntry>& hosts) {
  const ClusterFlags& flags = arguments.cluster_flags;
  if (arguments.settings_file.empty() &&
      !std::filesystem::exists(state_directory.GetConfigPath())) {
    ClusterConfig config = flags.MakeConfig();
    AssignFailureDomains(hosts, config);
    // The default rate stands for a wire that one host lacks. Several hosts have real ones.
    if (hosts.size() > 1 && !flags.WasGiven("--link-rate")) config.link_bytes_per_second = 0;
    flags.FitPlacementToDomains(config);
    flags.FitDataThreadsToCpus(config);
    TuneStaticWeights(config);
    return config;
  }
  const ClusterConfig existing = arguments.settings_file.empty()
                                     ? LoadClusterConfig(state_directory)
                                     : LoadConfigFile(arguments.settings_file);
  flags.RequireAgreement(existing);
  ClusterConfig config = flags.OverrideConfig(existing);
  config.placement = existing.placement;
  AssignFailureDomains(hosts, config);
  if (config.policy != existing.policy) {
    config.static_link_prices.clear();
    TuneStaticWeights(config);
  }
  return config;
}

// A script that repeats the first command reverts nothing, but its author should know that.
void WarnOfOverriddenFlags(const StateDirectory& state_directory, const ClusterFlags& flags,
                           const ClusterConfig& requested_config) {
  const auto is_given = [&](const LiveSetting& setting) { return flags.WasGiven(setting.flag); };
  if (std::ranges::none_of(ListLiveSettings(), is_given)) return;
  const ClusterConfig initial_config = LoadClusterConfig(state_directory);
  const ClusterConfig config = QueryClusterConfig(state_directory);
  for (const LiveSetting& setting : ListLiveSettings()) {
    const std::string value = setting.format_value(config);
    if (!is_given(setting) || value == setting.format_value(initial_config) ||
        value == setting.format_value(requested_config))
      continue;
    fmt::print(stderr, "hulmesh: warning: {} stays {}, as `hulmesh configure` has set it\n",
               setting.flag, value);
  }
}

// Only the running cluster knows its placement, and only it can change that.
void RequireMinimumReplicas(const StateDirectory& state_directory) {
  ClusterConfig config = LoadClusterConfig(state_directory);
  config.deferred_machines = {};  // They may have joined.
  try {
    config.placement = internal::ClusterRequests(state_directory)
                           .GetPlacement({internal::MakeDeadline(Timeout(10))})
                           .rows;
    RequireRedundantPlacement(config);
  } catch (const Unavailable&) {
    // This host has no machines, or the root has just failed. `status` has the same check.
  } catch (const InvalidArgument& error) {
    throw Error(fmt::format("{}; the cluster serves, so run `hulmesh place --exclude-dead --apply`",
                            error.what()));
  }
}

int RunUp(const UpArguments& arguments) {
  const Time start = ReadClock();
  const StateDirectory state_directory(arguments.state_directory);
  const std::vector<HostEntry> hosts = arguments.host_file.empty()
                                           ? std::vector<HostEntry>()
                                           : LoadHostFile(arguments.host_file, arguments.host_name);
  const ClusterConfig config = ResolveConfig(state_directory, arguments, hosts);
  LaunchOptions options{.client_group = arguments.client_group,
                        .credentials_directory = arguments.credentials_directory,
                        .may_create_cluster = arguments.may_create_cluster,
                        .has_settings_file = !arguments.settings_file.empty(),
                        .flag_setting_keys = arguments.cluster_flags.ListGivenSettingKeys(),
                        .timeout = std::chrono::seconds(arguments.timeout_seconds)};
  if (arguments.skips_wait) options.last_stage = LaunchStage::kSpawned;
  if (arguments.only_prepares) options.last_stage = LaunchStage::kPrepared;
  if (!hosts.empty()) {
    options.deployment = MakeDeployment(hosts, config, arguments.host_name, arguments.base_port);
  }
  if (!arguments.wiring_file.empty()) {
    options.link_ips = LoadWiringFile(arguments.wiring_file, config.topology);
  }
  const bool is_creation = !std::filesystem::exists(state_directory.GetConfigPath()) &&
                           (hosts.empty() || arguments.may_create_cluster);
  // A settings file is that of the other hosts, to which this host's must become equal.
  const bool changes_own_file =
      !options.has_settings_file && std::filesystem::exists(state_directory.GetConfigPath());
  const ClusterConfig file_config =
      changes_own_file
          ? RevertConfiguredSettings(state_directory, config, options.flag_setting_keys)
          : config;
  const bool raises_minimum =
      changes_own_file &&
      config.min_replica_count > LoadClusterConfig(state_directory).min_replica_count;
  const LaunchResult result = StartCluster(state_directory, file_config, options);
  if (!result.deficit.empty()) fmt::print(stderr, "hulmesh: warning: {}\n", result.deficit);
  if (options.last_stage == LaunchStage::kServing && !is_creation) {
    WarnOfOverriddenFlags(state_directory, arguments.cluster_flags, config);
    if (raises_minimum) RequireMinimumReplicas(state_directory);
  }
  if (!result.adopted_settings.empty()) {
    fmt::print("adopted the running cluster's {}\n", fmt::join(result.adopted_settings, ", "));
  }
  if (result.started_process_count == 0) fmt::print("all processes were already running\n");
  constexpr std::array kStageNames = {"prepared", "started", "serving"};
  fmt::print("{} of {} machines ({}) {} after {:.1f} s in {}\n",
             ListLocalMachines(state_directory).size(), config.GetMachineCount(),
             config.topology.GetName(), kStageNames[static_cast<std::size_t>(options.last_stage)],
             ConvertToSeconds(ReadClock() - start), state_directory.GetRoot().native());
  return 0;
}

CommandRunner DefineUp(CLI::App& command) {
  command.description(
      "Start etcd and one process per machine, or those that are missing, and wait until they "
      "serve");
  command.footer(
      "Examples:\n"
      "  hulmesh up --state-dir /tmp/mesh --torus 4x4x4 --experts 32 --link-rate 100Mbit\n"
      "  hulmesh up --state-dir /tmp/mesh    # after `down`: same settings, same data\n"
      "  hulmesh up --state-dir /tmp/mesh --link-rate 1Gbit    # or with new settings\n"
      "  hulmesh up --state-dir /srv/mesh --host-file hosts.txt --host a --credentials keys "
      "--create");
  const auto arguments = std::make_shared<UpArguments>(command);
  AddStateDirectoryOption(command, arguments->state_directory);
  CLI::Option* host_file =
      command.add_option("--host-file", arguments->host_file, "Maps machines to hosts");
  host_file->needs(
      command.add_option("--host", arguments->host_name, "This host's name in the file")
          ->needs(host_file));
  command
      .add_option("--credentials", arguments->credentials_directory,
                  "Directory written by `hulmesh credentials`")
      ->needs(host_file);
  command
      .add_option("--base-port", arguments->base_port,
                  "First of 6 + machine count ports, for TCP and UDP")
      ->needs(host_file);
  command.add_flag("--create", arguments->may_create_cluster,
                   "For the first start of several hosts, on each; otherwise a new state directory "
                   "only joins a running cluster");
  command.add_option("--settings", arguments->settings_file,
                     "For a spare: a copy of another host's cluster.json, in place of the flags");
  command.add_option("--wiring", arguments->wiring_file,
                     "Gives each end of each link its own address");
  command.add_option_function<std::string>(
      "--client-group", [arguments](const std::string& group) { arguments->client_group = group; },
      "Admit this group's members as clients and to `status`, without the secrets; '' withdraws "
      "that");
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for all machines")
      ->check(CLI::PositiveNumber);
  command.add_flag("--no-wait", arguments->skips_wait, "Return once the processes are started");
  command.add_flag(
      "--prepare-only", arguments->only_prepares,
      "Write the state directory for `hulmesh node` and `hulmesh etcd`; start nothing");
  return [arguments] { return RunUp(*arguments); };
}

const CommandRegistration kRegistration("up", DefineUp);

}  // namespace
}  // namespace hulmesh
