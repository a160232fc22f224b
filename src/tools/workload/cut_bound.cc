#include "tools/workload/cut_bound.h"

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <tuple>

namespace hulmesh {
namespace {

// One pass over the tokens counts as many cuts as a mask has bits.
using CutMask = std::uint64_t;
constexpr std::size_t kPortCutCount = 16;  // Of hosts, and again of sources.
constexpr std::size_t kOtherCutCount = 32;
constexpr std::size_t kGrowthSeedCount = 12;
constexpr int kGrowthStepCount = 10;
constexpr std::size_t kMaxGrownMachineCount = 32;
constexpr int kMaxSlabOffsetCount = 16;

struct Cut {
  std::vector<MachineId> machines;  // Ascending members.
  BoundLimit limit = BoundLimit::kCut;
  double dispatch_ratio_per_token = 0;
  double combine_ratio_per_token = 0;
  double backup_count = 0;  // Backups that must leave the set, whichever machines hold them.
  double estimated_ratio = 0;

  [[nodiscard]] double ComputeRatio(double entering_token_count) const {
    return std::max(entering_token_count * dispatch_ratio_per_token,
                    (entering_token_count + backup_count) * combine_ratio_per_token);
  }
};

void KeepTightestCuts(std::vector<Cut>& cuts, std::size_t count) {
  std::ranges::sort(cuts, [](const Cut& left, const Cut& right) {
    return std::tie(left.estimated_ratio, left.machines) >
           std::tie(right.estimated_ratio, right.machines);
  });
  const auto has_same_machines = [](const Cut& left, const Cut& right) {
    return left.machines == right.machines;
  };
  cuts.erase(std::unique(cuts.begin(), cuts.end(), has_same_machines), cuts.end());
  cuts.resize(std::min(cuts.size(), count));
}

// Ranks cuts as if all sources picked experts independently with the same probabilities.
class CutSelector {
 public:
  explicit CutSelector(const BoundProblem& problem)
      : problem_(problem),
        members_(problem.view.members.ToVector()),
        token_counts_(problem.topology.GetMachineCount()),
        pick_counts_(problem.live_hosts.size()),
        hosted_experts_(problem.topology.GetMachineCount()),
        is_inside_(problem.topology.GetMachineCount()) {
    for (const MachineId source : members_) {
      token_count_ += token_counts_[source] =
          static_cast<double>(problem.tokens.CountRoutedTokens(source));
      for (const ExpertId expert : problem.tokens.expert_ids[source]) {
        if (expert != kNoExpert) ++pick_counts_[expert];
      }
    }
    for (std::size_t expert = 0; expert < pick_counts_.size(); ++expert) {
      for (const MachineId host : problem.live_hosts[expert]) {
        hosted_experts_[host].push_back(static_cast<ExpertId>(expert));
      }
    }
  }

  std::vector<Cut> SelectCuts() {
    std::vector<Cut> cuts = MakeHostCuts();
    std::vector<Cut> other_cuts = MakeSlabCuts();
    for (std::size_t seed = 0; seed < std::min(cuts.size(), kGrowthSeedCount); ++seed) {
      AppendGrownCuts(cuts[seed], other_cuts);
    }
    KeepTightestCuts(other_cuts, kOtherCutCount);
    for (Cut& cut : MakeSourceCuts()) cuts.push_back(std::move(cut));
    for (Cut& cut : other_cuts) cuts.push_back(std::move(cut));
    return cuts;
  }

 private:
  Cut MakeCut(std::vector<MachineId> machines, BoundLimit limit) {
    for (const MachineId machine : machines) is_inside_[machine] = 1;
    const auto is_inside = [&](MachineId machine) { return is_inside_[machine] != 0; };
    double inbound_capacity = 0;
    double outbound_capacity = 0;
    double outside_token_count = token_count_;
    double miss_probability = 1;
    for (const MachineId machine : machines) {
      outside_token_count -= token_counts_[machine];
      for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
        const float capacity = problem_.view.link_capacities[link];
        if (capacity == 0 || is_inside(problem_.topology.GetEndpoint(link).machine)) continue;
        outbound_capacity += capacity;
        inbound_capacity += problem_.view.link_capacities[problem_.topology.GetReverseLink(link)];
      }
      for (const ExpertId expert : hosted_experts_[machine]) {
        const std::vector<MachineId>& hosts = problem_.live_hosts[expert];
        if (hosts.front() == machine && std::ranges::all_of(hosts, is_inside)) {
          miss_probability *= std::max(0.0, 1 - pick_counts_[expert] / token_count_);
        }
      }
    }
    for (const MachineId machine : machines) is_inside_[machine] = 0;
    Cut cut{std::move(machines), limit};
    if (inbound_capacity == 0) return cut;
    cut.dispatch_ratio_per_token = problem_.dispatch_ratio_per_token / inbound_capacity;
    cut.combine_ratio_per_token = problem_.combine_ratio_per_token / outbound_capacity;
    if (std::ssize(cut.machines) <= problem_.backup_count) {
      cut.backup_count = token_count_ - outside_token_count;
    }
    cut.estimated_ratio = cut.ComputeRatio(outside_token_count * (1 - miss_probability));
    return cut;
  }

  std::vector<Cut> MakeHostCuts() {
    std::vector<Cut> cuts;
    for (const std::vector<MachineId>& hosts : problem_.live_hosts) {
      if (!hosts.empty()) cuts.push_back(MakeCut(hosts, BoundLimit::kPort));
    }
    KeepTightestCuts(cuts, kPortCutCount);
    return cuts;
  }

  // A token that leaves its source enters the set of all other members.
  std::vector<Cut> MakeSourceCuts() {
    std::vector<Cut> cuts;
    for (const MachineId source : members_) {
      Cut& cut = cuts.emplace_back(MakeCut({source}, BoundLimit::kPort));
      cut.backup_count = 0;
      cut.estimated_ratio = cut.ComputeRatio(token_counts_[source]);
    }
    KeepTightestCuts(cuts, kPortCutCount);
    for (Cut& cut : cuts) {
      std::vector<MachineId> others = members_;
      std::erase(others, cut.machines.front());
      cut = MakeCut(std::move(others), BoundLimit::kPort);
    }
    return cuts;
  }

  // Returns slabs of one plane, half of the planes, and all planes but one.
  std::vector<Cut> MakeSlabCuts() {
    const std::array<int, 3>& shape = problem_.topology.GetShape();
    std::vector<Cut> cuts;
    for (int axis = 0; axis < 3; ++axis) {
      const int size = shape[axis];
      for (int offset = 0; offset < size; offset += 1 + (size - 1) / kMaxSlabOffsetCount) {
        for (const int thickness : {1, size / 2, size - 1}) {
          std::vector<MachineId> machines = members_;
          std::erase_if(machines, [&](MachineId machine) {
            return (GetCoordinates(shape, machine)[axis] + offset) % size >= thickness;
          });
          cuts.push_back(MakeCut(std::move(machines), BoundLimit::kCut));
        }
      }
    }
    return cuts;
  }

  // Repeatedly adds the neighbor, or the hosts of a neighbor's expert, that gives the tightest cut.
  void AppendGrownCuts(Cut cut, std::vector<Cut>& cuts) {
    for (int step = 0; step < kGrowthStepCount; ++step) {
      Cut best;
      const auto try_extension = [&](std::span<const MachineId> added) {
        if (cut.machines.size() + added.size() > kMaxGrownMachineCount) return;
        std::vector<MachineId> machines;
        std::ranges::set_union(cut.machines, added, std::back_inserter(machines));
        if (machines.size() == cut.machines.size()) return;
        Cut extended = MakeCut(std::move(machines), BoundLimit::kCut);
        if (extended.estimated_ratio > best.estimated_ratio) best = std::move(extended);
      };
      for (const MachineId neighbor : ListNeighborhood(cut.machines)) {
        try_extension({&neighbor, 1});
        const std::vector<ExpertId>& experts = hosted_experts_[neighbor];
        if (experts.empty()) continue;
        const ExpertId hottest =
            std::ranges::max(experts, {}, [&](ExpertId expert) { return pick_counts_[expert]; });
        if (problem_.live_hosts[hottest].size() > 1) try_extension(problem_.live_hosts[hottest]);
      }
      if (best.machines.empty()) return;
      cuts.push_back(cut = std::move(best));
    }
  }

  // Returns `machines` and their live neighbors.
  [[nodiscard]] std::vector<MachineId> ListNeighborhood(std::span<const MachineId> machines) const {
    MachineSet neighborhood(machines);
    for (const MachineId machine : machines) {
      for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
        if (problem_.view.link_capacities[link] == 0) continue;
        neighborhood.Insert(problem_.topology.GetEndpoint(link).machine);
      }
    }
    return neighborhood.ToVector();
  }

  const BoundProblem& problem_;
  std::vector<MachineId> members_;
  double token_count_ = 0;
  std::vector<double> token_counts_;                   // Per machine; without padding.
  std::vector<double> pick_counts_;                    // Per expert.
  std::vector<std::vector<ExpertId>> hosted_experts_;  // Per machine.
  std::vector<std::uint8_t> is_inside_;                // Per machine; 0 outside MakeCut.
};

std::vector<std::size_t> CountEnteringTokens(const BoundProblem& problem,
                                             const std::vector<Cut>& cuts) {
  static_assert(2 * kPortCutCount + kOtherCutCount <= 8 * sizeof(CutMask));
  std::vector<CutMask> machine_masks(problem.topology.GetMachineCount());
  for (std::size_t index = 0; index < cuts.size(); ++index) {
    for (const MachineId machine : cuts[index].machines) {
      machine_masks[machine] |= CutMask{1} << index;
    }
  }
  std::vector<CutMask> expert_masks;
  for (const std::vector<MachineId>& hosts : problem.live_hosts) {
    CutMask& mask = expert_masks.emplace_back(hosts.empty() ? 0 : ~CutMask{0});
    for (const MachineId host : hosts) mask &= machine_masks[host];
  }
  std::vector<std::size_t> counts(cuts.size());
  for (const MachineId source : problem.view.members.ToVector()) {
    const std::size_t token_count = problem.tokens.GetTokenCount(source);
    for (std::size_t token = 0; token < token_count; ++token) {
      CutMask mask = 0;
      for (const ExpertId expert : problem.tokens.GetToken(source, token)) {
        if (expert != kNoExpert) mask |= expert_masks[expert];
      }
      for (mask &= ~machine_masks[source]; mask != 0; mask &= mask - 1) {
        ++counts[std::countr_zero(mask)];
      }
    }
  }
  return counts;
}

}  // namespace

TorusBound ComputeCutBound(const BoundProblem& problem) {
  const std::vector<Cut> cuts = CutSelector(problem).SelectCuts();
  const std::vector<std::size_t> counts = CountEnteringTokens(problem, cuts);
  TorusBound bound;
  for (std::size_t index = 0; index < cuts.size(); ++index) {
    const double ratio = cuts[index].ComputeRatio(static_cast<double>(counts[index]));
    if (ratio > bound.ratio) bound = {.ratio = ratio, .limit = cuts[index].limit};
  }
  return bound;
}

}  // namespace hulmesh
