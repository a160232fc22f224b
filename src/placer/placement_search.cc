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
#include "tools/workload/popularity.h"
#include "tools/workload/workload_placement.h"
#include "topology/cluster_config.h"

// journal/placement-search.md has the measurements behind the constants.
namespace hulmesh {
namespace {

// The number of sampled trees grows from the first sweep to the last. The sampling noise thus acts
// as the temperature of simulated annealing. Both numbers are per slot, for a clamped slot count.
constexpr double kFirstTreesPerSlot = 2;
constexpr double kLastTreesPerSlot = 16;
constexpr int kMinSampledSlotCount = 256;
constexpr int kMaxSampledSlotCount = 512;
// The mean number of replicas that use one tree, for each kMaxSampledSlotCount slots.
constexpr double kUsesPerTree = 64;
// A sweep divides the experts into random groups of about this many replicas, and exchanges slots
// only within a group. So its time and its tables grow no faster than the number of slots.
constexpr int kGroupSlotCount = 1024;
// The moves of one slot for which the port penalty is computed exactly.
constexpr std::size_t kExactMoveCount = 8;

// A refinement starts with less noise than a new search. The cost of a move falls by this factor
// during it, so that a limited number of moves goes to the best ones.
constexpr double kFirstRefinementProgress = 0.3;
constexpr double kMoveCostDecrease = 4;
constexpr double kLimitedMoveCostDecrease = 100;

// A local search on one layer. It minimizes a smooth maximum of the mean link load and all port
// loads; the differences of that objective are expressed in links per token.
class LayerSearch {
 public:
  // Starts from `hosts`, and counts a move for each replica that is not among `original_hosts`.
  LayerSearch(const MachineGraph& graph, const LayerDemand& demand, HostLists hosts,
              const HostLists& original_hosts, const SlotBudget& budget, Random& random)
      : graph_(graph),
        demand_(demand),
        pick_rates_(demand.pick_rates),
        original_hosts_(original_hosts),
        budget_(budget),
        random_(random),
        sampler_(graph, demand, random),
        hosts_(std::move(hosts)),
        used_counts_(CountHostedExperts(hosts_, graph.GetMachineCount())),
        experts_(hosts_.size()),
        slot_count_(CountReplicas(hosts_)),
        move_count_(CountMoves(original_hosts, hosts_)) {}

  [[nodiscard]] const HostLists& GetHosts() const { return hosts_; }

  // Samples the costs of all moves, then applies improving ones, at most one per expert. `progress`
  // is in (0, 1]. A move must shorten the mean tree by `relative_move_cost` of its length, or be
  // worth as much.
  void RunSweep(double progress, double relative_move_cost) {
    const int sampled_slot_count = std::min(slot_count_, kMaxSampledSlotCount);
    const double tree_count = std::max(sampled_slot_count, kMinSampledSlotCount) *
                              kFirstTreesPerSlot *
                              std::pow(kLastTreesPerSlot / kFirstTreesPerSlot, progress);
    const std::vector<int> order = DrawPermutation(static_cast<int>(hosts_.size()), random_);
    const double tree_length =
        std::max(1.0, sampler_.SampleTrees(hosts_, order, static_cast<std::size_t>(tree_count),
                                           kUsesPerTree / sampled_slot_count));
    ports_.emplace(MakePortLoadModel(graph_, hosts_, demand_, tree_length));
    move_cost_ = relative_move_cost * tree_length;
    port_weight_ =
        tree_length / static_cast<double>(PortLoadModel::kExponent * graph_.GetMembers().size());
    const std::size_t group_count =
        std::min<std::size_t>(order.size(), (slot_count_ + kGroupSlotCount - 1) / kGroupSlotCount);
    for (std::size_t group = 0; group < group_count; ++group) {
      const std::size_t first = group * order.size() / group_count;
      ImproveGroup(
          std::span(order).subspan(first, (group + 1) * order.size() / group_count - first));
    }
  }

 private:
  // Valid for the experts of the current group.
  struct Expert {
    std::size_t position = 0;  // In the group.
    double mean_host_price = 0;
    bool is_stale = false;  // Its hosts have changed since its costs were estimated.
  };

  struct Slot {
    MachineId machine = 0;
    ExpertId expert = kNoExpert;
    // Valid while the expert is not stale; 0 for an empty slot.
    double load = 0;
    std::size_t replica = 0;
    double leaving_cost = 0;  // What the group's earlier moves add to the cost of leaving.
  };

  // Puts `expert` into a slot, and the slot's expert into `partner` if that is set.
  struct Move {
    ExpertId expert = kNoExpert;
    Slot* partner = nullptr;
    double tree_cost = 0;
    double estimated_cost = 0;  // With the port penalty linearized.
    int added_move_count = 0;
  };

  void ImproveGroup(std::span<const int> group) {
    sampler_.EstimateMoveCosts(group, costs_);
    prices_ = ports_->ComputePrices();
    for (double& price : prices_) price *= port_weight_;
    ListSlots(group);
    for (const int index : DrawPermutation(static_cast<int>(slots_.size()), random_)) {
      Slot& slot = slots_[index];
      if (slot.expert == kNoExpert || experts_[slot.expert].is_stale) continue;
      moves_.clear();
      ListSwaps(slot);
      ListReplacements(slot, group);
      ApplyBestMove(slot);
    }
  }

  // Lists the group's slots that may change, and one empty slot of each machine that has any.
  void ListSlots(std::span<const int> group) {
    slots_.clear();
    std::size_t replica = 0;
    for (std::size_t position = 0; position < group.size(); ++position) {
      const auto expert = static_cast<ExpertId>(group[position]);
      const auto host_count = static_cast<double>(hosts_[expert].size());
      experts_[expert] = {.position = position};
      for (const MachineId host : hosts_[expert]) {
        experts_[expert].mean_host_price += prices_[host] / host_count;
        if (budget_.capacities[host] > 0)
          slots_.push_back({host, expert, pick_rates_[expert] / host_count, replica});
        ++replica;
      }
    }
    for (const MachineId machine : graph_.GetMembers()) {
      if (used_counts_[machine] < budget_.capacities[machine]) slots_.push_back({machine});
    }
    std::ranges::stable_sort(slots_, {}, &Slot::machine);
  }

  [[nodiscard]] const std::vector<float>& GetProximityGains(ExpertId expert) const {
    return costs_.proximity_gains[experts_[expert].position];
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
    if (move.estimated_cost < 0 && move.added_move_count <= budget_.max_move_count - move_count_ &&
        KeepsRedundancy(slot, move)) {
      moves_.push_back(move);
    }
  }

  [[nodiscard]] bool KeepsRedundancy(const Slot& slot, const Move& move) const {
    const RedundancyRule& rule = budget_.redundancy;
    if (move.partner == nullptr) return rule.PermitsChange(hosts_[slot.expert], slot.machine);
    return rule.PermitsChange(hosts_[slot.expert], slot.machine, move.partner->machine) &&
           (move.expert == kNoExpert ||
            rule.PermitsChange(hosts_[move.expert], move.partner->machine, slot.machine));
  }

  // Returns the tree cost of moving the replica of `slot` into `destination`, whose replica leaves.
  [[nodiscard]] double GetMoveCost(const Slot& slot, const Slot& destination) const {
    const double cost = slot.leaving_cost + costs_.moves[slot.replica][destination.machine];
    if (destination.expert == kNoExpert) return cost;
    return cost + GetProximityGains(slot.expert)[destination.replica];
  }

  // Lists the swaps that benefit the slot's own replica; the partner's slot lists the others.
  void ListSwaps(const Slot& slot) {
    for (Slot& partner : slots_) {
      double tree_cost = GetMoveCost(slot, partner);
      const double price_change = prices_[partner.machine] - prices_[slot.machine];
      if (tree_cost + slot.load * price_change >= 0) continue;
      if (partner.expert != kNoExpert) {
        if (experts_[partner.expert].is_stale) continue;
        tree_cost += GetMoveCost(partner, slot);
      } else if (used_counts_[partner.machine] >= used_counts_[slot.machine] &&
                 demand_.row_costs.empty()) {
        continue;  // Emptier machines would shorten the trees, but overload the others' links.
      }
      const double cost = tree_cost + (slot.load - partner.load) * price_change;
      if (cost < 0 && !IsHost(slot.expert, partner.machine) &&
          !IsHost(partner.expert, slot.machine)) {
        AddMove(slot, {partner.expert, &partner, tree_cost, cost});
      }
    }
  }

  // Lists the moves that take a replica from the slot's expert and give one to another.
  void ListReplacements(const Slot& slot, std::span<const int> group) {
    const auto compute_port_cost = [&](ExpertId expert, double new_host_count) {
      return pick_rates_[expert] / new_host_count *
             (prices_[slot.machine] - experts_[expert].mean_host_price);
    };
    const auto host_count = static_cast<double>(hosts_[slot.expert].size());
    if (host_count == 1) return;
    const double removal_port_cost = -compute_port_cost(slot.expert, host_count - 1);
    for (std::size_t position = 0; position < group.size(); ++position) {
      const auto expert = static_cast<ExpertId>(group[position]);
      if (experts_[expert].is_stale) continue;
      const double tree_cost = slot.leaving_cost + costs_.removals[slot.replica] +
                               costs_.additions[position][slot.machine] +
                               costs_.proximity_gains[position][slot.replica];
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
    experts_[previous_expert].is_stale = true;
    RecordArrival(slot);
    if (best_move->partner != nullptr) RecordArrival(*best_move->partner);
  }

  // The other replicas of the slot's machine have costs from before the arrival. If they left for
  // the machine that the new expert came from, they would lose one gain and not get the other.
  void RecordArrival(const Slot& slot) {
    if (slot.expert == kNoExpert) return;
    experts_[slot.expert].is_stale = true;
    for (Slot& other :
         std::span(std::ranges::lower_bound(slots_, slot.machine, {}, &Slot::machine),
                   std::ranges::upper_bound(slots_, slot.machine, {}, &Slot::machine))) {
      other.leaving_cost += 2 * GetProximityGains(slot.expert)[other.replica];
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
    ReplaceHost(hosts, removed, added);
    if (removed != kNoMachine) --used_counts_[removed];
    if (added != kNoMachine) ++used_counts_[added];
    ports_->SpreadLoad(keeps_count ? std::span(&added, 1) : hosts, load);
  }

  const MachineGraph& graph_;
  const LayerDemand& demand_;
  const std::vector<double>& pick_rates_;
  const HostLists& original_hosts_;
  const SlotBudget& budget_;
  Random& random_;
  TreeCostSampler sampler_;
  HostLists hosts_;               // Each list is ascending.
  std::vector<int> used_counts_;  // Per machine.
  std::vector<Expert> experts_;
  std::vector<Slot> slots_;  // Of the current group, by machine.
  MoveCosts costs_;          // Of the current group.
  const int slot_count_;
  int move_count_;
  double move_cost_ = 0;  // In links per token.
  std::optional<PortLoadModel> ports_;
  double port_weight_ = 0;      // Converts the port penalty to links per token.
  std::vector<double> prices_;  // Per machine: the cost of one more unit of load.
  std::vector<Move> moves_;
};

}  // namespace

HostLists RefineHosts(const MachineGraph& graph, const LayerDemand& demand,
                      const HostLists& original_hosts, const RefinementOptions& options) {
  Random random(options.seed, RandomStream::kPlacement);
  HostLists hosts =
      AddReplicas(graph, demand.pick_rates, original_hosts, options, /*takes_replicas=*/false);
  LayerSearch search(graph, demand, std::move(hosts), original_hosts, options, random);
  const double decrease =
      options.max_move_count < options.slot_count ? kLimitedMoveCostDecrease : kMoveCostDecrease;
  for (int sweep = 1; sweep <= options.sweep_count && !options.stop.stop_requested(); ++sweep) {
    const double progress = static_cast<double>(sweep) / options.sweep_count;
    search.RunSweep(std::lerp(kFirstRefinementProgress, 1.0, progress),
                    options.relative_move_cost * std::pow(decrease, 1 - progress));
  }
  return search.GetHosts();
}

PlacementRows SearchPlacement(const ClusterConfig& config, const MachineSet& members,
                              std::span<const LayerDemand> demands, const SearchOptions& options) {
  ValidateSlotCount("--slots", options.slot_count, config);
  const MachineGraph graph(config.topology, members);
  const MachineSet usable_hosts = members - options.excluded_hosts;
  const std::vector<MachineId> machines = usable_hosts.ToVector();
  const RedundancyRule rule(config, usable_hosts);
  PlacementRows rows(demands.size());
  RunInParallel(demands.size(), [&](std::size_t layer) {
    Random random(options.seed, RandomStream::kPlacement, {layer});
    const std::vector<ExpertId> row =
        DrawRandomRow(AllocateReplicas(demands[layer].pick_rates, options.slot_count,
                                       usable_hosts.GetCount(), rule.GetRequiredCount()),
                      usable_hosts.GetCount(), random);
    const std::size_t slots_per_machine = row.size() / usable_hosts.GetCount();
    HostLists hosts(config.expert_count);
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index] != kNoExpert) hosts[row[index]].push_back(machines[index / slots_per_machine]);
    }
    SpreadOverDomains(rule, machines, hosts);
    SlotBudget budget{.capacities = std::vector<int>(graph.GetMachineCount(),
                                                     static_cast<int>(slots_per_machine)),
                      .redundancy = rule};
    for (const MachineId machine : options.excluded_hosts.ToVector())
      budget.capacities[machine] = 0;
    LayerSearch search(graph, demands[layer], hosts, hosts, budget, random);
    for (int sweep = 1; sweep <= options.sweep_count; ++sweep) {
      search.RunSweep(static_cast<double>(sweep) / options.sweep_count, 0);
    }
    rows[layer] = MakePlacementRow(search.GetHosts(), graph.GetMachineCount(), slots_per_machine);
    if (options.on_layer_placed) options.on_layer_placed(layer);
  });
  return PadPlacementRows(std::move(rows), graph.GetMachineCount());
}

PlacementRows SearchGroupPlacement(const ClusterConfig& config, const MachineSet& members,
                                   std::span<const LayerDemand> demands,
                                   const SearchOptions& options,
                                   std::span<const HostGroup> groups) {
  std::vector<MachineSet> group_hosts;
  for (const HostGroup& group : groups) {
    const MachineSet hosts = group.serving_hosts & (members - options.excluded_hosts);
    if (!hosts.IsEmpty()) group_hosts.push_back(hosts);
  }
  if (group_hosts.empty()) return SearchPlacement(config, members, demands, options);
  const auto group_count = static_cast<int>(group_hosts.size());
  const int minimum_slot_count = group_count * config.expert_count * config.min_replica_count;
  Require(options.slot_count >= minimum_slot_count,
          "--slots {} is below the {} that the workers of {} models need", options.slot_count,
          minimum_slot_count, group_count);
  const int machine_count = config.GetMachineCount();
  std::vector<HostLists> layers(demands.size(), HostLists(config.expert_count));
  for (int group = 0; group < group_count; ++group) {
    SearchOptions group_options = options;
    group_options.slot_count = (options.slot_count + group) / group_count;
    group_options.excluded_hosts = members - group_hosts[group];
    const Placement placement(SearchPlacement(config, members, demands, group_options),
                              machine_count, config.expert_count, static_cast<int>(layers.size()));
    for (int layer = 0; layer < std::ssize(layers); ++layer) {
      for (int expert = 0; expert < config.expert_count; ++expert) {
        for (const MachineId host : placement.GetHosts(layer, expert))
          ReplaceHost(layers[layer][expert], kNoMachine, host);
      }
    }
  }
  PlacementRows rows;
  for (const HostLists& hosts : layers) rows.push_back(MakePlacementRow(hosts, machine_count));
  return PadPlacementRows(std::move(rows), machine_count);
}

}  // namespace hulmesh
