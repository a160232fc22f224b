#include "client/protocol/result_assembler.h"

#include <algorithm>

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

void ResultAssembler::MarkPadding(std::span<const ExpertId> expert_ids, int top_k) {
  for (std::size_t token = 0; token < states_.size(); ++token) {
    const auto slots = expert_ids.subspan(token * top_k, top_k);
    if (std::ranges::all_of(slots, [](ExpertId id) { return id == kNoExpert; })) StoreZeros(token);
  }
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
  for (std::size_t token = 0; token < states_.size(); ++token) StoreZeros(token);
}

void ResultAssembler::ReleaseOutput() {
  output_.output = {};
  output_.storage.reset();
}

void ResultAssembler::StoreZeros(std::size_t token) {
  if (states_[token] != RowState::kMissing) return;
  states_[token] = RowState::kStored;
  --missing_count_;
  if (!output_.output.empty()) std::fill_n(&output_.output[token * hidden_size_], hidden_size_, 0);
}

}  // namespace hulmesh
