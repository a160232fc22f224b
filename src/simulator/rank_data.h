#pragma once

#include <algorithm>
#include <vector>

#include "protocol/client_messages.h"
#include "workload/result_checker.h"

namespace hulmesh {

// What one rank submits in one step.
struct RankInput {
  Submit submit;  // The client process sets the sequence, the world and the timeout.
  Bytes rows;
  bool is_absent = false;  // The rank never submits.
};

// The rows that a client has received for one rank in one step.
class ReceivedRows {
 public:
  // Throws Error if the row does not fit, or contradicts an earlier one when `allows_change` is
  // off.
  void AddResult(const ClusterConfig& config, std::uint32_t token_count, const TokenResult& result,
                 bool allows_change) {
    constexpr std::uint16_t kNan = 0x7FC0;
    hashes_.resize(token_count);
    refused_slots_.resize(token_count);
    values_.resize(std::size_t{token_count} * config.hidden_size);
    const std::size_t row_bytes = result.refused_slots == 0 ? config.GetResultRowBytes() : 0;
    Require<Error>(result.token_index < token_count && result.row.size() == row_bytes,
                   "result has token_index={} of {} and {} bytes", result.token_index, token_count,
                   result.row.size());
    const std::uint64_t hash = HashTokenResult(result);
    std::uint64_t& stored_hash = hashes_[result.token_index];
    Require<Error>(allows_change || stored_hash == 0 || stored_hash == hash,
                   "token_index={} has two different results", result.token_index);
    digest_ += hash - std::exchange(stored_hash, hash);
    refused_slots_[result.token_index] = result.refused_slots;
    std::uint16_t* row = &values_[std::size_t{result.token_index} * config.hidden_size];
    std::fill_n(row, config.hidden_size, kNan);
    CopyBytes(result.row, reinterpret_cast<std::uint8_t*>(row));
  }

  [[nodiscard]] bool Matches(const RankResult& result) const {
    return hashes_.size() == result.token_count && digest_ == result.digest;
  }
  [[nodiscard]] std::span<const SlotMask> GetRefusedSlots() const { return refused_slots_; }
  [[nodiscard]] RankExchange MakeExchange(MachineId rank, const RankInput& input) const {
    const Submit& submit = input.submit;
    return {rank,           submit.layer, input.rows,    submit.expert_ids,
            submit.weights, values_,      refused_slots_};
  }

 private:
  std::vector<std::uint64_t> hashes_;  // 0 for a missing token.
  std::vector<SlotMask> refused_slots_;
  std::vector<std::uint16_t> values_;
  std::uint64_t digest_ = 0;
};

}  // namespace hulmesh
