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

RedundancyRule::RedundancyRule(std::vector<HostGroup> groups) : groups_(std::move(groups)) {
  for (const HostGroup& group : groups_) requirements_.push_back({group.serving_hosts});
  requirements_.push_back({MachineSet::MakeFull(kMaxMachineCount)});
}

RedundancyRule::RedundancyRule(const ClusterConfig& config, const MachineSet& usable_machines,
                               std::vector<HostGroup> groups)
    : RedundancyRule(std::move(groups)) {
  domains_ = config.GetFailureDomains();
  for (Requirement& requirement : requirements_) {
    requirement.domain_count =
        std::clamp(CountDomains(usable_machines.ToVector(), requirement.machines), 1,
                   config.min_replica_count);
  }
}

int RedundancyRule::CountDomains(std::span<const MachineId> hosts,
                                 const MachineSet& machines) const {
  std::bitset<kMaxMachineCount> domains;
  for (const MachineId host : hosts) {
    if (machines.Contains(host)) domains.set(GetDomain(host));
  }
  return static_cast<int>(domains.count());
}

bool RedundancyRule::IsSatisfiedBy(std::span<const MachineId> hosts) const {
  return !hosts.empty() && std::ranges::all_of(requirements_, [&](const Requirement& requirement) {
    const int domain_count = CountDomains(hosts, requirement.machines);
    return domain_count == 0 || domain_count >= requirement.domain_count;
  });
}

int RedundancyRule::CountInDomain(std::span<const MachineId> hosts, MachineId machine,
                                  const MachineSet& machines) const {
  return static_cast<int>(std::ranges::count_if(hosts, [&](MachineId host) {
    return GetDomain(host) == GetDomain(machine) && machines.Contains(host);
  }));
}

bool RedundancyRule::PermitsChange(std::span<const MachineId> hosts, MachineId removed,
                                   MachineId added) const {
  return std::ranges::all_of(requirements_, [&](const Requirement& requirement) {
    const MachineSet& machines = requirement.machines;
    if (!machines.Contains(removed)) return true;
    if (added != kNoMachine && machines.Contains(added) &&
        (GetDomain(added) == GetDomain(removed) || CountInDomain(hosts, added, machines) == 0)) {
      return true;
    }
    return CountInDomain(hosts, removed, machines) > 1 ||
           CountDomains(hosts, machines) > requirement.domain_count;
  });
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
  const MachineSet machines = config.GetInitialMachines();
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
      Require(!HasHostIn(hosts, config.deferred_machines),
              "expert {} of placement row {} is on machines {}, but {} belong to deferred hosts",
              expert, layer, fmt::join(hosts, ","), config.deferred_machines.ToString());
      Require(rule.IsSatisfiedBy(hosts),
              "--min-replicas={0} needs each expert on {0} {1}, but expert {2} of placement row "
              "{3} is on {4}: machines {5}",
              config.min_replica_count, GetFailureDomainName(config), expert, layer,
              rule.CountDomains(hosts), fmt::join(hosts, ","));
    }
  }
}

}  // namespace hulmesh
