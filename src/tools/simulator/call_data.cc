#include "tools/simulator/call_data.h"

#include <algorithm>

namespace hulmesh {

bool RankInput::IsPadding(std::size_t token, int top_k) const {
  return std::ranges::count(GetExperts(token, top_k), kNoExpert) == top_k;
}

std::size_t RankInput::CountRows(int top_k) const {
  std::size_t count = 0;
  for (std::size_t token = 0; token < token_count; ++token)
    count += IsPadding(token, top_k) ? 0 : 1;
  return count;
}

void ReceivedRows::Resize(const ClusterConfig& config, std::uint32_t token_count) {
  hidden_size_ = config.hidden_size;
  has_rows_.resize(token_count);
  refused_slots_.resize(token_count);
  values_.resize(token_count * hidden_size_);
}

bool ReceivedRows::AddResult(const TokenResult& result) {
  constexpr std::uint16_t kNan = 0x7FC0;
  const std::uint32_t token = result.token_index;
  Require<Error>(token < GetTokenCount() &&
                     result.row.size() == (result.refused_slots == 0 ? 2 * hidden_size_ : 0),
                 "P1: a result has token_index={} of {} and {} bytes", token, GetTokenCount(),
                 result.row.size());
  const std::uint64_t hash = HashTokenResult(result);
  if (has_rows_[token]) {
    Require<Error>(HashTokenResult(GetResult(token)) == hash,
                   "early outputs: token_index={} has two different results", token);
    return false;
  }
  has_rows_[token] = true;
  ++row_count_;
  digest_ += hash;
  refused_slots_[token] = result.refused_slots;
  std::uint16_t* row = &values_[token * hidden_size_];
  std::fill_n(row, hidden_size_, kNan);
  CopyBytes(result.row, reinterpret_cast<std::uint8_t*>(row));
  return true;
}

void ReceivedRows::AddResults(const ReceivedRows& other) {
  for (std::uint32_t token = 0; token < other.GetTokenCount(); ++token) {
    if (other.HasRow(token)) AddResult(other.GetResult(token));
  }
}

TokenResult ReceivedRows::GetResult(std::uint32_t token) const {
  const std::size_t size = refused_slots_[token] == 0 ? 2 * hidden_size_ : 0;
  return {token,
          refused_slots_[token],
          {reinterpret_cast<const std::uint8_t*>(GetRow(token).data()), size}};
}

}  // namespace hulmesh
