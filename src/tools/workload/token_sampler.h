#pragma once

#include <span>
#include <vector>

#include "tools/workload/subset_sampler.h"

namespace hulmesh {

// Draws the distinct experts of tokens, each expert in proportion to its popularity.
class TokenSampler {
 public:
  // With `limits_groups`, a token's experts come from 4 of 8 equal groups of consecutive experts,
  // provided that the counts allow it.
  TokenSampler(std::span<const double> popularity, int top_k, bool limits_groups);

  // Fills `token`, which has `top_k` slots, in random order.
  void DrawToken(Random& random, std::span<ExpertId> token) const;

 private:
  void DrawFromGroups(Random& random, std::span<ExpertId> token) const;

  int group_size_ = 0;  // 0 without groups.
  // Draws experts, or groups if there are any.
  SubsetSampler outer_sampler_;
  // [group][n]: draws n experts of the group.
  std::vector<std::vector<SubsetSampler>> group_samplers_;
};

}  // namespace hulmesh
