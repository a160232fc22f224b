#pragma once

#include <deque>

#include "client/protocol/session_host.h"

namespace hulmesh {

// Decides the calls of a non-durable job in their order, as the root does for a durable one.
class CallDecider {
 public:
  // `options` must outlive the decider.
  explicit CallDecider(const SessionOptions& options) : options_(options) {}

  static void HandleCallEnded(ClientCall& call, std::size_t rank_index, CallEnded message);
  // Gives their outcomes to the first undecided `calls` that have ended on all ranks or have
  // failed. Returns those that a rank still has.
  [[nodiscard]] std::vector<CallPointer> DecideCalls(const std::deque<CallPointer>& calls,
                                                     Time now);
  // As in the Submit of each call that is not decided.
  [[nodiscard]] LogPosition GetMinStartPosition() const { return min_start_position_; }

 private:
  // Returns whether `call` was made before its caller had noticed the latest failure.
  [[nodiscard]] bool IsUnnoticed(const ClientCall& call) const;

  const SessionOptions& options_;
  std::optional<Outcome> failed_outcome_;  // The latest that was no consequence of another.
  LogPosition min_start_position_ = 0;
};

}  // namespace hulmesh
