#pragma once

#include <optional>
#include <vector>

#include "hulmesh/types.h"
#include "protocol/outcome.h"

namespace hulmesh::internal {

// Stores the result rows of one rank, in any order, and maintains their digest. Not thread-safe.
class ResultAssembler {
 public:
  ResultAssembler() = default;
  // `output` is [token_count, hidden_size]; `storage` owns it, or is null.
  ResultAssembler(int rank, int hidden_size, std::span<std::uint16_t> output,
                  std::shared_ptr<void> storage);

  // Replaces any earlier row of the token, and returns whether there was none. Throws CorruptData.
  bool AddRow(const TokenResult& result);
  // Returns whether exactly the rows that `token_count` and `digest` describe are stored.
  [[nodiscard]] bool Matches(std::size_t token_count, std::uint64_t digest) const;
  // Overwrites all rows with those of `source`, which has the same shape.
  void CopyRows(const RankOutput& source);
  [[nodiscard]] RankOutput TakeOutput();

 private:
  RankOutput output_;
  std::size_t hidden_size_ = 0;
  std::vector<std::optional<std::uint64_t>> row_hashes_;
  std::size_t received_count_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace hulmesh::internal
