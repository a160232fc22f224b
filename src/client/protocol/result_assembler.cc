#include "client/protocol/result_assembler.h"

#include <algorithm>
#include <utility>

#include "base/backlog_copy.h"
#include "numeric/partial_sum.h"

namespace hulmesh {

ResultAssembler::ResultAssembler(int rank, int hidden_size, std::span<std::uint16_t> output,
                                 std::shared_ptr<void> storage)
    : output_{.rank = rank,
              .token_count = output.size() / hidden_size,
              .output = output,
              .storage = std::move(storage)},
      hidden_size_(hidden_size),
      states_(output_.token_count),
      missing_count_(output_.token_count) {
  output_.refused_slots.resize(output_.token_count);
}

std::vector<std::span<std::uint16_t>> ResultAssembler::MarkPadding(
    std::span<const std::uint32_t> routed_tokens) {
  std::vector<std::span<std::uint16_t>> regions;
  std::size_t begin = 0;
  for (std::size_t index = 0; index <= routed_tokens.size(); ++index) {
    const std::size_t end = index < routed_tokens.size() ? routed_tokens[index] : states_.size();
    if (end > begin) {
      std::ranges::fill(std::span(states_).subspan(begin, end - begin), RowState::kStored);
      regions.push_back(output_.output.subspan(begin * hidden_size_, (end - begin) * hidden_size_));
    }
    begin = end + 1;
  }
  missing_count_ = routed_tokens.size();
  return regions;
}

bool ResultAssembler::AddRow(const TokenResult& result) {
  const std::size_t token = result.token_index;
  const std::size_t expected_bytes = result.refused_slots == 0 ? 2 * hidden_size_ : 0;
  Require<CorruptData>(token < states_.size() && result.row.size() == expected_bytes,
                       "result row has token_index={} and {} bytes; expected token_index < {} and "
                       "{} bytes",
                       token, result.row.size(), states_.size(), expected_bytes);
  if (states_[token] != RowState::kMissing) return false;
  states_[token] = RowState::kStored;
  --missing_count_;
  digest_ += HashTokenResult(result);
  output_.refused_slots[token] = result.refused_slots;
  output_.refused_count += result.refused_slots != 0 ? 1 : 0;
  if (output_.output.empty()) return true;
  std::uint16_t* row = &output_.output[token * hidden_size_];
  if (result.refused_slots == 0) {
    CopyToBacklog(result.row, reinterpret_cast<std::uint8_t*>(row), output_.output.size_bytes());
  } else {
    std::fill_n(row, hidden_size_, kCanonicalNan);
  }
  return true;
}

void ResultAssembler::AddMissingRows(const RankOutput& source) {
  Require<CorruptData>(source.token_count == states_.size(),
                       "rank={} has token_count={} stored, but submitted {}", source.rank,
                       source.token_count, states_.size());
  for (std::uint32_t token = 0; token < states_.size(); ++token) {
    const SlotMask refused_slots = source.refused_slots[token];
    const auto* row = reinterpret_cast<const std::uint8_t*>(&source.output[token * hidden_size_]);
    AddRow({token, refused_slots, {row, refused_slots == 0 ? 2 * hidden_size_ : 0}});
  }
}

void ResultAssembler::FillMissingRows() {
  for (std::size_t token = 0; token < states_.size(); ++token) {
    if (std::exchange(states_[token], RowState::kStored) == RowState::kMissing)
      std::fill_n(&output_.output[token * hidden_size_], hidden_size_, 0);
  }
  missing_count_ = 0;
}

void ResultAssembler::ReleaseOutput() {
  output_.output = {};
  output_.storage.reset();
}

}  // namespace hulmesh
