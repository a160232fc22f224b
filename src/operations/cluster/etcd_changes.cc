#include "operations/cluster/etcd_changes.h"

#include "base/check.h"
#include "io/files.h"
#include "io/retry.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_health.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/etcd_program.h"
#include "operations/cluster/etcd_recovery.h"
#include "operations/cluster/host_checks.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_membership.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

// Exists from before a restart stops the member until that is healthy again.
std::filesystem::path GetRestartMarkerPath(const StateDirectory& state_directory, int member) {
  return state_directory.GetEtcdDirectory(member) / "is_restarting";
}

// A symbolic link stays, since it selects the disk of the member's next data on this host.
void RemoveMemberFiles(const StateDirectory& state_directory, int member) {
  const std::filesystem::path directory = state_directory.GetEtcdDirectory(member);
  WipeEtcdMember(state_directory, member);
  if (!is_symlink(directory) && !is_symlink(GetEtcdDataPath(state_directory, member)))
    RemoveDirectoryTree(directory);
}

// Moves the leadership away from `member`. Throws IoError unless etcd has a quorum without it.
void PrepareMemberStop(const StateDirectory& state_directory, int member) {
  const Deployment deployment = LoadDeployment(state_directory);
  EtcdGateway gateway(ListEtcdAddresses(deployment), state_directory.GetCredentialsDirectory());
  std::vector<EtcdMemberEntry> others = ListEtcdMembers(gateway, deployment);
  std::erase_if(others, [&](const EtcdMemberEntry& entry) { return entry.member == member; });
  Require<IoError>(!others.empty(), "member {} is the only one of etcd", member);
  const std::vector<EtcdMemberHealth> health = ReadEtcdHealth(state_directory);
  for (const EtcdMemberEntry& other : others) {
    Require<IoError>(health[other.member].IsHealthy(),
                     "etcd would lose its quorum without member {}, because member {} of host {} "
                     "is not healthy: {}",
                     member, other.member,
                     deployment.GetHostName(deployment.etcd_host_indexes[other.member]),
                     health[other.member].error);
  }
  try {
    TransferEtcdLeadership(state_directory, health, std::array{member});
  } catch (const IoError&) {
    // A concurrent transfer makes this one time out. The next check requires another leader.
  }
  RequireEtcdQuorumWithout(state_directory, health, std::array{member});
}

void WaitUntilHealthy(const StateDirectory& state_directory, int member, bool is_supervised,
                      Time deadline) {
  EtcdMemberHealth health;
  RetryUntil(deadline, [&] {
    health = ReadEtcdHealth(state_directory, std::array{member}).front();
    Require<Error>(
        health.IsHealthy() || is_supervised || FindProcess(state_directory.GetEtcdPidPath(member)),
        "etcd member {} exited; see {}", member, GetEtcdLogPath(state_directory, member).native());
    return health.IsHealthy();
  });
  Require<Error>(health.IsHealthy(), "etcd member {} is not healthy at the timeout{}: {}", member,
                 is_supervised ? ", and its service manager must restart it" : "", health.error);
}

// Returns false if another member has moved since the check of their health.
bool TryAssignEtcdMember(const StateDirectory& state_directory, int member) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const std::filesystem::path credentials = state_directory.GetCredentialsDirectory();
  EtcdGateway gateway(ListEtcdAddresses(LoadDeployment(state_directory)), credentials);
  Deployment planned = UpdateDeployment(state_directory, [&](Deployment& deployment) {
    SynchronizeDeployment(state_directory, config, gateway, deployment);
  });
  RequireUnreplacedHost(planned);
  if (planned.IsLocalEtcdMember(member)) return true;
  const std::string source = planned.GetHostName(planned.etcd_host_indexes.at(member));
  planned.etcd_host_indexes.at(member) = planned.local_host_index;
  ValidateCredentials(credentials, planned.ListEtcdIps());
  std::ignore = FindEtcdProgram();
  // After an unfinished move away from here, the member still runs and votes on this host.
  const std::filesystem::path pid_path = state_directory.GetEtcdPidPath(member);
  if (FindProcess(pid_path)) {
    PrepareMemberStop(state_directory, member);
    KillProcesses(std::array{pid_path});
  }
  CheckPorts(config, planned, {.etcd_members = {member}});
  PrepareMemberStop(state_directory, member);
  RecordCurrentEtcdMember(state_directory, member);
  ImportOutcomesOfOldMember(state_directory, member);

  // The other two have a quorum, so it loses nothing if etcd still counts this copy.
  RemoveMemberFiles(state_directory, member);
  CreatePrivateDirectory(state_directory.GetEtcdRoot());
  CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
  SyncDirectoryAndAncestors(state_directory.GetEtcdRoot());
  const Deployment result = UpdateDeployment(state_directory, [&](Deployment& deployment) {
    ClaimEtcdMember(gateway, member, planned.etcd_generation, deployment);
  });
  if (!result.IsLocalEtcdMember(member)) {
    RemoveMemberFiles(state_directory, member);
    return false;
  }
  AppendToClusterLog(state_directory,
                     fmt::format("etcd member {} moves here from host {}", member, source));
  return true;
}

}  // namespace

void AssignEtcdMember(const StateDirectory& state_directory, int member) {
  // An unfinished move fails the next check, since its member does not answer at its new address.
  while (!TryAssignEtcdMember(state_directory, member)) {
  }
}

std::vector<int> RemoveMovedEtcdMembers(const StateDirectory& state_directory,
                                        const Deployment& deployment) {
  std::vector<int> retained_members;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    // A member that has moved ends by itself when etcd removes it.
    if (deployment.IsLocalEtcdMember(member) ||
        FindProcess(state_directory.GetEtcdPidPath(member))) {
      continue;
    }
    // Its successor answers on the client port only after it has joined.
    if (HasEtcdData(state_directory, member) &&
        !CompletesQuorumWrite(state_directory, deployment, member)) {
      retained_members.push_back(member);
    } else {
      ImportOutcomesOfOldMember(state_directory, member);
      RemoveMemberFiles(state_directory, member);
    }
  }
  return retained_members;
}

void StartEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable, Time deadline) {
  if (!FindProcess(state_directory.GetEtcdPidPath(member))) {
    UpdateEtcdReserves(state_directory);
    SpawnEtcdMember(state_directory, member, executable);
  }
  WaitUntilHealthy(state_directory, member, /*is_supervised=*/false, deadline);
}

void RestartEtcdMember(const StateDirectory& state_directory, int member,
                       const std::filesystem::path& executable, Time deadline,
                       const std::function<void(const std::string&)>& report_progress) {
  RetryAfterIoError(deadline, [&] { PrepareMemberStop(state_directory, member); });
  const bool is_supervised = IsEtcdMemberSupervised(state_directory, member);
  const std::filesystem::path pid_path = state_directory.GetEtcdPidPath(member);
  if (const auto process = FindProcess(pid_path); process && !process->IsVisible()) {
    report_progress(
        fmt::format("etcd member {} runs in another container; restart it now", member));
    Require<Error>(
        RetryUntil(deadline, [&] { return !HasOutdatedCredentials(state_directory, member); }),
        "etcd member {} runs in another container, and was not restarted before the "
        "timeout; the rotation is unfinished, and can be repeated",
        member);
    return WaitUntilHealthy(state_directory, member, /*is_supervised=*/true, deadline);
  }
  if (!is_supervised) WritePrivateFile(GetRestartMarkerPath(state_directory, member), "");
  KillProcesses(std::array{pid_path});
  if (is_supervised) return WaitUntilHealthy(state_directory, member, is_supervised, deadline);
  FinishEtcdMemberRestart(state_directory, member, executable, deadline);
}

void FinishEtcdMemberRestart(const StateDirectory& state_directory, int member,
                             const std::filesystem::path& executable, Time deadline) {
  const std::filesystem::path marker_path = GetRestartMarkerPath(state_directory, member);
  if (!std::filesystem::exists(marker_path)) return;
  StartEtcdMember(state_directory, member, executable, deadline);
  std::filesystem::remove(marker_path);
}

}  // namespace hulmesh
