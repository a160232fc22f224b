#include "operations/etcd/deployment_records.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "io/clock.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/etcd_log_header.h"
#include "operations/etcd/etcd_membership.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/host_records.h"
#include "operations/etcd/predecessor_probe.h"
#include "operations/etcd/settings_record.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr const char* kMembersKey = "deployment/members";

struct EtcdHostsRecord {
  std::uint64_t generation = 0;
  std::array<int, kEtcdMemberCount> host_indexes{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdHostsRecord, generation, host_indexes)

// The clock keeps generations from repeating after etcd has lost its latest records.
std::uint64_t MakeNextGeneration(std::uint64_t generation) {
  return std::max<std::uint64_t>(generation + 1, ReadWallClock() / std::chrono::milliseconds(1));
}

// The records as of one read.
class DeploymentRecords {
 public:
  // Throws InvalidArgument if `deployment` has had the records of another etcd cluster.
  DeploymentRecords(EtcdGateway& gateway, const Deployment& deployment)
      : gateway_(gateway),
        entries_(gateway.ReadKeys(kDeploymentPrefix)),
        first_addresses_(Get<FirstAddressesRecord>(kFirstAddressesKey)) {
    Require(
        deployment.etcd_cluster_id.empty() || deployment.etcd_cluster_id == gateway.GetClusterId(),
        "etcd holds another cluster than this state directory. If two etcd members have lost "
        "their data, keep this directory, remove their new ones, and see `hulmesh recover`; if "
        "the directory's cluster was removed, delete it with `hulmesh down --remove`");
  }

  template <typename Record>
  [[nodiscard]] Record Get(const std::string& key) {
    return ParseRecord<Record>(entries_[key].value);
  }
  [[nodiscard]] bool HasFirstAddresses() const { return !first_addresses_.ips.empty(); }
  [[nodiscard]] HostRecord GetHostRecord(int host) {
    return first_addresses_.ResolveRecord(host, Get<HostRecord>(MakeHostRecordKey(host)));
  }
  // Has no effect if the record has changed since the read.
  void Replace(const std::string& key, const json& record,
               const std::vector<std::string>& deleted_keys = {}) {
    gateway_.WriteKeys({{key, EncodeJsonRecord(key, record)}, {kDeploymentVersionKey, ""}},
                       {{key, entries_[key].stored_value}}, deleted_keys);
  }
  [[nodiscard]] bool IsFirstAddress(int host, const std::string& ip) const {
    return host < std::ssize(first_addresses_.ips) && first_addresses_.ips[host] == ip;
  }
  [[nodiscard]] bool IsCorrupt(const std::string& key) const {
    return entries_.contains(key) && entries_.at(key).is_corrupt;
  }
  // Rewrites the records of releases before 0.4.0.
  void AddMissingChecksums() {
    for (const auto& [key, entry] : entries_) {
      if (VerifyJsonRecord(key, entry.value) == RecordIntegrity::kUnverified)
        Replace(key, json::parse(entry.value));
    }
  }

 private:
  EtcdGateway& gateway_;
  std::map<std::string, EtcdGateway::Entry> entries_;
  FirstAddressesRecord first_addresses_;
};

void ApplyRecords(DeploymentRecords& records, Deployment& deployment) {
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    const HostRecord record = records.GetHostRecord(host);
    if (host == deployment.local_host_index || record.generation == 0 ||
        record.generation <= deployment.host_generations[host]) {
      continue;
    }
    deployment.SetAddress(host, record.ip, record.dns_name);
    deployment.host_generations[host] = record.generation;
  }
  if (const auto record = records.Get<EtcdHostsRecord>(kMembersKey);
      record.generation > deployment.etcd_generation) {
    for (const int host : record.host_indexes) {
      Require(host < std::ssize(deployment.host_ips), "the cluster has more hosts than the {} here",
              deployment.host_ips.size());
    }
    deployment.etcd_host_indexes = record.host_indexes;
    deployment.etcd_generation = record.generation;
  }
}

void RequireStoppedPredecessor(const ClusterConfig& config, const Deployment& deployment,
                               const EtcdGateway& gateway, const std::string& ip) {
  Require(ip.empty() ||
              !IsPredecessorRunning(config, deployment, gateway.GetCredentialsDirectory(), ip),
          "host {} still runs at {}; drain and stop it before {} takes over",
          deployment.GetHostName(deployment.local_host_index), ip, deployment.GetLocalIp());
}

// Only the records tell whether this host has an etcd member; its host file may be outdated.
void ValidateReplacement(const ClusterConfig& config, const Deployment& deployment,
                         const EtcdGateway& gateway, const std::string& previous_ip) {
  ValidateCredentials(gateway.GetCredentialsDirectory(), deployment.ListLocalEtcdIps());
  RequireStoppedPredecessor(config, deployment, gateway, previous_ip);
}

void PublishFirstAddresses(DeploymentRecords& records, const Deployment& deployment) {
  FirstAddressesRecord record{.ips = deployment.host_ips};
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    record.dns_names.push_back(deployment.GetDnsName(host));
  }
  records.Replace(kFirstAddressesKey, record);
}

// Replaces the records that no member has intact with this host's values. Like any stale record,
// they are superseded by a host with a later generation. Returns whether there were any.
bool RepairCorruptRecords(DeploymentRecords& records, Deployment& deployment) {
  bool has_corrupt_record = false;
  const auto needs_repair = [&](const std::string& key) {
    if (!records.IsCorrupt(key)) return false;
    Require<IoError>(deployment.host_generations[deployment.local_host_index] != 0,
                     "etcd's value of key={} is corrupt; `hulmesh up` on another host repairs it",
                     key);
    has_corrupt_record = true;
    return true;
  };
  if (needs_repair(kFirstAddressesKey)) PublishFirstAddresses(records, deployment);
  if (needs_repair(kMembersKey)) {
    records.Replace(kMembersKey,
                    EtcdHostsRecord{deployment.etcd_generation, deployment.etcd_host_indexes});
  }
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    if (!needs_repair(MakeHostRecordKey(host))) continue;
    records.Replace(MakeHostRecordKey(host),
                    HostRecord{deployment.host_generations[host], deployment.host_ips[host],
                               deployment.GetDnsName(host)});
  }
  return has_corrupt_record;
}

bool MatchesRecords(DeploymentRecords& records, const Deployment& deployment) {
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    const HostRecord record = records.GetHostRecord(host);
    if (record.dns_name != deployment.GetDnsName(host) ||
        (record.dns_name.empty() && record.ip != deployment.host_ips[host])) {
      return false;
    }
  }
  const auto record = records.Get<EtcdHostsRecord>(kMembersKey);
  return record.generation == 0 || record.host_indexes == deployment.etcd_host_indexes;
}

// For a directory without the id of its etcd: a new one, or one of an earlier release. The latter
// must not take the id of another cluster, so that comes from a member's log if there is one. With
// machines but no member, DeploymentWatcher saves it once a node has served.
void AdoptEtcdCluster(const StateDirectory& state_directory, const ClusterConfig& config,
                      EtcdGateway& gateway, Deployment& deployment) {
  std::ignore = ReadDeploymentVersion(gateway);  // The id also says that a quorum has answered.
  if (const std::vector<int> members = ListLocalMembersWithData(state_directory, deployment);
      !members.empty()) {
    deployment.etcd_cluster_id =
        ReadEtcdLogHeader(GetEtcdWalPath(state_directory, members.front())).cluster_id;
  } else if (!deployment.GetLocalEtcdMembers().empty() ||
             deployment.GetLocalMachines(config).empty()) {
    deployment.etcd_cluster_id = gateway.GetClusterId();
  }
  DeploymentRecords records(gateway, deployment);
  // A new directory may have taken its addresses from these records, so it cannot confirm them.
  if (!deployment.has_unchecked_settings && MatchesRecords(records, deployment))
    records.AddMissingChecksums();
}

// Returns false if the records must be read again.
bool PublishAddress(const ClusterConfig& config, EtcdGateway& gateway, DeploymentRecords& records,
                    bool has_member_data, Deployment& deployment) {
  const int host = deployment.local_host_index;
  HostRecord record = records.GetHostRecord(host);
  std::uint64_t& generation = deployment.host_generations[host];
  std::vector<std::string> obsolete_keys;
  const bool is_current = record.generation != 0 && record.generation >= generation;
  if (is_current && record.ip != deployment.GetLocalIp()) {
    // A first host may have stopped before it reached etcd. A spare's member joins only afterwards.
    const bool is_first_host =
        generation == 0 && has_member_data && records.IsFirstAddress(host, deployment.GetLocalIp());
    // A new address of its DNS name does not make a replaced host the spare of its successor.
    const bool is_replaced =
        generation != 0 && record.generation > generation &&
        (record.dns_name.empty() || record.dns_name != deployment.GetDnsName(host));
    Require<IoError>(
        record.generation != generation || deployment.has_unpublished_address,
        "an etcd member is corrupt: its record of generation={} has address {} in place of {}",
        generation, record.ip, deployment.GetLocalIp());
    if (!deployment.has_unpublished_address || is_first_host || is_replaced) {
      deployment.successor_ip = record.ip;
      return true;
    }
    ValidateReplacement(config, deployment, gateway, record.ip);
    ReadClusterSettings(config, deployment, gateway);
    // A spare has no part in the rotation of its predecessor.
    if (generation == 0) obsolete_keys.push_back(kRotationHostPrefix + std::to_string(host));
  } else if (is_current && record.dns_name == deployment.GetDnsName(host)) {
    // The others may have applied a lost record, whose generation a new directory does not know.
    if (generation == 0 && deployment.has_unpublished_address &&
        !gateway.ReadKeys(kRecoveredDeploymentKey).empty()) {
      record.generation = MakeNextGeneration(record.generation);
      records.Replace(MakeHostRecordKey(host), record);
      if (DeploymentRecords(gateway, deployment).GetHostRecord(host).generation !=
          record.generation)
        return false;
    }
    generation = record.generation;
    deployment.has_unpublished_address = false;
    return true;
  }
  records.Replace(MakeHostRecordKey(host),
                  HostRecord{MakeNextGeneration(std::max(generation, record.generation)),
                             deployment.GetLocalIp(), deployment.GetDnsName(host)},
                  obsolete_keys);
  return false;
}

}  // namespace

std::string ReadDeploymentVersion(EtcdGateway& gateway) {
  return gateway.ReadRevision(kDeploymentVersionKey);
}

ClusterConfig CheckNewHost(const ClusterConfig& config, EtcdGateway& gateway,
                           Deployment& deployment) {
  DeploymentRecords records(gateway, deployment);
  deployment.etcd_cluster_id = gateway.GetClusterId();
  ClusterConfig cluster_config = ReadClusterSettings(config, deployment, gateway);
  RepairCorruptRecords(records, deployment);  // For a new directory, this only throws.
  ApplyRecords(records, deployment);
  const HostRecord record = records.GetHostRecord(deployment.local_host_index);
  if (record.ip.empty() || record.ip == deployment.GetLocalIp()) return cluster_config;
  ValidateReplacement(config, deployment, gateway, record.ip);
  const std::vector<std::string> keys = ListChangedSettings(config, cluster_config);
  Require(keys.empty(),
          "the cluster was started with other cluster flags, which differ in {}; give a spare "
          "--settings with the cluster.json of a host with machines",
          fmt::join(keys, ", "));
  return config;
}

void SynchronizeDeployment(const StateDirectory& state_directory, const ClusterConfig& config,
                           EtcdGateway& gateway, Deployment& deployment) {
  if (deployment.etcd_cluster_id.empty())
    AdoptEtcdCluster(state_directory, config, gateway, deployment);
  while (deployment.successor_ip.empty()) {
    DeploymentRecords records(gateway, deployment);
    if (RepairCorruptRecords(records, deployment)) continue;
    if (!records.HasFirstAddresses()) {
      PublishFirstAddresses(records, deployment);
      continue;
    }
    const bool has_member_data = !ListLocalMembersWithData(state_directory, deployment).empty();
    ApplyRecords(records, deployment);
    // A new directory only assumes the hosts of the members, and the default has changed once.
    const std::uint64_t generation =
        std::max<std::uint64_t>(deployment.etcd_generation, has_member_data ? 1 : 0);
    if (records.Get<EtcdHostsRecord>(kMembersKey).generation < generation) {
      records.Replace(kMembersKey, EtcdHostsRecord{generation, deployment.etcd_host_indexes});
    }
    if (PublishAddress(config, gateway, records, has_member_data, deployment)) return;
  }
}

void ReclaimEtcdMember(int member, Deployment& deployment) {
  if (deployment.IsLocalEtcdMember(member)) return;
  deployment.etcd_host_indexes.at(member) = deployment.local_host_index;
  deployment.etcd_generation = MakeNextGeneration(deployment.etcd_generation);
}

void ClaimEtcdMember(EtcdGateway& gateway, int member, std::uint64_t checked_generation,
                     Deployment& deployment) {
  while (true) {
    DeploymentRecords records(gateway, deployment);
    ApplyRecords(records, deployment);
    if (deployment.etcd_generation != checked_generation) return;
    EtcdHostsRecord record{MakeNextGeneration(deployment.etcd_generation),
                           deployment.etcd_host_indexes};
    record.host_indexes.at(member) = deployment.local_host_index;
    records.Replace(kMembersKey, record);
  }
}

}  // namespace hulmesh
