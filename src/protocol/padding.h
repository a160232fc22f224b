#pragma once

#include <algorithm>
#include <span>

#include "base/types.h"

// A padding token has no row in any message or stored copy. Only its caller's output has one, of
// zeros.
namespace hulmesh {

// Returns true if the token with these top_k `expert_ids` uses no expert.
template <typename Ids>
[[nodiscard]] bool IsPaddingToken(const Ids& expert_ids) {
  return std::ranges::all_of(expert_ids, [](auto expert) { return expert == kNoExpert; });
}

// Returns an upper bound of what any token, even padding, takes in its node's tables until its call
// is decided: its slots, the demand's copy of them, two indexes, and its state in each shard.
[[nodiscard]] constexpr std::size_t GetPaddingTokenBytes(std::size_t top_k,
                                                         std::size_t shard_count) {
  constexpr std::size_t kStateBytes = 24;
  return top_k * (2 * sizeof(ExpertId) + sizeof(float)) + 2 * sizeof(std::uint32_t) +
         shard_count * (top_k * sizeof(MachineId) + kStateBytes);
}

// Returns the indexes of the tokens that are not padding. `expert_ids` is [token_count, top_k].
template <typename Id>
[[nodiscard]] std::vector<std::uint32_t> ListRoutedTokens(std::span<const Id> expert_ids,
                                                          std::size_t top_k) {
  std::vector<std::uint32_t> token_indexes;
  token_indexes.reserve(expert_ids.size() / top_k);
  for (std::size_t index = 0; (index + 1) * top_k <= expert_ids.size(); ++index) {
    if (!IsPaddingToken(expert_ids.subspan(index * top_k, top_k))) token_indexes.push_back(index);
  }
  return token_indexes;
}

}  // namespace hulmesh
