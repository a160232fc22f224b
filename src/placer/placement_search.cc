#include "placer/placement_search.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/check.h"
#include "placer/port_load_model.h"
#include "placer/tree_cost_sampler.h"
#include "workload/parallel.h"
#include "workload/popularity.h"
#include "workload/workload_placement.h"

// journal/placement-search.md has the measurements behind the constants.
namespace hulmesh {
namespace {

// The cost tables of a layer have one float per slot and machine.
constexpr std::int64_t kMaxTableEntryCount = std::int64_t{1} << 26;
// From the first sweep to the last, the samples per replica grow, and so does the margin by which a
// move must beat the sampling noise. The noise thus acts as the temperature of simulated annealing.
constexpr double kFirstSampleCount = 128;
constexpr double kLastSampleCount = 512;
constexpr double kFirstMarginFactor = 1.5;
constexpr double kLastMarginFactor = 3;
// The costs of an expert that stays where it is are averaged over about this many sweeps.
constexpr int kMaxEstimateCount = 16;
// The port load, relative to the mean link load, at which ports and tree size weigh equally.
constexpr double kPortLoadFactor = 1.2;
// The links that one expert adds to a tree.
constexpr int kTypicalBranchLength = 2;
// The moves of one slot for which the port penalty is computed exactly.
constexpr std::size_t kExactMoveCount = 8;

// A local search on one layer. It minimizes a smooth maximum of the mean link load and all port
// loads; the differences of that objective are expressed in links per token.
class LayerSearch {
 public:
  LayerSearch(const MachineGraph& graph, const LayerDemand& demand, int slot_count, Random& random)
      : graph_(graph),
        pick_rates_(demand.pick_rates),
        random_(random),
        sampler_(graph, demand, random),
        hosts_(pick_rates_.size()),
        costs_(pick_rates_.size()),
        is_stale_(pick_rates_.size(), 1) {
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
    const double sample_count =
        kFirstSampleCount * std::pow(kLastSampleCount / kFirstSampleCount, progress);
    RefreshTreeCosts(sample_count);
    RefreshPortCosts();
    RefreshSlots(std::lerp(kFirstMarginFactor, kLastMarginFactor, progress) /
                 std::sqrt(sample_count));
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
    double margin = 0;
    double removal_cost = 0;
    const float* move_costs = nullptr;
  };

  // Puts `expert` into a slot, and the slot's expert into `partner` if that is set.
  struct Move {
    ExpertId expert = kNoExpert;
    Slot* partner = nullptr;
    double tree_cost = 0;
    double estimated_cost = 0;  // With the port penalty linearized.
  };

  void RefreshTreeCosts(double samples_per_replica) {
    for (ExpertId expert = 0; expert < std::ssize(hosts_); ++expert) {
      int& estimate_count = costs_[expert].estimate_count;
      estimate_count = std::min(estimate_count, kMaxEstimateCount - 1);
      if (std::exchange(is_stale_[expert], 0) == 0) continue;
      estimate_count = 0;
      sampler_.SetHosts(expert, hosts_[expert]);
    }
    for (ExpertId expert = 0; expert < std::ssize(hosts_); ++expert) {
      const double sample_count = samples_per_replica * static_cast<double>(hosts_[expert].size());
      sampler_.EstimateMoveCosts(expert, hosts_[expert], static_cast<int>(sample_count),
                                 costs_[expert]);
    }
  }

  void RefreshPortCosts() {
    const double tree_length = std::max(1.0, sampler_.EstimateTreeLength());
    ports_.emplace(graph_, kPortLoadFactor * tree_length / std::max(1, graph_.GetLinkCount()));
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

  void RefreshSlots(double margin_per_load) {
    for (Slot& slot : slots_) {
      slot = {.machine = slot.machine, .expert = slot.expert};
      if (slot.expert == kNoExpert) continue;
      const std::vector<MachineId>& hosts = hosts_[slot.expert];
      const ExpertMoveCosts& costs = costs_[slot.expert];
      const std::size_t replica = std::ranges::find(hosts, slot.machine) - hosts.begin();
      slot.load = pick_rates_[slot.expert] / static_cast<double>(hosts.size());
      slot.margin = margin_per_load * slot.load / std::sqrt(costs.estimate_count);
      slot.removal_cost = costs.removals[replica];
      slot.move_costs = costs.moves[replica].data();
    }
  }

  [[nodiscard]] bool IsHost(ExpertId expert, MachineId machine) const {
    return expert != kNoExpert && std::ranges::binary_search(hosts_[expert], machine);
  }

  void ListSwaps(const Slot& slot) {
    const std::vector<double> joint_rates = sampler_.EstimateJointPickRates(slot.expert);
    const std::uint8_t* distances = graph_.GetDistances(slot.machine);
    for (Slot& partner : slots_) {
      double tree_cost = slot.margin + slot.move_costs[partner.machine];
      if (partner.expert != kNoExpert) {
        if (is_stale_[partner.expert] != 0) continue;
        tree_cost += partner.margin + partner.move_costs[slot.machine];
        // Both move costs count on joining the other expert, which a swap does not achieve.
        const std::size_t host_count =
            std::max(hosts_[slot.expert].size(), hosts_[partner.expert].size());
        tree_cost += 2 * joint_rates[partner.expert] / static_cast<double>(host_count) *
                     std::min<int>(distances[partner.machine], kTypicalBranchLength);
      }
      const double cost = tree_cost + (slot.load - partner.load) *
                                          (prices_[partner.machine] - prices_[slot.machine]);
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
      const double tree_cost =
          2 * slot.margin + slot.removal_cost + costs_[expert].additions[slot.machine];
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
    if (slot.expert != kNoExpert) is_stale_[slot.expert] = 1;
    slot = {.machine = slot.machine, .expert = slot.expert};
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
  Random& random_;
  TreeCostSampler sampler_;
  std::vector<Slot> slots_;
  HostLists hosts_;  // Each list is ascending.
  std::vector<ExpertMoveCosts> costs_;
  std::vector<std::uint8_t> is_stale_;  // Per expert: its hosts changed after RefreshTreeCosts.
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
  const std::int64_t max_slot_count = kMaxTableEntryCount / topology.GetMachineCount();
  Require(
      options.slot_count >= expert_count && options.slot_count <= max_slot_count,
      "--slots {} is outside [{}, {}]: each expert needs a slot, and slots times machines is at "
      "most {}",
      options.slot_count, expert_count, max_slot_count, kMaxTableEntryCount);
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
