#include "operations/cluster/host_file.h"

#include <arpa/inet.h>

#include <map>
#include <numeric>
#include <regex>
#include <span>
#include <sstream>

#include "base/check.h"
#include "io/files.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

constexpr std::array<std::string_view, 4> kRangeNames = {"x", "y", "z", "machines"};
constexpr int kMachineAxis = 3;

HostEntry ParseHost(std::string name, std::istream& words, bool must_resolve) {
  HostEntry host{.name = std::move(name)};
  std::string address;
  for (std::string word; words >> word;) {
    const std::size_t separator = word.find('=');
    if (word.starts_with("rack=")) {
      host.rack = word.substr(separator + 1);
      Require(!host.rack.empty(), "'rack=' needs a name");
    } else if (separator != word.npos) {
      const auto axis = ParseChoice<std::size_t>("range", word.substr(0, separator), kRangeNames);
      const std::string text = word.substr(separator + 1);
      const auto range = ParseRange<int>(text);
      Require(range.has_value(), "'{}' is not a number or a range such as 0-3", text);
      host.ranges[axis] = {range->first, range->second};
    } else if (word == "etcd") {
      host.runs_etcd = true;
    } else if (word == "deferred") {
      host.is_deferred = true;
    } else {
      Require(address.empty(), "unexpected word '{}'", word);
      address = word;
    }
  }
  if (address.empty() && host.is_deferred) return host;
  if (address.empty()) address = host.name;
  if (!IsIpv6(address) && inet_aton(address.c_str(), nullptr) == 0) host.dns_name = address;
  try {
    host.ip = ResolveHost(address);
  } catch (const InvalidArgument&) {
    if (must_resolve || host.dns_name.empty()) throw;
    if (host.is_deferred) host.dns_name.clear();  // It publishes its name when it joins.
    return host;
  }
  // The resolver reads a number with a leading zero as octal.
  Require(!host.dns_name.empty() || IsIpv6(address) ||
              !std::regex_search(address, std::regex(R"((^|\.)0\d)")),
          "address {} has a leading zero, and would mean {}", address, host.ip);
  Require(host.ip != "0.0.0.0" && host.ip != "::", "other hosts cannot reach the address {}",
          host.ip);
  return host;
}

// Returns x, y, z and the index. A graph without coordinates has only the index.
std::array<int, 4> GetPosition(const Topology& topology, int machine) {
  if (topology.GetShape()[0] == 0) return {0, 0, 0, machine};
  const auto [x, y, z] = GetCoordinates(topology.GetShape(), machine);
  return {x, y, z, machine};
}

// Recursive bisection across the longest axis, which keeps most links within a host.
void SplitMachines(const Topology& topology, std::span<int> machines, int first_host,
                   int host_count, std::vector<std::uint16_t>& host_indexes) {
  if (host_count == 1) {
    for (const int machine : machines) host_indexes[machine] = first_host;
    return;
  }
  int longest_axis = kMachineAxis;
  int longest_extent = 1;
  for (int axis = 0; axis < kMachineAxis; ++axis) {
    const auto get_coordinate = [&](int machine) { return GetPosition(topology, machine)[axis]; };
    const auto [low, high] = std::ranges::minmax(machines, {}, get_coordinate);
    const int extent = get_coordinate(high) - get_coordinate(low);
    if (extent < longest_extent) continue;
    longest_extent = extent;
    longest_axis = axis;
  }
  std::ranges::sort(machines, {}, [&](int machine) {
    return std::pair(GetPosition(topology, machine)[longest_axis], machine);
  });
  const int low_host_count = host_count / 2;
  const std::size_t low_size = machines.size() * low_host_count / host_count;
  SplitMachines(topology, machines.first(low_size), first_host, low_host_count, host_indexes);
  SplitMachines(topology, machines.subspan(low_size), first_host + low_host_count,
                host_count - low_host_count, host_indexes);
}

bool HasRanges(const HostEntry& host) { return host.ranges != HostEntry().ranges; }

std::uint16_t FindHost(const std::vector<HostEntry>& hosts, const Topology& topology, int machine) {
  const auto contains_machine = [&](const HostEntry& host) {
    return HasRanges(host) && std::ranges::equal(host.ranges, GetPosition(topology, machine),
                                                 [](const HostEntry::Range& range, int value) {
                                                   return range.first <= value &&
                                                          value <= range.last;
                                                 });
  };
  const auto host_count = std::ranges::count_if(hosts, contains_machine);
  Require(host_count == 1, "the host file puts machine {} of {} on {} hosts, expected 1", machine,
          topology.GetName(), host_count);
  return std::ranges::find_if(hosts, contains_machine) - hosts.begin();
}

// Returns the distance in hops from the machines of `host` to the nearest machine of each host.
std::vector<int> MeasureHostDistances(const ClusterConfig& config, std::size_t host_count,
                                      int host) {
  std::vector<int> machine_distances(config.GetMachineCount(), -1);
  std::vector<MachineId> queue;
  for (MachineId machine = 0; machine < config.GetMachineCount(); ++machine) {
    if (GetHostIndex(config, machine) != host) continue;
    machine_distances[machine] = 0;
    queue.push_back(machine);
  }
  std::vector<int> distances(host_count, kMaxMachineCount);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const MachineId machine = queue[index];
    int& distance = distances[GetHostIndex(config, machine)];
    distance = std::min(distance, machine_distances[machine]);
    for (Port port = 0; port < kPortCount; ++port) {
      const MachineId peer = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
      if (peer == kNoMachine || machine_distances[peer] >= 0) continue;
      machine_distances[peer] = machine_distances[machine] + 1;
      queue.push_back(peer);
    }
  }
  return distances;
}

// Each host is in another rack than those before it, if there is one. It comes from its own third
// of the file, since neighbors in the file often share an unnamed rack, and is as far as possible
// from those before it. On a torus they thus lie on a diagonal, in different slabs.
std::vector<int> SelectDistantHosts(const ClusterConfig& config,
                                    const std::vector<HostEntry>& entries) {
  const auto line_count = static_cast<int>(entries.size());
  std::vector<int> candidates(line_count);
  std::iota(candidates.begin(), candidates.end(), 0);
  for (const MachineId machine : config.deferred_machines.ToVector())
    std::erase(candidates, GetHostIndex(config, machine));
  const auto host_count = static_cast<int>(candidates.size());
  std::vector<int> hosts = {candidates.front()};
  std::vector<double> proximities(host_count);
  const int member_count = std::min(host_count, kEtcdMemberCount);
  for (int member = 1; member < member_count; ++member) {
    const std::vector<int> distances = MeasureHostDistances(config, line_count, hosts.back());
    std::vector<std::tuple<bool, bool, bool, double>> costs;
    for (int index = 0; index < host_count; ++index) {
      const int candidate = candidates[index];
      proximities[index] += 1.0 / (1 + distances[candidate]);
      const bool shares_rack = std::ranges::any_of(
          hosts, [&](int host) { return entries[host].rack == entries[candidate].rack; });
      costs.emplace_back(std::ranges::count(hosts, candidate) > 0, shares_rack,
                         index * member_count / host_count != member, proximities[index]);
    }
    hosts.push_back(candidates[std::ranges::min_element(costs) - costs.begin()]);
  }
  return hosts;
}

void AssignDeferredMachines(const std::vector<HostEntry>& hosts, ClusterConfig& config) {
  for (MachineId machine = 0; machine < config.GetMachineCount(); ++machine) {
    if (hosts[GetHostIndex(config, machine)].is_deferred) config.deferred_machines.Insert(machine);
  }
  if (config.deferred_machines.IsEmpty()) return;
  const MachineSet machines = config.GetInitialMachines();
  Require(machines.GetCount() >= config.copy_count,
          "the hosts that are not deferred have {} machines, but --copies={}", machines.GetCount(),
          config.copy_count);
  MachineSet unreached = machines;
  for (std::vector<MachineId> stack{machines.ToVector().front()}; !stack.empty();) {
    const MachineId machine = stack.back();
    stack.pop_back();
    if (machine == kNoMachine || !unreached.Contains(machine)) continue;
    unreached.Erase(machine);
    for (Port port = 0; port < kPortCount; ++port)
      stack.push_back(config.topology.GetEndpoint(MakeLinkId(machine, port)).machine);
  }
  Require(unreached.IsEmpty(),
          "machines {} are connected to the others only through deferred hosts",
          unreached.ToString());
}

}  // namespace

std::vector<HostEntry> ParseHostFile(std::string_view text, std::string_view local_name) {
  std::vector<HostEntry> hosts;
  for (const TextLine& line : SplitLines(text, "the host file")) {
    std::istringstream words(line.text);
    std::string name;
    words >> name;
    try {
      // Any other word is invalid, or loses nothing, if a comment cuts it off.
      const std::size_t last_word = line.text.find_last_of(" \t") + 1;
      Require(
          line.comment.empty() || !line.text.substr(last_word).starts_with("rack="),
          "'#' starts a comment, and cannot be part of the name in '{}#'; rename the rack, or put "
          "a space before the comment",
          line.text.substr(last_word));
      HostEntry host = ParseHost(name, words, local_name.empty() || name == local_name);
      for (const HostEntry& other : hosts) {
        Require(other.name != host.name, "host '{}' is listed twice", name);
        if (other.ip.empty() || host.ip.empty()) continue;
        Require(IsIpv6(other.ip) == IsIpv6(host.ip),
                "only one of {} ({}) and {} ({}) has an IPv6 address; use one kind for all hosts",
                other.name, other.ip, host.name, host.ip);
        Require(IsLoopbackIp(other.ip) == IsLoopbackIp(host.ip),
                "only one of {} ({}) and {} ({}) is a loopback address; write the addresses out",
                other.name, other.ip, host.name, host.ip);
      }
      hosts.push_back(std::move(host));
    } catch (const InvalidArgument& error) {
      throw InvalidArgument(fmt::format("host file, line {}: {}", line.number, error.what()));
    }
  }
  Require(!hosts.empty(), "the host file lists no host");
  return hosts;
}

std::vector<HostEntry> LoadHostFile(const std::filesystem::path& path,
                                    std::string_view local_name) {
  return ParseHostFile(ReadWholeFile(path), local_name);
}

std::vector<std::uint16_t> AssignMachines(const std::vector<HostEntry>& hosts,
                                          const Topology& topology, bool admits_idle_hosts) {
  const int machine_count = topology.GetMachineCount();
  std::vector<std::uint16_t> host_indexes(machine_count);
  if (std::ranges::any_of(hosts, HasRanges)) {
    for (int machine = 0; machine < machine_count; ++machine) {
      host_indexes[machine] = FindHost(hosts, topology, machine);
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      Require(admits_idle_hosts || hosts[index].runs_etcd ||
                  std::ranges::count(host_indexes, index) > 0,
              "host '{}' has no machine of {} and no etcd member; if its member has moved away, "
              "keep its line and pass --settings",
              hosts[index].name, topology.GetName());
    }
    return host_indexes;
  }
  Require(std::ssize(hosts) <= machine_count, "the host file has {} hosts for {} machines",
          hosts.size(), machine_count);
  std::vector<int> machines(machine_count);
  std::iota(machines.begin(), machines.end(), 0);
  SplitMachines(topology, machines, 0, static_cast<int>(hosts.size()), host_indexes);
  return host_indexes;
}

std::vector<std::uint16_t> AssignRacks(const std::vector<HostEntry>& hosts,
                                       std::span<const std::uint16_t> host_indexes) {
  std::map<std::string, std::uint16_t> indexes_by_name;
  std::vector<std::uint16_t> rack_indexes;
  for (const std::uint16_t host_index : host_indexes) {
    const HostEntry& host = hosts.at(host_index);
    const HostEntry& first_host = hosts.at(host_indexes.front());
    Require(host.rack.empty() == first_host.rack.empty(),
            "only one of the hosts '{}' and '{}' has a rack; name one for every host with machines",
            first_host.name, host.name);
    rack_indexes.push_back(
        indexes_by_name.emplace(host.rack, indexes_by_name.size()).first->second);
  }
  if (indexes_by_name.size() < 2) rack_indexes.clear();
  return rack_indexes;
}

void AssignFailureDomains(const std::vector<HostEntry>& hosts, ClusterConfig& config) {
  if (hosts.empty()) return;
  // The index of its line identifies a host, so an existing cluster keeps the lines of idle ones.
  const bool is_existing = !config.host_indexes.empty();
  if (hosts.size() > 1) config.host_indexes = AssignMachines(hosts, config.topology, is_existing);
  if (!is_existing) AssignDeferredMachines(hosts, config);
  config.rack_indexes = AssignRacks(hosts, config.host_indexes);
  ValidateClusterConfig(config);
}

std::vector<std::string> ListHostIps(const std::vector<HostEntry>& hosts) {
  std::vector<std::string> ips;
  for (const HostEntry& host : hosts) {
    if (!host.ip.empty()) ips.push_back(host.ip);
  }
  return ips;
}

Deployment MakeDeployment(const std::vector<HostEntry>& hosts, const ClusterConfig& config,
                          std::string_view local_name, int base_port) {
  const auto local_host = std::ranges::find(hosts, local_name, &HostEntry::name);
  Require(local_host != hosts.end(), "--host='{}' is not in the host file", local_name);
  Require(!local_host->ip.empty(), "--host={} needs an address in its line of the host file",
          local_name);
  const auto marked_count = std::ranges::count_if(hosts, &HostEntry::runs_etcd);
  Require(marked_count <= kEtcdMemberCount, "the host file marks {} hosts with `etcd`, at most {}",
          marked_count, kEtcdMemberCount);
  std::vector<int> etcd_hosts;
  for (int index = 0; index < std::ssize(hosts); ++index) {
    Require(!hosts[index].runs_etcd || !hosts[index].ip.empty() || !hosts[index].dns_name.empty(),
            "host '{}' is marked with `etcd`, and so needs an address", hosts[index].name);
    if (hosts[index].runs_etcd) etcd_hosts.push_back(index);
  }
  if (etcd_hosts.empty()) etcd_hosts = SelectDistantHosts(config, hosts);
  Deployment deployment{.host_ips = std::vector<std::string>(hosts.size()),
                        .local_host_index = static_cast<int>(local_host - hosts.begin()),
                        .base_port = base_port};
  for (int index = 0; index < std::ssize(hosts); ++index) {
    deployment.host_names.push_back(hosts[index].name);
    deployment.SetAddress(index, hosts[index].ip, hosts[index].dns_name);
  }
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    deployment.etcd_host_indexes[member] = etcd_hosts[member % etcd_hosts.size()];
  }
  return deployment;
}

}  // namespace hulmesh
