#include "io/rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hulmesh {

using Seconds = std::chrono::duration<double>;

RateLimiter::RateLimiter(double bytes_per_second, Time now) {
  bucket_->bytes_per_second = bytes_per_second;
  bucket_->credit_bytes = bucket_->ConvertToBytes(kBurst);
  bucket_->update_time = now;
}

void RateLimiter::SetRate(double bytes_per_second, Time now) {
  Bucket& bucket = *bucket_;
  const std::lock_guard lock(bucket.mutex);
  bucket.AddCredit(now);
  bucket.bytes_per_second = bytes_per_second;
  bucket.credit_bytes = std::min(bucket.credit_bytes, bucket.ConvertToBytes(kBurst));
}

std::size_t RateLimiter::GetBudget(std::size_t queued_bytes, Time now) {
  Bucket& bucket = *bucket_;
  const std::lock_guard lock(bucket.mutex);
  bucket.AddCredit(now);
  SetBacklog(queued_bytes);
  if (queued_bytes == 0) return 0;
  if (bucket.IsUnlimited()) return kMaxBudgetBytes;
  // Half a batch suffices, so that the links of a process come to share their wake-ups.
  if (bucket.credit_bytes < GetRequiredCredit(kBatch / 2)) return 0;
  return static_cast<std::size_t>(std::clamp(std::ceil(bucket.credit_bytes - GetReservedCredit()),
                                             1.0, double{kMaxBudgetBytes}));
}

void RateLimiter::RecordTransmission(std::size_t frame_bytes) {
  Bucket& bucket = *bucket_;
  const std::lock_guard lock(bucket.mutex);
  SetBacklog(backlog_bytes_ - std::min(backlog_bytes_, frame_bytes));
  if (bucket.IsUnlimited()) return;
  const auto byte_count = static_cast<double>(frame_bytes);
  bucket.credit_bytes -= byte_count;
  if (weight_ > 0 && bucket.backlog_bytes == backlog_bytes_) return;  // No other limiter waits.
  // The credit's limit must exceed the share, or an absent thread could block the others.
  const double max_share_bytes = bucket.ConvertToBytes(kMaxCatchUp / 2);
  bucket.share_bytes =
      std::clamp(bucket.share_bytes + (weight_ > 0 ? -1 : bucket.weight) * byte_count,
                 -max_share_bytes, max_share_bytes);
}

Time RateLimiter::GetNextTransmitTime() const {
  if (backlog_bytes_ == 0) return kNever;
  Bucket& bucket = *bucket_;
  const std::lock_guard lock(bucket.mutex);
  const double missing_bytes = GetRequiredCredit(kBatch) - bucket.credit_bytes;
  if (bucket.IsUnlimited() || missing_bytes <= 0) return bucket.update_time;
  // The extra nanosecond covers rounding errors in the credit.
  return bucket.update_time +
         std::chrono::ceil<Duration>(Seconds(missing_bytes / bucket.bytes_per_second)) +
         Duration(1);
}

void RateLimiter::SetBacklog(std::size_t byte_count) {
  bucket_->backlog_bytes += byte_count - std::exchange(backlog_bytes_, byte_count);
  if (std::exchange(has_weighted_backlog_, weight_ > 0)) bucket_->weighted_backlog_bytes = 0;
  if (weight_ == 0) return;
  bucket_->weighted_backlog_bytes = byte_count;
  bucket_->weight = weight_;
}

double RateLimiter::GetReservedCredit() const {
  if (has_weighted_backlog_ || is_urgent_) return 0;
  return std::clamp(bucket_->share_bytes, 0.0,
                    static_cast<double>(bucket_->weighted_backlog_bytes));
}

double RateLimiter::GetRequiredCredit(Duration batch_time) const {
  if (is_urgent_) return 1;
  return GetReservedCredit() +
         std::min(static_cast<double>(backlog_bytes_), bucket_->ConvertToBytes(batch_time));
}

double RateLimiter::Bucket::ConvertToBytes(Duration duration) const {
  return bytes_per_second * Seconds(duration).count();
}

void RateLimiter::Bucket::AddCredit(Time now) {
  if (now <= update_time) return;
  const double limit = ConvertToBytes(kBurst) +
                       std::min(static_cast<double>(backlog_bytes), ConvertToBytes(kMaxCatchUp));
  credit_bytes = std::min(limit, credit_bytes + ConvertToBytes(now - update_time));
  update_time = now;
}

}  // namespace hulmesh
