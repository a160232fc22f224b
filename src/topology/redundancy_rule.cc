#include "topology/redundancy_rule.h"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "base/check.h"

namespace hulmesh {
namespace {

// Exchanges the replica of `expert` on `host` for one in a new domain, unless that costs the other
// expert a domain. Returns whether it did.
bool TryExchangeReplica(const RedundancyRule& rule, std::size_t expert, MachineId host,
                        HostLists& hosts) {
  for (std::size_t offset = 1; offset < hosts.size(); ++offset) {
    std::vector<MachineId>& others = hosts[(expert + offset) % hosts.size()];
    if (std::ranges::binary_search(others, host)) continue;
    for (const MachineId other : others) {
      if (rule.CountInDomain(hosts[expert], other) > 0) continue;
      if (rule.CountInDomain(others, other) == 1 && rule.CountInDomain(others, host) > 0) continue;
      ReplaceHost(hosts[expert], host, other);
      ReplaceHost(others, other, host);
      return true;
    }
  }
  return false;
}

}  // namespace

RedundancyRule::RedundancyRule(const ClusterConfig& config, const MachineSet& usable_machines,
                               std::vector<HostGroup> groups)
    : domains_(config.GetFailureDomains()),
      required_count_(
          std::clamp(CountDomains(usable_machines.ToVector()), 1, config.min_replica_count)),
      groups_(std::move(groups)) {}

int RedundancyRule::CountDomains(std::span<const MachineId> hosts) const {
  if (domains_.empty()) return static_cast<int>(hosts.size());
  std::bitset<kMaxMachineCount> domains;
  for (const MachineId host : hosts) domains.set(domains_[host]);
  return static_cast<int>(domains.count());
}

int RedundancyRule::CountInDomain(std::span<const MachineId> hosts, MachineId machine) const {
  return static_cast<int>(std::ranges::count(hosts, GetDomain(machine),
                                             [&](MachineId host) { return GetDomain(host); }));
}

bool RedundancyRule::PermitsChange(std::span<const MachineId> hosts, MachineId removed,
                                   MachineId added) const {
  for (const HostGroup& group : groups_) {
    const auto is_serving = [&](MachineId host) {
      return host != kNoMachine && group.serving_hosts.Contains(host);
    };
    if (is_serving(removed) && !is_serving(added) && std::ranges::count_if(hosts, is_serving) == 1)
      return false;
  }
  if (required_count_ == 1) return added != kNoMachine || hosts.size() > 1;
  if (added != kNoMachine &&
      (GetDomain(added) == GetDomain(removed) || CountInDomain(hosts, added) == 0)) {
    return true;
  }
  return CountInDomain(hosts, removed) > 1 || CountDomains(hosts) > required_count_;
}

void SpreadOverDomains(const RedundancyRule& rule, std::span<const MachineId> machines,
                       HostLists& hosts) {
  const int domain_count = rule.CountDomains(machines);
  std::vector<int> replica_counts(std::ranges::max(machines) + 1);
  for (const std::vector<MachineId>& expert_hosts : hosts) {
    for (const MachineId host : expert_hosts) ++replica_counts[host];
  }
  for (std::size_t expert = 0; expert < hosts.size(); ++expert) {
    std::vector<MachineId>& own_hosts = hosts[expert];
    for (const MachineId host : std::vector(own_hosts)) {
      if (rule.CountDomains(own_hosts) == domain_count) break;
      if (rule.CountInDomain(own_hosts, host) == 1 ||
          TryExchangeReplica(rule, expert, host, hosts) || rule.IsSatisfiedBy(own_hosts)) {
        continue;
      }
      const MachineId emptiest = std::ranges::min(machines, {}, [&](MachineId machine) {
        return std::pair(rule.CountInDomain(own_hosts, machine), replica_counts[machine]);
      });
      --replica_counts[host];
      ++replica_counts[emptiest];
      ReplaceHost(own_hosts, host, emptiest);
    }
  }
}

PlacementRows SpreadPlacementOverDomains(const ClusterConfig& config) {
  const MachineSet machines = MachineSet::MakeFull(config.GetMachineCount());
  const Placement placement = config.MakePlacement();
  PlacementRows rows;
  for (int layer = 0; layer < std::ssize(config.placement); ++layer) {
    HostLists hosts = placement.ListLiveHosts(layer, machines);
    SpreadOverDomains(RedundancyRule(config, machines), machines.ToVector(), hosts);
    rows.push_back(MakePlacementRow(hosts, config.GetMachineCount()));
  }
  return rows;
}

void RequireRedundantPlacement(const ClusterConfig& config) {
  const RedundancyRule rule(config, MachineSet::MakeFull(config.GetMachineCount()));
  const Placement placement = config.MakePlacement();
  for (int layer = 0; layer < std::ssize(config.placement); ++layer) {
    for (int expert = 0; expert < config.expert_count; ++expert) {
      const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
      Require(rule.IsSatisfiedBy(hosts),
              "--min-replicas={0} needs each expert on {0} {1}, but expert {2} of placement row "
              "{3} is on {4}: machines {5}",
              config.min_replica_count, GetFailureDomainName(config), expert, layer,
              rule.CountDomains(hosts), fmt::join(hosts, ","));
    }
  }
}

}  // namespace hulmesh
