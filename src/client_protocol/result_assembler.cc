#include "client/result_assembler.h"

#include <algorithm>

#include "numeric/partial_sum.h"

namespace hulmesh::internal {

ResultAssembler::ResultAssembler(int rank, int hidden_size, std::span<std::uint16_t> output,
                                 std::shared_ptr<void> storage)
    : output_{.rank = rank,
              .token_count = output.size() / hidden_size,
              .output = output,
              .storage = std::move(storage)},
      hidden_size_(hidden_size),
      row_hashes_(output_.token_count) {
  output_.refused_slots.resize(output_.token_count);
}

bool ResultAssembler::AddRow(const TokenResult& result) {
  const std::size_t token = result.token_index;
  const std::size_t expected_bytes = result.refused_slots == 0 ? 2 * hidden_size_ : 0;
  Require<CorruptData>(token < row_hashes_.size() && result.row.size() == expected_bytes,
                       "result row has token_index={} and {} bytes; expected token_index < {} and "
                       "{} bytes",
                       token, result.row.size(), row_hashes_.size(), expected_bytes);
  std::uint16_t* row = &output_.output[token * hidden_size_];
  if (result.refused_slots == 0) {
    std::memcpy(row, result.row.data(), expected_bytes);
  } else {
    std::fill_n(row, hidden_size_, kCanonicalNan);
  }
  output_.refused_slots[token] = result.refused_slots;

  const std::uint64_t hash = HashTokenResult(result);
  const auto previous_hash = std::exchange(row_hashes_[token], hash);
  digest_ += hash - previous_hash.value_or(0);
  if (!previous_hash) ++received_count_;
  return !previous_hash;
}

bool ResultAssembler::Matches(std::size_t token_count, std::uint64_t digest) const {
  return token_count == output_.token_count && received_count_ == token_count && digest_ == digest;
}

void ResultAssembler::CopyRows(const RankOutput& source) {
  HULMESH_CHECK(source.output.size() == output_.output.size(), "rank={} has {} elements, not {}",
                source.rank, source.output.size(), output_.output.size());
  std::copy(source.output.begin(), source.output.end(), output_.output.begin());
  output_.refused_slots = source.refused_slots;
}

RankOutput ResultAssembler::TakeOutput() {
  const auto& masks = output_.refused_slots;
  output_.refused_count = masks.size() - std::count(masks.begin(), masks.end(), 0U);
  return std::move(output_);
}

}  // namespace hulmesh::internal
