#include "dataplane/source/send_window.h"

#include <bit>
#include <utility>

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
  peak_sent_count_ = std::max(peak_sent_count_, total_.sent_count);
  call->second = counts;
}

Time SendWindow::GetOpenTime(Calls::const_iterator call, CountField field,
                             std::size_t max_token_count) const {
  const std::size_t token_count = call->second.*field + 1;
  if (token_count > max_token_count) return kNever;
  const Time time = GetCongestionLimitTime(token_count);
  return call == calls_.begin() ? time
                                : std::max(time, GetLaterCallsOpenTime(field, max_token_count));
}

// Later calls have other hot links, which would be idle if the oldest could fill the window alone.
Time SendWindow::GetLaterCallsOpenTime(CountField field, std::size_t max_token_count) const {
  const std::size_t token_count = total_.*field + 1;
  if (token_count > max_token_count * 3 / 2) return kNever;
  return GetCongestionLimitTime(token_count);
}

std::size_t SendWindow::GetCongestionLimit(Time now) const {
  if (now < growth_time_) return congestion_limit_;
  const std::int64_t exponent = std::min<std::int64_t>((now - growth_time_) / growth_interval_, 32);
  return congestion_limit_ + (std::size_t{1} << exponent);
}

Time SendWindow::GetCongestionLimitTime(std::size_t token_count) const {
  if (token_count <= congestion_limit_) return {};
  const int exponent = std::countr_zero(std::bit_ceil(token_count - congestion_limit_));
  return growth_time_ + exponent * growth_interval_;
}

// A buffer may stay full for a whole expert call, while its drops return at once. So the limit
// loses only the dropped tokens, and grows as soon as further drops are overdue. The results of the
// accepted tokens, which may take much longer, say nothing about the free space.
Duration SendWindow::HandleDrop(std::uint32_t generation, Duration round_trip_time, Time now) {
  if (generation == generation_) {
    ++generation_;
    congestion_limit_ =
        std::min(GetCongestionLimit(now), std::exchange(peak_sent_count_, total_.sent_count));
    min_congestion_limit_ = std::max<std::size_t>(1, congestion_limit_ / 2);
    backoff_ = ComputeRetryDelay(backoff_);
    growth_interval_ /= 2;
  }
  congestion_limit_ = std::max(min_congestion_limit_ + 1, congestion_limit_) - 1;
  growth_interval_ = std::max({growth_interval_, round_trip_time, kMinRetryDelay});
  growth_time_ = now + backoff_ + 2 * growth_interval_;
  // Many sources can fill a buffer with one token each.
  return congestion_limit_ == 1 ? backoff_ : kMinRetryDelay;
}

void SendWindow::HandleResult() {
  if (congestion_limit_ == kUnlimited ||
      ++result_count_ < std::min(congestion_limit_, kMaxResultsPerIncrement)) {
    return;
  }
  ++congestion_limit_;
  result_count_ = 0;
  backoff_ /= 2;
}

}  // namespace hulmesh
