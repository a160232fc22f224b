#include "placer/replica_allocation.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "placer/host_lists.h"

namespace hulmesh {
namespace {

// An expert takes a replica only if its load per replica is this many times what the donor's
// becomes. Smaller differences are left to the search, which also weighs tree lengths.
constexpr double kMinLoadRatio = 1.25;

// Returns the machine among `candidates` that is farthest from `hosts`, or kNoMachine if all are
// hosts.
MachineId FindFarthestMachine(const MachineGraph& graph, std::span<const MachineId> candidates,
                              std::span<const MachineId> hosts) {
  MachineId farthest = kNoMachine;
  double least_proximity = INFINITY;
  for (const MachineId candidate : candidates) {
    double proximity = 0;
    for (const MachineId host : hosts) {
      const double distance = graph.GetDistances(host)[candidate];
      proximity += distance == 0 ? INFINITY : 1 / (distance * distance);
    }
    if (proximity >= least_proximity) continue;
    least_proximity = proximity;
    farthest = candidate;
  }
  return farthest;
}

// Returns those of `machines` with the fewest experts, apart from `hosts`.
std::vector<MachineId> ListEmptiestMachines(std::span<const MachineId> machines,
                                            std::span<const int> used_counts,
                                            std::span<const MachineId> hosts) {
  std::vector<MachineId> emptiest;
  for (const MachineId machine : machines) {
    if (std::ranges::binary_search(hosts, machine)) continue;
    if (!emptiest.empty() && used_counts[machine] < used_counts[emptiest[0]]) emptiest.clear();
    if (emptiest.empty() || used_counts[machine] == used_counts[emptiest[0]])
      emptiest.push_back(machine);
  }
  return emptiest;
}

// Removes a replica of the expert that misses it least, and returns its machine or kNoMachine.
MachineId TakeReplica(const MachineGraph& graph, std::span<const double> pick_rates,
                      const SlotBudget& budget, std::size_t receiver, HostLists& hosts) {
  double least_load =
      pick_rates[receiver] / static_cast<double>(hosts[receiver].size()) / kMinLoadRatio;
  std::size_t donor = receiver;
  MachineId machine = kNoMachine;
  for (std::size_t expert = 0; expert < hosts.size(); ++expert) {
    const auto remaining_count = static_cast<double>(hosts[expert].size()) - 1;
    if (remaining_count < 1 || pick_rates[expert] >= least_load * remaining_count) continue;
    std::vector<MachineId> candidates = hosts[expert];
    std::erase_if(candidates, [&](MachineId host) {
      return budget.capacities[host] == 0 || !budget.redundancy.PermitsChange(hosts[expert], host);
    });
    const MachineId farthest = FindFarthestMachine(graph, candidates, hosts[receiver]);
    if (farthest == kNoMachine) continue;
    least_load = pick_rates[expert] / remaining_count;
    donor = expert;
    machine = farthest;
  }
  std::erase(hosts[donor], machine);
  return machine;
}

}  // namespace

HostLists AddReplicas(const MachineGraph& graph, std::span<const double> pick_rates,
                      HostLists hosts, const SlotBudget& budget, bool takes_replicas) {
  std::vector<int> used_counts = CountHostedExperts(hosts, graph.GetMachineCount());
  const auto is_full = [&](MachineId machine) {
    return used_counts[machine] >= budget.capacities[machine];
  };
  std::vector<MachineId> open_machines = graph.GetMembers();
  std::erase_if(open_machines, is_full);
  const auto find_empty_slot = [&](std::span<const MachineId> expert_hosts) {
    return FindFarthestMachine(
        graph, ListEmptiestMachines(open_machines, used_counts, expert_hosts), expert_hosts);
  };
  std::priority_queue<std::pair<double, std::size_t>> queue;
  const auto add_candidate = [&](std::size_t expert) {
    queue.emplace(pick_rates[expert] / static_cast<double>(hosts[expert].size()), expert);
  };
  for (std::size_t expert = 0; expert < hosts.size(); ++expert) add_candidate(expert);
  int free_count = budget.slot_count - CountReplicas(hosts);
  for (int move_count = 0;
       move_count < budget.max_move_count && !queue.empty() && queue.top().first > 0;) {
    const std::size_t expert = queue.top().second;
    queue.pop();
    MachineId machine = free_count > 0 ? find_empty_slot(hosts[expert]) : kNoMachine;
    if (machine != kNoMachine) {
      ++used_counts[machine];
      if (is_full(machine)) std::erase(open_machines, machine);
      --free_count;
    } else if (takes_replicas) {
      machine = TakeReplica(graph, pick_rates, budget, expert, hosts);
    }
    if (machine == kNoMachine) continue;
    ReplaceHost(hosts[expert], kNoMachine, machine);
    add_candidate(expert);
    ++move_count;
  }
  return hosts;
}

}  // namespace hulmesh
