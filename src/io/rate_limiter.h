#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <mutex>

#include "base/types.h"

namespace hulmesh {

// Emulates the sending side of a wire with a token bucket. Uses no clock. In each round the driver
// calls GetBudget, sends one frame if the budget is nonzero, calls RecordTransmission, and repeats;
// then it waits until GetNextTransmitTime.
//
// The output is never ahead of a real wire by more than kBurst and one record. A real wire keeps
// sending while the process waits for a CPU, so credit earned during a backlog is kept, up to the
// size of that backlog and at most kMaxCatchUp.
class RateLimiter {
 public:
  static constexpr Duration kBurst = std::chrono::milliseconds(4);
  static constexpr Duration kBatch = std::chrono::milliseconds(3);
  static constexpr Duration kMaxCatchUp = std::chrono::milliseconds(50);
  // Larger writes are no faster and no longer fit the L2 cache.
  static constexpr std::size_t kMaxBudgetBytes = 256 << 10;

  // A rate of 0 means unlimited.
  RateLimiter(double bytes_per_second, Time now);

  // Makes this limiter, which must be unused, draw on the rate and the credit of `other`. Each of
  // them may then be used by a thread of its own. A short backlog needs less credit, and so goes
  // first.
  void ShareBucket(const RateLimiter& other) { bucket_ = other.bucket_; }

  void SetRate(double bytes_per_second, Time now);
  // While the next record is urgent, it waits only for the record in transmission, as on a real
  // wire, and not for the credit of a batch.
  void SetUrgent(bool is_urgent) { is_urgent_ = is_urgent; }
  // With a nonzero weight, this limiter's backlog gets `weight` bytes for each byte of the bucket's
  // other limiters, and goes first until it has used that share. Only one of them may have one.
  void SetWeight(int weight) { weight_ = weight; }

  // Returns the budget of the next frame, or 0 if the link should wait. The frame may exceed the
  // budget by one record. Call it whenever `queued_bytes` may have changed, also to 0.
  [[nodiscard]] std::size_t GetBudget(std::size_t queued_bytes, Time now);
  void RecordTransmission(std::size_t frame_bytes);
  // Returns when a batch, or the whole backlog of the latest GetBudget, can go; kNever without one.
  [[nodiscard]] Time GetNextTransmitTime() const;

 private:
  struct Bucket {
    [[nodiscard]] bool IsUnlimited() const { return bytes_per_second == 0; }
    [[nodiscard]] double ConvertToBytes(Duration duration) const;
    void AddCredit(Time now);

    std::mutex mutex;  // Guards the following.
    double bytes_per_second = 0;
    double credit_bytes = 0;        // Negative after a frame that exceeded its budget.
    std::size_t backlog_bytes = 0;  // Of all its limiters.
    Time update_time{};
    std::size_t weighted_backlog_bytes = 0;  // Of the limiter with a weight.
    int weight = 1;                          // Its latest nonzero one.
    double share_bytes = 0;                  // What it may send before the others.
  };

  // Requires the bucket's lock.
  void SetBacklog(std::size_t byte_count);
  // Returns the credit that is left for the limiter with a weight. Requires the bucket's lock.
  [[nodiscard]] double GetReservedCredit() const;
  // Returns the credit that the next frame waits for. Requires the bucket's lock.
  [[nodiscard]] double GetRequiredCredit(Duration batch_time) const;

  std::shared_ptr<Bucket> bucket_ = std::make_shared<Bucket>();
  std::size_t backlog_bytes_ = 0;
  bool is_urgent_ = false;
  int weight_ = 0;
  bool has_weighted_backlog_ = false;
};

}  // namespace hulmesh
