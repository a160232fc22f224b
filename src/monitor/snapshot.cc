#include "monitor/snapshot.h"

#include <fmt/core.h>
#include <unistd.h>

#include <future>

#include "client/cluster_requests.h"
#include "cluster/node_probe.h"
#include "cluster/process.h"
#include "deployment/credentials.h"

namespace hulmesh {
namespace {

void QueryRoot(const StateDirectory& state_directory, Timeout timeout, Snapshot& snapshot) {
  if (snapshot.has_running_etcd_member &&
      snapshot.deployment.GetLocalMachines(snapshot.config).empty()) {
    snapshot.error =
        "this host has no machine through which to ask the root; run the command on another";
    return;
  }
  if (snapshot.running_process_count == 0) {
    snapshot.error =
        fmt::format("no node runs on this host; start it with `hulmesh up --state-dir {}`",
                    state_directory.GetRoot().string());
    return;
  }
  try {
    internal::ClusterRequests requests(state_directory);
    ClusterStatus status = requests.GetStatus({internal::MakeDeadline(timeout)});
    // Nothing reaches a suspected machine, so every view counts it as dead.
    status.members = status.members - status.suspected;
    if (!status.suspected.IsEmpty()) status.result_counts.reset();
    if (status.placement_version != 0) {
      snapshot.config.placement = requests.GetPlacement({internal::MakeDeadline(timeout)}).rows;
    }
    snapshot.status = std::move(status);
  } catch (const Unavailable&) {
    snapshot.error = fmt::format(
        "{} nodes run on this host, but no root answered within {} s. A root needs etcd and half "
        "of the members; see {}",
        snapshot.running_process_count, timeout.count(), state_directory.GetLogPath().string());
  }
}

}  // namespace

Snapshot TakeSnapshot(const StateDirectory& state_directory, Timeout timeout) {
  Snapshot snapshot{.config = LoadClusterConfig(state_directory),
                    .deployment = LoadDeployment(state_directory),
                    .free_disk_bytes = std::filesystem::space(state_directory.GetRoot()).available};
  auto etcd_members =
      std::async(std::launch::async, [&] { return ReadEtcdHealth(state_directory); });
  const std::filesystem::path credentials = state_directory.GetCredentialsDirectory();
  snapshot.has_credentials = access(credentials.c_str(), X_OK) == 0 || errno != EACCES;
  try {
    if (snapshot.has_credentials)
      ValidateCredentials(credentials, snapshot.deployment.ListEtcdIps());
  } catch (const Error& error) {
    snapshot.credentials_error = error.what();
  }
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    snapshot.running_process_count +=
        GetNodeProcessState(state_directory, machine) != ProcessState::kDead;
  }
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    snapshot.has_running_etcd_member |=
        FindProcess(state_directory.GetEtcdPidPath(member)).has_value();
  }
  QueryRoot(state_directory, timeout, snapshot);
  snapshot.etcd_members = etcd_members.get();
  return snapshot;
}

}  // namespace hulmesh
