#include "operations/cluster/etcd_recovery.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/check.h"
#include "control/commit/history_reader.h"
#include "control/commit/log_recovery.h"
#include "io/clock.h"
#include "io/files.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/etcd/blocking_etcd_client.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/settings_record.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// It is on the file system of the member's data, which may have its own disk.
fs::path GetScratchPath(const StateDirectory& state_directory, int member) {
  return GetEtcdDataPath(state_directory, member) / "recovery";
}

int FindSurvivor(const StateDirectory& state_directory, const Deployment& deployment) {
  const std::vector<int> members = ListLocalMembersWithData(state_directory, deployment);
  Require<Error>(!members.empty(),
                 "no etcd member of this host has data; run this on the host whose member has");
  Require<Error>(members.size() == 1,
                 "etcd members {} have data, so they are a quorum and `hulmesh up` loses nothing; "
                 "if a member's data is corrupt, move its directory `data` away",
                 fmt::join(members, " and "));
  const int survivor = members.front();
  if (fs::exists(GetScratchPath(state_directory, survivor)) &&
      !IsAnyPortOpen(std::array{deployment.GetEtcdPeerAddress(survivor)})) {
    // The isolated member of an interrupted recovery may not have ended yet.
    KillProcesses(std::array{state_directory.GetEtcdPidPath(survivor)});
  }
  Require<Error>(!FindProcess(state_directory.GetEtcdPidPath(survivor)),
                 "etcd member {} runs; stop this host with `hulmesh down` first", survivor);
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    Require<Error>(!IsAnyPortOpen(std::array{deployment.GetEtcdPeerAddress(member)}),
                   "etcd member {} runs on host {}; if it has its data, `hulmesh up` here restores "
                   "the quorum and loses nothing",
                   member, deployment.GetHostName(deployment.etcd_host_indexes[member]));
  }
  return survivor;
}

void RequireSpaceForCopy(const fs::path& source) {
  std::uintmax_t required_bytes = 4 << 20;  // For the growth of the copy's database.
  for (const auto& entry : fs::recursive_directory_iterator(source)) {
    if (entry.is_regular_file()) required_bytes += entry.file_size();
  }
  const std::uintmax_t free_bytes = fs::space(source).available;
  Require<Error>(free_bytes >= required_bytes,
                 "the recovery needs {} MiB for a copy of {}, but {} MiB are free; the member's "
                 "data is unchanged",
                 (required_bytes >> 20U) + 1, source.native(), free_bytes >> 20U);
}

void CopyDurably(const fs::path& source, const fs::path& destination) {
  fs::copy(source, destination, fs::copy_options::recursive);
  for (const auto& entry : fs::recursive_directory_iterator(destination)) {
    const fs::path& path = entry.path();
    const FileDescriptor file(
        CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open {}", path.native()));
    CheckSystemCall(fsync(file.Get()), "sync {}", path.native());
  }
  SyncDirectory(destination);
}

EtcdRecoveryResult RewriteLog(const ClusterConfig& config, BlockingEtcdClient& etcd) {
  const HistoryReader reader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
  const LogRecovery recovery = PlanLogRecovery({}, reader.GetReplica(), reader.GetHead(),
                                               ReadWallClock() / std::chrono::milliseconds(1));
  for (const EtcdRequest& request : recovery.requests) etcd.RunRequest(request);
  etcd.RunRequest(
      {.puts = {{kRecoveredSettingsKey, Encode(true)}, {kRecoveredDeploymentKey, Encode(true)}}});
  const HistoryReader check(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
  Require<Error>(check.GetHead().cursor.decided_step_count == recovery.next_step,
                 "etcd has not stored the recovered log; nothing was changed");
  return {.known_step_count = reader.GetHead().cursor.decided_step_count,
          .next_step = recovery.next_step};
}

// --force-new-cluster cuts the log at the stored commit index, but the database keeps the later
// transactions. A member whose log starts at a snapshot sends joiners its database instead.
void WriteUntilSnapshot(const fs::path& data_path, BlockingEtcdClient& etcd) {
  const auto find_latest_snapshot = [&] {
    fs::path latest;  // The names have the term and the index, with leading zeros.
    for (const auto& entry : fs::directory_iterator(data_path / "member/snap")) {
      if (entry.path().extension() == ".snap") latest = std::max(latest, entry.path());
    }
    return latest;
  };
  const Time deadline = ReadClock() + kEtcdStartTimeout;
  // A snapshot counts once the log names it and has a later commit index, which follows its file.
  for (int snapshot_count = 0; snapshot_count < 3; ++snapshot_count) {
    for (const fs::path previous = find_latest_snapshot(); find_latest_snapshot() == previous;) {
      Require<Error>(ReadClock() < deadline, "etcd has saved no snapshot; nothing was changed");
      etcd.RunRequest({});  // Each request is an entry of the log.
    }
  }
}

}  // namespace

EtcdRecoveryResult RecoverEtcd(const StateDirectory& state_directory, const fs::path& executable) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const FileDescriptor lock = LockStateDirectory(state_directory.GetRoot());
  const Deployment deployment = LoadDeployment(state_directory);
  RequireUnreplacedHost(deployment);
  const int member = FindSurvivor(state_directory, deployment);

  // No node may see the member alone before its log has skipped the lost numbers. The scratch
  // directory has no credentials, so the client can reach only the isolated member.
  const StateDirectory scratch(GetScratchPath(state_directory, member));
  fs::remove_all(scratch.GetRoot());
  ReleaseStartReserve(state_directory);
  RequireSpaceForCopy(GetEtcdContentPath(state_directory, member));
  CreatePrivateDirectory(GetEtcdDataPath(scratch, member));
  CopyDurably(GetEtcdContentPath(state_directory, member), GetEtcdContentPath(scratch, member));
  const std::array pid_paths{state_directory.GetEtcdPidPath(member)};
  SpawnProcess({.arguments = {fs::canonical(executable), "etcd", "--state-dir", scratch.GetRoot(),
                              "--member", std::to_string(member), std::string(kIsolatedEtcdFlag)},
                .log_path = GetEtcdLogPath(state_directory, member),
                .pid_path = pid_paths[0]});
  spdlog::set_level(spdlog::level::err);  // The client would warn until the member listens.
  EtcdRecoveryResult result;
  try {
    BlockingEtcdClient etcd(deployment, scratch, kEtcdStartTimeout);
    result = RewriteLog(config, etcd);
    WriteUntilSnapshot(GetEtcdDataPath(scratch, member), etcd);
  } catch (const Error& error) {
    KillProcesses(pid_paths);
    throw Error(
        fmt::format("{}; see {}", error.what(), GetEtcdLogPath(state_directory, member).native()));
  }
  KillProcesses(pid_paths);
  result.member = member;
  ExchangeDirectories(GetEtcdContentPath(state_directory, member),
                      GetEtcdContentPath(scratch, member));
  fs::remove_all(scratch.GetRoot());
  AppendToClusterLog(state_directory,
                     fmt::format("recovered etcd from member {}, which had {} steps", member,
                                 result.known_step_count));
  return result;
}

}  // namespace hulmesh
