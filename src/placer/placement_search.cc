#include "placer/placement_search.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/parallel.h"
#include "placer/port_load_model.h"
#include "placer/tree_cost_sampler.h"
#include "workload/popularity.h"
#include "workload/workload_placement.h"

// journal/placement-search.md has the measurements behind the constants.
namespace hulmesh {
namespace {

// The cost tables of a layer have one float per slot and machine, and one per slot and expert.
constexpr std::int64_t kMaxMachineTableEntryCount = std::int64_t{1} << 26;
constexpr std::int64_t kMaxExpertTableEntryCount = std::int64_t{1} << 27;
// The number of sampled trees grows from the first sweep to the last. The sampling noise thus acts
// as the temperature of simulated annealing. Both numbers are per slot, for a clamped slot count.
constexpr double kFirstTreesPerSlot = 2;
constexpr double kLastTreesPerSlot = 16;
constexpr int kMinSampledSlotCount = 256;
constexpr int kMaxSampledSlotCount = 2048;
// The moves of one slot for which the port penalty is computed exactly.
constexpr std::size_t kExactMoveCount = 8;

// Returns the port load, relative to the mean link load, at which ports and tree size weigh
// equally. It grows with the replica count, since routes then avoid a busy host by using another.
double ComputePortLoadFactor(double replicas_per_expert) {
  constexpr double kSingleReplicaFactor = 1.2;
  constexpr double kExponent = 0.6;
  constexpr double kMaxFactor = 3;
  return std::min(kMaxFactor, kSingleReplicaFactor * std::pow(replicas_per_expert, kExponent));
}

// A local search on one layer. It minimizes a smooth maximum of the mean link load and all port
// loads; the differences of that objective are expressed in links per token.
class LayerSearch {
 public:
  LayerSearch(const MachineGraph& graph, const LayerDemand& demand, int slot_count, Random& random)
      : graph_(graph),
        pick_rates_(demand.pick_rates),
        slot_count_(slot_count),
        random_(random),
        sampler_(graph, demand, random),
        hosts_(pick_rates_.size()),
        is_stale_(pick_rates_.size()) {
    const int member_count = static_cast<int>(graph.GetMembers().size());
    const std::vector<ExpertId> row = DrawRandomRow(
        AllocateReplicas(pick_rates_, slot_count, member_count), member_count, random);
    for (std::size_t index = 0; index < row.size(); ++index) {
      const MachineId machine = graph.GetMembers()[index / (row.size() / member_count)];
      slots_.push_back({.machine = machine, .expert = row[index]});
      if (row[index] != kNoExpert) hosts_[row[index]].push_back(machine);
    }
  }

  [[nodiscard]] std::vector<ExpertId> MakeRow() const {
    return MakePlacementRow(hosts_, graph_.GetMachineCount(),
                            slots_.size() / graph_.GetMembers().size());
  }

  // Samples the costs of all moves, then applies improving ones, at most one per expert.
  // `progress` is in (0, 1].
  void RunSweep(double progress) {
    const double tree_count = std::clamp(slot_count_, kMinSampledSlotCount, kMaxSampledSlotCount) *
                              kFirstTreesPerSlot *
                              std::pow(kLastTreesPerSlot / kFirstTreesPerSlot, progress);
    sampler_.EstimateMoveCosts(hosts_, static_cast<std::size_t>(tree_count), costs_);
    std::ranges::fill(is_stale_, 0);
    RefreshPortCosts();
    RefreshSlots();
    for (const int index : DrawPermutation(static_cast<int>(slots_.size()), random_)) {
      Slot& slot = slots_[index];
      if (slot.expert == kNoExpert || is_stale_[slot.expert] != 0) continue;
      moves_.clear();
      ListSwaps(slot);
      ListReplacements(slot);
      ApplyBestMove(slot);
    }
  }

 private:
  struct Slot {
    MachineId machine = 0;
    ExpertId expert = kNoExpert;
    // Valid while the expert is not stale; 0 for an empty slot.
    double load = 0;
    std::size_t replica = 0;
    double leaving_cost = 0;  // What the sweep's earlier moves add to the cost of leaving.
  };

  // Puts `expert` into a slot, and the slot's expert into `partner` if that is set.
  struct Move {
    ExpertId expert = kNoExpert;
    Slot* partner = nullptr;
    double tree_cost = 0;
    double estimated_cost = 0;  // With the port penalty linearized.
  };

  void RefreshPortCosts() {
    const double tree_length = std::max(1.0, costs_.tree_length);
    const double factor = ComputePortLoadFactor(slot_count_ / static_cast<double>(hosts_.size()));
    ports_.emplace(graph_, factor * tree_length / std::max(1, graph_.GetLinkCount()));
    port_weight_ =
        tree_length / static_cast<double>(PortLoadModel::kExponent * graph_.GetMembers().size());
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      ports_->SpreadLoad(hosts_[expert], pick_rates_[expert]);
    }
    prices_ = ports_->ComputePrices();
    for (double& price : prices_) price *= port_weight_;
    mean_host_prices_.assign(hosts_.size(), 0);
    for (std::size_t expert = 0; expert < hosts_.size(); ++expert) {
      for (const MachineId host : hosts_[expert]) {
        mean_host_prices_[expert] += prices_[host] / static_cast<double>(hosts_[expert].size());
      }
    }
  }

  void RefreshSlots() {
    for (Slot& slot : slots_) {
      slot = {.machine = slot.machine, .expert = slot.expert};
      if (slot.expert == kNoExpert) continue;
      const std::vector<MachineId>& hosts = hosts_[slot.expert];
      slot.load = pick_rates_[slot.expert] / static_cast<double>(hosts.size());
      slot.replica = costs_.first_replicas[slot.expert] +
                     (std::ranges::lower_bound(hosts, slot.machine) - hosts.begin());
    }
  }

  [[nodiscard]] bool IsHost(ExpertId expert, MachineId machine) const {
    return expert != kNoExpert && std::ranges::binary_search(hosts_[expert], machine);
  }

  // Returns the tree cost of moving the replica of `slot` into `destination`, whose replica leaves.
  [[nodiscard]] double GetMoveCost(const Slot& slot, const Slot& destination) const {
    const double cost = slot.leaving_cost + costs_.moves[slot.replica][destination.machine];
    if (destination.expert == kNoExpert) return cost;
    return cost + costs_.proximity_gains[slot.expert][destination.replica];
  }

  // Lists the swaps that benefit the slot's own replica; the partner's slot lists the others.
  void ListSwaps(const Slot& slot) {
    for (Slot& partner : slots_) {
      double tree_cost = GetMoveCost(slot, partner);
      const double price_change = prices_[partner.machine] - prices_[slot.machine];
      if (tree_cost + slot.load * price_change >= 0) continue;
      if (partner.expert != kNoExpert) {
        if (is_stale_[partner.expert] != 0) continue;
        tree_cost += GetMoveCost(partner, slot);
      }
      const double cost = tree_cost + (slot.load - partner.load) * price_change;
      if (cost < 0 && !IsHost(slot.expert, partner.machine) &&
          !IsHost(partner.expert, slot.machine)) {
        moves_.push_back({partner.expert, &partner, tree_cost, cost});
      }
    }
  }

  // Lists the moves that take a replica from the slot's expert and give one to another.
  void ListReplacements(const Slot& slot) {
    const auto compute_port_cost = [&](ExpertId expert, double new_host_count) {
      return pick_rates_[expert] / new_host_count *
             (prices_[slot.machine] - mean_host_prices_[expert]);
    };
    const auto host_count = static_cast<double>(hosts_[slot.expert].size());
    if (host_count == 1) return;
    const double removal_port_cost = -compute_port_cost(slot.expert, host_count - 1);
    for (ExpertId expert = 0; expert < std::ssize(hosts_); ++expert) {
      if (is_stale_[expert] != 0) continue;
      const double tree_cost = slot.leaving_cost + costs_.removals[slot.replica] +
                               costs_.additions[expert][slot.machine] +
                               costs_.proximity_gains[expert][slot.replica];
      const double cost = tree_cost + removal_port_cost +
                          compute_port_cost(expert, static_cast<double>(hosts_[expert].size() + 1));
      if (cost < 0 && !IsHost(expert, slot.machine)) {
        moves_.push_back({expert, nullptr, tree_cost, cost});
      }
    }
  }

  // The linearization favors the moves of the largest loads, which often only relocate a peak. So
  // half of the exactly evaluated moves are the most promising ones, and the others are random.
  void ApplyBestMove(Slot& slot) {
    if (moves_.empty()) return;
    if (moves_.size() > kExactMoveCount) {
      const auto middle = moves_.begin() + kExactMoveCount / 2;
      std::ranges::nth_element(moves_, middle, {}, &Move::estimated_cost);
      random_.Shuffle(std::span(middle, moves_.end()));
      moves_.resize(kExactMoveCount);
    }
    const double penalty = ports_->ComputePenalty();
    const ExpertId previous_expert = slot.expert;
    double best_cost = 0;
    const Move* best_move = nullptr;
    for (const Move& move : moves_) {
      ReassignSlot(slot, move.expert, move.partner);
      const double cost = move.tree_cost + port_weight_ * (ports_->ComputePenalty() - penalty);
      ReassignSlot(slot, previous_expert, move.partner);
      if (cost < best_cost) {
        best_cost = cost;
        best_move = &move;
      }
    }
    if (best_move == nullptr) return;
    ReassignSlot(slot, best_move->expert, best_move->partner);
    is_stale_[previous_expert] = 1;
    RecordArrival(slot);
    if (best_move->partner != nullptr) RecordArrival(*best_move->partner);
  }

  // The other replicas of the slot's machine have costs from before the arrival. If they left for
  // the machine that the new expert came from, they would lose one gain and not get the other.
  void RecordArrival(const Slot& slot) {
    if (slot.expert == kNoExpert) return;
    is_stale_[slot.expert] = 1;
    const std::size_t slots_per_machine = slots_.size() / graph_.GetMembers().size();
    const std::size_t first = (&slot - slots_.data()) / slots_per_machine * slots_per_machine;
    for (Slot& other : std::span(slots_).subspan(first, slots_per_machine)) {
      other.leaving_cost += 2 * costs_.proximity_gains[slot.expert][other.replica];
    }
  }

  void ReassignSlot(Slot& slot, ExpertId expert, Slot* partner) {
    const MachineId partner_machine = partner != nullptr ? partner->machine : kNoMachine;
    ChangeHost(slot.expert, slot.machine, partner_machine);
    ChangeHost(expert, partner_machine, slot.machine);
    if (partner != nullptr) partner->expert = slot.expert;
    slot.expert = expert;
  }

  // Either machine may be kNoMachine.
  void ChangeHost(ExpertId expert, MachineId removed, MachineId added) {
    if (expert == kNoExpert) return;
    std::vector<MachineId>& hosts = hosts_[expert];
    const bool keeps_count = removed != kNoMachine && added != kNoMachine;
    const double load = pick_rates_[expert] / (keeps_count ? static_cast<double>(hosts.size()) : 1);
    ports_->SpreadLoad(keeps_count ? std::span(&removed, 1) : hosts, -load);
    std::erase(hosts, removed);
    if (added != kNoMachine) hosts.insert(std::ranges::lower_bound(hosts, added), added);
    ports_->SpreadLoad(keeps_count ? std::span(&added, 1) : hosts, load);
  }

  const MachineGraph& graph_;
  const std::vector<double>& pick_rates_;
  int slot_count_;
  Random& random_;
  TreeCostSampler sampler_;
  std::vector<Slot> slots_;
  HostLists hosts_;  // Each list is ascending.
  MoveCosts costs_;
  std::vector<std::uint8_t> is_stale_;  // Per expert: its hosts changed in this sweep.
  std::optional<PortLoadModel> ports_;
  double port_weight_ = 0;                // Converts the port penalty to links per token.
  std::vector<double> prices_;            // Per machine: the cost of one more unit of load.
  std::vector<double> mean_host_prices_;  // Per expert.
  std::vector<Move> moves_;
};

}  // namespace

PlacementRows SearchPlacement(const Topology& topology, const MachineSet& members,
                              std::span<const LayerDemand> demands, const SearchOptions& options) {
  const auto expert_count = std::ssize(demands.front().pick_rates);
  const std::int64_t max_slot_count =
      std::min(kMaxMachineTableEntryCount / topology.GetMachineCount(),
               kMaxExpertTableEntryCount / expert_count);
  Require(options.slot_count >= expert_count && options.slot_count <= max_slot_count,
          "--slots {} is outside [{}, {}]: each expert needs a slot, slots times machines is at "
          "most {}, and slots times experts at most {}",
          options.slot_count, expert_count, max_slot_count, kMaxMachineTableEntryCount,
          kMaxExpertTableEntryCount);
  const MachineGraph graph(topology, members);
  PlacementRows rows(demands.size());
  RunInParallel(demands.size(), [&](std::size_t layer) {
    Random random(options.seed, RandomStream::kPlacement, {layer});
    LayerSearch search(graph, demands[layer], options.slot_count, random);
    for (int sweep = 1; sweep <= options.sweep_count; ++sweep) {
      search.RunSweep(static_cast<double>(sweep) / options.sweep_count);
    }
    rows[layer] = search.MakeRow();
    if (options.on_layer_placed) options.on_layer_placed(layer);
  });
  return rows;
}

}  // namespace hulmesh
