#include "operations/cluster/credential_rotation.h"

#include <fmt/format.h>

#include <set>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "control/commit/history_reader.h"
#include "control/membership/epoch_scheduler.h"
#include "hulmesh/types.h"
#include "io/clock.h"
#include "io/files.h"
#include "io/retry.h"
#include "net/link/link_connector.h"
#include "operations/cluster/etcd_changes.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/etcd_program.h"
#include "operations/cluster/host_addresses.h"
#include "operations/cluster/node_probe.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/blocking_etcd_client.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_gateway.h"
#include "operations/etcd/value_checksum.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

enum class RotationStage : std::uint8_t { kNotBegun, kAccepting, kPresenting, kFinished };
constexpr std::array kStageDescriptions{"has not begun", "accepts the new credentials",
                                        "presents the new credentials",
                                        "has deleted the old credentials"};

// The values of this key and of those under kRotationHostPrefix are of type RotationRecord. Each
// host writes its own key, first before it accepts two credentials. A host of an etcd member writes
// the barrier when it finds that all have reached a stage.
constexpr const char* kBarrierKey = "rotation/barrier";

constexpr Duration kPollIntervalPerHost = 2ms;  // Bounds the hosts' load on etcd.
// A handshake keeps its keys until its timeout, and then an epoch admits the new link.
constexpr Duration kAdmissionTime = kHandshakeTimeout + kMaxLinkStateWait + kMaxEpochDelay;
constexpr std::size_t kMaxNameCount = 8;

struct RotationRecord {
  std::string target_fingerprint;  // Empty if the key is absent.
  RotationStage stage = RotationStage::kNotBegun;
  // Of the credentials that the host will delete. Empty in a barrier, and before version 0.4.0.
  std::string previous_fingerprint;
};

RotationRecord ParseRecord(const std::string& value) {
  RotationRecord record;
  int stage = 0;
  std::istringstream(value) >> record.target_fingerprint >> stage >> record.previous_fingerprint;
  record.stage = static_cast<RotationStage>(stage);
  return record;
}

std::string MakeHostKey(int host) { return kRotationHostPrefix + std::to_string(host); }

class CredentialRotator {
 public:
  CredentialRotator(const StateDirectory& state_directory, const RotationOptions& options)
      : state_directory_(state_directory), options_(options) {
    RequireUnreplacedHost(deployment_);
    LockWhenFree();  // Also checks the user.
    ValidateCredentials(options.credentials_directory, deployment_.ListEtcdIps());
    target_ = LoadLinkKey(options.credentials_directory);
    for (const std::string& name : options.ignored_hosts) {
      Require(std::ranges::any_of(ListAllHosts(),
                                  [&](int host) { return deployment_.GetHostName(host) == name; }),
              "--ignore-host={} is not a host of this cluster", name);
    }
  }

  std::vector<std::string> Rotate() {
    // A member that this process restarts gets its $PATH.
    for (const int member : deployment_.GetLocalEtcdMembers()) {
      if (FindProcess(state_directory_.GetEtcdPidPath(member)) &&
          !IsEtcdMemberSupervised(state_directory_, member)) {
        std::ignore = FindEtcdProgram();
      }
    }
    // On a full disk, the rotation's files would take the last space of the running members.
    UpdateEtcdReserves(state_directory_);
    DeleteScratchDirectory();
    DropObsoleteAlternate();
    RequireNoOutdatedLinks();
    for (RotationStage stage = FindStage();;) {
      const bool has_cluster_finished = CompleteStage(stage);
      if (stage == RotationStage::kFinished) break;
      // This process may have been paused, or cut off, while the others finished.
      if (has_cluster_finished) RequireNoOutdatedLinks();
      stage = EnterNextStage(stage, has_cluster_finished);
    }
    // Only now may the members' certificates be able to have DNS names.
    if (!deployment_.GetLocalEtcdMembers().empty()) AnnounceHostToQuorum(state_directory_, config_);
    RequireNoPartialRotations();
    std::vector<std::string> names;
    Retry([&] {
      names = ListLaggingHosts(ListAllHosts(), RotationStage::kFinished);
      return "";
    });
    return names;
  }

 private:
  static const char* Describe(RotationStage stage) {
    return kStageDescriptions.at(static_cast<std::size_t>(stage));
  }

  // Returns whether the barrier of the last stage was found.
  bool CompleteStage(RotationStage stage) {
    if (stage != RotationStage::kNotBegun) RestartOutdatedMembers(stage);
    // Until it has finished, a late host keeps its record for ListPossiblyLinkedHosts.
    const bool is_late = stage != RotationStage::kFinished && HasClusterFinished();
    if (is_late) {
      ResetAbandonedStage();
    } else {
      PublishStage(stage);
    }
    // Unless this read finds the last barrier, RequireNoPartialRotations on the other hosts finds
    // the record.
    if (stage == RotationStage::kNotBegun) return is_late || HasClusterFinished();
    options_.report_progress(fmt::format("this host {}", Describe(stage)));
    if (is_late) return true;
    // In a rotation back, the hosts begin at different stages, and some need an earlier barrier.
    for (const auto earlier_stage : {RotationStage::kAccepting, RotationStage::kPresenting}) {
      if (earlier_stage < stage) WaitForBarrier(earlier_stage);
    }
    return WaitForBarrier(stage);
  }

  bool HasClusterFinished() {
    std::string barrier;
    Retry([&] {
      barrier = GetGateway().ReadKeys(kBarrierKey)[kBarrierKey].value;
      return "";
    });
    return HasReached(barrier, RotationStage::kFinished);
  }

  // Abandons this host's unfinished rotation if the cluster has passed a barrier of the one to
  // `target_` without this host. No other host takes part in the former then.
  void DropObsoleteAlternate() {
    const auto has_other_rotation = [&] {
      const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(own_directory_);
      return keys.size() > 1 && std::ranges::count(keys, target_) == 0;
    };
    if (!has_other_rotation()) return;
    try {
      EtcdGateway gateway(ListEtcdAddresses(deployment_), options_.credentials_directory,
                          EtcdConnection::kTransferTimeout);
      if (!HasReached(gateway.ReadKeys(kBarrierKey)[kBarrierKey].value,
                      RotationStage::kAccepting)) {
        return;
      }
    } catch (const IoError&) {
      return;  // FindStage names the unfinished rotation.
    }
    const auto lock = LockWhenFree();
    if (has_other_rotation()) DeleteAlternate();
  }

  // Hosts that have missed a rotation keep their links to each other, so the running nodes of this
  // one would bring the others back with the old credentials.
  void RequireNoOutdatedLinks() {
    const auto is_running = [&](MachineId machine) {
      return GetNodeProcessState(state_directory_, machine) != ProcessState::kDead;
    };
    if (FindStage() == RotationStage::kFinished ||
        std::ranges::none_of(ListLocalMachines(state_directory_), is_running)) {
      return;
    }
    if (!HasClusterFinished() && (!presents_target_ || IsAcceptedByEtcd())) return;
    std::vector<std::string> names;
    Retry([&] {
      names = ListLaggingHosts(ListPossiblyLinkedHosts(), RotationStage::kAccepting);
      return "";
    });
    Require<Error>(names.empty(),
                   "this host has missed a rotation, and may have links to hosts with the old "
                   "credentials, such as {}; run `hulmesh down`, this command and `hulmesh up`",
                   fmt::join(std::span(names).first(std::min(names.size(), kMaxNameCount)), ", "));
  }

  // Returns the other hosts that may share credentials other than `target_` with this one. If this
  // host abandons a rotation that began at `target_`, they are those that took part in it.
  std::set<int> ListPossiblyLinkedHosts() {
    std::set<int> hosts = ListAllHosts();
    hosts.erase(deployment_.local_host_index);
    if (FindStage() != RotationStage::kPresenting) return hosts;
    const std::string alternate = LoadLinkKey(alternate_directory_).GetFingerprint();
    auto records = GetGateway().ReadKeys(kRotationHostPrefix);
    const std::string& own_record = records[MakeHostKey(deployment_.local_host_index)].value;
    if (own_record.starts_with(alternate) || HasReached(own_record, RotationStage::kFinished)) {
      std::erase_if(hosts, [&](int host) {
        const RotationRecord record = ParseRecord(records[MakeHostKey(host)].value);
        return (record.target_fingerprint != alternate &&
                record.previous_fingerprint != alternate) ||
               IsPartialRotation(record);  // RequireNoPartialRotations reports it.
      });
    }
    return hosts;
  }

  // Returns whether the host of `record` may accept both `target_` and other credentials.
  [[nodiscard]] bool IsPartialRotation(const RotationRecord& record) const {
    if (record.target_fingerprint.empty() || record.stage == RotationStage::kFinished) return false;
    const std::string fingerprint = target_.GetFingerprint();
    return record.target_fingerprint == fingerprint || record.previous_fingerprint == fingerprint ||
           record.previous_fingerprint.empty();
  }

  // False for the installed credentials of a host that has missed an earlier rotation.
  [[nodiscard]] bool IsAcceptedByEtcd() const {
    try {
      std::ignore = EtcdGateway(ListEtcdAddresses(deployment_), own_directory_,
                                EtcdConnection::kTransferTimeout)
                        .ReadRevision(kBarrierKey);
      return true;
    } catch (const IoError&) {
      return false;
    }
  }

  void ExchangeInstalledCredentials(const fs::path& directory) {
    if (const fs::path token = own_directory_ / kDashboardTokenFileName; fs::exists(token)) {
      WritePrivateFile(directory / kDashboardTokenFileName, ReadWholeFile(token));
    }
    ExchangeDirectories(own_directory_, directory);
  }

  // A crash after the last rename of a rotation leaves the old credentials there.
  void DeleteScratchDirectory() {
    const auto lock = LockWhenFree();
    fs::remove_all(GetRotationScratchDirectory(state_directory_));
  }

  void DeleteAlternate() {
    const fs::path scratch_directory = GetRotationScratchDirectory(state_directory_);
    fs::remove_all(scratch_directory);
    fs::rename(alternate_directory_, scratch_directory);
    fs::remove_all(scratch_directory);
  }

  [[nodiscard]] RotationStage FindStage() const {
    const std::vector<LinkKey> keys = LoadAcceptedLinkKeys(own_directory_);
    if (keys.front() == target_) {
      return keys.size() == 1 ? RotationStage::kFinished : RotationStage::kPresenting;
    }
    Require(keys.front().secret != target_.secret && keys.front().authority != target_.authority,
            "--credentials={} shares the secret or the authority with the installed credentials",
            options_.credentials_directory.native());
    if (keys.size() == 1) return RotationStage::kNotBegun;
    Require(keys.back() == target_,
            "a rotation between the credentials in {} and in {} is unfinished; run `hulmesh "
            "rotate` with either of them first, or with those that the running cluster has now",
            own_directory_.native(), alternate_directory_.native());
    return RotationStage::kAccepting;
  }

  // Each change is one rename, so a crash leaves the host in one stage or the next. If the cluster
  // has finished, a host that has not begun enters the last stage, since no `rotate` would report
  // its interruption.
  RotationStage EnterNextStage(RotationStage stage, bool has_cluster_finished) {
    const auto lock = LockWhenFree();
    Require<Error>(FindStage() == stage, "another `hulmesh rotate` runs on this host");
    const fs::path scratch_directory = GetRotationScratchDirectory(state_directory_);
    fs::remove_all(scratch_directory);
    if (stage == RotationStage::kNotBegun) {
      CopyCredentials(options_.credentials_directory, scratch_directory);
      if (has_cluster_finished) {
        ExchangeInstalledCredentials(scratch_directory);
        fs::remove_all(scratch_directory);
      } else {
        fs::rename(scratch_directory, alternate_directory_);
      }
    } else if (stage == RotationStage::kAccepting) {
      ExchangeInstalledCredentials(alternate_directory_);
    } else {
      DeleteAlternate();
    }
    SyncDirectory(state_directory_.GetRoot());
    stage = FindStage();
    AppendToClusterLog(state_directory_, fmt::format("rotation to {}: this host {}",
                                                     target_.GetFingerprint(), Describe(stage)));
    return stage;
  }

  // etcd reads the authorities only when it starts. The hosts restart their members in turn.
  void RestartOutdatedMembers(RotationStage stage) {
    for (const int member : deployment_.GetLocalEtcdMembers()) {
      {
        const auto lock = LockWhenFree();
        FinishEtcdMemberRestart(state_directory_, member, options_.executable, deadline_);
      }
      if (!FindProcess(state_directory_.GetEtcdPidPath(member)) ||
          !HasOutdatedCredentials(state_directory_, member)) {
        continue;
      }
      Retry([&] {
        std::set<int> hosts = ListEtcdHosts();
        hosts.erase(hosts.lower_bound(deployment_.local_host_index), hosts.end());
        return DescribeLaggingHosts(hosts, stage);
      });
      const auto lock = LockWhenFree();
      // Without the authority's key, the new certificate has no DNS name for the peer URL.
      AnnounceHostToQuorum(state_directory_, config_);
      RestartEtcdMember(state_directory_, member, options_.executable, deadline_,
                        options_.report_progress);
    }
  }

  void WriteRecord(const std::string& key, const std::string& record,
                   const std::optional<EtcdGateway::Condition>& condition = {}) {
    const Bytes value = AppendChecksum(key, {record.begin(), record.end()});
    GetGateway().WriteKeys({{key, {value.begin(), value.end()}}}, condition);
  }

  void PublishStage(RotationStage stage) {
    std::string record = FormatRecord(stage);
    for (const LinkKey& key : LoadAcceptedLinkKeys(own_directory_)) {
      if (key != target_) record += " " + key.GetFingerprint();
    }
    Retry([&] {
      WriteRecord(MakeHostKey(deployment_.local_host_index), record);
      return "";
    });
  }

  // If the others resume the rotation that this host abandons, their barriers must wait for it.
  void ResetAbandonedStage() {
    const std::string key = MakeHostKey(deployment_.local_host_index);
    Retry([&] {
      const RotationRecord record = ParseRecord(GetGateway().ReadKeys(key)[key].value);
      if (IsPartialRotation(record) && record.target_fingerprint != target_.GetFingerprint()) {
        WriteRecord(key, fmt::format("{} {} {}", record.target_fingerprint,
                                     static_cast<int>(RotationStage::kNotBegun),
                                     record.previous_fingerprint));
      }
      return "";
    });
  }

  // Returns whether the barrier of the last stage was found.
  bool WaitForBarrier(RotationStage stage) {
    EtcdGateway::Entry barrier;
    std::string barrier_revision;
    Time complete_time = kNever;  // Since when all required hosts have reached `stage`.
    Retry([&]() -> std::string {
      // A read of two members passes through the Raft log, which the polls of all hosts would fill.
      if (const std::string revision = GetGateway().ReadRevision(kBarrierKey);
          revision != barrier_revision || ReadClock() >= deadline_) {
        barrier = GetGateway().ReadKeys(kBarrierKey)[kBarrierKey];
        barrier_revision = revision;
      }
      if (HasReached(barrier.value, stage)) return "";
      if (deployment_.GetLocalEtcdMembers().empty() && ReadClock() < deadline_) {
        return "the other hosts are behind";
      }
      std::string deficit = DescribeLaggingHosts(ListRequiredHosts(), stage);
      complete_time = deficit.empty() ? std::min(complete_time, ReadClock()) : kNever;
      if (!deficit.empty()) return deficit;
      if (stage == RotationStage::kFinished && ReadClock() < complete_time + kAdmissionTime &&
          !ListLaggingHosts(ListAllHosts(), stage).empty()) {
        return "an absent host may still be joining with the old credentials";
      }
      WriteRecord(kBarrierKey, FormatRecord(stage), {{kBarrierKey, barrier.stored_value}});
      barrier = GetGateway().ReadKeys(kBarrierKey)[kBarrierKey];
      return HasReached(barrier.value, stage) ? "" : "another host has written the barrier";
    });
    return HasReached(barrier.value, RotationStage::kFinished);
  }

  // A host with both credentials can rejoin, and then links hosts with only the old ones. One that
  // is rotating late gets kAdmissionTime to finish. A live one that has yet to
  // abandon another rotation gets the whole timeout, since the barrier may predate that rotation.
  void RequireNoPartialRotations() {
    const Time deadline = std::min(deadline_, ReadClock() + kAdmissionTime);
    std::vector<std::string> names;
    Retry([&] {
      names.clear();
      auto records = GetGateway().ReadKeys(kRotationHostPrefix);
      std::set<int> abandoning_hosts;
      for (const int host : ListAllHosts()) {
        const RotationRecord record = ParseRecord(records[MakeHostKey(host)].value);
        if (IsPartialRotation(record) &&
            std::ranges::count(options_.ignored_hosts, deployment_.GetHostName(host)) == 0) {
          names.push_back(deployment_.GetHostName(host));
          if (record.target_fingerprint != target_.GetFingerprint()) abandoning_hosts.insert(host);
        }
      }
      const bool has_live_host =
          !abandoning_hosts.empty() && std::ranges::any_of(ListRequiredHosts(), [&](int host) {
            return abandoning_hosts.contains(host);
          });
      return names.empty() || ReadClock() >= (has_live_host ? deadline_ : deadline)
                 ? ""
                 : "another host has not finished";
    });
    Require<Error>(names.empty(),
                   "this host has finished, but hosts {} still accept the old credentials beside "
                   "the new ones, and can rejoin; run `hulmesh down`, this command and `hulmesh "
                   "up` there, or pass --ignore-host for each that is gone for good",
                   fmt::join(names, ", "));
  }

  [[nodiscard]] std::set<int> ListAllHosts() const {
    std::set<int> hosts;
    for (int host = 0; host < std::ssize(deployment_.host_ips); ++host) hosts.insert(host);
    return hosts;
  }

  [[nodiscard]] std::set<int> ListEtcdHosts() const {
    return {deployment_.etcd_host_indexes.begin(), deployment_.etcd_host_indexes.end()};
  }

  // Established links are not authenticated again, so a host with a member is never left out.
  [[nodiscard]] std::set<int> ListRequiredHosts() const {
    BlockingEtcdClient etcd(deployment_, state_directory_, EtcdCall::kTimeout);
    const HistoryReader reader(config_, {},
                               std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
    std::set<int> hosts = ListEtcdHosts();
    for (const MachineId machine : reader.GetReplica().GetRegistry().members.ToVector()) {
      hosts.insert(GetHostIndex(config_, machine));
    }
    return hosts;
  }

  std::vector<std::string> ListLaggingHosts(const std::set<int>& hosts, RotationStage stage) {
    auto records = GetGateway().ReadKeys(kRotationHostPrefix);
    std::vector<std::string> names;
    for (const int host : hosts) {
      if (HasReached(records[MakeHostKey(host)].value, stage)) continue;
      names.push_back(deployment_.GetHostName(host));
    }
    return names;
  }

  std::string DescribeLaggingHosts(const std::set<int>& hosts, RotationStage stage) {
    const std::vector<std::string> names = ListLaggingHosts(hosts, stage);
    if (names.empty()) return "";
    return fmt::format(
        "it waits for {} hosts, such as {}; run it there with the same credentials", names.size(),
        fmt::join(std::span(names).first(std::min(names.size(), kMaxNameCount)), ", "));
  }

  [[nodiscard]] std::string FormatRecord(RotationStage stage) const {
    return fmt::format("{} {}", target_.GetFingerprint(), static_cast<int>(stage));
  }

  [[nodiscard]] bool HasReached(const std::string& record, RotationStage stage) const {
    return record.starts_with(target_.GetFingerprint()) && record >= FormatRecord(stage);
  }

  // etcd no longer accepts the installed credentials of a host that has missed the rotation.
  EtcdGateway& GetGateway() {
    if (!gateway_) {
      gateway_.emplace(ListEtcdAddresses(deployment_),
                       presents_target_ ? options_.credentials_directory : own_directory_);
    }
    return *gateway_;
  }

  // Calls `attempt` until it returns an empty string instead of what is missing.
  void Retry(const std::function<std::string()>& attempt) {
    RetryUntil(kNever, [&] {
      const bool is_last_attempt = ReadClock() >= deadline_;
      std::string deficit;
      try {
        deployment_ = LoadDeployment(state_directory_);
        deficit = attempt();
      } catch (const IoError& error) {
        deficit = error.what();
        gateway_.reset();
        presents_target_ = !presents_target_;
      } catch (const Unavailable& error) {
        deficit = error.what();
      }
      if (deficit.empty()) return true;
      Require<Error>(!is_last_attempt,
                     "the rotation is unfinished after {} s, and can be repeated: {}",
                     options_.timeout / 1s, deficit);
      std::this_thread::sleep_for(kPollIntervalPerHost * std::ssize(deployment_.host_ips));
      return false;
    });
  }

  // The lock is not held while waiting, because the rotation may be waiting for an `up`.
  std::unique_ptr<StateLock> LockWhenFree() {
    std::unique_ptr<StateLock> lock;
    Retry([&] {
      lock = std::make_unique<StateLock>(state_directory_.GetRoot());
      return "";
    });
    return lock;
  }

  const StateDirectory& state_directory_;
  const RotationOptions& options_;
  const Time deadline_ = ReadClock() + options_.timeout;
  const ClusterConfig config_ = LoadClusterConfig(state_directory_);
  const fs::path own_directory_ = state_directory_.GetCredentialsDirectory();
  const fs::path alternate_directory_ = GetAlternateDirectory(own_directory_);
  Deployment deployment_ = LoadDeployment(state_directory_);
  LinkKey target_;
  std::optional<EtcdGateway> gateway_;
  bool presents_target_ = false;
};

}  // namespace

std::vector<std::string> RotateCredentials(const StateDirectory& state_directory,
                                           const RotationOptions& options) {
  return CredentialRotator(state_directory, options).Rotate();
}

fs::path GetRotationScratchDirectory(const StateDirectory& state_directory) {
  return state_directory.GetCredentialsDirectory().string() + ".staged";
}

}  // namespace hulmesh
