#include "placer/placement_repair.h"

#include <algorithm>
#include <numeric>

#include "placer/host_lists.h"
#include "placer/port_load_model.h"

namespace hulmesh {
namespace {

// The least loaded machines for which the port penalty of a new replica is computed.
constexpr std::size_t kComparedMachineCount = 8;

class LayerRepair {
 public:
  LayerRepair(const MachineGraph& graph, const HostLists& hosts, const MachineSet& available_hosts,
              const std::vector<double>& counts, RepairLimits& limits,
              const HostLists& failing_hosts = {})
      : graph_(graph),
        original_hosts_(hosts),
        available_hosts_(available_hosts),
        failing_hosts_(failing_hosts),
        limits_(limits),
        counts_(counts),
        ports_(graph, std::max(1.0, std::ranges::max(counts))),
        hosts_(RemoveReplicas(RemoveUnavailableHosts(hosts, available_hosts), failing_hosts)),
        used_slot_counts_(CountHostedExperts(hosts_, graph.GetMachineCount())) {
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      ports_.SpreadLoad(hosts_[expert], counts[expert]);
    }
  }

  // Every expert gets its first host, in each of its groups, before any gets its second.
  HostLists AddMissingReplicas() {
    std::vector<std::size_t> experts(hosts_.size());
    std::iota(experts.begin(), experts.end(), 0);
    std::ranges::stable_sort(experts, {}, [&](std::size_t expert) { return -counts_[expert]; });
    const std::vector<HostGroup>& groups = limits_.redundancy.GetGroups();
    for (const HostGroup& group : groups) {
      for (const std::size_t expert : experts) {
        if ((NeedsHostIn(group, original_hosts_[expert], available_hosts_) ||
             HasHostIn(original_hosts_[expert], group.serving_hosts & GetFailingHosts(expert))) &&
            !HasHostIn(hosts_[expert], group.serving_hosts)) {
          AddReplica(expert, group.serving_hosts & available_hosts_, /*is_first_host=*/true);
        }
      }
    }
    for (const std::size_t expert : experts) {
      if (hosts_[expert].empty())
        AddReplica(expert, MachineSet(graph_.GetMembers()), /*is_first_host=*/true);
    }
    const RedundancyRule& rule = limits_.redundancy;
    for (int count = 2; count <= rule.GetRequiredCount(); ++count) {
      for (const auto& [machines, required_count] : rule.GetRequirements()) {
        for (const std::size_t expert : experts) {
          const int domain_count = rule.CountDomains(hosts_[expert], machines);
          if (domain_count > 0 && domain_count < std::min(count, required_count))
            AddReplica(expert, FindMachinesInNewDomains(expert, machines), /*is_first_host=*/false);
        }
      }
    }
    const MachineSet members(graph_.GetMembers());
    while (CountReplicas(hosts_) > limits_.slot_count &&
           TryRemoveReplica(limits_.redundancy, members, /*needs_empty_slot=*/false)) {
    }
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      if (hosts_[expert].empty()) hosts_[expert] = original_hosts_[expert];
    }
    KeepLastHosts(original_hosts_, groups, hosts_);
    return std::move(hosts_);
  }

 private:
  [[nodiscard]] MachineSet GetFailingHosts(std::size_t expert) const {
    return expert < failing_hosts_.size() ? MachineSet(failing_hosts_[expert]) : MachineSet();
  }

  [[nodiscard]] int CountEmptySlots(MachineId machine) const {
    return std::min(limits_.slots_per_machine, limits_.slot_limits[machine]) -
           used_slot_counts_[machine];
  }

  // Returns the available `machines` in whose domain none of `machines` hosts `expert`.
  [[nodiscard]] MachineSet FindMachinesInNewDomains(std::size_t expert,
                                                    const MachineSet& machines) const {
    MachineSet candidates;
    for (const MachineId machine : (machines & available_hosts_).ToVector()) {
      if (limits_.redundancy.CountInDomain(hosts_[expert], machine, machines) == 0)
        candidates.Insert(machine);
    }
    return candidates;
  }

  // Gives `expert` a host among `candidates`, if there is room. It prefers those in all groups in
  // which the expert has lost a host.
  void AddReplica(std::size_t expert, const MachineSet& candidates, bool is_first_host) {
    const MachineSet machines = candidates - GetFailingHosts(expert);
    const MachineSet serving_hosts = available_hosts_ - GetFailingHosts(expert);
    MachineSet preferred = machines;
    for (const HostGroup& group : limits_.redundancy.GetGroups()) {
      if (HasHostIn(original_hosts_[expert], group.machines - serving_hosts))
        preferred = preferred & group.serving_hosts;
    }
    if (preferred == machines || !TryAddReplica(expert, preferred.ToVector(), false))
      TryAddReplica(expert, machines.ToVector(), is_first_host);
  }

  bool TryAddReplica(std::size_t expert, std::vector<MachineId> machines, bool is_first_host) {
    if (!MakeEmptySlot(machines, is_first_host)) return false;
    if (std::reduce(used_slot_counts_.begin(), used_slot_counts_.end()) >= limits_.slot_count)
      TryRemoveReplica(limits_.redundancy, MachineSet(graph_.GetMembers()));

    std::erase_if(machines, [&](MachineId machine) { return CountEmptySlots(machine) <= 0; });
    const std::size_t count = std::min(kComparedMachineCount, machines.size());
    std::ranges::partial_sort(
        machines, machines.begin() + static_cast<std::ptrdiff_t>(count), {},
        [&](MachineId machine) { return std::pair(ports_.GetUtilization(machine), machine); });
    const double load = counts_[expert] / static_cast<double>(hosts_[expert].size() + 1);
    const MachineId host =
        std::ranges::min(std::span(machines).first(count), {}, [&](MachineId machine) {
          PortLoadModel trial = ports_;
          trial.AddLoad(machine, load);
          return trial.ComputePenalty();
        });
    ChangeHost(expert, kNoMachine, host);
    return true;
  }

  // Returns whether one of `machines` has an empty slot. As the last resort, an expert without any
  // host takes a replica that the redundancy of another needs.
  bool MakeEmptySlot(const std::vector<MachineId>& machines, bool is_first_host) {
    const auto has_empty_slot = [&](MachineId machine) { return CountEmptySlots(machine) > 0; };
    const auto is_below_limit = [&](MachineId machine) {
      return used_slot_counts_[machine] < limits_.slot_limits[machine];
    };
    while (std::ranges::none_of(machines, has_empty_slot)) {
      if (TryRemoveReplica(limits_.redundancy, MachineSet(machines))) continue;
      if (std::ranges::none_of(machines, is_below_limit))
        return is_first_host && TryRemoveReplica(RedundancyRule(limits_.redundancy.GetGroups()),
                                                 MachineSet(machines));
      ++limits_.slots_per_machine;
    }
    return true;
  }

  // Frees a slot of `machines` by removing a replica of the expert whose other replicas then have
  // the least load.
  bool TryRemoveReplica(const RedundancyRule& rule, const MachineSet& machines,
                        bool needs_empty_slot = true) {
    std::optional<std::tuple<double, double, std::size_t, MachineId>> best;
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      const std::vector<MachineId>& hosts = hosts_[expert];
      for (const MachineId host : hosts) {
        if (!machines.Contains(host) || limits_.slot_limits[host] == 0) continue;
        if (needs_empty_slot && CountEmptySlots(host) < 0) continue;
        if (!rule.PermitsChange(hosts, host)) continue;
        const std::tuple candidate(counts_[expert] / static_cast<double>(hosts.size() - 1),
                                   ports_.GetUtilization(host), expert, host);
        best = std::min(best.value_or(candidate), candidate);
      }
    }
    if (best) ChangeHost(std::get<std::size_t>(*best), std::get<MachineId>(*best), kNoMachine);
    return best.has_value();
  }

  void ChangeHost(std::size_t expert, MachineId removed, MachineId added) {
    ports_.SpreadLoad(hosts_[expert], -counts_[expert]);
    ReplaceHost(hosts_[expert], removed, added);
    ports_.SpreadLoad(hosts_[expert], counts_[expert]);
    if (removed != kNoMachine) --used_slot_counts_[removed];
    if (added != kNoMachine) ++used_slot_counts_[added];
  }

  const MachineGraph& graph_;
  const HostLists& original_hosts_;
  const MachineSet& available_hosts_;
  const HostLists failing_hosts_;
  RepairLimits& limits_;
  const std::vector<double>& counts_;
  PortLoadModel ports_;
  HostLists hosts_;
  std::vector<int> used_slot_counts_;  // Per machine.
};

}  // namespace

HostLists RepairHosts(const MachineGraph& graph, const HostLists& hosts,
                      const MachineSet& available_hosts, const std::vector<double>& counts,
                      RepairLimits& limits, const HostLists& failing_hosts) {
  HostLists repaired = LayerRepair(graph, hosts, available_hosts, counts, limits, failing_hosts)
                           .AddMissingReplicas();
  if (failing_hosts.empty()) return repaired;
  // The input may be what fails an expert everywhere, and only tokens can show that it has ended.
  for (std::size_t expert = 0; expert < std::min(hosts.size(), failing_hosts.size()); ++expert) {
    for (const MachineId host : failing_hosts[expert]) {
      if (std::ranges::binary_search(hosts[expert], host) &&
          !limits.redundancy.IsSatisfiedBy(repaired[expert]))
        ReplaceHost(repaired[expert], host, host);
    }
  }
  return LayerRepair(graph, repaired, available_hosts, counts, limits).AddMissingReplicas();
}

PlacementRows RepairPlacement(const ClusterConfig& config, const MachineSet& members,
                              const ExpertCounts& counts, const std::vector<int>& slot_limits,
                              const MachineSet& kept_hosts, const std::vector<HostGroup>& groups,
                              const ReplicaSet& failing_replicas) {
  const MachineGraph graph(config.topology, members);
  const int machine_count = config.GetMachineCount();
  const Placement placement = config.MakePlacement();
  RepairLimits limits{RedundancyRule(config, members, groups), slot_limits};
  limits.slot_limits.resize(machine_count, INT_MAX);
  for (const std::vector<ExpertId>& row : config.placement) {
    limits.slots_per_machine =
        std::max(limits.slots_per_machine, static_cast<int>(row.size()) / machine_count);
  }
  std::vector<HostLists> layers;
  for (int layer = 0; layer < CountDistinctLayers(config, failing_replicas); ++layer) {
    layers.push_back(RepairHosts(
        graph, placement.ListLiveHosts(layer, MachineSet::MakeFull(machine_count)), members,
        counts[layer % counts.size()], limits, failing_replicas.ListHosts(layer)));
    for (int expert = 0; expert < config.expert_count; ++expert) {
      std::vector<MachineId>& hosts = layers.back()[expert];
      for (const MachineId host : placement.GetHosts(layer, expert)) {
        if (kept_hosts.Contains(host)) ReplaceHost(hosts, host, host);
      }
    }
  }
  PlacementRows rows(layers.size());
  std::ranges::transform(layers, rows.begin(), [&](const HostLists& hosts) {
    return MakePlacementRow(hosts, machine_count, limits.slots_per_machine);
  });
  return rows;
}

}  // namespace hulmesh
