#include "placer/placement_repair.h"

#include <algorithm>
#include <limits>

#include "placer/port_load_model.h"

namespace hulmesh {
namespace {

class RowRepair {
 public:
  RowRepair(const MachineGraph& graph, HostLists live_hosts, const std::vector<double>& counts)
      : graph_(graph),
        counts_(counts),
        ports_(graph, std::max(1.0, std::ranges::max(counts))),
        hosts_(std::move(live_hosts)),
        used_slot_counts_(graph.GetMachineCount()) {
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      for (const MachineId host : hosts_[expert]) ++used_slot_counts_[host];
      ports_.SpreadLoad(hosts_[expert], counts[expert]);
    }
  }

  [[nodiscard]] const HostLists& GetHosts() const { return hosts_; }

  // Increases `slots_per_machine` if necessary.
  void PlaceLostExperts(int& slots_per_machine) {
    std::vector<std::size_t> lost_experts;
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      if (hosts_[expert].empty()) lost_experts.push_back(expert);
    }
    std::ranges::stable_sort(lost_experts, {},
                             [&](std::size_t expert) { return -counts_[expert]; });
    for (const std::size_t expert : lost_experts) {
      const auto has_empty_slot = [&](MachineId machine) {
        return used_slot_counts_[machine] < slots_per_machine;
      };
      if (std::ranges::none_of(graph_.GetMembers(), has_empty_slot) && !TryRemoveReplica()) {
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
  // Removes a replica of the expert whose other replicas then have the least load.
  bool TryRemoveReplica() {
    std::vector<std::pair<double, std::size_t>> candidates;
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      const double remaining_count = static_cast<double>(hosts_[expert].size()) - 1;
      if (remaining_count > 0) candidates.emplace_back(counts_[expert] / remaining_count, expert);
    }
    if (candidates.empty()) return false;
    const std::size_t expert = std::ranges::min(candidates).second;
    std::vector<MachineId>& hosts = hosts_[expert];
    const std::vector<double> prices = ports_.ComputePrices();
    const MachineId host =
        std::ranges::min(hosts, {}, [&](MachineId machine) { return prices[machine]; });
    ports_.SpreadLoad(hosts, -counts_[expert]);
    std::erase(hosts, host);
    --used_slot_counts_[host];
    ports_.SpreadLoad(hosts, counts_[expert]);
    return true;
  }

  const MachineGraph& graph_;
  const std::vector<double>& counts_;
  PortLoadModel ports_;
  HostLists hosts_;
  std::vector<int> used_slot_counts_;  // Per machine.
};

}  // namespace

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
    RowRepair repair(graph, placement.ListLiveHosts(layer, members), counts[layer % counts.size()]);
    repair.PlaceLostExperts(slots_per_machine);
    layers.push_back(repair.GetHosts());
  }
  PlacementRows rows(layers.size());
  std::ranges::transform(layers, rows.begin(), [&](const HostLists& hosts) {
    return MakePlacementRow(hosts, machine_count, slots_per_machine);
  });
  return rows;
}

}  // namespace hulmesh
