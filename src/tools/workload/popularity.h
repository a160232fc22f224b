#pragma once

#include <span>
#include <vector>

#include "tools/workload/random.h"

// A popularity has one entry per expert: its number of token copies over the mean of all experts.
namespace hulmesh {

inline constexpr double kHotExpertFactor = 4;

// Returns [0, count) in random order.
[[nodiscard]] std::vector<int> DrawPermutation(int count, Random& random);

// Gives `hot_experts[i]` the popularity `factors[i]` and spreads the rest evenly over the others.
[[nodiscard]] std::vector<double> MakeHotPopularity(int expert_count,
                                                    std::span<const int> hot_experts,
                                                    std::span<const double> factors);

// Returns a log-normal popularity whose largest entry is drawn between the two factors.
[[nodiscard]] std::vector<double> DrawLongTailedPopularity(int expert_count, Random& random,
                                                           double min_peak_factor = 4,
                                                           double max_peak_factor = 14);

}  // namespace hulmesh
