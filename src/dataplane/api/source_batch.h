#pragma once

#include <memory>
#include <optional>

#include "dataplane/api/memory_admission.h"
#include "protocol/client_messages.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the reason for which the call must fail if `submit` is rejected or invalid.
[[nodiscard]] std::optional<Failure> ValidateSubmit(const ClusterConfig& config, MachineId rank,
                                                    const Submit& submit);

// The node's private copy of one rank's input in one call. The control plane fills it, and tells
// the shards which rows they may read. They may use the other const methods, except those on the
// arrival of rows. Padding has no row.
class SourceBatch {
 public:
  // Takes the tokens of a valid `submit`. `memory` must outlive the batch.
  SourceBatch(const ClusterConfig& config, MemoryAdmission& memory, Submit submit);

  // Admits the rows, their results and the tokens' state. It must succeed before AppendRows. These
  // three fail if the node lacks the memory.
  [[nodiscard]] std::optional<Failure> AllocateRows();
  // Throws CorruptData if `rows` are not whole rows of the remaining tokens.
  [[nodiscard]] std::optional<Failure> AppendRows(ByteView rows);
  // Precedes the allocation of one result.
  [[nodiscard]] std::optional<Failure> UseResultMemory() const;

  [[nodiscard]] std::uint32_t GetTokenCount() const { return submit_.token_count; }
  // Returns the ascending indexes of the tokens that are not padding.
  [[nodiscard]] std::span<const std::uint32_t> GetRoutedTokens() const { return routed_tokens_; }
  [[nodiscard]] bool HasAllRows() const { return row_count_ == routed_tokens_.size(); }
  // Returns the index of the first token whose row has not arrived, or UINT32_MAX.
  [[nodiscard]] std::uint32_t GetFirstMissingToken() const {
    return HasAllRows() ? UINT32_MAX : routed_tokens_[row_count_];
  }
  // Returns whether sending should begin. The first rows of a large batch keep the links busy until
  // the others have arrived, if those have at least `min_overlapped_bytes`.
  [[nodiscard]] bool HasFirstRows(std::size_t min_overlapped_bytes) const;

  [[nodiscard]] std::span<const ExpertId> GetAllExpertIds() const { return submit_.expert_ids; }
  [[nodiscard]] std::span<const ExpertId> GetExpertIds(std::size_t token_index) const {
    return std::span(submit_.expert_ids).subspan(token_index * top_k_, top_k_);
  }
  [[nodiscard]] std::span<const float> GetWeights(std::size_t token_index) const {
    return std::span(submit_.weights).subspan(token_index * top_k_, top_k_);
  }
  [[nodiscard]] ByteView GetRow(std::size_t token_index) const {
    return {GetRowAddress(row_indexes_[token_index]), row_bytes_};
  }

 private:
  [[nodiscard]] std::uint8_t* GetRowAddress(std::size_t row_index) const {
    return &chunks_[row_index / chunk_row_count_][row_index % chunk_row_count_ * row_bytes_];
  }

  const Submit submit_;
  const std::size_t top_k_;
  const std::vector<std::uint32_t> routed_tokens_;
  std::vector<std::uint32_t> row_indexes_;  // By token: its index in `routed_tokens_`.
  const std::size_t row_bytes_;
  const std::size_t result_bytes_;
  const std::size_t shard_count_;
  mutable MemoryReservation memory_;  // For the rest of the rows and of their results.
  std::vector<std::shared_ptr<std::uint8_t[]>> chunks_;
  std::size_t chunk_row_count_ = SIZE_MAX;
  std::size_t row_count_ = 0;
};

}  // namespace hulmesh
