#include "tools/workload/subset_sampler.h"

#include <algorithm>
#include <numeric>

namespace hulmesh {
namespace {

constexpr double kCertainProbability = 1 - 1e-9;
constexpr int kSampfordAttemptCount = 16;

double AddValues(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace

SubsetSampler::AliasTable::AliasTable(std::span<const double> weights)
    : thresholds_(weights.size(), UINT32_MAX), aliases_(weights.size()) {
  std::iota(aliases_.begin(), aliases_.end(), 0);
  const double scale = static_cast<double>(weights.size()) / AddValues(weights);
  std::vector<double> masses;
  std::vector<ExpertId> light_items;
  std::vector<ExpertId> heavy_items;
  for (const ExpertId item : aliases_) {
    masses.push_back(weights[item] * scale);
    (masses.back() < 1 ? light_items : heavy_items).push_back(item);
  }
  while (!light_items.empty() && !heavy_items.empty()) {
    const ExpertId light = light_items.back();
    const ExpertId heavy = heavy_items.back();
    light_items.pop_back();
    thresholds_[light] = static_cast<std::uint32_t>(masses[light] * 0x1p32);
    aliases_[light] = heavy;
    masses[heavy] -= 1 - masses[light];
    if (masses[heavy] < 1) {
      heavy_items.pop_back();
      light_items.push_back(heavy);
    }
  }
}

ExpertId SubsetSampler::AliasTable::DrawItem(Random& random) const {
  const std::uint64_t bits = random.DrawBits();
  const auto item = static_cast<ExpertId>(((bits >> 32U) * aliases_.size()) >> 32U);
  return static_cast<std::uint32_t>(bits) < thresholds_[item] ? item : aliases_[item];
}

SubsetSampler::SubsetSampler(std::span<const double> weights, int subset_size)
    : random_item_count_(subset_size), probabilities_(weights.begin(), weights.end()) {
  while (random_item_count_ > 0) {
    const double scale = random_item_count_ / AddValues(probabilities_);
    for (double& probability : probabilities_) probability *= scale;
    const auto largest = std::ranges::max_element(probabilities_);
    if (*largest < kCertainProbability) break;
    certain_items_.push_back(static_cast<ExpertId>(largest - probabilities_.begin()));
    *largest = 0;
    --random_item_count_;
  }
  if (random_item_count_ == 0) return;
  std::vector<double> odds = probabilities_;
  for (double& value : odds) value /= 1 - value;
  first_item_table_ = AliasTable(probabilities_);
  later_item_table_ = AliasTable(odds);
}

void SubsetSampler::DrawSubset(Random& random, ExpertId* subset) const {
  subset = std::ranges::copy(certain_items_, subset).out;
  if (random_item_count_ == 0) return;
  // Both methods have the exact inclusion probabilities. The first is faster unless the subset is a
  // large part of the items, which makes repeats likely.
  for (int attempt = 0; attempt < kSampfordAttemptCount; ++attempt) {
    if (TrySampfordDraw(random, subset)) return;
  }
  DrawSystematically(random, subset);
}

// Sampford's method draws one item by its probability p and the others by p / (1 - p), and rejects
// the whole subset if an item repeats.
bool SubsetSampler::TrySampfordDraw(Random& random, ExpertId* subset) const {
  subset[0] = first_item_table_.DrawItem(random);
  for (int index = 1; index < random_item_count_; ++index) {
    subset[index] = later_item_table_.DrawItem(random);
    if (std::find(subset, subset + index, subset[index]) != subset + index) return false;
  }
  return true;
}

// Lays the probabilities end to end in random order and takes the items at unit intervals.
void SubsetSampler::DrawSystematically(Random& random, ExpertId* subset) const {
  std::vector<ExpertId> items(probabilities_.size());
  std::iota(items.begin(), items.end(), 0);
  random.Shuffle(items);
  // The margin keeps the last position below the rounded sum of the probabilities.
  double distance = random.DrawUniform() * kCertainProbability;
  int count = 0;
  for (const ExpertId item : items) {
    distance -= probabilities_[item];
    if (distance >= 0) continue;
    subset[count++] = item;
    if (count == random_item_count_) return;
    distance += 1;
  }
}

}  // namespace hulmesh
