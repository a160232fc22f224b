#include "client/batch_validation.h"

#include <algorithm>

#include "base/check.h"
#include "base/types.h"

namespace hulmesh::internal {
namespace {

void ValidateSize(const TokenBatch& batch, const char* name, std::size_t size, const char* unit,
                  std::size_t size_per_token) {
  Require(size == batch.token_count * size_per_token,
          "rank {}: {} has {} {}, but token_count={} needs {} ({} per token)", batch.rank, name,
          size, unit, batch.token_count, batch.token_count * size_per_token, size_per_token);
}

template <typename Id>
void ValidateExpertIds(const ClusterSettings& settings, const TokenBatch& batch,
                       std::span<const Id> ids) {
  ValidateSize(batch, "expert_ids", ids.size(), "elements", settings.top_k);
  const auto invalid = std::find_if(ids.begin(), ids.end(), [limit = settings.expert_count](Id id) {
    return id < kNoExpert || id >= limit;
  });
  if (invalid == ids.end()) return;
  const auto index = invalid - ids.begin();
  throw InvalidArgument(fmt::format(
      "rank {}, token {}, slot {}: expert id {} is neither -1 nor in [0, expert_count={})",
      batch.rank, index / settings.top_k, index % settings.top_k, *invalid, settings.expert_count));
}

void ValidateBatch(const ClusterSettings& settings, const TokenBatch& batch) {
  Require(batch.token_count <= settings.max_token_count,
          "rank {}: token_count={} exceeds the limit of {} tokens per rank and step", batch.rank,
          batch.token_count, settings.max_token_count);
  if (batch.scales.empty()) {
    ValidateSize(batch, "rows", batch.rows.size(), "bytes", settings.row_bytes);
  } else {
    Require(settings.is_fp8, "rank {}: scales are given, but the cluster dispatches bf16",
            batch.rank);
    ValidateSize(batch, "rows", batch.rows.size(), "bytes", settings.hidden_size);
    ValidateSize(batch, "scales", batch.scales.size(), "elements", settings.scale_count);
  }
  ValidateSize(batch, "weights", batch.weights.size(), "elements", settings.top_k);
  if (!batch.output.empty()) {
    ValidateSize(batch, "output", batch.output.size(), "elements", settings.hidden_size);
  }
  std::visit([&](auto ids) { ValidateExpertIds(settings, batch, ids); }, batch.expert_ids);
}

}  // namespace

std::size_t FindRankIndex(std::span<const int> ranks, int rank) {
  const auto found = std::lower_bound(ranks.begin(), ranks.end(), rank);
  Require(found != ranks.end() && *found == rank, "rank {} is not one of this client's ranks",
          rank);
  return found - ranks.begin();
}

std::vector<TokenBatch> ValidateBatches(const ClusterSettings& settings, std::span<const int> ranks,
                                        std::span<const TokenBatch> batches) {
  std::vector<TokenBatch> ordered(ranks.size());
  std::vector<bool> has_batch(ranks.size());
  for (const TokenBatch& batch : batches) {
    const std::size_t index = FindRankIndex(ranks, batch.rank);
    Require(!has_batch[index], "rank {} has more than one batch", batch.rank);
    ValidateBatch(settings, batch);
    has_batch[index] = true;
    ordered[index] = batch;
  }
  return ordered;
}

}  // namespace hulmesh::internal
