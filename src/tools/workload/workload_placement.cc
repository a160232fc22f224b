#include "tools/workload/workload_placement.h"

#include <algorithm>
#include <queue>
#include <utility>

#include "tools/workload/popularity.h"
#include "topology/placement.h"

namespace hulmesh {
namespace {

constexpr int kSwapsPerSlot = 16;

// Gives `experts[i]` to `machines[i % machine count]`.
std::vector<ExpertId> DistributeRoundRobin(std::span<const ExpertId> experts,
                                           std::span<const int> machines) {
  const std::size_t slots_per_machine = (experts.size() + machines.size() - 1) / machines.size();
  std::vector<ExpertId> row(slots_per_machine * machines.size(), kNoExpert);
  for (std::size_t index = 0; index < experts.size(); ++index) {
    row[machines[index % machines.size()] * slots_per_machine + index / machines.size()] =
        experts[index];
  }
  return row;
}

}  // namespace

std::vector<ExpertId> MakeSequentialRow(int expert_count, int machine_count) {
  HostLists hosts(expert_count);
  for (int expert = 0; expert < expert_count; ++expert)
    hosts[expert].push_back(expert % machine_count);
  return MakePlacementRow(hosts, machine_count);
}

std::vector<ExpertId> DrawRandomRow(std::span<const int> replica_counts, int machine_count,
                                    Random& random) {
  std::vector<ExpertId> experts;
  for (const int expert : DrawPermutation(static_cast<int>(replica_counts.size()), random)) {
    experts.insert(experts.end(), std::min(replica_counts[expert], machine_count),
                   static_cast<ExpertId>(expert));
  }
  std::vector<ExpertId> row = DistributeRoundRobin(experts, DrawPermutation(machine_count, random));

  // Round robin puts the same experts together on several machines. Random swaps remove that.
  const std::size_t slots_per_machine = row.size() / machine_count;
  const auto hosts_expert = [&](std::size_t slot, ExpertId expert) {
    const auto slots = std::span(row).subspan(slot - slot % slots_per_machine, slots_per_machine);
    return std::ranges::find(slots, expert) != slots.end();
  };
  for (std::size_t swap = 0; swap < kSwapsPerSlot * row.size(); ++swap) {
    const std::size_t first = random.DrawIndex(row.size());
    const std::size_t second = random.DrawIndex(row.size());
    if (row[first] != kNoExpert && row[second] != kNoExpert && !hosts_expert(first, row[second]) &&
        !hosts_expert(second, row[first])) {
      std::swap(row[first], row[second]);
    }
  }
  return row;
}

std::vector<int> AllocateReplicas(std::span<const double> loads, int slot_count,
                                  int max_replica_count, int min_replica_count) {
  std::vector<int> replica_counts(loads.size(), min_replica_count);
  std::priority_queue<std::pair<double, std::size_t>> replica_loads;
  for (std::size_t expert = 0; expert < loads.size(); ++expert) {
    replica_loads.emplace(loads[expert] / min_replica_count, expert);
  }
  int free_slot_count = slot_count - min_replica_count * static_cast<int>(loads.size());
  while (free_slot_count > 0 && !replica_loads.empty()) {
    const std::size_t expert = replica_loads.top().second;
    replica_loads.pop();
    if (replica_counts[expert] == max_replica_count) continue;
    --free_slot_count;
    replica_loads.emplace(loads[expert] / ++replica_counts[expert], expert);
  }
  return replica_counts;
}

}  // namespace hulmesh
