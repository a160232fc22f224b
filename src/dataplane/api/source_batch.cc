#include "dataplane/api/source_batch.h"

#include "base/backlog_copy.h"
#include "base/chunk_pool.h"
#include "base/text.h"
#include "protocol/limits.h"
#include "protocol/padding.h"

namespace hulmesh {
namespace {

// A row arrives about this many times faster than its token is exchanged.
constexpr std::size_t kMaxRowsPerFirstRow = 12;
constexpr std::size_t kChunkBytes = 512 << 10;
// A smaller batch would leave much of a huge page unused.
constexpr std::size_t kMinPooledBytes = 4 << 20;
// What an open call takes in all parts of a node. Measurements: journal/memory-bounds.md.
constexpr std::size_t kCallStateBytes = 24 << 10;
// A routed token's indexes in its round, and the head, the paths and the index of its stored row.
constexpr std::size_t kRoutedTokenBytes = 192;

// Returns an empty string for a valid `submit`.
std::string FindSubmitError(const ClusterConfig& config, MachineId rank, const Submit& submit) {
  if (!submit.rejection.empty()) return TruncateText(submit.rejection, kMaxTextBytes);
  const std::size_t slot_count = std::size_t{submit.token_count} * config.top_k;
  if (submit.layer >= config.layer_count) {
    return fmt::format("rank={}: layer={} is outside [0, {})", rank, submit.layer,
                       config.layer_count);
  }
  if (submit.dtype > DispatchDtype::kLast) {
    return fmt::format("rank={}: dtype={} is unknown", rank, static_cast<int>(submit.dtype));
  }
  if (submit.token_count > kMaxBatchTokenCount) {
    return fmt::format("rank={}: token_count={} exceeds the limit of {}", rank, submit.token_count,
                       kMaxBatchTokenCount);
  }
  if (submit.expert_ids.size() != slot_count || submit.weights.size() != slot_count) {
    return fmt::format("rank={}: expected {} expert ids and weights, found {} and {}", rank,
                       slot_count, submit.expert_ids.size(), submit.weights.size());
  }
  if (submit.is_two_call && config.expert_mode != ExpertMode::kClient) {
    return fmt::format("rank={}: dispatch and combine need --expert-mode client", rank);
  }
  for (std::size_t index = 0; index < slot_count; ++index) {
    const ExpertId expert = submit.expert_ids[index];
    if (expert >= kNoExpert && expert < config.expert_count) continue;
    return fmt::format("rank={} token={}: expert id={} is outside [-1, {})", rank,
                       index / config.top_k, expert, config.expert_count);
  }
  return {};
}

}  // namespace

std::optional<Failure> ValidateSubmit(const ClusterConfig& config, MachineId rank,
                                      const Submit& submit) {
  std::string error = FindSubmitError(config, rank, submit);
  if (error.empty()) return std::nullopt;
  return Failure{submit.rejection_code, std::move(error)};
}

SourceBatch::SourceBatch(const ClusterConfig& config, MemoryAdmission& memory, Submit submit)
    : submit_(std::move(submit)),
      top_k_(config.top_k),
      routed_tokens_(ListRoutedTokens<ExpertId>(submit_.expert_ids, top_k_)),
      row_indexes_(submit_.token_count),
      row_bytes_(GetDispatchRowBytes(submit_.dtype, config.hidden_size)),
      result_bytes_(config.GetResultRowBytes()),
      shard_count_(config.data_thread_count),
      memory_(memory) {
  for (std::uint32_t index = 0; index < routed_tokens_.size(); ++index)
    row_indexes_[routed_tokens_[index]] = index;
}

std::optional<Failure> SourceBatch::AllocateRows() {
  const auto get_table_bytes = [&](std::size_t shard_count) {
    return submit_.token_count * GetPaddingTokenBytes(top_k_, shard_count);
  };
  // A round copies the expert ids, and a two-call one also their hosts.
  const std::size_t state_bytes =
      kRoutedTokenBytes + top_k_ * (sizeof(ExpertId) + sizeof(MachineId));
  const std::size_t unchecked_bytes =
      routed_tokens_.size() * state_bytes + get_table_bytes(shard_count_) + kCallStateBytes;
  // The results wait in memory until they are committed.
  std::optional<Failure> failure =
      memory_.AdmitBytes(routed_tokens_.size() * (row_bytes_ + result_bytes_) + unchecked_bytes,
                         "its batch and the results", unchecked_bytes - get_table_bytes(0));
  if (failure) return failure;
  // These are allocated already. The state stays reserved, which also widens the margin.
  memory_.ReturnBytes(get_table_bytes(0));
  const std::size_t size = routed_tokens_.size() * row_bytes_;
  if (size < kMinPooledBytes) {
    chunks_.push_back(std::make_shared_for_overwrite<std::uint8_t[]>(size));
    return std::nullopt;
  }
  static SharedChunkPool pool(kChunkBytes, ChunkPool::PageSize::kAllHuge);
  chunk_row_count_ = kChunkBytes / row_bytes_;
  while (chunks_.size() * chunk_row_count_ < routed_tokens_.size())
    chunks_.push_back(pool.AllocateChunk());
  return std::nullopt;
}

bool SourceBatch::HasFirstRows(std::size_t min_overlapped_bytes) const {
  const std::size_t missing_count = routed_tokens_.size() - row_count_;
  return missing_count == 0 || (missing_count * row_bytes_ >= min_overlapped_bytes &&
                                row_count_ * kMaxRowsPerFirstRow >= missing_count);
}

// A client that does not read makes the node hold each result twice.
std::optional<Failure> SourceBatch::UseResultMemory() const {
  return memory_.UseBytes(result_bytes_, "its next results");
}

std::optional<Failure> SourceBatch::AppendRows(ByteView rows) {
  if (std::optional<Failure> failure = memory_.UseBytes(rows.size(), "the next rows of its batch"))
    return failure;
  const std::size_t row_count = row_count_ + rows.size() / row_bytes_;
  Require<CorruptData>(
      rows.size() % row_bytes_ == 0 && row_count <= routed_tokens_.size(),
      "{} bytes of rows do not fit the {} tokens that are not padding, with {} bytes a row",
      row_count_ * row_bytes_ + rows.size(), routed_tokens_.size(), row_bytes_);
  while (row_count_ < row_count) {
    const std::size_t count =
        std::min(row_count - row_count_, chunk_row_count_ - row_count_ % chunk_row_count_);
    CopyToBacklog(rows.first(count * row_bytes_), GetRowAddress(row_count_),
                  routed_tokens_.size() * row_bytes_);
    rows = rows.subspan(count * row_bytes_);
    row_count_ += count;
  }
  return std::nullopt;
}

}  // namespace hulmesh
