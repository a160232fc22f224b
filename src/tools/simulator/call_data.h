#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/protocol/client_call.h"
#include "protocol/client_messages.h"
#include "tools/workload/result_checker.h"

namespace hulmesh {

class SimulatedClient;

// What one rank submits in one call.
struct RankInput {
  std::uint32_t token_count = 0;
  std::vector<ExpertId> expert_ids;
  std::vector<float> weights;
  Bytes rows;

  [[nodiscard]] std::span<const ExpertId> GetExperts(std::size_t token, int top_k) const {
    return std::span(expert_ids).subspan(token * top_k, top_k);
  }
  [[nodiscard]] bool IsPadding(std::size_t token, int top_k) const;
  // Returns the number of tokens that are not padding.
  [[nodiscard]] std::size_t CountRows(int top_k) const;
};

// The rows that a client has received for one rank in one call. A token without a row has zeros.
class ReceivedRows {
 public:
  void Resize(const ClusterConfig& config, std::uint32_t token_count);
  // Returns false if the token has this row already. Throws Error if the row does not fit, or
  // contradicts an earlier one.
  bool AddResult(const TokenResult& result);
  // Adds the rows of `other` in the same way.
  void AddResults(const ReceivedRows& other);

  [[nodiscard]] std::size_t GetTokenCount() const { return has_rows_.size(); }
  [[nodiscard]] std::size_t GetRowCount() const { return row_count_; }
  [[nodiscard]] std::uint64_t GetDigest() const { return digest_; }
  [[nodiscard]] bool HasRow(std::size_t token) const { return has_rows_[token]; }
  [[nodiscard]] std::span<const std::uint16_t> GetRow(std::size_t token) const {
    return std::span(values_).subspan(token * hidden_size_, hidden_size_);
  }
  [[nodiscard]] std::span<const SlotMask> GetRefusedSlots() const { return refused_slots_; }
  [[nodiscard]] RankExchange MakeExchange(MachineId rank, int layer, const RankInput& input) const {
    return {rank, layer, input.rows, input.expert_ids, input.weights, values_, refused_slots_};
  }

 private:
  [[nodiscard]] TokenResult GetResult(std::uint32_t token) const;

  std::size_t hidden_size_ = 0;
  std::vector<bool> has_rows_;
  std::vector<SlotMask> refused_slots_;
  std::vector<std::uint16_t> values_;
  std::size_t row_count_ = 0;
  std::uint64_t digest_ = 0;
};

// One rank's part of a SimulatedCall.
struct RankData {
  RankInput input;
  ReceivedRows output;
  std::size_t expected_row_count = 0;
  Epoch first_epoch = 0;  // The oldest one on which its node could act at the call's start.
  bool is_sent = false;
  std::vector<Bytes> held_requests;  // Two-call mode: the encoded ExpertRequests.
};

// A call of a simulated client, with its rows and with what only the checks know about it.
struct SimulatedCall final : ClientCall {
  const SimulatedClient* client = nullptr;
  std::vector<RankData> rank_data;  // In the order of the client's ranks.
  // Counts the caller's calls since it last restarted its pass. The protocol never sees it.
  std::uint64_t position = 0;
  std::uint64_t previous_error_count = 0;  // Exceptions that the caller had got before this call.
  std::string model_id;                    // Of the client, when it sent the call.
  Time model_change_time{};                // Of that model id.
  Time start_time{};
  Epoch first_epoch = 0;  // The oldest epoch of the client's nodes at `start_time`.
  bool follows_unresolved_outcome = false;  // Of its caller, since the last failed step.
  bool needs_join = false;                  // As in Submit.
  CallIndex error_end_index = UINT64_MAX;   // As in Submit, once that is sent.
  bool is_cancelled = false;
  bool is_retired = false;

  [[nodiscard]] bool IsAcknowledged() const { return is_complete && !error; }
  // Returns the exception if it is an `Exception`.
  template <typename Exception>
  [[nodiscard]] std::optional<Exception> FindError() const {
    try {
      if (error) std::rethrow_exception(error);
    } catch (const std::exception& exception) {
      if (const auto* found = dynamic_cast<const Exception*>(&exception)) return *found;
    }
    return std::nullopt;
  }
};

using SimulatedCallPointer = std::shared_ptr<SimulatedCall>;

}  // namespace hulmesh
