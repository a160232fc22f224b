#include "placer/placement_repair.h"

#include <algorithm>
#include <climits>
#include <limits>

#include "placer/port_load_model.h"

namespace hulmesh {
namespace {

class RowRepair {
 public:
  RowRepair(const MachineGraph& graph, HostLists live_hosts, const std::vector<double>& counts,
            std::span<const int> limits)
      : graph_(graph),
        limits_(limits),
        counts_(counts),
        ports_(graph, std::max(1.0, std::ranges::max(counts))),
        hosts_(std::move(live_hosts)),
        used_slot_counts_(CountHostedExperts(hosts_, graph.GetMachineCount())) {
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      ports_.SpreadLoad(hosts_[expert], counts[expert]);
    }
  }

  [[nodiscard]] const HostLists& GetHosts() const { return hosts_; }

  // Increases `slots_per_machine` if necessary. An expert that fits nowhere gets no host.
  void PlaceLostExperts(int& slots_per_machine) {
    std::vector<std::size_t> lost_experts;
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      if (hosts_[expert].empty()) lost_experts.push_back(expert);
    }
    std::ranges::stable_sort(lost_experts, {},
                             [&](std::size_t expert) { return -counts_[expert]; });
    for (const std::size_t expert : lost_experts) {
      const auto has_empty_slot = [&](MachineId machine) {
        return used_slot_counts_[machine] < std::min(slots_per_machine, limits_[machine]);
      };
      const auto is_below_limit = [&](MachineId machine) {
        return used_slot_counts_[machine] < limits_[machine];
      };
      while (std::ranges::none_of(graph_.GetMembers(), has_empty_slot)) {
        if (TryRemoveReplica(slots_per_machine)) continue;
        if (std::ranges::none_of(graph_.GetMembers(), is_below_limit)) return;
        ++slots_per_machine;
      }
      const MachineId host = std::ranges::min(graph_.GetMembers(), {}, [&](MachineId machine) {
        if (!has_empty_slot(machine)) return std::numeric_limits<double>::infinity();
        PortLoadModel trial = ports_;
        trial.AddLoad(machine, counts_[expert]);
        return trial.ComputePenalty();
      });
      hosts_[expert] = {host};
      ++used_slot_counts_[host];
      ports_.AddLoad(host, counts_[expert]);
    }
  }

 private:
  // Frees a slot by removing a replica of the expert whose other replicas then have the least load.
  bool TryRemoveReplica(int slots_per_machine) {
    const auto frees_slot = [&](MachineId machine) {
      return used_slot_counts_[machine] <= std::min(slots_per_machine, limits_[machine]);
    };
    std::vector<std::pair<double, std::size_t>> candidates;
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      const double remaining_count = static_cast<double>(hosts_[expert].size()) - 1;
      if (remaining_count > 0 && std::ranges::any_of(hosts_[expert], frees_slot)) {
        candidates.emplace_back(counts_[expert] / remaining_count, expert);
      }
    }
    if (candidates.empty()) return false;
    const std::size_t expert = std::ranges::min(candidates).second;
    std::vector<MachineId>& hosts = hosts_[expert];
    const std::vector<double> prices = ports_.ComputePrices();
    const MachineId host = std::ranges::min(hosts, {}, [&](MachineId machine) {
      return std::pair(!frees_slot(machine), prices[machine]);
    });
    ports_.SpreadLoad(hosts, -counts_[expert]);
    std::erase(hosts, host);
    --used_slot_counts_[host];
    ports_.SpreadLoad(hosts, counts_[expert]);
    return true;
  }

  const MachineGraph& graph_;
  std::span<const int> limits_;
  const std::vector<double>& counts_;
  PortLoadModel ports_;
  HostLists hosts_;
  std::vector<int> used_slot_counts_;  // Per machine.
};

}  // namespace

HostLists RepairHosts(const MachineGraph& graph, HostLists live_hosts,
                      const std::vector<double>& counts, std::span<const int> limits,
                      int& slots_per_machine) {
  RowRepair repair(graph, std::move(live_hosts), counts, limits);
  repair.PlaceLostExperts(slots_per_machine);
  return repair.GetHosts();
}

PlacementRows RepairPlacement(const Topology& topology, const MachineSet& members,
                              const Placement& placement, const ExpertCounts& counts) {
  const MachineGraph graph(topology, members);
  const int machine_count = topology.GetMachineCount();
  int slots_per_machine = 0;
  for (const std::vector<ExpertId>& row : placement.GetRows()) {
    slots_per_machine = std::max(slots_per_machine, static_cast<int>(row.size()) / machine_count);
  }
  std::vector<HostLists> layers;
  for (int layer = 0; layer < std::ssize(placement.GetRows()); ++layer) {
    layers.push_back(RepairHosts(graph, placement.ListLiveHosts(layer, members),
                                 counts[layer % counts.size()],
                                 std::vector<int>(machine_count, INT_MAX), slots_per_machine));
  }
  PlacementRows rows(layers.size());
  std::ranges::transform(layers, rows.begin(), [&](const HostLists& hosts) {
    return MakePlacementRow(hosts, machine_count, slots_per_machine);
  });
  return rows;
}

}  // namespace hulmesh
