#pragma once

#include <vector>

#include "hulmesh/types.h"
#include "protocol/outcome.h"

namespace hulmesh {

// Stores the result rows of one rank, in any order, and maintains their digest. A stored row never
// changes. Not thread-safe.
class ResultAssembler {
 public:
  ResultAssembler() = default;
  // `output` is [token_count, hidden_size]; `storage` owns it, or is null.
  ResultAssembler(int rank, int hidden_size, std::span<std::uint16_t> output,
                  std::shared_ptr<void> storage);

  // Expects rows only for the ascending `routed_tokens`. Returns the parts of the output that
  // belong to the others, and that the caller must fill with zeros.
  [[nodiscard]] std::vector<std::span<std::uint16_t>> MarkPadding(
      std::span<const std::uint32_t> routed_tokens);
  // Returns false, and ignores `result`, if the token has a row. Throws CorruptData.
  bool AddRow(const TokenResult& result);
  // Adds the rows of `source`, which has the same shape, for the tokens that have none.
  void AddMissingRows(const RankOutput& source);
  // Takes the tokens without a row for padding. Their rows become zeros.
  void FillMissingRows();
  // From now on, only hashes the rows.
  void ReleaseOutput();

  [[nodiscard]] std::size_t GetMissingCount() const { return missing_count_; }
  [[nodiscard]] std::uint64_t GetDigest() const { return digest_; }
  [[nodiscard]] const RankOutput& GetOutput() const { return output_; }

 private:
  enum class RowState : std::uint8_t { kMissing, kStored };

  RankOutput output_;
  std::size_t hidden_size_ = 0;
  std::vector<RowState> states_;
  std::size_t missing_count_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace hulmesh
