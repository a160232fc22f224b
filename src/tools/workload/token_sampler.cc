#include "tools/workload/token_sampler.h"

#include <array>

namespace hulmesh {
namespace {

constexpr int kGroupCount = 8;
constexpr int kGroupsPerToken = 4;

int GetMaxExpertsPerGroup(int top_k) { return (top_k + kGroupsPerToken - 1) / kGroupsPerToken + 1; }

int SelectGroupSize(std::size_t expert_count, int top_k, bool limits_groups) {
  const int group_size = static_cast<int>(expert_count) / kGroupCount;
  const bool fits = expert_count % kGroupCount == 0 && top_k > kGroupsPerToken &&
                    group_size >= GetMaxExpertsPerGroup(top_k);
  return limits_groups && fits ? group_size : 0;
}

SubsetSampler MakeOuterSampler(std::span<const double> popularity, int top_k, int group_size) {
  if (group_size == 0) return {popularity, top_k};
  std::array<double, kGroupCount> group_popularity{};
  for (std::size_t expert = 0; expert < popularity.size(); ++expert) {
    group_popularity[expert / group_size] += popularity[expert];
  }
  return {group_popularity, kGroupsPerToken};
}

}  // namespace

TokenSampler::TokenSampler(std::span<const double> popularity, int top_k, bool limits_groups)
    : group_size_(SelectGroupSize(popularity.size(), top_k, limits_groups)),
      outer_sampler_(MakeOuterSampler(popularity, top_k, group_size_)) {
  if (group_size_ == 0) return;
  for (std::size_t first = 0; first < popularity.size(); first += group_size_) {
    std::vector<SubsetSampler>& samplers = group_samplers_.emplace_back();
    for (int count = 0; count <= GetMaxExpertsPerGroup(top_k); ++count) {
      samplers.emplace_back(popularity.subspan(first, group_size_), count);
    }
  }
}

void TokenSampler::DrawToken(Random& random, std::span<ExpertId> token) const {
  if (group_size_ == 0) {
    outer_sampler_.DrawSubset(random, token.data());
  } else {
    DrawFromGroups(random, token);
  }
  random.Shuffle(token);
}

// The groups give unequal numbers of experts with the same mean, so each expert keeps its share.
void TokenSampler::DrawFromGroups(Random& random, std::span<ExpertId> token) const {
  std::array<ExpertId, kGroupsPerToken> groups{};
  outer_sampler_.DrawSubset(random, groups.data());
  random.Shuffle(groups);
  std::array<int, kGroupsPerToken> counts{};
  for (std::size_t slot = 0; slot < token.size(); ++slot) ++counts[slot % kGroupsPerToken];
  for (int index = 0; index < kGroupsPerToken; index += 2) {
    if (counts[index + 1] > 1 && random.DrawIndex(3) != 0) {
      ++counts[index];
      --counts[index + 1];
    }
  }
  for (int index = 0; index < kGroupsPerToken; ++index) {
    group_samplers_[groups[index]][counts[index]].DrawSubset(random, token.data());
    for (ExpertId& expert : token.first(counts[index])) {
      expert = static_cast<ExpertId>(expert + groups[index] * group_size_);
    }
    token = token.subspan(counts[index]);
  }
}

}  // namespace hulmesh
