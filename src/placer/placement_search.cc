#include "placer/placement_search.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/parallel.h"
#include "placer/host_lists.h"
#include "placer/port_load_model.h"
#include "placer/tree_cost_sampler.h"
#include "topology/cluster_config.h"
#include "workload/popularity.h"
#include "workload/workload_placement.h"

// journal/placement-search.md has the measurements behind the constants.
namespace hulmesh {
namespace {

// The number of sampled trees grows from the first sweep to the last. The sampling noise thus acts
// as the temperature of simulated annealing. Both numbers are per slot, for a clamped slot count.
constexpr double kFirstTreesPerSlot = 2;
constexpr double kLastTreesPerSlot = 16;
constexpr int kMinSampledSlotCount = 256;
constexpr int kMaxSampledSlotCount = 2048;
// The moves of one slot for which the port penalty is computed exactly.
constexpr std::size_t kExactMoveCount = 8;

// A refinement starts with less noise than a new search, which would move everything. The cost of a
// move falls by this factor during it, so that a limited number of moves goes to the best ones.
constexpr double kFirstRefinementProgress = 0.3;
constexpr double kMoveCostDecrease = 4;
constexpr double kLimitedMoveCostDecrease = 100;

// A local search on one layer. It minimizes a smooth maximum of the mean link load and all port
// loads; the differences of that objective are expressed in links per token.
class LayerSearch {
 public:
  // Starts from `hosts`, and counts a move for each replica that is not among `original_hosts`.
  LayerSearch(const MachineGraph& graph, const LayerDemand& demand, HostLists hosts,
              const HostLists& original_hosts, std::span<const int> capacities, Random& random)
      : graph_(graph),
        pick_rates_(demand.pick_rates),
        original_hosts_(original_hosts),
        random_(random),
        sampler_(graph, demand, random),
        hosts_(std::move(hosts)),
        is_stale_(pick_rates_.size()),
        slot_count_(CountReplicas(hosts_)),
        move_count_(CountMoves(original_hosts, hosts_)) {
    std::vector<std::vector<ExpertId>> hosted_experts(graph.GetMachineCount());
    for (ExpertId expert = 0; expert < std::ssize(hosts_); ++expert) {
      for (const MachineId host : hosts_[expert]) hosted_experts[host].push_back(expert);
    }
    for (const MachineId machine : graph.GetMembers()) {
      if (capacities[machine] == 0) continue;
      std::vector<ExpertId>& experts = hosted_experts[machine];
      experts.resize(std::max<std::size_t>(experts.size(), capacities[machine]), kNoExpert);
      for (const ExpertId expert : experts)
        slots_.push_back({.machine = machine, .expert = expert});
    }
  }

  [[nodiscard]] const HostLists& GetHosts() const { return hosts_; }
  // A move must then shorten the mean tree by `relative_cost` of its length, or be worth as much.
  void LimitMoves(int max_move_count, double relative_cost) {
    max_move_count_ = max_move_count;
    relative_move_cost_ = relative_cost;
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
    int added_move_count = 0;
  };

  void RefreshPortCosts() {
    const double tree_length = std::max(1.0, costs_.tree_length);
    ports_.emplace(MakePortLoadModel(graph_, hosts_, pick_rates_, tree_length));
    move_cost_ = relative_move_cost_ * tree_length;
    port_weight_ =
        tree_length / static_cast<double>(PortLoadModel::kExponent * graph_.GetMembers().size());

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

  // Returns how the number of moves changes if `expert` replaces the one of `slot`.
  [[nodiscard]] int CountAddedMoves(const Slot& slot, ExpertId expert) const {
    const auto is_moved = [&](ExpertId candidate) {
      return candidate != kNoExpert &&
             !std::ranges::binary_search(original_hosts_[candidate], slot.machine);
    };
    return (is_moved(expert) ? 1 : 0) - (is_moved(slot.expert) ? 1 : 0);
  }

  void AddMove(const Slot& slot, Move move) {
    if (move_cost_ > 0) {
      move.added_move_count =
          CountAddedMoves(slot, move.expert) +
          (move.partner == nullptr ? 0 : CountAddedMoves(*move.partner, slot.expert));
      move.tree_cost += move_cost_ * move.added_move_count;
      move.estimated_cost += move_cost_ * move.added_move_count;
    }
    if (move.estimated_cost < 0 && move.added_move_count <= max_move_count_ - move_count_)
      moves_.push_back(move);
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
        AddMove(slot, {partner.expert, &partner, tree_cost, cost});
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
        AddMove(slot, {expert, nullptr, tree_cost, cost});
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
    move_count_ += best_move->added_move_count;
    is_stale_[previous_expert] = 1;
    RecordArrival(slot);
    if (best_move->partner != nullptr) RecordArrival(*best_move->partner);
  }

  // The other replicas of the slot's machine have costs from before the arrival. If they left for
  // the machine that the new expert came from, they would lose one gain and not get the other.
  void RecordArrival(const Slot& slot) {
    if (slot.expert == kNoExpert) return;
    is_stale_[slot.expert] = 1;
    for (Slot& other :
         std::span(std::ranges::lower_bound(slots_, slot.machine, {}, &Slot::machine),
                   std::ranges::upper_bound(slots_, slot.machine, {}, &Slot::machine))) {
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
  const HostLists& original_hosts_;
  Random& random_;
  TreeCostSampler sampler_;
  std::vector<Slot> slots_;
  HostLists hosts_;  // Each list is ascending.
  MoveCosts costs_;
  std::vector<std::uint8_t> is_stale_;  // Per expert: its hosts changed in this sweep.
  const int slot_count_;
  int move_count_;
  int max_move_count_ = INT_MAX;
  double relative_move_cost_ = 0;
  double move_cost_ = 0;  // In links per token.
  std::optional<PortLoadModel> ports_;
  double port_weight_ = 0;                // Converts the port penalty to links per token.
  std::vector<double> prices_;            // Per machine: the cost of one more unit of load.
  std::vector<double> mean_host_prices_;  // Per expert.
  std::vector<Move> moves_;
};

}  // namespace

HostLists RefineHosts(const MachineGraph& graph, const LayerDemand& demand,
                      const HostLists& original_hosts, const RefinementOptions& options) {
  Random random(options.seed, RandomStream::kPlacement);
  HostLists hosts =
      AddReplicas(graph, demand.pick_rates, original_hosts, options, /*takes_replicas=*/false);
  LayerSearch search(graph, demand, std::move(hosts), original_hosts, options.capacities, random);
  const double decrease =
      options.max_move_count < options.slot_count ? kLimitedMoveCostDecrease : kMoveCostDecrease;
  for (int sweep = 1; sweep <= options.sweep_count && !options.stop.stop_requested(); ++sweep) {
    const double progress = static_cast<double>(sweep) / options.sweep_count;
    search.LimitMoves(options.max_move_count,
                      options.relative_move_cost * std::pow(decrease, 1 - progress));
    search.RunSweep(std::lerp(kFirstRefinementProgress, 1.0, progress));
  }
  return search.GetHosts();
}

PlacementRows SearchPlacement(const Topology& topology, const MachineSet& members,
                              std::span<const LayerDemand> demands, const SearchOptions& options) {
  const auto expert_count = std::ssize(demands.front().pick_rates);
  ValidateSlotCount("--slots", options.slot_count, static_cast<int>(expert_count),
                    topology.GetMachineCount());
  const MachineGraph graph(topology, members);
  PlacementRows rows(demands.size());
  RunInParallel(demands.size(), [&](std::size_t layer) {
    Random random(options.seed, RandomStream::kPlacement, {layer});
    const std::vector<ExpertId> row = DrawRandomRow(
        AllocateReplicas(demands[layer].pick_rates, options.slot_count, members.GetCount()),
        members.GetCount(), random);
    const std::size_t slots_per_machine = row.size() / members.GetCount();
    HostLists hosts(expert_count);
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index] != kNoExpert)
        hosts[row[index]].push_back(graph.GetMembers()[index / slots_per_machine]);
    }
    LayerSearch search(
        graph, demands[layer], hosts, hosts,
        std::vector<int>(graph.GetMachineCount(), static_cast<int>(slots_per_machine)), random);
    for (int sweep = 1; sweep <= options.sweep_count; ++sweep) {
      search.RunSweep(static_cast<double>(sweep) / options.sweep_count);
    }
    rows[layer] = MakePlacementRow(search.GetHosts(), graph.GetMachineCount(), slots_per_machine);
    if (options.on_layer_placed) options.on_layer_placed(layer);
  });
  return rows;
}

}  // namespace hulmesh
