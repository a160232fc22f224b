#pragma once

#include <span>
#include <vector>

#include "placer/layer_demand.h"

namespace hulmesh {

// Predicts one expert of a token from the token's source and other experts, by naive Bayes on the
// pairs that a demand contains. Immutable.
class PickModel {
 public:
  PickModel(const LayerDemand& demand, int machine_count);

  // The expert count, padded for the kernels.
  [[nodiscard]] std::size_t GetRowLength() const { return pick_shares_.size(); }
  // Writes GetRowLength() values to `ratios`. Times the returned scale, each is the probability
  // that its expert is the token's remaining one, divided by its share of all picks. That is 0 for
  // `other_experts`, and about 1 if picks are independent.
  [[nodiscard]] float ComputeLikelihoodRatios(MachineId source,
                                              std::span<const ExpertId> other_experts,
                                              std::span<float> ratios) const;

 private:
  // Returns the power of the lifts under which the demand's tokens are most likely, in eighths. It
  // is below 8 if a token's experts repeat the same evidence, as when they follow from one topic.
  [[nodiscard]] int FitExponent(const LayerDemand& demand) const;

  std::vector<float> pick_shares_;
  // A lift is the frequency of a pair, relative to that under independence. They are in BF16.
  std::vector<std::uint16_t> source_lifts_;  // [machine, expert]
  std::vector<std::uint16_t> expert_lifts_;  // [expert, expert]
};

}  // namespace hulmesh
