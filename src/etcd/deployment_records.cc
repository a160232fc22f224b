#include "etcd/deployment_records.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "etcd/port_probe.h"
#include "io/clock.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr const char* kPrefix = "deployment/";
constexpr const char* kVersionKey = "deployment/version";
constexpr const char* kFirstAddressesKey = "deployment/first_addresses";
constexpr const char* kMembersKey = "deployment/members";

struct HostRecord {
  std::uint64_t generation = 0;  // 0 if the record is absent.
  std::string ip;
  std::string dns_name;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostRecord, generation, ip, dns_name)

// The addresses of all hosts, as the first one to reach etcd knew them. They stand for the hosts
// without a record. If each host wrote one, each would also read all the others many times, which
// overloads etcd at 1,000 hosts; see journal/many-hosts.md.
struct FirstAddressesRecord {
  std::vector<std::string> ips;  // Empty if the record is absent.
  std::vector<std::string> dns_names;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FirstAddressesRecord, ips, dns_names)

struct EtcdHostsRecord {
  std::uint64_t generation = 0;
  std::array<int, kEtcdMemberCount> host_indexes{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdHostsRecord, generation, host_indexes)

std::string MakeHostKey(int host_index) { return fmt::format("{}host/{}", kPrefix, host_index); }

// The clock keeps generations from repeating after etcd has lost its latest records.
std::uint64_t MakeNextGeneration(std::uint64_t generation) {
  return std::max<std::uint64_t>(generation + 1, ReadWallClock() / std::chrono::milliseconds(1));
}

// The records as of one read.
class DeploymentRecords {
 public:
  explicit DeploymentRecords(EtcdGateway& gateway)
      : gateway_(gateway),
        entries_(gateway.ReadKeys(kPrefix)),
        first_addresses_(Get<FirstAddressesRecord>(kFirstAddressesKey)) {}

  template <typename Record>
  [[nodiscard]] Record Get(const std::string& key) {
    const std::string& value = entries_[key].value;
    return value.empty() ? Record{} : json::parse(value).get<Record>();
  }
  [[nodiscard]] bool HasFirstAddresses() const { return !first_addresses_.ips.empty(); }
  // A first address has generation 1.
  [[nodiscard]] HostRecord GetHostRecord(int host) {
    auto record = Get<HostRecord>(MakeHostKey(host));
    if (record.generation != 0 || host >= std::ssize(first_addresses_.ips)) return record;
    return {1, first_addresses_.ips[host], first_addresses_.dns_names.at(host)};
  }
  // Returns false if the record has changed since the read.
  bool Replace(const std::string& key, const json& record) {
    return gateway_.WriteKeys({{key, record.dump()}, {kVersionKey, ""}},
                              {{key, entries_[key].revision}});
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
                               const std::string& ip) {
  Deployment predecessor = deployment;
  predecessor.host_ips[deployment.local_host_index] = ip;
  std::vector<TcpAddress> addresses;
  for (const MachineId machine : deployment.GetLocalMachines(config)) {
    addresses.push_back(predecessor.GetNodeAddress(config, machine));
  }
  for (const int member : deployment.GetLocalEtcdMembers()) {
    addresses.push_back(predecessor.GetEtcdPeerAddress(member));
  }
  Require(!IsAnyPortOpen(addresses),
          "host {} still runs at {}; drain and stop it before {} takes over",
          deployment.GetHostName(deployment.local_host_index), ip, deployment.GetLocalIp());
}

void PublishFirstAddresses(DeploymentRecords& records, const Deployment& deployment) {
  FirstAddressesRecord record{.ips = deployment.host_ips};
  for (int host = 0; host < std::ssize(deployment.host_ips); ++host) {
    record.dns_names.push_back(deployment.GetDnsName(host));
  }
  records.Replace(kFirstAddressesKey, record);
}

// Returns false if the records must be read again.
bool PublishAddress(const ClusterConfig& config, DeploymentRecords& records,
                    Deployment& deployment) {
  const int host = deployment.local_host_index;
  const HostRecord record = records.GetHostRecord(host);
  std::uint64_t& generation = deployment.host_generations[host];
  const bool is_current = record.generation != 0 && record.generation >= generation;
  if (is_current && record.ip != deployment.GetLocalIp()) {
    if (!deployment.has_unpublished_address) {
      deployment.successor_ip = record.ip;
      return true;
    }
    RequireStoppedPredecessor(config, deployment, record.ip);
  } else if (is_current && record.dns_name == deployment.GetDnsName(host)) {
    generation = record.generation;
    deployment.has_unpublished_address = false;
    return true;
  }
  records.Replace(MakeHostKey(host),
                  HostRecord{MakeNextGeneration(std::max(generation, record.generation)),
                             deployment.GetLocalIp(), deployment.GetDnsName(host)});
  return false;
}

}  // namespace

std::string ReadDeploymentVersion(EtcdGateway& gateway) {
  return gateway.ReadKeys(kVersionKey)[kVersionKey].revision;
}

void SynchronizeDeployment(const ClusterConfig& config, EtcdGateway& gateway,
                           Deployment& deployment) {
  while (deployment.successor_ip.empty()) {
    DeploymentRecords records(gateway);
    if (!records.HasFirstAddresses()) {
      PublishFirstAddresses(records, deployment);
      continue;
    }
    ApplyRecords(records, deployment);
    if (records.Get<EtcdHostsRecord>(kMembersKey).generation < deployment.etcd_generation) {
      records.Replace(kMembersKey,
                      EtcdHostsRecord{deployment.etcd_generation, deployment.etcd_host_indexes});
    }
    if (PublishAddress(config, records, deployment)) return;
  }
}

void ClaimEtcdMember(EtcdGateway& gateway, int member, std::uint64_t checked_generation,
                     Deployment& deployment) {
  while (true) {
    DeploymentRecords records(gateway);
    ApplyRecords(records, deployment);
    if (deployment.etcd_generation != checked_generation) return;
    EtcdHostsRecord record{MakeNextGeneration(deployment.etcd_generation),
                           deployment.etcd_host_indexes};
    record.host_indexes.at(member) = deployment.local_host_index;
    records.Replace(kMembersKey, record);
  }
}

}  // namespace hulmesh
