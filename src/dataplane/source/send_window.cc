#include "dataplane/source/send_window.h"

#include "base/backoff.h"

namespace hulmesh {
namespace {

// A round trip can take an expert call, so a large window grows by a fraction of its size.
constexpr std::size_t kMaxResultsPerIncrement = 16;

}  // namespace

void SendWindow::RemoveCall(Calls::iterator call) {
  SetCounts(call, {});
  calls_.erase(call);
}

void SendWindow::SetCounts(Calls::iterator call, const TokenCounts& counts) {
  total_.pending_count += counts.pending_count - call->second.pending_count;
  total_.sent_count += counts.sent_count - call->second.sent_count;
  call->second = counts;
}

bool SendWindow::IsOpen(Calls::const_iterator call, CountField field,
                        std::size_t max_token_count) const {
  return call->second.*field < std::min(max_token_count, congestion_limit_) &&
         (call == calls_.begin() || HasSpaceForLaterCalls(field, max_token_count));
}

// Later calls have other hot links, which would be idle if the oldest could fill the window alone.
bool SendWindow::HasSpaceForLaterCalls(CountField field, std::size_t max_token_count) const {
  return total_.*field < std::min(max_token_count, congestion_limit_) * 3 / 2;
}

// A buffer may stay full for a whole expert call, so drops without a result between them say
// nothing about its size. They shrink the window, which guarantees progress, but only until that
// result.
Duration SendWindow::HandleDrop(std::uint32_t generation) {
  if (generation != generation_) return retry_delay_;
  ++generation_;
  // Many sources can fill a buffer with one token each.
  retry_delay_ = ComputeRetryDelay(congestion_limit_ == 1 ? retry_delay_ : Duration{});
  congestion_limit_ = std::max<std::size_t>(1, std::min(congestion_limit_, total_.sent_count) / 2);
  if (!recovery_limit_) recovery_limit_ = congestion_limit_;
  result_count_ = 0;
  return retry_delay_;
}

void SendWindow::HandleResult() {
  if (recovery_limit_) congestion_limit_ = *recovery_limit_;
  recovery_limit_.reset();
  if (congestion_limit_ == SIZE_MAX ||
      ++result_count_ < std::min(congestion_limit_, kMaxResultsPerIncrement)) {
    return;
  }
  ++congestion_limit_;
  result_count_ = 0;
}

}  // namespace hulmesh
