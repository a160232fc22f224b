#include "operations/monitor/snapshot.h"

#include <fmt/core.h>
#include <unistd.h>

#include <future>
#include <limits>
#include <thread>

#include "client/library/cluster_requests.h"
#include "control/commit/etcd_call.h"
#include "io/clock.h"
#include "operations/cluster/node_probe.h"
#include "operations/cluster/process.h"
#include "operations/deployment/credentials.h"
#include "protocol/limits.h"
#include "runtime/disk_budget.h"

namespace hulmesh {
namespace {

constexpr auto kEtcdPollInterval = std::chrono::milliseconds(50);

// Replaces `status` with later ones until the root has a recent answer from etcd. Returns the
// problem if it gets none, and otherwise an empty string.
std::string CheckEtcdThroughRoot(internal::ClusterRequests& requests, Timeout timeout,
                                 ClusterStatus& status) {
  const Timeout etcd_timeout = std::min<Timeout>(timeout, EtcdCall::kTimeout);
  const Time start = ReadClock();
  for (Time query_time = start;;) {
    const std::optional<double> age_seconds = status.etcd_answer_age_seconds;
    if (age_seconds && Timeout(*age_seconds) <= ReadClock() - start + kMaxStatusAge) return "";
    if (query_time - start >= etcd_timeout) break;
    std::this_thread::sleep_for(kEtcdPollInterval);
    query_time = ReadClock();
    status = requests.GetStatus({internal::MakeDeadline(timeout)});
  }
  return fmt::format("no root has reported an answer from etcd within {} s; steps need its quorum",
                     etcd_timeout.count());
}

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
    if (!snapshot.has_credentials) {
      snapshot.etcd_error = CheckEtcdThroughRoot(requests, timeout, status);
    }
    // Nothing reaches a suspected machine, so every view counts it as dead.
    status.members = status.members - status.suspected;
    if (!status.suspected.IsEmpty()) status.result_counts.reset();
    ApplyOverrides(ClusterConfig(snapshot.config), status.setting_overrides, snapshot.config);
    if (status.placement_version != 0) {
      snapshot.config.placement = requests.GetPlacement({internal::MakeDeadline(timeout)}).rows;
    }
    snapshot.status = std::move(status);
  } catch (const Unavailable& error) {
    snapshot.error = fmt::format(
        "{} nodes run on this host, but no root answered within {} s: {}. A root needs etcd and "
        "half of the members; see {}",
        snapshot.running_process_count, timeout.count(), error.what(),
        state_directory.GetLogPath().string());
  }
}

// Machines and etcd members may have file systems of their own, of which the fullest counts.
void MeasureFreeSpace(const StateDirectory& state_directory, Snapshot& snapshot) {
  std::vector<std::filesystem::path> directories;
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    directories.push_back(state_directory.GetDataDirectory(machine));
  }
  std::int64_t result_bytes = directories.empty() ? 0 : std::numeric_limits<std::int64_t>::max();
  for (const auto& directory : ListFileSystems(directories)) {
    DiskBudget budget(directory, state_directory.GetEtcdRoot());
    budget.MeasureEtcdMembers();
    result_bytes = std::min(result_bytes, budget.QueryFreeBytes(AllocationPurpose::kResults));
  }
  snapshot.free_result_bytes = std::max<std::int64_t>(0, result_bytes);

  for (const int member : snapshot.deployment.GetLocalEtcdMembers()) {
    directories.push_back(state_directory.GetEtcdDirectory(member) / "data");
  }
  snapshot.free_disk_bytes = std::filesystem::space(state_directory.GetRoot()).available;
  for (const auto& directory : ListFileSystems(directories)) {
    snapshot.free_disk_bytes =
        std::min(snapshot.free_disk_bytes, std::filesystem::space(directory).available);
  }
}

}  // namespace

Snapshot TakeSnapshot(const StateDirectory& state_directory, Timeout timeout) {
  Snapshot snapshot{.config = LoadClusterConfig(state_directory),
                    .deployment = LoadDeployment(state_directory)};
  MeasureFreeSpace(state_directory, snapshot);
  auto etcd_members = std::async(std::launch::async, [&] {
    return MarkStalledEtcdMembers(state_directory, ReadEtcdHealth(state_directory));
  });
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
