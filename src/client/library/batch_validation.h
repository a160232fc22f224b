#pragma once

#include <span>
#include <vector>

#include "hulmesh/types.h"

namespace hulmesh::internal {

// Returns the index of `rank` in the ascending `ranks`. Throws InvalidArgument if it is absent.
[[nodiscard]] std::size_t FindRankIndex(std::span<const int> ranks, int rank);

// Returns one batch per entry of `ranks`, without tokens for a rank that `batches` omits. Throws
// InvalidArgument, naming the rank, the token and the value.
[[nodiscard]] std::vector<TokenBatch> ValidateBatches(const ClusterSettings& settings, Dtype dtype,
                                                      std::span<const int> ranks,
                                                      std::span<const TokenBatch> batches);

}  // namespace hulmesh::internal
