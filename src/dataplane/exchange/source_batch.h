#pragma once

#include <memory>
#include <optional>

#include "protocol/client_messages.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the reason for which the call must fail if `submit` is rejected or invalid.
[[nodiscard]] std::optional<Failure> ValidateSubmit(const ClusterConfig& config, MachineId rank,
                                                    const Submit& submit);

// The node's private copy of one rank's input in one call.
class SourceBatch {
 public:
  // Takes the tokens of a valid `submit`.
  SourceBatch(const ClusterConfig& config, Submit submit);

  // Throws CorruptData if `rows` are not whole rows within the token count.
  void AppendRows(ByteView rows);
  [[nodiscard]] bool HasAllRows() const { return row_count_ == submit_.token_count; }

  [[nodiscard]] std::span<const ExpertId> GetExpertIds(std::size_t token_index) const {
    return std::span(submit_.expert_ids).subspan(token_index * top_k_, top_k_);
  }
  [[nodiscard]] std::span<const float> GetWeights(std::size_t token_index) const {
    return std::span(submit_.weights).subspan(token_index * top_k_, top_k_);
  }
  [[nodiscard]] ByteView GetRow(std::size_t token_index) const {
    return {rows_.get() + token_index * row_bytes_, row_bytes_};
  }

 private:
  const Submit submit_;
  const std::size_t top_k_;
  const std::size_t row_bytes_;
  const std::unique_ptr<std::uint8_t[]> rows_;
  std::size_t row_count_ = 0;
};

}  // namespace hulmesh
