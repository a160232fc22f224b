#include "client/library/batch_validation.h"

#include <algorithm>

#include "base/check.h"
#include "base/types.h"
#include "client/library/group_description.h"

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

void ValidateBatch(const ClusterSettings& settings, Dtype dtype, const TokenBatch& batch) {
  Require(batch.token_count <= settings.max_token_count,
          "rank {}: token_count={} exceeds the limit of {} tokens per rank and step", batch.rank,
          batch.token_count, settings.max_token_count);
  const RowLayout& layout = GetRowLayout(ConvertDtype(dtype));
  Require(layout.SupportsSize(settings.hidden_size),
          "dtype {} needs a multiple of {} values, but hidden_size={}", layout.name,
          layout.block_size, settings.hidden_size);
  Require(batch.scales.empty() || dtype == Dtype::kFp8,
          "rank {}: float32 scales need dtype fp8, but the call has {}, which takes {}", batch.rank,
          layout.name, layout.scale_bytes == 1 ? "scale_codes" : "none");
  Require(batch.scale_codes.empty() || layout.scale_bytes == 1,
          "rank {}: scale_codes are given, but the dtype of the call is {}", batch.rank,
          layout.name);
  if (const std::size_t scale_count = batch.scales.size() + batch.scale_codes.size()) {
    ValidateSize(batch, "rows", batch.rows.size(), "bytes",
                 layout.GetValueBytes(settings.hidden_size));
    ValidateSize(batch, "scales", scale_count, "elements", settings.GetScaleCount(dtype));
  } else {
    ValidateSize(batch, "rows", batch.rows.size(), "bytes", settings.GetRowBytes(dtype));
  }
  ValidateSize(batch, "weights", batch.weights.size(), "elements", settings.top_k);
  if (!batch.output.empty()) {
    ValidateSize(batch, "output", batch.output.size(), "elements", settings.hidden_size);
  }
  std::visit([&](auto ids) { ValidateExpertIds(settings, batch, ids); }, batch.expert_ids);
}

// Result rows arrive while other rows are still being read.
void ValidateOutputMemory(std::span<const TokenBatch> batches) {
  if (std::ranges::all_of(batches, [](const TokenBatch& batch) { return batch.output.empty(); }))
    return;
  struct Region {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
    const char* name = nullptr;
    int rank = 0;
    bool is_output = false;
  };
  std::vector<Region> regions;
  for (const TokenBatch& batch : batches) {
    const auto add_region = [&](auto elements, const char* name, bool is_output) {
      const auto begin = reinterpret_cast<std::uintptr_t>(elements.data());
      if (elements.empty()) return;
      regions.push_back({begin, begin + elements.size_bytes(), name, batch.rank, is_output});
    };
    add_region(batch.rows, "rows", false);
    add_region(batch.scales, "scales", false);
    add_region(batch.scale_codes, "scale_codes", false);
    add_region(batch.output, "output", true);
  }
  std::ranges::sort(regions, {}, &Region::begin);
  Region last_output;  // Each is the one that ends last among the regions so far.
  Region last_region;
  for (const Region& region : regions) {
    const Region& earlier = region.is_output ? last_region : last_output;
    Require(region.begin >= earlier.end, "{} of rank {} overlaps {} of rank {}", region.name,
            region.rank, earlier.name, earlier.rank);
    if (region.end > last_region.end) last_region = region;
    if (region.is_output) last_output = region;
  }
}

}  // namespace

std::size_t FindRankIndex(std::span<const int> ranks, int rank) {
  const auto found = std::lower_bound(ranks.begin(), ranks.end(), rank);
  Require(found != ranks.end() && *found == rank, "rank {} is not one of this client's ranks",
          rank);
  return found - ranks.begin();
}

std::vector<TokenBatch> ValidateBatches(const ClusterSettings& settings, Dtype dtype,
                                        std::span<const int> ranks,
                                        std::span<const TokenBatch> batches) {
  std::vector<TokenBatch> ordered(ranks.size());
  std::vector<bool> has_batch(ranks.size());
  for (const TokenBatch& batch : batches) {
    const std::size_t index = FindRankIndex(ranks, batch.rank);
    Require(!has_batch[index], "rank {} has more than one batch", batch.rank);
    ValidateBatch(settings, dtype, batch);
    has_batch[index] = true;
    ordered[index] = batch;
  }
  ValidateOutputMemory(batches);
  return ordered;
}

}  // namespace hulmesh::internal
