#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "operations/deployment/deployment.h"
#include "topology/topology.h"

// A host file has one line per host, and '#' starts a comment:
//
//   NAME [ADDRESS] [x=0-3] [y=0-3] [z=0-3] [machines=0-63] [rack=NAME] [etcd] [deferred]
//
// The address defaults to the name. The ranges are inclusive and select the host's machines. If no
// line has any, the hosts get compact blocks of about equal size. A cluster is created without its
// deferred hosts, which need no address until they start.
namespace hulmesh {

struct HostEntry {
  struct Range {
    int first = 0;
    int last = kMaxMachineCount;
    bool operator==(const Range&) const = default;
  };

  std::string name;
  std::string ip;  // Empty if a deferred host has no address, or `dns_name` is unresolved.
  std::array<Range, 4> ranges;  // x, y, z and machine index.
  bool runs_etcd = false;
  std::string rack;
  std::string dns_name;  // Empty for a literal address.
  bool is_deferred = false;
};

// All functions throw InvalidArgument, naming the line or the machine.
// With `local_name`, only that host's DNS name must resolve, since that of a dead host may be gone.
[[nodiscard]] std::vector<HostEntry> ParseHostFile(std::string_view text,
                                                   std::string_view local_name = {});
[[nodiscard]] std::vector<HostEntry> LoadHostFile(const std::filesystem::path& path,
                                                  std::string_view local_name = {});

// Returns ClusterConfig::host_indexes.
[[nodiscard]] std::vector<std::uint16_t> AssignMachines(const std::vector<HostEntry>& hosts,
                                                        const Topology& topology,
                                                        bool admits_idle_hosts = false);

// Returns ClusterConfig::rack_indexes.
[[nodiscard]] std::vector<std::uint16_t> AssignRacks(const std::vector<HostEntry>& hosts,
                                                     std::span<const std::uint16_t> host_indexes);

// Sets both in `config`, and for a new cluster `deferred_machines`, unless `hosts` is empty.
void AssignFailureDomains(const std::vector<HostEntry>& hosts, ClusterConfig& config);

[[nodiscard]] std::vector<std::string> ListHostIps(const std::vector<HostEntry>& hosts);

// The etcd members go to the hosts marked `etcd` in turn. Without marks, they go to three hosts
// that are far apart in `config`, whose `host_indexes` must be set.
[[nodiscard]] Deployment MakeDeployment(const std::vector<HostEntry>& hosts,
                                        const ClusterConfig& config, std::string_view local_name,
                                        int base_port);

}  // namespace hulmesh
