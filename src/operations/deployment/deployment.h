#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "hulmesh/error.h"
#include "io/state_directory.h"
#include "io/tcp_socket.h"
#include "protocol/host_address.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Below the ephemeral range, so no outgoing connection takes the port of a stopped node.
inline constexpr int kDefaultBasePort = 12000;

// The two ends of one link.
struct LinkAddresses {
  TcpAddress local;
  TcpAddress remote;
  bool uses_tcp = false;  // Otherwise both machines are on this host, and use a Unix socket.
  bool is_cable = false;  // Of a wiring file. Otherwise links share the hosts' network.
};
using PortAddresses = std::array<std::optional<LinkAddresses>, kPortCount>;

// Says where the processes of a cluster listen. ClusterConfig::host_indexes maps machines to hosts.
struct Deployment {
  std::vector<std::string> host_ips;  // Empty for a deferred host whose address is unknown.
  int local_host_index = 0;
  std::array<int, kEtcdMemberCount> etcd_host_indexes{};
  int base_port = kDefaultBasePort;
  std::vector<std::string> host_names;  // Empty without a host file, and in version 0.1.0.
  // With a wiring file: per LinkId, the address of its sender's interface. Otherwise empty.
  std::vector<std::string> link_ips;
  std::string client_group;              // Of this host. Empty if only the owner is admitted.
  std::map<int, std::string> dns_names;  // By host index, unless the host has a literal address.

  // Addresses and members change through records in etcd; see etcd/deployment_records.h. These are
  // the generations of the records that have been applied.
  std::map<int, std::uint64_t> host_generations;
  std::uint64_t etcd_generation = 0;
  bool has_unpublished_address = false;  // This host is new, or its address has changed.
  // No node of this new directory has served yet, so it may have outdated settings, even from
  // etcd's record. Its nodes write the log only while that record is absent or equal.
  bool has_unchecked_settings = false;
  // They come from `up --settings`, so they may protect results better than the record.
  bool has_copied_settings = false;
  std::set<std::string>
      explicit_setting_keys;    // Set by flags since a node last served, so they may differ.
  std::string successor_ip;     // Set once a spare has replaced this host.
  std::string etcd_cluster_id;  // Of the etcd that has those records. Empty until it has answered.

  bool operator==(const Deployment&) const = default;

  void ConfirmSettings() {
    has_unchecked_settings = false;
    has_copied_settings = false;
    explicit_setting_keys.clear();
  }

  [[nodiscard]] const std::string& GetHostName(int host_index) const {
    return (host_names.empty() ? host_ips : host_names).at(host_index);
  }
  [[nodiscard]] const std::string& GetLocalIp() const { return host_ips.at(local_host_index); }
  // Returns an empty string for a host with a literal address.
  [[nodiscard]] std::string GetDnsName(int host_index) const;
  // An unpublished address has generation 0.
  [[nodiscard]] HostAddress GetHostAddress(int host_index) const;
  void SetAddress(int host_index, const std::string& ip, const std::string& dns_name);
  [[nodiscard]] std::vector<std::string> ListEtcdIps() const;
  // Returns this host's address if it has a member, and otherwise none.
  [[nodiscard]] std::vector<std::string> ListLocalEtcdIps() const;
  [[nodiscard]] bool IsLocalEtcdMember(int member) const {
    return etcd_host_indexes.at(member) == local_host_index;
  }
  [[nodiscard]] std::vector<int> GetEtcdMembers(int host_index) const;
  [[nodiscard]] std::vector<int> GetLocalEtcdMembers() const {
    return GetEtcdMembers(local_host_index);
  }
  [[nodiscard]] std::vector<MachineId> GetLocalMachines(const ClusterConfig& config) const;
  [[nodiscard]] TcpAddress GetEtcdClientAddress(int member) const {
    return MakeAddress(etcd_host_indexes.at(member), 2 * member);
  }
  [[nodiscard]] TcpAddress GetEtcdPeerAddress(int member) const {
    return MakeAddress(etcd_host_indexes.at(member), 2 * member + 1);
  }
  [[nodiscard]] TcpAddress GetNodeAddress(const ClusterConfig& config, MachineId machine) const;
  // `machine` is on this host. A port without a link has no addresses.
  [[nodiscard]] PortAddresses GetPortAddresses(const ClusterConfig& config,
                                               MachineId machine) const;
  // Returns the distinct addresses on which the machine listens, for TCP and for UDP.
  [[nodiscard]] std::vector<TcpAddress> ListListenAddresses(const ClusterConfig& config,
                                                            MachineId machine) const;

 private:
  [[nodiscard]] TcpAddress MakeAddress(int host_index, int port_offset) const {
    return {host_ips.at(host_index), static_cast<std::uint16_t>(base_port + port_offset)};
  }
};

[[nodiscard]] inline int GetHostIndex(const ClusterConfig& config, MachineId machine) {
  return config.host_indexes.empty() ? 0 : config.host_indexes.at(machine);
}

[[nodiscard]] inline bool IsLocalMachine(const ClusterConfig& config, const Deployment& deployment,
                                         MachineId machine) {
  return GetHostIndex(config, machine) == deployment.local_host_index;
}

// Returns text such as "[4, 5]", or with several hosts "[4, 5] of host b".
[[nodiscard]] std::string DescribeMachines(const ClusterConfig& config,
                                           const Deployment& deployment,
                                           const MachineSet& machines);

[[nodiscard]] Deployment LoadDeployment(const StateDirectory& state_directory);
// Keeps the group and the mode of an existing file.
void SaveDeployment(const StateDirectory& state_directory, const Deployment& deployment);
// Loads the deployment, calls `update` and saves the result, while other such calls on this host
// wait. Returns the result.
Deployment UpdateDeployment(const StateDirectory& state_directory,
                            const std::function<void(Deployment&)>& update);
[[nodiscard]] std::filesystem::path GetDeploymentLockPath(const StateDirectory& state_directory);

// Resolves the DNS name of a host again, if it has one. If that fails, the host keeps its address.
void ResolveHostAddress(Deployment& deployment, int host_index);
class HostReplaced : public Error {
 public:
  using Error::Error;
};
// Throws HostReplaced if a spare has replaced this host.
void RequireUnreplacedHost(const Deployment& deployment);

}  // namespace hulmesh
