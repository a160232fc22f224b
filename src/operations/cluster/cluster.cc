#include "operations/cluster/cluster.h"

#include <fmt/format.h>

#include <csignal>

#include "base/check.h"
#include "io/files.h"
#include "io/retry.h"
#include "io/temporary_directory.h"
#include "operations/cluster/client_access.h"
#include "operations/cluster/cluster_guard.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_changes.h"
#include "operations/cluster/etcd_health.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/etcd_recovery.h"
#include "operations/cluster/fault_injection.h"
#include "operations/cluster/host_addresses.h"
#include "operations/cluster/host_checks.h"
#include "operations/cluster/process.h"
#include "operations/cluster/readiness.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/etcd_gateway.h"
#include "operations/etcd/settings_record.h"
#include "runtime/cluster_log.h"
#include "runtime/daemon.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// For the guard of a killed `up`, which holds the lock until it has cleaned up.
constexpr Duration kStateLockTimeout = std::chrono::seconds(5);

// A removal leaves mount points and their ancestors, as directories without files.
bool HasFiles(const fs::path& path) {
  if (!fs::is_directory(path)) return fs::exists(path);
  return std::ranges::any_of(
      fs::recursive_directory_iterator(path, fs::directory_options::skip_permission_denied),
      [](const fs::directory_entry& entry) { return !fs::is_directory(entry.symlink_status()); });
}

Deployment PlanNewCluster(const StateDirectory& state_directory, const ClusterConfig& config,
                          const LaunchOptions& options) {
  for (const fs::path& path :
       {state_directory.GetMachinesRoot(), state_directory.GetEtcdRoot(),
        state_directory.GetCredentialsDirectory(), state_directory.GetDeploymentPath()}) {
    Require(!HasFiles(path),
            "state directory {} is stale: it has {} but no cluster.json; delete it or use another",
            state_directory.GetRoot().native(), path.filename().native());
  }
  Require(options.deployment || config.host_indexes.empty(),
          "--settings describes several hosts, and this state directory is new; add --host-file, "
          "--host and --credentials");
  if (!options.deployment) return MakeLoopbackDeployment(config);
  Require(options.deployment->host_ips.size() == 1 || !options.credentials_directory.empty(),
          "several hosts need --credentials; create them once with `hulmesh credentials`");
  Deployment deployment = *options.deployment;
  deployment.has_unpublished_address = true;
  if (options.credentials_directory.empty()) return deployment;
  ValidateCredentials(options.credentials_directory, deployment.ListEtcdIps());
  ResolveHostAddresses(deployment);
  if (deployment.host_ips.size() > 1 && !options.may_create_cluster)
    RequireRunningEtcdMember(deployment, std::min(options.timeout, kRestartGracePeriod));
  return deployment;
}

void RequireInitialEtcdHosts(const ClusterConfig& config, const Deployment& deployment) {
  for (const MachineId machine : config.deferred_machines.ToVector()) {
    const int host = GetHostIndex(config, machine);
    Require(deployment.GetEtcdMembers(host).empty(),
            "host {} is deferred, but a new cluster needs its etcd member; mark another host with "
            "`etcd`, and use `hulmesh move-etcd` later",
            deployment.GetHostName(host));
  }
}

void ApplyHostOptions(const LaunchOptions& options, Deployment& deployment) {
  if (!options.link_ips.empty()) deployment.link_ips = options.link_ips;
  deployment.client_group = options.client_group.value_or(deployment.client_group);
}

// A host file decides only this host's address. Each other host publishes its own, so an outdated
// file reverts nothing; it only tells where else to look for etcd.
void ApplyHostFile(const StateDirectory& state_directory, const Deployment& requested,
                   bool is_stopped, Deployment& deployment) {
  const int host = deployment.local_host_index;
  const bool has_new_ip = requested.GetLocalIp() != deployment.GetLocalIp();
  Require(
      requested.host_ips.size() == deployment.host_ips.size() &&
          requested.local_host_index == host && requested.base_port == deployment.base_port &&
          (!has_new_ip || requested.host_ips.size() > 1 || !deployment.GetDnsName(host).empty()),
      "state directory {} holds a cluster with other hosts or ports; delete it with "
      "`hulmesh down --remove`, or use another",
      state_directory.GetRoot().native());
  Require(is_stopped || !has_new_ip,
          "this host runs at {}, not at {}; stop it with `hulmesh down` first",
          deployment.GetLocalIp(), requested.GetLocalIp());
  if (deployment.host_names.empty()) deployment.host_names = requested.host_names;
  deployment.has_unpublished_address |= has_new_ip;
  deployment.SetAddress(host, requested.GetLocalIp(), requested.GetDnsName(host));
}

// A saved address may come from a corrupt record of an earlier release, which has no checksum. So
// this also applies a record of the saved generation again, if the host file confirms its address.
bool AnnounceHostWithHostFile(const StateDirectory& state_directory, const ClusterConfig& config,
                              const Deployment& requested, Deployment& deployment) {
  const Deployment saved = deployment;
  std::vector<int> contradicted_hosts;
  for (auto& [host, generation] : deployment.host_generations) {
    if (host != saved.local_host_index && generation > 0 && saved.GetDnsName(host).empty() &&
        requested.host_ips.at(host) != saved.host_ips.at(host)) {
      contradicted_hosts.push_back(host);
      --generation;
    }
  }
  // A host that has joined meanwhile may have got a member, and need not be marked.
  Deployment new_hosts = requested;
  for (int host = 0; host < std::ssize(new_hosts.host_ips); ++host) {
    if (new_hosts.host_ips[host] == saved.host_ips.at(host)) new_hosts.host_ips[host].clear();
  }
  std::vector<TcpAddress> addresses = FindMovedEtcdMembers(new_hosts);
  std::ranges::copy(ListEtcdAddresses(requested), std::back_inserter(addresses));
  const bool has_quorum = AnnounceHost(state_directory, config, addresses, deployment);
  for (const int host : contradicted_hosts) {
    if (deployment.host_generations[host] > saved.host_generations.at(host)) continue;
    deployment.host_generations[host] = saved.host_generations.at(host);
    if (deployment.host_ips[host] != requested.host_ips[host])
      deployment.SetAddress(host, saved.host_ips[host], "");
  }
  return has_quorum;
}

Deployment UpdateExistingDeployment(const StateDirectory& state_directory,
                                    const ClusterConfig& config, const LaunchOptions& options,
                                    bool is_stopped, bool& has_quorum) {
  return UpdateDeployment(state_directory, [&](Deployment& deployment) {
    Require(is_stopped || options.link_ips.empty() || options.link_ips == deployment.link_ips,
            "the cluster in {} runs with another --wiring; stop it with `hulmesh down` first",
            state_directory.GetRoot().native());
    ApplyHostOptions(options, deployment);
    if (options.deployment)
      ApplyHostFile(state_directory, *options.deployment, is_stopped, deployment);
    if (is_stopped) ResolveHostAddresses(deployment);
    ValidateCredentials(state_directory.GetCredentialsDirectory(), deployment.ListLocalEtcdIps());
    has_quorum = options.deployment ? AnnounceHostWithHostFile(state_directory, config,
                                                               *options.deployment, deployment)
                                    : AnnounceHost(state_directory, config, {}, deployment);
  });
}

// Returns the keys of the settings that `config` changes.
std::vector<std::string> CheckSettingChanges(const StateDirectory& state_directory,
                                             const ClusterConfig& config, bool is_stopped) {
  std::vector<std::string> keys = ListChangedSettings(LoadClusterConfig(state_directory), config);
  for (const std::string& key : keys) {
    Require(!IsFixedSetting(key),
            "state directory {} holds a cluster with other {}; delete it with "
            "`hulmesh down --remove`, or use another",
            state_directory.GetRoot().native(), key);
    Require(is_stopped,
            "the cluster in {} runs with another {}; stop it with `hulmesh down` first, or omit "
            "the flag and see `hulmesh configure`",
            state_directory.GetRoot().native(), key);
  }
  return keys;
}

// A spare's first command may be repeated after a change of the settings. For a directory with
// unchecked settings, the nodes make this comparison with etcd's record.
void ValidateSettingsFile(const StateDirectory& state_directory, const ClusterConfig& config,
                          const Deployment& deployment, const LaunchOptions& options) {
  if (deployment.has_unchecked_settings || deployment.GetLocalMachines(config).empty()) return;
  std::vector<std::string> keys =
      ListSettingsRequiringFlags(config, LoadClusterConfig(state_directory));
  for (const std::string& key : options.flag_setting_keys) std::erase(keys, key);
  if (options.deployment) std::erase(keys, "rack_indexes");  // The host file sets them.
  Require(keys.empty(),
          "--settings would change {} of the cluster in {}; omit it to keep the current values, "
          "or add their flags",
          fmt::join(keys, ", "), state_directory.GetRoot().native());
}

// Exempts what the operator has set from the comparison with etcd's record. A command with a host
// file may be a repetition of the first one, with its outdated flags.
void RecordExplicitSettings(const StateDirectory& state_directory, const ClusterConfig& config,
                            const LaunchOptions& options,
                            const std::vector<std::string>& changed_keys, bool is_stopped) {
  UpdateDeployment(state_directory, [&](Deployment& deployment) {
    std::set<std::string>& keys = deployment.explicit_setting_keys;
    // No node of a single host clears them.
    if (deployment.host_ips.size() == 1 && is_stopped)
      keys = {options.flag_setting_keys.begin(), options.flag_setting_keys.end()};
    if (deployment.host_ips.size() == 1 || deployment.GetLocalMachines(config).empty()) return;
    if (deployment.has_unchecked_settings && (options.deployment || options.has_settings_file)) {
      for (const std::string& key : changed_keys) keys.erase(key);
      deployment.has_copied_settings |= !options.deployment;
    } else {
      for (const std::string& key : changed_keys) {
        // A file may be newer than a restored directory, and still older than the record.
        const bool is_from_file = options.has_settings_file &&
                                  std::ranges::count(options.flag_setting_keys, key) == 0 &&
                                  !(options.deployment && key == "rack_indexes");
        if (is_from_file) {
          keys.erase(key);
        } else {
          keys.insert(key);
        }
      }
    }
    if (!options.deployment)
      keys.insert(options.flag_setting_keys.begin(), options.flag_setting_keys.end());
  });
}

// Credentials that share the secret or the authority with the installed ones are those of the same
// cluster, and repair a partial copy.
void RepairCredentials(const StateDirectory& state_directory, const fs::path& source) {
  ValidateCredentials(source, {});
  const fs::path installed = state_directory.GetCredentialsDirectory();
  const LinkKey key = LoadLinkKey(source);
  const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(installed);
  if (keys.size() > 1 && key == keys.back()) return;  // A rotation is under way.
  Require(
      key.secret == keys.front().secret || key.authority == keys.front().authority,
      "state directory {} holds a cluster with other credentials; `hulmesh rotate` changes them",
      state_directory.GetRoot().native());
  CopyCredentials(source, installed);
}

void CreateClusterFiles(const StateDirectory& state_directory, const ClusterConfig& config,
                        const Deployment& deployment, const LaunchOptions& options) {
  if (options.credentials_directory.empty()) {
    CreateCredentials(state_directory.GetCredentialsDirectory(), deployment.host_ips);
  } else {
    CopyCredentials(options.credentials_directory, state_directory.GetCredentialsDirectory());
  }
  PrepareEtcdMembers(state_directory, deployment,
                     options.may_create_cluster || deployment.host_ips.size() == 1);
  SaveDeployment(state_directory, deployment);
  SaveClusterConfig(state_directory, config);  // Last: it marks the directory as complete.
}

void PrepareMachines(const StateDirectory& state_directory, std::span<const MachineId> machines) {
  if (!fs::exists(state_directory.GetMachinesRoot())) {
    CreatePrivateDirectory(state_directory.GetMachinesRoot());
  }
  for (const MachineId machine : machines) {
    CreatePrivateDirectory(state_directory.GetMachineDirectory(machine));
  }
  SyncDirectoryAndAncestors(state_directory.GetMachinesRoot());
}

// Their watchdogs may not have seen the deletion yet, and would end them after this command.
void KillEtcdMembersWithoutData(const StateDirectory& state_directory,
                                const Deployment& deployment) {
  for (const int member : deployment.GetLocalEtcdMembers()) {
    const fs::path pid_path = state_directory.GetEtcdPidPath(member);
    if (!FindProcess(pid_path) || HasEtcdData(state_directory, member)) continue;
    // A joining member creates its log before it answers.
    const bool has_answered =
        !ReadEtcdHealth(state_directory, std::array{member}).front().member_id.empty();
    if (has_answered && !HasEtcdData(state_directory, member)) KillProcesses(std::array{pid_path});
    WaitForExitingProcesses(std::array{pid_path});  // Its watchdog may have acted meanwhile.
  }
}

// Precedes the start of the nodes, so that they find the outcomes of their copies at once.
void ImportOutcomesOfRemovedMembers(const StateDirectory& state_directory,
                                    const Deployment& deployment, const fs::path& executable) {
  for (const int member : ListLocalMembersWithData(state_directory, deployment)) {
    if (!FindProcess(state_directory.GetEtcdPidPath(member)) &&
        DetectRemovedEtcdMember(state_directory, member)) {
      ImportOutcomesOfOldMember(state_directory, member, executable);
    }
  }
}

// A new member queries its peers, and waits 1 s for each that listens but is still starting. So the
// members start one after another.
void StartEtcdMembers(const StateDirectory& state_directory, std::span<const int> members,
                      const fs::path& executable) {
  for (const int member : members) {
    SpawnEtcdMember(state_directory, member, executable);
    if (member == members.back()) break;
    RetryUntil(ReadClock() + std::chrono::milliseconds(500),
               [&] { return HasEtcdData(state_directory, member); });
  }
}

// The first command adopts the cluster's settings only if etcd answers it, so later ones do so too,
// until a node has served or the operator has chosen a setting.
std::optional<ClusterConfig> FindSettingsToAdopt(const StateDirectory& state_directory,
                                                 const ClusterConfig& requested_config,
                                                 const Deployment& deployment,
                                                 const LaunchOptions& options) {
  if (!deployment.has_unchecked_settings || deployment.has_copied_settings ||
      options.has_settings_file || !deployment.explicit_setting_keys.empty() ||
      (!options.deployment && !options.flag_setting_keys.empty()) ||
      std::ranges::any_of(ListPidPaths(state_directory),
                          [](const fs::path& path) { return FindProcess(path).has_value(); })) {
    return std::nullopt;
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  EtcdGateway gateway(ListEtcdAddresses(deployment), state_directory.GetCredentialsDirectory());
  try {
    ClusterConfig config = ReadClusterSettings(requested_config, deployment, gateway);
    const bool is_own_cluster =
        deployment.etcd_cluster_id.empty() || deployment.etcd_cluster_id == gateway.GetClusterId();
    if (is_own_cluster && !ListChangedSettings(requested_config, config).empty()) return config;
  } catch (const Error&) {
    // The nodes repeat the comparison, and log its result.
  }
  return std::nullopt;
}

LaunchResult StartMissingProcesses(const StateDirectory& state_directory,
                                   const ClusterConfig& requested_config,
                                   const LaunchOptions& options) {
  ValidateClusterConfig(requested_config);
  const StateLock lock(state_directory.GetRoot(), std::min(options.timeout, kStateLockTimeout));
  const bool is_new = !fs::exists(state_directory.GetConfigPath());
  if (options.client_group && !options.client_group->empty()) {
    ValidateClientGroup(*options.client_group);
  }
  Deployment deployment = is_new ? PlanNewCluster(state_directory, requested_config, options)
                                 : LoadDeployment(state_directory);
  const std::optional<ClusterConfig> running_config =
      is_new ? FindRunningCluster(requested_config, options.credentials_directory,
                                  options.may_create_cluster, deployment)
             : FindSettingsToAdopt(state_directory, requested_config, deployment, options);
  const ClusterConfig& config = running_config ? *running_config : requested_config;
  if (is_new) RequireResolvedNames(deployment);
  if (is_new && options.may_create_cluster && !running_config)
    RequireInitialEtcdHosts(config, deployment);
  RequireUnreplacedHost(deployment);
  const bool had_client_group = !deployment.client_group.empty();
  WaitForExitingProcesses(ListPidPaths(state_directory));
  const bool was_stopped =
      std::ranges::none_of(ListPidPaths(state_directory),
                           [](const fs::path& path) { return FindProcess(path).has_value(); });
  const bool has_other_hosts = deployment.host_ips.size() > 1;
  std::vector<std::string> changed_keys;
  std::vector<int> retained_members;
  if (is_new) {
    ApplyHostOptions(options, deployment);
  } else {
    ReleaseStartReserve(state_directory);
    if (!options.credentials_directory.empty()) {
      RepairCredentials(state_directory, options.credentials_directory);
    }
    changed_keys = CheckSettingChanges(state_directory, config, was_stopped);
    if (options.has_settings_file)
      ValidateSettingsFile(state_directory, config, deployment, options);
    bool has_quorum = false;
    deployment =
        UpdateExistingDeployment(state_directory, config, options, was_stopped, has_quorum);
    if (has_quorum && has_other_hosts)
      ImportOutcomesOfRemovedMembers(state_directory, deployment, options.executable);
    retained_members = RemoveMovedEtcdMembers(state_directory, deployment);
    KillEtcdMembersWithoutData(state_directory, deployment);
  }
  const ProcessList missing =
      ListMissingProcesses(state_directory, ListLocalProcesses(config, deployment));
  CheckHostResources(state_directory, missing, MeasureFreeResources(state_directory));
  CheckPorts(config, deployment, missing, is_new ? AddressCheck::kRequired : AddressCheck::kNone);
  if (!changed_keys.empty()) {
    SaveClusterConfig(state_directory, config);
    AppendToClusterLog(state_directory,
                       fmt::format("changed settings: {}", fmt::join(changed_keys, ", ")));
  }

  if (running_config) changed_keys.clear();  // The operator has not chosen them.
  if (!is_new) RecordExplicitSettings(state_directory, config, options, changed_keys, was_stopped);

  std::optional<ClusterGuard> guard;
  if (is_new || (was_stopped && !has_other_hosts)) {
    guard.emplace(state_directory, is_new ? Removal::kUnusedCluster : Removal::kNothing,
                  options.executable, lock.GetDescriptor());
  }
  if (is_new) {
    WritePrivateFile(GetUnusedMarkerPath(state_directory), "", Durability::kCached);
    CreateClusterFiles(state_directory, config, deployment, options);
  }
  if (options.may_create_cluster) AllowClusterCreation(state_directory, deployment);
  // A spare takes its name only now that nothing on this host keeps it from starting.
  if (running_config) AnnounceHostToQuorum(state_directory, config);
  for (const int member : missing.etcd_members) {
    CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
  }
  PrepareMachines(state_directory, missing.machines);
  EndLinkFaults(state_directory, deployment.GetLocalMachines(config));
  if (!deployment.client_group.empty() || had_client_group) {
    SetClientAccess(state_directory, deployment.client_group);
  }
  if (guard && has_other_hosts) {
    // Other hosts may come to rely on this host's data before its start fails.
    guard->Dismiss();
    guard.emplace(state_directory, Removal::kNothing, options.executable, lock.GetDescriptor());
  }
  // Until such a member of an existing cluster is healthy, the others cannot lose their data.
  std::vector<int> joining_members = deployment.GetLocalEtcdMembers();
  std::erase_if(joining_members, [&](int member) {
    return deployment.etcd_cluster_id.empty() || HasEtcdData(state_directory, member);
  });
  if (options.last_stage >= LaunchStage::kSpawned && missing.GetCount() > 0) {
    AppendToClusterLog(state_directory,
                       fmt::format("starting {} machines of {} and {} etcd members on {}",
                                   missing.machines.size(), config.topology.GetName(),
                                   missing.etcd_members.size(), deployment.GetLocalIp()));
    std::vector<int> new_members = missing.etcd_members;
    std::erase_if(new_members,
                  [&](int member) { return !IsNewEtcdMember(state_directory, member); });
    StartEtcdMembers(state_directory, missing.etcd_members, options.executable);
    SpawnLocalNodes(state_directory, options.executable);
    // WaitUntilServing waits for them if the host has machines.
    const bool waits = options.last_stage == LaunchStage::kServing;
    if (!waits || missing.machines.empty())
      WaitForNewEtcdMembers(state_directory, new_members, waits);
    // A removed member exits when it reaches a peer, which WaitUntilServing then reports.
    if (waits && new_members.empty() && deployment.GetLocalMachines(config).empty())
      WaitForNewEtcdMembers(state_directory, missing.etcd_members, false);
  }
  if (options.last_stage >= LaunchStage::kSpawned) {
    // etcd may need them for its quorum until their successors have joined.
    StartEtcdMembers(state_directory, retained_members, options.executable);
  }
  const Time start = ReadClock();
  Readiness readiness{.is_host_serving = true};
  // A host that joins a running cluster need not wait for the hosts that are down.
  const bool needs_all_hosts = is_new && (options.may_create_cluster || !running_config);
  try {
    if (options.last_stage == LaunchStage::kServing) {
      readiness = WaitUntilServing(state_directory, options.timeout,
                                   needs_all_hosts ? options.timeout : kRestartGracePeriod,
                                   joining_members);
    }
  } catch (const Error& error) {
    // The exit of one process must not stop an existing cluster that serves without it.
    if (is_new || !guard || !WaitUntilAnyNodeServes(state_directory, options.timeout)) throw;
    guard->Dismiss();
    throw Error(fmt::format("{}; the cluster keeps serving", error.what()));
  }
  const bool has_succeeded =
      readiness.deficit.empty() || (readiness.is_host_serving && !needs_all_hosts);
  const bool keeps_running =
      !guard || has_succeeded || (readiness.is_host_serving && has_other_hosts);
  if (guard && keeps_running) guard->Dismiss();
  Require<Error>(has_succeeded, "the cluster {} after {} s: {}; {}see {}",
                 readiness.is_host_serving ? "is incomplete" : "does not serve",
                 std::min(options.timeout, ReadClock() - start) / std::chrono::seconds(1),
                 readiness.deficit, keeps_running ? "this host's processes keep running; " : "",
                 state_directory.GetLogPath().native());
  if (options.last_stage == LaunchStage::kServing && !missing.etcd_members.empty() &&
      !missing.machines.empty() && !running_config) {
    AnnounceHostToQuorum(state_directory, config);  // etcd may have had no quorum before.
  }
  if (is_new && has_other_hosts && options.last_stage == LaunchStage::kServing &&
      !missing.machines.empty()) {
    // The host's first reads of the records belong to the start, and not to the first steps.
    RetryUntil(ReadClock() + kRestartGracePeriod, [&] {
      const Deployment latest = LoadDeployment(state_directory);
      return !latest.has_unpublished_address && latest.etcd_generation != 0;
    });
  }
  fs::remove(GetUnusedMarkerPath(state_directory));
  CreateStartReserve(state_directory);
  return {
      missing.GetCount(), readiness.deficit,
      running_config ? ListChangedSettings(requested_config, config) : std::vector<std::string>()};
}

// Precedes the advice to delete the directory. Its members' ids now belong to the spare's.
void ImportOutcomesOfReplacedHost(const StateDirectory& state_directory,
                                  const LaunchOptions& options) {
  const StateLock lock(state_directory.GetRoot(), kStateLockTimeout);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  try {
    ImportOutcomesOfStoppedMembers(state_directory, options.executable);
  } catch (const Error& error) {
    throw Error(fmt::format("this host has been replaced by a spare, but {}", error.what()));
  }
}

}  // namespace

// A process may have been told to end before this call, which only its exit shows.
LaunchResult StartCluster(const StateDirectory& state_directory,
                          const ClusterConfig& requested_config, LaunchOptions options) {
  for (const Time deadline = ReadClock() + options.timeout;;
       options.timeout = deadline - ReadClock()) {
    const fs::file_time_type stop_time = ReadLatestStopTime(state_directory);
    std::vector<fs::path> pid_paths = ListPidPaths(state_directory);
    std::erase_if(pid_paths, std::not_fn(FindProcess));
    try {
      return StartMissingProcesses(state_directory, requested_config, options);
    } catch (const HostReplaced&) {
      ImportOutcomesOfReplacedHost(state_directory, options);
      throw;
    } catch (const Error&) {
      if (std::ranges::none_of(pid_paths, std::not_fn(FindProcess)) || ReadClock() >= deadline ||
          ReadLatestStopTime(state_directory) != stop_time) {
        throw;
      }
    }
  }
}

int StopCluster(const StateDirectory& state_directory) {
  return CleanUpCluster(state_directory, Removal::kNothing);
}

TemporaryCluster::TemporaryCluster(const ClusterConfig& config, const LaunchOptions& options)
    : state_directory_(CreateTemporaryDirectory()),
      guard_(std::make_unique<ClusterGuard>(state_directory_, Removal::kAll, options.executable)) {
  StartCluster(state_directory_, config, options);
}

TemporaryCluster::~TemporaryCluster() {
  try {
    StopCluster(state_directory_);  // Unlike the guard's helper, this process can reap the nodes.
  } catch (const std::exception& error) {
    fmt::print(stderr, "hulmesh: {}\n", error.what());
  }
}

}  // namespace hulmesh
