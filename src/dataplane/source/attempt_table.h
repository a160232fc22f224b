#pragma once

#include <vector>

#include "base/slab.h"
#include "dataplane/source/send_window.h"
#include "routing/route.h"

namespace hulmesh {

// The state of each token of one source, and the attempts that it has sent. A token may have
// several attempts in flight, and waits only for the latest. The invariants are in ../README.md.
class AttemptTable {
 public:
  enum class Stage : std::uint8_t {
    kIdle,       // Finished, or waiting for the router of this round or the next.
    kScheduled,  // For a retry.
    kSent,
    kDelivered,  // Two-call mode: the hosts have accepted the latest attempt.
  };
  struct Attempt {
    Epoch epoch = 0;
    TokenRoute route;  // With the client's token index.
    std::uint32_t window_generation = 0;
    Time send_time{};
  };

  explicit AttemptTable(std::uint32_t token_count) : tokens_(token_count) {}

  [[nodiscard]] Stage GetStage(std::uint32_t token_index) const {
    return tokens_[token_index].stage;
  }
  void SetStage(std::uint32_t token_index, Stage stage) {
    const Stage previous = std::exchange(tokens_[token_index].stage, stage);
    counts_.pending_count += IsPending(stage) ? 1 : 0;
    counts_.pending_count -= IsPending(previous) ? 1 : 0;
    counts_.sent_count += stage == Stage::kSent ? 1 : 0;
    counts_.sent_count -= previous == Stage::kSent ? 1 : 0;
  }
  [[nodiscard]] const SendWindow::TokenCounts& GetCounts() const { return counts_; }
  // Returns the number of tokens that are kScheduled or kSent.
  [[nodiscard]] std::size_t GetPendingCount() const { return counts_.pending_count; }
  [[nodiscard]] bool IsInFlight(std::uint32_t token_index) const {
    return GetStage(token_index) >= Stage::kSent;
  }

  // Returns the handle of the token's new latest attempt.
  [[nodiscard]] std::uint32_t AddAttempt(Attempt attempt) {
    Token& token = tokens_[attempt.route.token_index];
    return token.handle = attempts_.Insert(std::move(attempt));
  }
  // Frees the handle, so no answer must follow. A lost attempt thus keeps its handle.
  Attempt RemoveAttempt(std::uint32_t handle) { return attempts_.Remove(handle); }
  [[nodiscard]] const Attempt& GetAttempt(std::uint32_t handle) const { return attempts_[handle]; }
  // Requires a token that is in flight.
  [[nodiscard]] const Attempt& GetLatestAttempt(std::uint32_t token_index) const {
    return attempts_[tokens_[token_index].handle];
  }
  // True if its token waits for the attempt with this handle.
  [[nodiscard]] bool IsAwaited(std::uint32_t handle) const {
    const std::uint32_t token_index = attempts_[handle].route.token_index;
    return IsInFlight(token_index) && tokens_[token_index].handle == handle;
  }
  // Returns the tokens that wait for an attempt that satisfies `is_match`.
  template <typename Predicate>
  [[nodiscard]] std::vector<std::uint32_t> ListTokens(Predicate is_match) const {
    std::vector<std::uint32_t> token_indexes;
    for (std::uint32_t handle = 0; handle < attempts_.GetCapacity(); ++handle) {
      if (IsAwaited(handle) && is_match(attempts_[handle]))
        token_indexes.push_back(attempts_[handle].route.token_index);
    }
    return token_indexes;
  }

 private:
  struct Token {
    Stage stage = Stage::kIdle;
    std::uint32_t handle = 0;  // Of the latest attempt.
  };

  [[nodiscard]] static bool IsPending(Stage stage) {
    return stage == Stage::kScheduled || stage == Stage::kSent;
  }

  std::vector<Token> tokens_;
  SendWindow::TokenCounts counts_;
  Slab<Attempt> attempts_;  // Indexed by handle.
};

}  // namespace hulmesh
