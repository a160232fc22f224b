#pragma once

#include "placer/layer_demand.h"

namespace hulmesh {

// Tokens that pick their experts independently, in proportion to the counts of their layer.
class CountsWorkload final : public Workload {
 public:
  // `counts` has one row, or one per layer of `config`. Throws InvalidArgument.
  CountsWorkload(ExpertCounts counts, int token_count, std::uint64_t seed,
                 const ClusterConfig& config);

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override;
  [[nodiscard]] const ExpertCounts& GetCounts() const { return counts_; }

 private:
  ExpertCounts counts_;
  int token_count_;
  std::uint64_t seed_;
  int machine_count_;
  int top_k_;
  int layer_count_;
};

// Returns the demand of `members` in each layer: from the counts of a CountsWorkload, and otherwise
// as CollectDemands does.
[[nodiscard]] std::vector<LayerDemand> EstimateDemands(const Workload& workload, StepRange steps,
                                                       const ClusterConfig& config,
                                                       const MachineSet& members);

}  // namespace hulmesh
