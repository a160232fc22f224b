#include "operations/cluster/etcd_member.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "io/files.h"
#include "io/retry.h"
#include "operations/cluster/etcd_pairing.h"
#include "operations/cluster/etcd_program.h"
#include "operations/cluster/etcd_recovery.h"
#include "operations/cluster/etcd_start_checks.h"
#include "operations/cluster/host_addresses.h"
#include "operations/cluster/identity_renewal.h"
#include "operations/cluster/linked_data.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/deployment_watcher.h"
#include "operations/etcd/etcd_log_header.h"
#include "operations/etcd/etcd_membership.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Marks a member that has never run from this directory.
constexpr const char* kNewMemberFileName = "is_new";
// Written by `up --create`. It has an effect only on a member that has never run.
constexpr const char* kCreationFileName = "may_create";
// In the data directory, the token of a member that creates a cluster, until its log has records.
constexpr const char* kTokenFileName = "cluster_token";
// Marks data that `recover` has written, and from which the member has not run yet. It is empty
// until the member has seen an old one run.
constexpr const char* kRecoveredFileName = "is_recovered";
// Marks data whose id a quorum has removed.
constexpr const char* kRemovedFileName = "is_removed";
// Marks a member whose latest process was not started by a command of this program.
constexpr const char* kSupervisedFileName = "is_supervised";
// The authorities that the member's latest process has loaded.
constexpr const char* kAuthoritiesFileName = "authorities.pem";

void CreateLogDirectory(const StateDirectory& state_directory, int member) {
  const std::filesystem::path directory = GetEtcdWalPath(state_directory, member);
  CreatePrivateDirectory(GetEtcdDataPath(state_directory, member));
  CreatePrivateDirectory(directory.parent_path());
  CreatePrivateDirectory(directory);
}

// Returns whether the member has never had a log. The marker moves into the log's directory, so it
// outlasts a failed start, and disappears when the data is deleted or etcd creates the log, which
// it builds in another directory that then replaces this one.
bool CheckFirstStart(const StateDirectory& state_directory, int member) {
  const std::filesystem::path prepared_path =
      state_directory.GetEtcdDirectory(member) / kNewMemberFileName;
  const std::filesystem::path path = GetEtcdWalPath(state_directory, member) / kNewMemberFileName;
  if (std::filesystem::exists(prepared_path)) {
    CreateLogDirectory(state_directory, member);
    // The data directory may be a mount point, which rules out a rename.
    WritePrivateFile(path, ReadWholeFile(prepared_path));
    SyncDirectoryAndAncestors(path.parent_path());
    std::filesystem::remove(prepared_path);
    SyncDirectory(prepared_path.parent_path());
  }
  return std::filesystem::exists(path);
}

// etcd creates its log, and only then appends the entries that name the members of a new cluster.
// After a crash in between, it would run without members forever. Such a member has not voted, so
// this makes it new again, with the same token and thus the same id.
void RevertInterruptedFirstStart(const StateDirectory& state_directory, int member) {
  const std::filesystem::path token_path =
      GetEtcdDataPath(state_directory, member) / kTokenFileName;
  if (!std::filesystem::exists(token_path) || IsNewEtcdMember(state_directory, member)) return;
  const std::filesystem::path log_path = GetEtcdWalPath(state_directory, member);
  // etcd deletes the directory with the marker, and then renames this one.
  const std::filesystem::path temporary_path = log_path.string() + ".tmp";
  const bool has_log = HasEtcdData(state_directory, member);
  if (has_log ? !IsEtcdLogUnused(log_path) : !std::filesystem::exists(temporary_path)) {
    std::filesystem::remove(token_path);
    return;
  }
  // Each step leaves a state from which this can be repeated.
  if (has_log) {
    std::filesystem::rename(log_path, temporary_path);
    SyncDirectory(log_path.parent_path());
  }
  std::filesystem::remove_all(log_path.parent_path() / "snap");
  CreateLogDirectory(state_directory, member);
  NewMemberRecord::Load(token_path).Save(log_path / kNewMemberFileName);
}

EtcdGateway ConnectToOtherMembers(const StateDirectory& state_directory,
                                  const Deployment& deployment, int member) {
  std::vector<TcpAddress> addresses = ListEtcdAddresses(deployment);
  std::erase(addresses, deployment.GetEtcdClientAddress(member));
  return {addresses, state_directory.GetCredentialsDirectory(), EtcdConnection::kTransferTimeout};
}

void RequireLocalMember(const Deployment& deployment, int member) {
  RequireUnreplacedHost(deployment);
  Require(member >= 0 && member < kEtcdMemberCount && deployment.IsLocalEtcdMember(member),
          "etcd member {} does not belong to this host", member);
}

// The member may have moved to another host, where it must not be removed.
Deployment SynchronizeLocalMember(const StateDirectory& state_directory, int member,
                                  EtcdGateway& gateway) {
  Deployment deployment = UpdateDeployment(state_directory, [&](Deployment& latest) {
    if (latest.host_ips.size() == 1) return;
    SynchronizeDeployment(state_directory, LoadClusterConfig(state_directory), gateway, latest);
  });
  RequireLocalMember(deployment, member);
  return deployment;
}

// etcd takes the ids from the first peer that answers. With a list that lacks the latest change, it
// exits, or takes the removed id of its predecessor. Throws IoError at the timeout.
void WaitUntilPeersListEntry(const StateDirectory& state_directory, const Deployment& deployment,
                             int member, const std::vector<EtcdMemberEntry>& entries) {
  const auto is_current = [&](const auto& peer_and_list) {
    return std::ranges::is_permutation(peer_and_list.second, entries, {}, &EtcdMemberEntry::id,
                                       &EtcdMemberEntry::id);
  };
  RetryAfterIoError(ReadClock() + kHangTimeout, [&] {
    const auto lists = ReadPeerMemberLists(state_directory, deployment, member);
    Require<IoError>(!lists.empty() && std::ranges::all_of(lists, is_current),
                     "the other members do not list member {} after {} s", member,
                     kHangTimeout / 1s);
  });
}

// Returns the members, with this one as a new entry.
std::vector<EtcdMemberEntry> JoinCluster(const StateDirectory& state_directory, int member) {
  const Time deadline = ReadClock() + kEtcdStartTimeout;
  while (true) {
    try {
      Deployment deployment = LoadDeployment(state_directory);
      EtcdGateway gateway = ConnectToOtherMembers(state_directory, deployment, member);
      // After a recovery, one member and one that has not joined have no quorum for a removal.
      std::vector<EtcdMemberEntry> entries = ListEtcdMembers(gateway, deployment);
      if (const auto entry = FindEtcdMember(entries, member);
          entries.size() != 2 || !entry || entry->has_joined ||
          entry->peer_url != MakePeerUrl(state_directory, deployment, member)) {
        deployment = SynchronizeLocalMember(state_directory, member, gateway);
        entries = ReplaceEtcdMemberEntry(state_directory, deployment, member, gateway);
      }
      WaitUntilPeersListEntry(state_directory, deployment, member, entries);
      return entries;
    } catch (const IoError& error) {
      // etcd refuses to add a member until the others have been connected for 5 s.
      Require<Error>(ReadClock() < deadline,
                     "etcd member {} has no data and cannot rejoin without the other two; if two "
                     "members have lost their data, see `hulmesh recover`: {}",
                     member, error.what());
    }
    std::this_thread::sleep_for(kMaxRetryDelay);
  }
}

// How a member without a log gets its id.
struct FirstStart {
  std::string token;                     // Of a new cluster; otherwise empty.
  std::vector<EtcdMemberEntry> entries;  // Of a running one, if the member's entry is unused.
};

// Returns the members if both others confirm that `member` has never run under its entry, and none
// if it needs a new entry. Throws IoError until they have a quorum and admit a member.
std::vector<EtcdMemberEntry> ListMembersIfEntryIsUnused(const StateDirectory& state_directory,
                                                        Deployment deployment, int member) {
  EtcdGateway gateway = ConnectToOtherMembers(state_directory, deployment, member);
  std::ignore = ReadDeploymentVersion(gateway);  // Unlike the list, this needs a quorum.
  deployment = SynchronizeLocalMember(state_directory, member, gateway);
  const auto is_unused = [&](const std::vector<EtcdMemberEntry>& entries) {
    const auto entry = FindEtcdMember(entries, member);
    return entry && !entry->has_joined &&
           entry->peer_url == MakePeerUrl(state_directory, deployment, member);
  };
  std::vector<EtcdMemberEntry> entries = ListEtcdMembers(gateway, deployment);
  if (entries.size() < kEtcdMemberCount || !is_unused(entries)) return {};
  WaitUntilPeersListEntry(state_directory, deployment, member, entries);
  const PeerMemberLists lists = ReadPeerMemberLists(state_directory, deployment, member);
  Require<IoError>(lists.size() + 1 == kEtcdMemberCount, "a member does not answer its peers");
  auto versions = QueryPeers(state_directory, deployment, member, "/version");
  for (const auto& [peer, list] : lists) {
    if (!is_unused(list)) return {};
    // The first leader decides on it shortly after its election.
    Require<IoError>(versions.contains(peer) && versions[peer].at("etcdcluster") != "not_decided",
                     "etcd has no cluster version");
  }
  return entries;
}

// Returns a member whose list shows that its cluster has had a quorum.
std::optional<int> FindEstablishedPeer(const PeerMemberLists& lists) {
  for (const auto& [peer, list] : lists) {
    if (std::ranges::any_of(list, &EtcdMemberEntry::has_joined)) return peer;
  }
  return std::nullopt;
}

std::string DescribeWait(const Deployment& deployment, std::optional<int> established_peer,
                         const std::optional<EtcdPairing>& pairing) {
  if (!established_peer && !pairing) {
    return fmt::format(
        "waits for both others with their data{}",
        deployment.etcd_cluster_id.empty() ? "; a new cluster needs `hulmesh up --create`" : "");
  }
  if (!established_peer) {
    const std::optional<int> peer = pairing->FindUnreadyPeer(deployment);
    if (!peer) return "creates a cluster with the other two";
    return fmt::format(
        "waits for member {} of host {}: a new cluster needs `hulmesh up --create` on the hosts of "
        "all three members. If two members have lost their data, see `hulmesh recover`",
        *peer, deployment.GetHostName(deployment.etcd_host_indexes[*peer]));
  }
  return fmt::format(
      "waits for a quorum of the cluster that runs on host {0}. If two members have lost their "
      "data, see `hulmesh recover`; if that cluster is obsolete, run `hulmesh down --remove` on "
      "{0}, and restart this host",
      deployment.GetHostName(deployment.etcd_host_indexes[*established_peer]));
}

// Silence does not mean that the cluster is new: this host may have lost its disk, and the others
// may be down. Hosts may start at any later time, so this has no timeout.
FirstStart WaitForFirstStart(const StateDirectory& state_directory, int member) {
  const std::filesystem::path path = GetEtcdWalPath(state_directory, member) / kNewMemberFileName;
  if (const auto record = NewMemberRecord::Load(path); !record.token.empty() && !record.partner) {
    return {record.token};
  }
  std::optional<EtcdPairing> pairing;
  std::optional<int> known_peer;  // The latest established one. A recovery stops it.
  std::string reported_wait;
  for (Duration interval = 10ms;; interval = std::min<Duration>(interval + 1ms, 250ms)) {
    const Deployment deployment = LoadDeployment(state_directory);
    RequireLocalMember(deployment, member);
    if (!deployment.etcd_cluster_id.empty() || known_peer) {
      pairing.reset();  // This host has reached the cluster, so that exists.
    } else if ((!pairing || !pairing->IsListening()) &&
               std::filesystem::exists(state_directory.GetEtcdDirectory(member) /
                                       kCreationFileName)) {
      pairing.emplace(state_directory, deployment, member, path);
    }
    const PeerMemberLists lists = ReadPeerMemberLists(state_directory, deployment, member);
    const std::optional<int> established_peer = FindEstablishedPeer(lists);
    if (established_peer) known_peer = established_peer;
    try {
      // If no peer answers, the members may have moved to hosts that the host file does not mark.
      if (established_peer || (lists.empty() && !(pairing && pairing->HasPartner()))) {
        return {.entries = ListMembersIfEntryIsUnused(state_directory, deployment, member)};
      }
    } catch (const IoError&) {
      // The others have no quorum yet.
    }
    if (pairing && !established_peer) {
      if (const auto token = pairing->TryPair(deployment, lists)) return {*token};
    }
    if (const std::string wait = DescribeWait(deployment, known_peer, pairing);
        std::exchange(reported_wait, wait) != wait) {
      fmt::print(stderr, "etcd member {} has no data, and {}\n", member, wait);
    }
    std::this_thread::sleep_for(interval);
  }
}

// etcd goes on voting with deleted files, and would count as healthy although it stores nothing.
void WaitUntilDataIsDeleted(const StateDirectory& state_directory, int member) {
  // The descriptor follows a rename of the whole state directory, which deletes nothing.
  const FileDescriptor root(open(state_directory.GetRoot().c_str(), O_PATH | O_CLOEXEC));
  const StateDirectory opened_directory(fmt::format("/proc/self/fd/{}", root.Get()));
  bool had_data = false;
  RetryUntil(kNever, [&] {
    try {
      const bool has_data =
          HasEtcdData(opened_directory, member) &&
          std::filesystem::exists(GetEtcdContentPath(opened_directory, member) / "snap/db");
      return std::exchange(had_data, has_data) && !has_data;
    } catch (const std::exception&) {
      // That is no evidence of a deletion, and etcd exits by itself if its disk fails.
      return false;
    }
  });
}

// A child of the member checks its data, renews its certificate, and ends it if its data is
// deleted. On a host without nodes, it also follows the changes of hosts in their place.
void ForkDeploymentWatcher(const StateDirectory& state_directory, int member,
                           const std::vector<std::string>& certified_ips) {
  const Deployment deployment = LoadDeployment(state_directory);
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const pid_t parent = getpid();
  if (CheckSystemCall(fork(), "start a process") != 0) return;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
  std::optional<DeploymentWatcher> watcher;
  if (deployment.GetLocalMachines(config).empty())
    watcher.emplace(state_directory, config, deployment, kMaxMachineCount + member);
  const std::jthread renewal = StartIdentityRenewal(state_directory, member, certified_ips);
  const std::jthread checks = StartEtcdMemberChecks(state_directory, member);
  WaitUntilDataIsDeleted(state_directory, member);
  const std::string message = fmt::format(
      "etcd member {} stops, because its log or database was deleted; delete the rest of {} and "
      "run `hulmesh up`\n",
      member, GetEtcdDataPath(state_directory, member).native());
  std::ignore = std::fputs(message.c_str(), stderr);  // fmt::print would throw on a full disk.
  // The first process of a container ignores SIGKILL from within.
  kill(parent, parent == 1 ? SIGTERM : SIGKILL);
  _exit(1);
}

// Returns whether etcd's list lacks the id of the member's data.
bool IsRemovedMember(const StateDirectory& state_directory, int member) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const Deployment deployment = LoadDeployment(state_directory);
  try {
    const EtcdLogHeader header = ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member));
    EtcdGateway gateway(ListEtcdAddresses(deployment), state_directory.GetCredentialsDirectory());
    // Afterwards, the list of the member that has answered is current.
    std::ignore = ReadDeploymentVersion(gateway);
    return gateway.GetClusterId() == header.cluster_id &&
           std::ranges::count(ListEtcdMembers(gateway, deployment), header.member_id,
                              &EtcdMemberEntry::id) == 0;
  } catch (const IoError&) {
    return false;
  }
}

// No member can have joined a recovered one before its first start, so any that runs is an old one,
// or belongs to another cluster. Two old ones are a quorum, whose commits the recovered member
// would discard by removing them.
void CheckFirstStartAfterRecovery(const StateDirectory& state_directory,
                                  const Deployment& deployment, int member) {
  const std::filesystem::path data_path = GetEtcdDataPath(state_directory, member);
  const std::filesystem::path marker_path =
      GetEtcdContentPath(state_directory, member) / kRecoveredFileName;
  if (!std::filesystem::exists(marker_path)) return;
  const PeerMemberLists lists = ReadPeerMemberLists(state_directory, deployment, member);
  for (const auto& [peer, list] : lists) {
    Require<Error>(
        ReadPeerClusterId(state_directory, deployment, member, peer) ==
            ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member)).cluster_id,
        "member {} of host {} belongs to a second cluster, which two members without data have "
        "created. Keep this host's data: run `hulmesh down --remove` on their hosts, which "
        "discards that cluster's steps, and start this host first",
        peer, deployment.GetHostName(deployment.etcd_host_indexes[peer]));
  }
  // The old members' commits remain after they stop, and a service manager repeats this start.
  if (!lists.empty()) {
    const int peer = lists.begin()->first;
    WritePrivateFile(marker_path,
                     fmt::format("member {} of host {}", peer,
                                 deployment.GetHostName(deployment.etcd_host_indexes[peer])));
  }
  const std::string old_member = ReadWholeFile(marker_path);
  Require<Error>(old_member.empty(),
                 "{} has run with its data from before `hulmesh recover`. If both other members "
                 "have their data, they may have committed steps: delete {} to rejoin them. "
                 "Otherwise stop that one, keep its data, and repeat `hulmesh recover`; `hulmesh "
                 "up` on its host then copies its outcomes",
                 old_member, data_path.native());
  std::filesystem::remove(marker_path);
  SyncDirectory(marker_path.parent_path());
}

// etcd saves a snapshot once `snapshot_entry_count` log entries follow the previous one.
std::vector<std::string> MakeCommonArguments(const StateDirectory& state_directory, int member,
                                             int snapshot_entry_count) {
  return {std::filesystem::absolute(FindEtcdProgram()), fmt::format("--name=member{}", member),
          "--data-dir=" + GetEtcdDataPath(state_directory, member).string(), "--pre-vote=true",
          // The database reuses the pages of compacted revisions.
          "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m",
          // No quota: only a defragmentation ends its alarm, and before 3.4.38 one that overlaps a
          // snapshot from the leader corrupts the member. LogLimits bounds the size.
          "--quota-backend-bytes=-1",
          "--max-wals=2",  // Of 64 MB each. etcd keeps any further one that it still needs.
          fmt::format("--snapshot-count={}", snapshot_entry_count), "--max-txn-ops=4096",
          "--max-request-bytes=10485760",
          "--logger=zap",  // At the level "warn", etcd logs a line for each request to its gateway.
          "--log-level=error"};
}

std::string MakeSocketUrl(const StateDirectory& state_directory, int member) {
  return "unix://" + state_directory.GetEtcdSocketPath(member).filename().string();
}

// etcd uses `start` only if the member has no data.
std::vector<std::string> MakeArguments(const StateDirectory& state_directory,
                                       const Deployment& deployment, int member,
                                       const FirstStart& start) {
  std::vector<std::string> peers;
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    const auto entry = FindEtcdMember(start.entries, index);
    if (!entry && !start.entries.empty()) continue;
    peers.push_back(
        fmt::format("member{}={}", index,
                    entry ? entry->peer_url : MakePeerUrl(state_directory, deployment, index)));
  }
  const std::string client_url = "https://" + deployment.GetEtcdClientAddress(member).ToString();
  std::vector<std::string> arguments = MakeCommonArguments(state_directory, member, 5000);
  arguments.insert(
      arguments.end(),
      {fmt::format("--listen-client-urls={},{}", client_url,
                   MakeSocketUrl(state_directory, member)),
       "--advertise-client-urls=" + client_url,
       "--listen-peer-urls=https://" + deployment.GetEtcdPeerAddress(member).ToString(),
       "--initial-advertise-peer-urls=" + MakePeerUrl(state_directory, deployment, member),
       fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
       fmt::format("--initial-cluster-state={}", start.token.empty() ? "existing" : "new")});
  if (!start.token.empty()) arguments.push_back("--initial-cluster-token=" + start.token);
  const std::filesystem::path directory = state_directory.GetEtcdDirectory(member);
  const std::string identity_path = GetMemberIdentityPath(state_directory, member);
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth=true");
    arguments.push_back(prefix + "trusted-ca-file=" + (directory / kAuthoritiesFileName).string());
    arguments.push_back(prefix + "cert-file=" + identity_path);
    arguments.push_back(prefix + "key-file=" + identity_path);
  }
  return arguments;
}

// The authorities come first: if a rotation changes the credentials in between, they are outdated.
// Returns the addresses in the certificate.
std::vector<std::string> WriteMemberCredentials(const StateDirectory& state_directory, int member) {
  WritePrivateFile(state_directory.GetEtcdDirectory(member) / kAuthoritiesFileName,
                   ReadAcceptedAuthorities(state_directory.GetCredentialsDirectory()),
                   Durability::kCached);
  std::vector<std::string> ips;
  UpdateDeployment(state_directory, [&](const Deployment& latest) {
    ips = WriteMemberIdentity(state_directory, latest, member);
  });
  return ips;
}

[[noreturn]] void ExecuteEtcd(const StateDirectory& state_directory, int member,
                              const std::vector<std::string>& arguments) {
  // ETCD_* and proxy variables would change or break the member, so it inherits none.
  const std::vector<std::string> environment = {"GOMAXPROCS=2"};
  // etcd creates its socket in the working directory, which only the cluster's owner can enter.
  std::filesystem::remove(state_directory.GetEtcdSocketPath(member));
  std::filesystem::current_path(state_directory.GetEtcdDirectory(member));
  execve(arguments.front().c_str(), MakeArgumentArray(arguments).data(),
         MakeArgumentArray(environment).data());
  ThrowSystemError(errno, "run " + arguments.front());
}

}  // namespace

void PrepareEtcdMembers(const StateDirectory& state_directory, const Deployment& deployment,
                        bool creates_cluster) {
  const std::vector<int> members = deployment.GetLocalEtcdMembers();
  const NewMemberRecord record{
      creates_cluster && members.size() == kEtcdMemberCount ? DrawClusterToken() : ""};
  for (const int member : members) {
    CreatePrivateDirectory(state_directory.GetEtcdRoot());
    CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
    record.Save(state_directory.GetEtcdDirectory(member) / kNewMemberFileName);
    SyncDirectory(state_directory.GetEtcdRoot());
  }
}

void AllowClusterCreation(const StateDirectory& state_directory, const Deployment& deployment) {
  for (const int member : deployment.GetLocalEtcdMembers()) {
    if (IsNewEtcdMember(state_directory, member))
      WritePrivateFile(state_directory.GetEtcdDirectory(member) / kCreationFileName, "");
  }
}

bool IsNewEtcdMember(const StateDirectory& state_directory, int member) {
  return std::filesystem::exists(state_directory.GetEtcdDirectory(member) / kNewMemberFileName) ||
         std::filesystem::exists(GetEtcdWalPath(state_directory, member) / kNewMemberFileName);
}

void WipeEtcdMember(const StateDirectory& state_directory, int member) {
  const std::filesystem::path data_path = GetEtcdDataPath(state_directory, member);
  if (!std::filesystem::is_symlink(data_path)) return RemoveDirectoryTree(data_path);
  for (const char* name : {"member", "recovery", kTokenFileName})
    RemoveDirectoryTree(data_path / name);
}

bool IsMarkedAsRemoved(const StateDirectory& state_directory, int member) {
  return std::filesystem::exists(GetEtcdContentPath(state_directory, member) / kRemovedFileName);
}

bool DetectRemovedEtcdMember(const StateDirectory& state_directory, int member) {
  if (IsMarkedAsRemoved(state_directory, member)) return true;
  if (!IsRemovedMember(state_directory, member)) return false;
  WritePrivateFile(GetEtcdContentPath(state_directory, member) / kRemovedFileName, "");
  return true;
}

void RequireUnremovedEtcdMember(const StateDirectory& state_directory, int member,
                                const std::filesystem::path& executable) {
  if (!DetectRemovedEtcdMember(state_directory, member)) return;
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::string remedy = fmt::format("Delete {} and repeat `hulmesh up`, and the member rejoins",
                                   GetEtcdDataPath(state_directory, member).native());
  try {
    ImportOutcomesOfOldMember(state_directory, member, executable);
  } catch (const Error& error) {
    remedy = error.what();
  }
  throw Error(
      fmt::format("etcd member {} cannot run: etcd has removed it, as `hulmesh recover` on another "
                  "host does. {}",
                  member, remedy));
}

bool IsEtcdMemberSupervised(const StateDirectory& state_directory, int member) {
  return std::filesystem::exists(state_directory.GetEtcdDirectory(member) / kSupervisedFileName);
}

// The order of the authorities tells which one the member presents.
bool HasOutdatedCredentials(const StateDirectory& state_directory, int member) {
  const std::filesystem::path path =
      state_directory.GetEtcdDirectory(member) / kAuthoritiesFileName;
  return !std::filesystem::exists(path) ||
         ReadWholeFile(path) != ReadAcceptedAuthorities(state_directory.GetCredentialsDirectory());
}

void RunEtcdMember(const StateDirectory& state_directory, int member) {
  if (!FindProcess(state_directory.GetEtcdPidPath(member))) UpdateEtcdReserves(state_directory);
  fmt::print(stderr, "{} member {}\n", kEtcdStartPrefix, member);
  Deployment deployment = LoadDeployment(state_directory);
  if (member >= 0 && member < kEtcdMemberCount && HasEtcdData(state_directory, member)) {
    // `up` also starts a member whose move is unfinished. etcd ends it if it has been removed.
    deployment.etcd_host_indexes[member] = deployment.local_host_index;
  }
  RequireLocalMember(deployment, member);
  Require<Error>(std::filesystem::exists(state_directory.GetEtcdDirectory(member)),
                 "{} does not exist; mount its disk, or create it with `hulmesh up --prepare-only`",
                 state_directory.GetEtcdDirectory(member).native());
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const std::filesystem::path supervised_path =
      state_directory.GetEtcdDirectory(member) / kSupervisedFileName;
  bool has_quorum = false;  // Unknown under `up`, which checks for a removal if etcd exits.
  if (ClaimPidFile(state_directory.GetEtcdPidPath(member))) {
    WritePrivateFile(supervised_path, "", Durability::kCached);
    deployment = UpdateDeployment(state_directory, [&](Deployment& latest) {
      ResolveHostAddresses(latest);
      has_quorum = latest.host_ips.size() > 1 &&
                   AnnounceHost(state_directory, LoadClusterConfig(state_directory), {}, latest);
    });
    RequireLocalMember(deployment, member);
  } else {
    std::filesystem::remove(supervised_path);
  }
  AddLinkedDataReferences(state_directory, GetEtcdDataPath(state_directory, member));
  std::ignore = FindEtcdProgram();  // Before a change of the data or of etcd's members.
  ValidateCredentials(state_directory.GetCredentialsDirectory(),
                      std::array{deployment.GetLocalIp()});
  std::vector<std::string> certified_ips = WriteMemberCredentials(state_directory, member);
  CheckFirstStartAfterRecovery(state_directory, deployment, member);
  if (has_quorum || IsMarkedAsRemoved(state_directory, member))
    RequireUnremovedEtcdMember(state_directory, member);
  RevertInterruptedFirstStart(state_directory, member);

  FirstStart start;
  if (!HasEtcdData(state_directory, member)) {
    const std::jthread renewal = StartIdentityRenewal(state_directory, member, certified_ips);
    if (CheckFirstStart(state_directory, member))
      start = WaitForFirstStart(state_directory, member);
    if (start.token.empty() && start.entries.empty()) {
      WipeEtcdMember(state_directory, member);
      start.entries = JoinCluster(state_directory, member);
      CreateLogDirectory(state_directory, member);
    }
    deployment = LoadDeployment(state_directory);
    RequireLocalMember(deployment, member);
    certified_ips = WriteMemberCredentials(state_directory, member);
    if (!start.token.empty()) {
      NewMemberRecord{start.token}.Save(GetEtcdDataPath(state_directory, member) / kTokenFileName);
    }
    fmt::print(stderr, "{} member {} with a new log\n", kEtcdStartPrefix, member);
  }
  SyncDirectoryAndAncestors(GetEtcdWalPath(state_directory, member));
  ForkDeploymentWatcher(state_directory, member, certified_ips);
  ExecuteEtcd(state_directory, member, MakeArguments(state_directory, deployment, member, start));
}

void RunIsolatedEtcdMember(const StateDirectory& state_directory, int member) {
  CheckSystemCall(prctl(PR_SET_PDEATHSIG, SIGKILL), "tie the member to its parent");
  WritePrivateFile(GetEtcdContentPath(state_directory, member) / kRecoveredFileName, "");
  std::filesystem::remove(GetEtcdContentPath(state_directory, member) / kRemovedFileName);
  const std::string client_url = MakeSocketUrl(state_directory, member);
  std::vector<std::string> arguments = MakeCommonArguments(state_directory, member, 1);
  arguments.insert(arguments.end(),
                   {"--force-new-cluster", "--listen-client-urls=" + client_url,
                    "--advertise-client-urls=" + client_url, "--listen-peer-urls=unix://peer:0"});
  ExecuteEtcd(state_directory, member, arguments);
}

}  // namespace hulmesh
