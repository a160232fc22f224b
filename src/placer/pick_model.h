#pragma once

#include <span>
#include <vector>

#include "placer/layer_demand.h"

namespace hulmesh {

// Predicts one expert of a token from the token's source and other experts, by naive Bayes on the
// pairs that a demand contains. Immutable.
class PickModel {
 public:
  // `demand` must outlive the model.
  PickModel(const LayerDemand& demand, int machine_count);

  // Writes, per expert, the probability that it is the token's remaining expert, divided by its
  // share of all picks. That is 0 for `other_experts`, and about 1 if picks are independent.
  void ComputeLikelihoodRatios(MachineId source, std::span<const ExpertId> other_experts,
                               std::span<double> ratios) const;

 private:
  // Returns the power of the lifts under which the demand's tokens are most likely. It is below 1
  // if a token's experts repeat the same evidence, as when they follow from one topic.
  [[nodiscard]] double FitExponent(const LayerDemand& demand) const;

  const std::vector<double>& pick_rates_;
  // A lift is the frequency of a pair, relative to that under independence.
  std::vector<float> source_lifts_;  // [machine, expert]
  std::vector<float> expert_lifts_;  // [expert, expert]
};

}  // namespace hulmesh
