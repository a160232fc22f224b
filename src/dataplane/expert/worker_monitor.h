#pragma once

#include <cstddef>

#include "dataplane/transport/decaying_maximum.h"

namespace hulmesh {

// Notices a worker that has open requests, and has been silent for much longer than it recently
// needed for as many. See journal/hedging.md.
class WorkerMonitor {
 public:
  // `open_count` includes the new request.
  void HandleRequest(std::size_t open_count, Time now);
  // The worker has sent a reply, after which it has `open_count` requests.
  void HandleReply(std::size_t open_count, Time now);
  // Its requests have ended without a reply. An unresponsive worker stays so until the next one.
  void HandleCancellation();
  // Returns true if the worker has just become unresponsive.
  [[nodiscard]] bool Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] bool IsUnresponsive() const { return is_unresponsive_; }

 private:
  Time silence_start_ = kNever;  // Of the silence with open requests.
  bool was_idle_ = true;         // Before that silence.
  std::size_t open_count_ = 0;
  bool is_unresponsive_ = false;
  bool was_late_ = false;  // With its previous call.
  DecayingMaximum usual_silence_;
  std::size_t usual_open_count_ = 0;  // The largest recent one; it decays with `usual_silence_`.
};

}  // namespace hulmesh
