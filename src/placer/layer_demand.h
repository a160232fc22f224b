#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "tools/workload/random.h"
#include "tools/workload/workload.h"

namespace hulmesh {

// Per layer and expert: the number of tokens that picked it, on any scale.
using ExpertCounts = std::vector<std::vector<double>>;

// The traffic of one layer: exact counts, and a uniform sample of the tokens that shows which
// experts are picked together and by which sources.
struct LayerDemand {
  std::vector<double> pick_rates;  // Per expert: the fraction of the tokens that pick it.
  int top_k = 0;
  std::vector<MachineId> sources;    // Per sampled token.
  std::vector<ExpertId> expert_ids;  // [sampled token, top_k], without repeats in a token.
  // Per machine: the time to compute one row, over the time that a token occupies a link of its
  // tree. Empty if computing does not limit the steps.
  std::vector<double> row_costs;

  [[nodiscard]] std::span<const ExpertId> GetToken(std::size_t index) const {
    return std::span(expert_ids).subspan(index * top_k, top_k);
  }
};

// A token, divided into one of its experts and the others.
struct SplitToken {
  MachineId source = 0;
  ExpertId omitted_expert = kNoExpert;
  std::vector<ExpertId> other_experts;
};

// Overwrites `token` with a uniformly drawn pick of `demand`, which must contain a token.
void DrawSplitToken(const LayerDemand& demand, Random& random, SplitToken& token);

struct StepRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// Returns the demand of `members` in each layer of `config`. Throws InvalidArgument if `steps` has
// fewer steps than there are layers.
[[nodiscard]] std::vector<LayerDemand> CollectDemands(const Workload& workload, StepRange steps,
                                                      const ClusterConfig& config,
                                                      const MachineSet& members);

// Returns the positive popularity of each expert, relative to the mean of one layer's `counts`.
[[nodiscard]] std::vector<double> ComputePopularity(std::vector<double> counts);

// Returns a demand per row of `counts`, in which all `members` pick experts independently.
[[nodiscard]] std::vector<LayerDemand> SynthesizeDemands(const ExpertCounts& counts, int top_k,
                                                         const MachineSet& members);

}  // namespace hulmesh
