#pragma once

#include <cstddef>

#include "dataplane/transport/decaying_maximum.h"

namespace hulmesh {

// Notices a worker that has open requests, and has been silent for much longer than it recently
// needed for as many. One that stays silent after that, or after a cancellation, is blocked.
// See journal/hedging.md and journal/worker-state.md.
class WorkerMonitor {
 public:
  // `open_count` includes the new request.
  void HandleRequest(std::size_t open_count, Time now);
  // The worker has sent a reply, after which it has `open_count` requests.
  void HandleReply(std::size_t open_count, Time now);
  // The worker has answered a cancelled request, or its earlier expert calls have returned.
  void HandleProgress(std::size_t open_count, Time now);
  // Some requests are cancelled. Returns true if the worker must be asked to report the end of its
  // running calls, which leads to HandleProgress.
  [[nodiscard]] bool AbandonRequests();
  // Its requests have ended without a reply. An unresponsive worker stays so until the next one.
  void HandleCancellation();
  // Returns true if a reply has just become overdue, with the meaning that AbandonRequests has.
  [[nodiscard]] bool Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] bool IsUnresponsive() const { return is_unresponsive_; }
  // Implies IsUnresponsive.
  [[nodiscard]] bool IsBlocked() const { return is_blocked_; }
  // True if requests have been cancelled since the worker's latest progress.
  [[nodiscard]] bool HasAbandonedRequests() const { return has_abandoned_requests_; }

 private:
  [[nodiscard]] Time GetReplyDeadline() const;
  [[nodiscard]] Time GetBlockingDeadline() const;

  Time silence_start_ = kNever;  // Of the silence with open requests.
  bool was_idle_ = true;         // Before that silence.
  std::size_t open_count_ = 0;
  bool is_unresponsive_ = false;
  Time abandoned_silence_start_ = kNever;  // Its requests are overdue or cancelled.
  bool is_blocked_ = false;
  bool has_abandoned_requests_ = false;
  bool was_late_ = false;  // With its previous call.
  DecayingMaximum usual_silence_;
  std::size_t usual_open_count_ = 0;  // The largest recent one; it decays with `usual_silence_`.
};

}  // namespace hulmesh
