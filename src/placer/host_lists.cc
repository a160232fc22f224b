#include "placer/host_lists.h"

#include <algorithm>
#include <array>

namespace hulmesh {
namespace {

std::vector<MachineId> SubtractHosts(const std::vector<MachineId>& left,
                                     const std::vector<MachineId>& right) {
  std::vector<MachineId> difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference));
  return difference;
}

}  // namespace

int CountReplicas(const HostLists& hosts) {
  std::size_t count = 0;
  for (const std::vector<MachineId>& expert_hosts : hosts) count += expert_hosts.size();
  return static_cast<int>(count);
}

int CountMoves(const HostLists& before, const HostLists& after) {
  std::size_t count = 0;
  for (std::size_t expert = 0; expert < after.size(); ++expert)
    count += SubtractHosts(after[expert], before[expert]).size();
  return static_cast<int>(count);
}

std::vector<int> CountHostedExperts(const HostLists& hosts, int machine_count) {
  std::vector<int> counts(machine_count);
  for (const std::vector<MachineId>& expert_hosts : hosts) {
    for (const MachineId host : expert_hosts) ++counts[host];
  }
  return counts;
}

std::vector<double> ComputeHostLoads(const HostLists& hosts, std::span<const double> pick_rates,
                                     int machine_count) {
  std::vector<double> loads(machine_count);
  for (std::size_t expert = 0; expert < hosts.size(); ++expert) {
    for (const MachineId host : hosts[expert])
      loads[host] += pick_rates[expert] / static_cast<double>(hosts[expert].size());
  }
  return loads;
}

void KeepLastHosts(const HostLists& current, std::span<const MachineSet> groups, HostLists& next) {
  for (const MachineSet& group : groups) {
    for (std::size_t expert = 0; expert < next.size(); ++expert) {
      if (HasHostIn(next[expert], group)) continue;
      for (const MachineId host : current[expert]) {
        if (group.Contains(host)) ReplaceHost(next[expert], kNoMachine, host);
      }
    }
  }
}

void KeepLastHosts(const HostLists& current, std::span<const HostGroup> groups, HostLists& next) {
  for (const HostGroup& group : groups)
    KeepLastHosts(current, std::array{group.serving_hosts, group.machines}, next);
}

void KeepServingHosts(const HostLists& current, const RedundancyRule& rule,
                      const MachineSet& serving_hosts, const HostLists& failing_hosts,
                      HostLists& next) {
  const auto select_serving = [&](const HostLists& hosts) {
    return RemoveReplicas(RemoveUnavailableHosts(hosts, serving_hosts), failing_hosts);
  };
  const HostLists candidates = select_serving(current);
  HostLists serving = select_serving(next);
  for (std::size_t expert = 0; expert < next.size(); ++expert) {
    if (serving[expert] == next[expert]) continue;
    for (const auto& [machines, domain_count] : rule.GetRequirements()) {
      for (const MachineId host : candidates[expert]) {
        if (!machines.Contains(host) || rule.CountInDomain(serving[expert], host, machines) > 0 ||
            rule.CountDomains(serving[expert], machines) >= domain_count) {
          continue;
        }
        ReplaceHost(serving[expert], kNoMachine, host);
        ReplaceHost(next[expert], kNoMachine, host);
      }
    }
  }
}

bool NeedsHostIn(const HostGroup& group, std::span<const MachineId> hosts,
                 const MachineSet& available_hosts) {
  return !HasHostIn(hosts, group.serving_hosts) &&
         (group.needs_all_experts || HasHostIn(hosts, group.machines - available_hosts));
}

HostLists RemoveUnavailableHosts(HostLists hosts, const MachineSet& available_hosts) {
  for (std::vector<MachineId>& expert_hosts : hosts) {
    std::erase_if(expert_hosts, [&](MachineId host) { return !available_hosts.Contains(host); });
  }
  return hosts;
}

HostLists PlanNextChange(const HostLists& current, const HostLists& target,
                         std::span<const int> limits, const RedundancyRule& rule,
                         const HostLists& failing_hosts) {
  std::vector<int> used_counts = CountHostedExperts(current, static_cast<int>(limits.size()));
  std::vector<bool> needs_slot(limits.size());
  HostLists next = current;
  for (std::size_t expert = 0; expert < next.size(); ++expert) {
    for (const MachineId host : SubtractHosts(target[expert], current[expert])) {
      if (used_counts[host] >= limits[host]) {
        needs_slot[host] = true;
        continue;
      }
      ++used_counts[host];
      ReplaceHost(next[expert], kNoMachine, host);
    }
  }
  for (std::size_t expert = 0; expert < next.size(); ++expert) {
    const bool has_all_targets = std::ranges::includes(next[expert], target[expert]);
    const auto is_redundant = [&](MachineId host) {
      if (expert >= failing_hosts.size() || std::ranges::binary_search(failing_hosts[expert], host))
        return rule.PermitsChange(next[expert], host);
      return rule.PermitsChange(SubtractHosts(next[expert], failing_hosts[expert]), host);
    };
    for (const MachineId host : SubtractHosts(current[expert], target[expert])) {
      if (has_all_targets || (needs_slot[host] && is_redundant(host)))
        std::erase(next[expert], host);
    }
  }
  return next;
}

}  // namespace hulmesh
