#include "tools/workload/popularity.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace hulmesh {
namespace {

// Keeps every expert selectable when the hot ones would take all copies.
constexpr double kMinPopularity = 1e-6;

}  // namespace

std::vector<int> DrawPermutation(int count, Random& random) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), 0);
  random.Shuffle(values);
  return values;
}

std::vector<double> MakeHotPopularity(int expert_count, std::span<const int> hot_experts,
                                      std::span<const double> factors) {
  const double remainder = expert_count - std::accumulate(factors.begin(), factors.end(), 0.0);
  const int cold_count = std::max(1, expert_count - static_cast<int>(hot_experts.size()));
  std::vector<double> popularity(expert_count, std::max(kMinPopularity, remainder / cold_count));
  for (std::size_t index = 0; index < hot_experts.size(); ++index) {
    popularity[hot_experts[index]] = factors[index];
  }
  return popularity;
}

std::vector<double> DrawLongTailedPopularity(int expert_count, Random& random,
                                             double min_peak_factor, double max_peak_factor) {
  // With few experts, the busiest one takes at most half of all copies.
  const double peak_factor = std::min(
      expert_count / 2.0, std::lerp(min_peak_factor, max_peak_factor, random.DrawUniform()));
  std::vector<double> scores(expert_count);
  for (double& score : scores) score = random.DrawNormal();

  // Bisects for the standard deviation that gives the peak.
  std::vector<double> popularity(expert_count);
  double low = 0;
  double high = 8;
  for (int iteration = 0; iteration < 30; ++iteration) {
    const double deviation = (low + high) / 2;
    std::ranges::transform(scores, popularity.begin(),
                           [&](double score) { return std::exp(deviation * score); });
    const double mean = std::accumulate(popularity.begin(), popularity.end(), 0.0) / expert_count;
    for (double& value : popularity) value /= mean;
    (std::ranges::max(popularity) < peak_factor ? low : high) = deviation;
  }
  return popularity;
}

}  // namespace hulmesh
