#include "topology/placement.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace hulmesh {
namespace {

void ValidateExpertCount(int expert_count) {
  Require(expert_count >= 1 && expert_count <= kMaxExpertCount, "experts={} is outside [1, {}]",
          expert_count, kMaxExpertCount);
}

void ValidateReplicaCount(int machine_count, int expert_count, int replica_count) {
  ValidateExpertCount(expert_count);
  const int limit = std::min(machine_count, kMaxSlotCount / expert_count);
  Require(replica_count >= 1 && replica_count <= limit,
          "replicas={} is outside [1, {}] for {} experts on {} machines", replica_count, limit,
          expert_count, machine_count);
}

// Returns `count` distinct machines such that every prefix is spread evenly. Machines at an even
// distance from machine 0 come first; on a bipartite graph no two of them are adjacent.
std::vector<MachineId> SelectSpreadMachines(const Topology& topology, int count,
                                            const MachineSet& excluded_machines) {
  constexpr std::int64_t kNeighborCost = std::int64_t{1} << 30;
  constexpr std::int64_t kOddDistanceCost = kNeighborCost * kMaxMachineCount;
  constexpr std::int64_t kSelectedCost = std::numeric_limits<std::int64_t>::max() / 2;
  std::vector<std::int64_t> costs;
  for (const int hop_count : ComputeHopCounts(topology, 0)) {
    costs.push_back(hop_count % 2 * kOddDistanceCost);
  }
  for (const MachineId machine : excluded_machines.ToVector()) costs[machine] = kSelectedCost;
  std::vector<MachineId> machines;
  while (std::ssize(machines) < count) {
    machines.push_back(static_cast<MachineId>(std::ranges::min_element(costs) - costs.begin()));
    const std::vector<int> hop_counts = ComputeHopCounts(topology, machines.back());
    for (std::size_t machine = 0; machine < costs.size(); ++machine) {
      const std::int64_t hops = hop_counts[machine];
      costs[machine] += hops == 0 ? kSelectedCost : kNeighborCost / (hops * hops * hops);
    }
  }
  return machines;
}

}  // namespace

Placement::Placement(PlacementRows rows, int machine_count, int expert_count, int layer_count)
    : rows_(std::move(rows)), expert_count_(expert_count), host_offsets_{0} {
  ValidateExpertCount(expert_count);
  Require(rows_.size() == 1 || std::ssize(rows_) == layer_count,
          "placement has {} rows; expected 1, or one for each of layers={}", rows_.size(),
          layer_count);
  host_offsets_.reserve(rows_.size() * expert_count + 1);
  std::size_t replica_count = 0;
  for (const auto& row : rows_) replica_count += row.size() - std::ranges::count(row, kNoExpert);
  hosts_.reserve(replica_count);
  HostLists hosts_by_expert(expert_count);  // Of one layer.
  for (std::size_t layer = 0; layer < rows_.size(); ++layer) {
    const std::vector<ExpertId>& row = rows_[layer];
    Require(machine_count >= 1 && !row.empty() && row.size() % machine_count == 0,
            "placement row {} has {} slots, which is not a positive multiple of the {} machines; "
            "map it to this topology with `hulmesh import placement`",
            layer, row.size(), machine_count);
    const std::size_t slots_per_machine = row.size() / machine_count;
    for (std::size_t slot = 0; slot < row.size(); ++slot) {
      if (row[slot] == kNoExpert) continue;
      Require(row[slot] >= 0 && row[slot] < expert_count,
              "placement row {} slot {} has expert {}, outside [-1, experts={})", layer, slot,
              row[slot], expert_count);
      std::vector<MachineId>& hosts = hosts_by_expert[row[slot]];
      const auto machine = static_cast<MachineId>(slot / slots_per_machine);
      if (hosts.empty() || hosts.back() != machine) hosts.push_back(machine);
    }
    for (int expert = 0; expert < expert_count; ++expert) {
      std::vector<MachineId>& hosts = hosts_by_expert[expert];
      Require(!hosts.empty(), "placement row {} has no slot for expert {} of experts={}", layer,
              expert, expert_count);
      hosts_.insert(hosts_.end(), hosts.begin(), hosts.end());
      host_offsets_.push_back(static_cast<std::uint32_t>(hosts_.size()));
      hosts.clear();
    }
  }
  hosts_.shrink_to_fit();
  all_hosts_ = MachineSet(hosts_);
}

PlacementRows PadPlacementRows(PlacementRows rows, int machine_count, std::size_t max_slot_count) {
  const std::size_t row_length =
      std::ranges::max_element(rows, {}, &std::vector<ExpertId>::size)->size();
  for (std::vector<ExpertId>& row : rows) {
    if (row.size() == row_length) continue;
    Require(rows.size() * row_length <= max_slot_count,
            "placement has {} rows of unequal length, and the longest has {} slots; the limit for "
            "their product is {}",
            rows.size(), row_length, max_slot_count);
    const std::ptrdiff_t slot_count = std::ssize(row) / machine_count;
    std::vector<ExpertId> padded_row(row_length, kNoExpert);
    for (int machine = 0; machine < machine_count; ++machine) {
      std::copy_n(row.begin() + machine * slot_count, slot_count,
                  &padded_row[machine * (row_length / machine_count)]);
    }
    row = std::move(padded_row);
  }
  return rows;
}

HostLists Placement::ListLiveHosts(int layer, const MachineSet& members) const {
  HostLists live_hosts(expert_count_);
  for (int expert = 0; expert < expert_count_; ++expert) {
    for (const MachineId host : GetHosts(layer, expert)) {
      if (members.Contains(host)) live_hosts[expert].push_back(host);
    }
  }
  return live_hosts;
}

std::size_t CountMovedSlots(const Placement& previous, const Placement& next, int layer_count) {
  std::size_t count = 0;
  for (int layer = 0; layer < layer_count && &previous != &next; ++layer) {
    for (int expert = 0; expert < next.GetExpertCount(); ++expert) {
      count += std::ranges::count_if(next.GetHosts(layer, expert), [&](MachineId host) {
        return !std::ranges::binary_search(previous.GetHosts(layer, expert), host);
      });
    }
  }
  return count;
}

bool HasHostIn(std::span<const MachineId> hosts, const MachineSet& machines) {
  return std::ranges::any_of(hosts, [&](MachineId host) { return machines.Contains(host); });
}

void ReplaceHost(std::vector<MachineId>& hosts, MachineId removed, MachineId added) {
  std::erase(hosts, removed);
  if (added != kNoMachine) hosts.insert(std::ranges::lower_bound(hosts, added), added);
}

std::vector<ExpertId> MakePlacementRow(const HostLists& hosts_by_expert, int machine_count,
                                       std::size_t slots_per_machine) {
  std::vector<std::vector<ExpertId>> experts_by_machine(machine_count);
  for (std::size_t expert = 0; expert < hosts_by_expert.size(); ++expert) {
    for (const MachineId host : hosts_by_expert[expert]) {
      experts_by_machine[host].push_back(static_cast<ExpertId>(expert));
      slots_per_machine = std::max(slots_per_machine, experts_by_machine[host].size());
    }
  }
  std::vector<ExpertId> row;
  for (std::vector<ExpertId>& experts : experts_by_machine) {
    experts.resize(slots_per_machine, kNoExpert);
    row.insert(row.end(), experts.begin(), experts.end());
  }
  return row;
}

PlacementRows MakeDefaultPlacement(const Topology& topology, int expert_count, int replica_count,
                                   const MachineSet& excluded_machines) {
  const int machine_count = topology.GetMachineCount() - excluded_machines.GetCount();
  ValidateReplicaCount(machine_count, expert_count, replica_count);
  const int slot_count = expert_count * replica_count;
  const std::vector<MachineId> order =
      SelectSpreadMachines(topology, std::min(slot_count, machine_count), excluded_machines);
  std::vector<MachineId> slot_hosts(slot_count);
  for (int slot = 0; slot < slot_count; ++slot) slot_hosts[slot] = order[slot % machine_count];
  // Consecutive machines of `order` are distinct and far apart, which suits the replicas of one
  // expert. Without replicas, experts ascend with the machine index, as serving frameworks expect.
  if (replica_count == 1) std::ranges::sort(slot_hosts);
  HostLists hosts_by_expert(expert_count);
  for (int slot = 0; slot < slot_count; ++slot) {
    hosts_by_expert[slot / replica_count].push_back(slot_hosts[slot]);
  }
  return {MakePlacementRow(hosts_by_expert, topology.GetMachineCount())};
}

}  // namespace hulmesh
