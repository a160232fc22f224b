#include "io/rate_limiter.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace hulmesh {

using Seconds = std::chrono::duration<double>;

RateLimiter::RateLimiter(double bytes_per_second, Time now)
    : bytes_per_second_(bytes_per_second),
      credit_bytes_(ConvertToBytes(kBurst)),
      update_time_(now) {}

void RateLimiter::SetRate(double bytes_per_second, Time now) {
  HULMESH_CHECK(!IsUnlimited() && bytes_per_second > 0, "old rate={} new rate={}",
                bytes_per_second_, bytes_per_second);
  AddCredit(now);
  bytes_per_second_ = bytes_per_second;
  credit_bytes_ = std::min(credit_bytes_, ConvertToBytes(kBurst));
}

std::size_t RateLimiter::GetBudget(std::size_t queued_bytes, Time now) {
  AddCredit(now);
  backlog_bytes_ = static_cast<double>(queued_bytes);
  if (queued_bytes == 0) return 0;
  if (IsUnlimited()) return kMaxBudgetBytes;
  // Half a batch suffices, so that the links of a process come to share their wake-ups.
  if (credit_bytes_ < std::min(backlog_bytes_, ConvertToBytes(kBatch / 2))) return 0;
  return static_cast<std::size_t>(std::min(std::ceil(credit_bytes_), double{kMaxBudgetBytes}));
}

void RateLimiter::RecordTransmission(std::size_t frame_bytes) {
  const auto bytes = static_cast<double>(frame_bytes);
  transmitted_bytes_ += frame_bytes;
  backlog_bytes_ = std::max(0.0, backlog_bytes_ - bytes);
  if (IsUnlimited()) return;
  credit_bytes_ -= bytes;
  busy_time_ += Seconds(bytes / bytes_per_second_);
}

Time RateLimiter::GetNextTransmitTime() const {
  if (backlog_bytes_ == 0) return kNever;
  const double missing_bytes = std::min(backlog_bytes_, ConvertToBytes(kBatch)) - credit_bytes_;
  if (IsUnlimited() || missing_bytes <= 0) return update_time_;
  // The extra nanosecond covers rounding errors in the credit.
  return update_time_ + std::chrono::ceil<Duration>(Seconds(missing_bytes / bytes_per_second_)) +
         Duration(1);
}

InterfaceCounters RateLimiter::GetCounters() const {
  return {transmitted_bytes_, std::chrono::round<Duration>(busy_time_)};
}

double RateLimiter::ConvertToBytes(Duration duration) const {
  return bytes_per_second_ * Seconds(duration).count();
}

void RateLimiter::AddCredit(Time now) {
  if (now <= update_time_) return;
  const double limit =
      ConvertToBytes(kBurst) + std::min(backlog_bytes_, ConvertToBytes(kMaxCatchUp));
  credit_bytes_ = std::min(limit, credit_bytes_ + ConvertToBytes(now - update_time_));
  update_time_ = now;
}

}  // namespace hulmesh
