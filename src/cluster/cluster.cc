#include "cluster/cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/check.h"
#include "cluster/client_access.h"
#include "cluster/cluster_guard.h"
#include "cluster/cluster_processes.h"
#include "cluster/etcd_member.h"
#include "cluster/host_checks.h"
#include "cluster/process.h"
#include "cluster/readiness.h"
#include "cluster/start_reserve.h"
#include "deployment/credentials.h"
#include "io/clock.h"
#include "io/files.h"
#include "io/temporary_directory.h"
#include "link/link_fault.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// How long a host that serves again waits for the other machines.
constexpr Duration kRestartGracePeriod = std::chrono::seconds(5);

// Creates the directory if needed, and excludes other launchers while the result is open.
FileDescriptor LockStateDirectory(const fs::path& root) {
  if (!fs::is_directory(root) || fs::is_empty(root)) CreatePrivateDirectory(root);
  FileDescriptor lock(CheckSystemCall(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                      "open {}", root.native()));
  struct stat status {};
  CheckSystemCall(fstat(lock.Get(), &status), "inspect {}", root.native());
  Require(status.st_uid == geteuid() && (status.st_mode & S_IWOTH) == 0,
          "state directory {} belongs to another user or is writable by all", root.native());
  Require<Error>(flock(lock.Get(), LOCK_EX | LOCK_NB) == 0,
                 "another `hulmesh up` is using state directory {}", root.native());
  return lock;
}

Deployment PlanNewCluster(const StateDirectory& state_directory, const ClusterConfig& config,
                          const LaunchOptions& options) {
  for (const fs::path& path :
       {state_directory.GetMachinesRoot(), state_directory.GetEtcdRoot(),
        state_directory.GetCredentialsDirectory(), state_directory.GetDeploymentPath()}) {
    Require(!fs::exists(path),
            "state directory {} is stale: it has {} but no cluster.json; delete it or use another",
            state_directory.GetRoot().native(), path.filename().native());
  }
  if (!options.deployment) return MakeLoopbackDeployment(config);
  Require(options.deployment->host_ips.size() == 1 || !options.credentials_directory.empty(),
          "several hosts need --credentials; create them once with `hulmesh credentials`");
  return *options.deployment;
}

Deployment CheckExistingDeployment(const StateDirectory& state_directory,
                                   const LaunchOptions& options) {
  Deployment deployment = LoadDeployment(state_directory);
  Deployment requested = options.deployment.value_or(deployment);
  requested.host_names = deployment.host_names;
  requested.link_ips = deployment.link_ips;
  requested.client_group = deployment.client_group;
  // The default positions of the members have changed since version 0.1.0.
  requested.etcd_host_indexes = deployment.etcd_host_indexes;
  Require(requested == deployment,
          "state directory {} holds a cluster with other hosts or ports; delete it with "
          "`hulmesh down --remove`, or use another",
          state_directory.GetRoot().native());
  return deployment;
}

Deployment AdjustDeployment(Deployment deployment, const LaunchOptions& options) {
  if (!options.link_ips.empty()) deployment.link_ips = options.link_ips;
  deployment.client_group = options.client_group.value_or(deployment.client_group);
  if (!deployment.client_group.empty()) ValidateClientGroup(deployment.client_group);
  return deployment;
}

void UpdateSettings(const StateDirectory& state_directory, const ClusterConfig& config,
                    bool is_stopped) {
  const nlohmann::json changes = nlohmann::json::diff(
      ConvertConfigToJson(LoadClusterConfig(state_directory)), ConvertConfigToJson(config));
  std::set<std::string> keys;
  for (const nlohmann::json& change : changes) {
    const std::string path = change.at("path");
    const std::string key = path.substr(1, path.find('/', 1) - 1);
    Require(!IsFixedSetting(key),
            "state directory {} holds a cluster with other {}; delete it with "
            "`hulmesh down --remove`, or use another",
            state_directory.GetRoot().native(), key);
    Require(is_stopped, "the cluster in {} runs with another {}; stop it with `hulmesh down` first",
            state_directory.GetRoot().native(), key);
    keys.insert(key);
  }
  if (keys.empty()) return;
  SaveClusterConfig(state_directory, config);
  AppendToClusterLog(state_directory, fmt::format("changed settings: {}", fmt::join(keys, ", ")));
}

// Credentials that share the secret or the authority with the installed ones are those of the same
// cluster, and repair a partial copy.
void UpdateCredentials(const StateDirectory& state_directory, const Deployment& deployment,
                       const fs::path& source) {
  const fs::path installed = state_directory.GetCredentialsDirectory();
  ValidateCredentials(source.empty() ? installed : source, deployment.host_ips);
  if (source.empty()) return;
  Require(LoadClusterSecret(source) == LoadClusterSecret(installed) ||
              LoadAuthorityFingerprint(source) == LoadAuthorityFingerprint(installed),
          "state directory {} holds a cluster with other credentials",
          state_directory.GetRoot().native());
  CopyCredentials(source, installed);
}

void CreateClusterFiles(const StateDirectory& state_directory, const ClusterConfig& config,
                        const Deployment& deployment, const fs::path& credentials_directory) {
  if (credentials_directory.empty()) {
    CreateCredentials(state_directory.GetCredentialsDirectory(), deployment.host_ips);
  } else {
    ValidateCredentials(credentials_directory, deployment.host_ips);
    CopyCredentials(credentials_directory, state_directory.GetCredentialsDirectory());
  }
  for (const int member : deployment.GetLocalEtcdMembers())
    PrepareEtcdMember(state_directory, member);
  SaveDeployment(state_directory, deployment);
  SaveClusterConfig(state_directory, config);  // Last: it marks the directory as complete.
}

void PrepareMachines(const StateDirectory& state_directory, std::span<const MachineId> machines,
                     bool clears_link_faults) {
  if (!fs::exists(state_directory.GetMachinesRoot())) {
    CreatePrivateDirectory(state_directory.GetMachinesRoot());
  }
  for (const MachineId machine : machines) {
    CreatePrivateDirectory(state_directory.GetMachineDirectory(machine));
    for (Port port = 0; port < kPortCount && clears_link_faults; ++port) {
      SaveLinkFraction(state_directory, machine, port, 1);
    }
  }
  SyncDirectoryAndAncestors(state_directory.GetMachinesRoot());
}

// A new member queries its peers, and waits 1 s for each that listens but is still starting. So the
// members start one after another.
void StartEtcdMembers(const StateDirectory& state_directory, std::span<const int> members,
                      const fs::path& executable) {
  for (const int member : members) {
    CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
    SpawnEtcdMember(state_directory, member, executable);
    const Time deadline = ReadClock() + std::chrono::milliseconds(500);
    while (!HasEtcdData(state_directory, member) && ReadClock() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
}

}  // namespace

LaunchResult StartCluster(const StateDirectory& state_directory, const ClusterConfig& config,
                          const LaunchOptions& options) {
  ValidateClusterConfig(config);
  const FileDescriptor lock = LockStateDirectory(state_directory.GetRoot());
  const bool is_new = !fs::exists(state_directory.GetConfigPath());
  const Deployment previous = is_new ? PlanNewCluster(state_directory, config, options)
                                     : CheckExistingDeployment(state_directory, options);
  const Deployment deployment = AdjustDeployment(previous, options);
  const ProcessList processes = ListLocalProcesses(config, deployment);
  const ProcessList missing = ListMissingProcesses(state_directory, processes);
  const bool was_stopped = missing.GetCount() == processes.GetCount();
  const bool has_other_hosts = deployment.host_ips.size() > 1;
  Require(was_stopped || deployment.link_ips == previous.link_ips,
          "the cluster in {} runs with another --wiring; stop it with `hulmesh down` first",
          state_directory.GetRoot().native());
  if (!is_new) {
    ReleaseStartReserve(state_directory);
    UpdateCredentials(state_directory, deployment, options.credentials_directory);
    UpdateSettings(state_directory, config, was_stopped);
  }
  CheckHostResources(state_directory, missing, MeasureFreeResources(state_directory));
  CheckPorts(config, deployment, missing);

  std::optional<ClusterGuard> guard;
  if (is_new || (was_stopped && !has_other_hosts)) {
    guard.emplace(state_directory, is_new ? Removal::kAllButLog : Removal::kNothing,
                  options.executable);
  }
  if (is_new) {
    CreateClusterFiles(state_directory, config, deployment, options.credentials_directory);
  } else if (deployment != previous) {
    SaveDeployment(state_directory, deployment);
  }
  PrepareMachines(state_directory, missing.machines, /*clears_link_faults=*/was_stopped);
  if (!deployment.client_group.empty() || !previous.client_group.empty()) {
    SetClientAccess(state_directory, deployment.client_group);
  }
  if (guard && has_other_hosts) {
    // Other hosts may come to rely on this host's data before its start fails.
    guard->Dismiss();
    guard.emplace(state_directory, Removal::kNothing, options.executable);
  }
  if (options.last_stage >= LaunchStage::kSpawned && missing.GetCount() > 0) {
    AppendToClusterLog(
        state_directory,
        fmt::format("starting {} machines of {} and {} etcd members on {}", missing.machines.size(),
                    config.topology.GetName(), missing.etcd_members.size(),
                    deployment.host_ips[deployment.local_host_index]));
    StartEtcdMembers(state_directory, missing.etcd_members, options.executable);
    SpawnLocalNodes(state_directory, options.executable);
  }
  const Time start = ReadClock();
  Readiness readiness{.is_host_serving = true};
  if (options.last_stage == LaunchStage::kServing) {
    readiness = WaitUntilServing(state_directory, options.timeout,
                                 is_new ? options.timeout : kRestartGracePeriod);
  }
  const bool has_succeeded = readiness.deficit.empty() || (readiness.is_host_serving && !is_new);
  const bool keeps_running =
      !guard || has_succeeded || (readiness.is_host_serving && has_other_hosts);
  if (guard && keeps_running) guard->Dismiss();
  Require<Error>(has_succeeded, "the cluster {} after {} s: {}; {}see {}",
                 readiness.is_host_serving ? "is incomplete" : "does not serve",
                 std::min(options.timeout, ReadClock() - start) / std::chrono::seconds(1),
                 readiness.deficit, keeps_running ? "this host's processes keep running; " : "",
                 state_directory.GetLogPath().native());
  CreateStartReserve(state_directory);
  return {missing.GetCount(), readiness.deficit};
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
