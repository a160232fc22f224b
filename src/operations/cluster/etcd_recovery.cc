#include "operations/cluster/etcd_recovery.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/check.h"
#include "control/commit/history_reader.h"
#include "control/commit/log_recovery.h"
#include "control/commit/outcome_import.h"
#include "hulmesh/types.h"
#include "io/clock.h"
#include "io/files.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/etcd/blocking_etcd_client.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_log_header.h"
#include "operations/etcd/etcd_log_tail.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/settings_record.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// Marks old data whose outcomes the cluster's etcd has.
constexpr const char* kImportedFileName = "is_imported";
constexpr Duration kImportRequestTimeout = std::chrono::seconds(15);

// Marks a member that has voted in no quorum which a recovery has omitted. `member_id` is decimal.
std::string MakeCurrentMemberKey(std::string_view member_id) {
  return fmt::format("current_member/{}", member_id);
}

// The member from which a log was recovered.
struct RecoveredMemberRecord {
  std::string member_id;
  std::uint64_t last_term = 0;  // Of its last entry.
  HULMESH_FIELDS(member_id, last_term)
};

// Returns the key of the RecoveredMemberRecord for a log with `registry`.
std::string MakeRecoveredMemberKey(const Registry& registry) {
  return fmt::format("recovered_member/{}", registry.recovery_position);
}

struct CurrentMemberRecord {
  std::int32_t member = 0;
  std::int32_t host_index = 0;  // From which it moves.
  HULMESH_FIELDS(member, host_index)
};

KeyRange MakeCurrentMemberRange() {
  return {MakeCurrentMemberKey("0"), MakeCurrentMemberKey(":")};  // ':' follows '9'.
}

// Returns whether the local data of `member` is that of a member with a CurrentMemberRecord.
bool IsCurrentMember(const StateDirectory& state_directory, int member,
                     const HistoryReader& current) {
  std::string member_id;
  try {
    member_id = ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member)).member_id;
  } catch (const IoError&) {
    // A host has one directory for a member, and older data must leave it before a member joins.
    const Bytes record =
        Encode(CurrentMemberRecord{member, LoadDeployment(state_directory).local_host_index});
    const EtcdResponse response = current.RunRequest({.reads = {MakeCurrentMemberRange()}});
    if (std::ranges::count(response.values, record, &KeyValue::value) > 0) return true;
    throw;
  }
  return !current.RunRequest({.reads = {{MakeCurrentMemberKey(member_id)}}}).values.empty();
}

// It is on the file system of the member's data, which may have its own disk.
fs::path GetScratchPath(const StateDirectory& state_directory, int member) {
  return GetEtcdDataPath(state_directory, member) / "recovery";
}

int FindSurvivor(const StateDirectory& state_directory, const Deployment& deployment) {
  std::vector<int> members = ListLocalMembersWithData(state_directory, deployment);
  if (members.empty()) {
    // A member votes on its old host until its successor has joined.
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      if (HasEtcdData(state_directory, member)) members.push_back(member);
    }
  }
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
  std::vector<TcpAddress> peers;
  for (int member = 0; member < kEtcdMemberCount; ++member)
    peers.push_back(deployment.GetEtcdPeerAddress(member));
  const std::vector<TcpAddress> open_peers = ListOpenPorts(peers, kAbsenceTimeout);
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    Require<Error>(std::ranges::count(open_peers, peers[member]) == 0,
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

// Returns false if the process exits before it answers.
bool WaitForIsolatedMember(const Deployment& deployment, const StateDirectory& scratch,
                           const fs::path& pid_path) {
  for (const Time deadline = ReadClock() + kEtcdStartTimeout; FindProcess(pid_path);) {
    try {
      BlockingEtcdClient(deployment, scratch, EtcdCall::kTimeout).RunRequest({});
      return true;
    } catch (const Unavailable&) {
      if (ReadClock() >= deadline) throw;
    }
  }
  return false;
}

// Runs a copy of the stopped member's data alone, calls `action` with a client of it, and ends it.
// The copy stays in the state directory `scratch`. That has no credentials, so the client can reach
// only the isolated member, and no node can. Returns false, without the call, if the member's own
// log has its removal. The copy lacks the tail of the log unless `commits_tail`.
bool RunIsolatedCopy(const StateDirectory& state_directory, const StateDirectory& scratch,
                     int member, const fs::path& executable, const fs::path& pid_path,
                     bool commits_tail, const std::function<void(BlockingEtcdClient&)>& action) {
  fs::remove_all(scratch.GetRoot());
  RequireSpaceForCopy(GetEtcdContentPath(state_directory, member));
  CreatePrivateDirectory(GetEtcdDataPath(scratch, member));
  CopyDurably(GetEtcdContentPath(state_directory, member), GetEtcdContentPath(scratch, member));
  fs::remove(GetEtcdContentPath(scratch, member) / kImportedFileName);
  if (commits_tail) CommitEtcdLogTail(GetEtcdWalPath(scratch, member));
  const fs::path log_path = GetEtcdLogPath(state_directory, member);
  const std::size_t log_offset = fs::exists(log_path) ? fs::file_size(log_path) : 0;
  SpawnProcess({.arguments = {fs::canonical(executable), "etcd", "--state-dir", scratch.GetRoot(),
                              "--member", std::to_string(member), std::string(kIsolatedEtcdFlag)},
                .log_path = log_path,
                .pid_path = pid_path});
  spdlog::set_level(spdlog::level::err);  // The client would warn until the member listens.
  Deployment deployment = LoadDeployment(state_directory);
  deployment.etcd_host_indexes.at(member) = deployment.local_host_index;  // It may have moved.
  try {
    if (!WaitForIsolatedMember(deployment, scratch, pid_path)) {
      // --force-new-cluster removes the other members, and Raft then panics.
      Require<Error>(
          ReadWholeFile(log_path).find("removed all voters", log_offset) != std::string::npos,
          "etcd has exited on a copy of the member's data");
      return false;
    }
    BlockingEtcdClient etcd(deployment, scratch, kEtcdStartTimeout);
    action(etcd);
  } catch (const Error& error) {
    KillProcesses(std::array{pid_path});
    throw Error(fmt::format("{}; see {}", error.what(), log_path.native()));
  }
  KillProcesses(std::array{pid_path});
  return true;
}

// Calls `action` with a reader of an isolated copy. The other parameters and the result are those
// of RunIsolatedCopy.
bool ReadIsolatedCopy(const StateDirectory& state_directory, const ClusterConfig& config,
                      int member, const fs::path& executable, const fs::path& pid_path,
                      bool commits_tail, const std::function<void(const HistoryReader&)>& action) {
  const StateDirectory scratch(GetScratchPath(state_directory, member));
  return RunIsolatedCopy(
      state_directory, scratch, member, executable, pid_path, commits_tail,
      [&](BlockingEtcdClient& etcd) {
        action(HistoryReader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd)));
      });
}

// Returns the ids of the other voters in the member's log. Requires a running isolated copy, whose
// log ends with their removals.
std::set<std::string> ListOtherVoterIds(const StateDirectory& state_directory, int member) {
  const StateDirectory scratch(GetScratchPath(state_directory, member));
  std::set<std::string> member_ids = ListRemovedMemberIds(GetEtcdWalPath(scratch, member));
  for (const std::string& id : ListRemovedMemberIds(GetEtcdWalPath(state_directory, member)))
    member_ids.erase(id);
  return member_ids;
}

// Returns the latest outcomes of the member's whole log, or none if it ends at its commit index.
std::vector<Outcome> ReadLastOutcomes(const StateDirectory& state_directory,
                                      const ClusterConfig& config, int member,
                                      const fs::path& executable, const fs::path& pid_path) {
  std::vector<Outcome> outcomes;
  if (ReadEtcdLogTail(GetEtcdWalPath(state_directory, member)).IsEmpty()) return outcomes;
  ReadIsolatedCopy(state_directory, config, member, executable, pid_path, /*commits_tail=*/true,
                   [&](const HistoryReader& copy) {
                     const std::deque<Outcome>& recent = copy.GetReplica().GetRecentOutcomes();
                     outcomes.assign(recent.begin(), recent.end());
                   });
  return outcomes;
}

// Returns the number of added outcomes.
std::uint64_t ImportTail(const StateDirectory& state_directory, int member,
                         std::vector<Outcome> last_outcomes, std::uint64_t committed_step_count,
                         bool is_uncontradicted, const HistoryReader& current) {
  std::erase_if(last_outcomes,
                [&](const Outcome& outcome) { return outcome.step < committed_step_count; });
  return ImportOutcomeTail({}, {member, std::move(last_outcomes), is_uncontradicted},
                           ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member)).member_id,
                           current);
}

// Returns the keys of the CurrentMemberRecords that a recovery from `member` ends: those of members
// whose move is unfinished in its log, and those that a later member on the same host would match.
std::vector<KeyRange> ListOutdatedMemberKeys(const StateDirectory& state_directory, int member,
                                             BlockingEtcdClient& etcd) {
  std::vector<KeyRange> keys;
  for (const std::string& id : ListOtherVoterIds(state_directory, member))
    keys.push_back({MakeCurrentMemberKey(id)});
  keys.push_back(
      {MakeCurrentMemberKey(ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member)).member_id)});
  const Deployment deployment = LoadDeployment(state_directory);
  for (const KeyValue& entry : etcd.RunRequest({.reads = {MakeCurrentMemberRange()}}).values) {
    const auto record = Decode<CurrentMemberRecord>(entry.value);
    if (deployment.etcd_host_indexes.at(record.member) == record.host_index)
      keys.push_back({entry.key});
  }
  return keys;
}

EtcdRecoveryResult RewriteLog(const StateDirectory& state_directory, const ClusterConfig& config,
                              BlockingEtcdClient& etcd, int member) {
  const fs::path log_path = GetEtcdWalPath(state_directory, member);
  const RecoveredMemberRecord record{ReadEtcdLogHeader(log_path).member_id,
                                     ReadEtcdLogTail(log_path).last_term};
  const std::vector<KeyRange> outdated_keys = ListOutdatedMemberKeys(state_directory, member, etcd);
  const HistoryReader reader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
  const LogRecovery recovery =
      PlanLogRecovery({}, reader.GetReplica(), reader.GetHead(),
                      ReadWallClock() / std::chrono::milliseconds(1), member);
  for (const EtcdRequest& request : recovery.requests) etcd.RunRequest(request);
  etcd.RunRequest(
      {.puts = {{kRecoveredSettingsKey, Encode(true)},
                {kRecoveredDeploymentKey, Encode(true)},
                {MakeRecoveredMemberKey(reader.GetReplica().GetRegistry()), Encode(record)}},
       .deletions = outdated_keys});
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

// Returns whether no entry that was committed can differ from the tail of the member's log, which
// has `registry`. Only a later term could have replaced one, with the two other voters as its
// quorum. If the recovered member is one of those, it would then have an entry of that term.
// Requires a running isolated copy.
bool IsTailUncontradicted(const StateDirectory& state_directory, int member,
                          const Registry& registry, const HistoryReader& current) {
  const EtcdResponse response = current.RunRequest({.reads = {{MakeRecoveredMemberKey(registry)}}});
  if (response.values.empty()) return false;
  const auto record = Decode<RecoveredMemberRecord>(response.values[0].value);
  return record.last_term <= ReadEtcdLogTail(GetEtcdWalPath(state_directory, member)).last_term &&
         ListOtherVoterIds(state_directory, member).contains(record.member_id);
}

// Imports the outcomes up to the stored commit index, and then those of the log's tail. Returns
// their number.
std::uint64_t ImportFromCopies(const StateDirectory& state_directory, const ClusterConfig& config,
                               int member, const fs::path& executable,
                               const HistoryReader& current) {
  std::uint64_t imported_count = 0;
  LogHead head;
  bool is_uncontradicted = false;
  // The caller may itself be the process of the member's pid file.
  const fs::path pid_path =
      StateDirectory(GetScratchPath(state_directory, member)).GetEtcdPidPath(member);
  // If the member's log has its removal, the quorum that has removed it has all its outcomes.
  const bool has_run =
      ReadIsolatedCopy(state_directory, config, member, executable, pid_path,
                       /*commits_tail=*/false, [&](const HistoryReader& old) {
                         imported_count = ImportSkippedOutcomes({}, old, current);
                         head = old.GetHead();
                         is_uncontradicted = IsTailUncontradicted(
                             state_directory, member, old.GetReplica().GetRegistry(), current);
                       });
  if (has_run && head.cluster_id == current.GetHead().cluster_id) {
    imported_count +=
        ImportTail(state_directory, member,
                   ReadLastOutcomes(state_directory, config, member, executable, pid_path),
                   head.cursor.decided_step_count, is_uncontradicted, current);
  }
  fs::remove_all(GetScratchPath(state_directory, member));
  return imported_count;
}

}  // namespace

EtcdRecoveryResult RecoverEtcd(const StateDirectory& state_directory, const fs::path& executable) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const StateLock lock(state_directory.GetRoot());
  const Deployment deployment = LoadDeployment(state_directory);
  RequireUnreplacedHost(deployment);
  const int member = FindSurvivor(state_directory, deployment);

  // No node may see the member alone before its log has skipped the lost numbers.
  ReleaseStartReserve(state_directory);
  EtcdRecoveryResult result;
  const StateDirectory scratch(GetScratchPath(state_directory, member));
  std::vector<Outcome> last_outcomes;
  try {
    last_outcomes = ReadLastOutcomes(state_directory, config, member, executable,
                                     state_directory.GetEtcdPidPath(member));
  } catch (const Error& error) {
    // They only confirm those of another member, and the recovery is the last resort.
    AppendToClusterLog(
        state_directory,
        fmt::format("cannot read the entries of etcd member {} after its commit index: {}", member,
                    error.what()));
  }
  const auto rewrite_copy = [&](BlockingEtcdClient& etcd) {
    result = RewriteLog(state_directory, config, etcd, member);
    ImportTail(state_directory, member, last_outcomes, result.known_step_count,
               /*is_uncontradicted=*/false,
               HistoryReader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd)));
    DeleteCorruptEntries(scratch, member);
    WriteUntilSnapshot(GetEtcdDataPath(scratch, member), etcd);
  };
  Require<Error>(
      RunIsolatedCopy(state_directory, scratch, member, executable,
                      state_directory.GetEtcdPidPath(member), /*commits_tail=*/false, rewrite_copy),
      "etcd member {} has moved to another host; run this there", member);
  result.member = member;
  ExchangeDirectories(GetEtcdContentPath(state_directory, member),
                      GetEtcdContentPath(scratch, member));
  fs::remove_all(scratch.GetRoot());
  UpdateDeployment(state_directory, [&](Deployment& latest) { ReclaimEtcdMember(member, latest); });
  AppendToClusterLog(state_directory,
                     fmt::format("recovered etcd from member {}, which had {} steps", member,
                                 result.known_step_count));
  return result;
}

void RecordCurrentEtcdMember(const StateDirectory& state_directory, int member) {
  const Deployment deployment = LoadDeployment(state_directory);
  // The member itself may be an old one, whose list still has its id.
  std::vector<TcpAddress> addresses = ListEtcdAddresses(deployment);
  std::erase(addresses, deployment.GetEtcdClientAddress(member));
  EtcdGateway gateway(addresses, state_directory.GetCredentialsDirectory());
  if (const auto entry = FindEtcdMember(ListEtcdMembers(gateway, deployment), member)) {
    BlockingEtcdClient(deployment, state_directory, kImportRequestTimeout)
        .RunRequest({.puts = {{MakeCurrentMemberKey(entry->id),
                               Encode(CurrentMemberRecord{
                                   member, deployment.etcd_host_indexes.at(member)})}}});
  }
}

void ImportOutcomesOfOldMember(const StateDirectory& state_directory, int member,
                               const fs::path& executable) {
  const fs::path marker_path = GetEtcdContentPath(state_directory, member) / kImportedFileName;
  if (!HasEtcdData(state_directory, member) || fs::exists(marker_path)) return;
  const ClusterConfig config = LoadClusterConfig(state_directory);
  try {
    BlockingEtcdClient etcd(LoadDeployment(state_directory), state_directory,
                            kImportRequestTimeout);
    etcd.DisableFence();  // The import decides no step.
    const HistoryReader current(config, {},
                                std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
    if (current.GetReplica().GetRegistry().results.skipped_steps.IsEmpty()) return;
    if (IsCurrentMember(state_directory, member, current)) return;
    const std::uint64_t imported_count =
        ImportFromCopies(state_directory, config, member, executable, current);
    WritePrivateFile(marker_path, "");
    AppendToClusterLog(state_directory,
                       fmt::format("copied {} outcomes from the old data of etcd member {}",
                                   imported_count, member));
  } catch (const Error& error) {
    throw Error(
        fmt::format("{} may have outcomes that `hulmesh recover` has missed. Unless it is corrupt, "
                    "keep it, and "
                    "repeat this command while etcd has a quorum; the copy has failed: {}",
                    GetEtcdDataPath(state_directory, member).native(), error.what()));
  }
}

void ImportOutcomesOfStoppedMembers(const StateDirectory& state_directory,
                                    const fs::path& executable) {
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    if (!FindProcess(state_directory.GetEtcdPidPath(member)))
      ImportOutcomesOfOldMember(state_directory, member, executable);
  }
}

}  // namespace hulmesh
