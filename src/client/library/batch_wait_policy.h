#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace hulmesh::internal {

// Learns what a worker's calls cost, and decides how long waiting rows wait for more. An expert
// reads all its weights whatever the number of rows, so a second call repeats that fixed cost. The
// wait is at most the cost that it can save. Not thread-safe. Measurements:
// journal/expert-batching.md.
class BatchWaitPolicy {
 public:
  // Waking another thread, or sleeping, is not worth less than this.
  static constexpr Duration kMinUsefulTime = std::chrono::microseconds(200);
  static constexpr Duration kMaxWait = std::chrono::milliseconds(100);
  // Rows and outputs of this size stay in a core's share of the cache.
  static constexpr std::size_t kCachedBytes = 1 << 20;
  static constexpr Duration kMaxTurnTime = std::chrono::milliseconds(20);

  // Records a batch in which `expert_count` different experts had `row_count` rows in all.
  void RecordBatch(std::size_t expert_count, std::size_t row_count, Duration duration) {
    const auto experts = static_cast<double>(expert_count);
    const auto rows = static_cast<double>(row_count);
    // The error of a duration grows with it, so each sample is scaled to one row.
    const double share = experts / rows;
    const double seconds = ConvertToSeconds(duration) / rows;
    const auto add_sample = [](double& sum, double value) { sum = kDecay * sum + value; };
    add_sample(weight_, 1);
    add_sample(share_sum_, share);
    add_sample(share_square_sum_, share * share);
    add_sample(seconds_sum_, seconds);
    add_sample(product_sum_, share * seconds);
    max_expert_count_ = std::max(kDecay * max_expert_count_, experts);
    // Least squares for: seconds = expert_seconds_ * share + row_seconds_.
    const double mean_share = share_sum_ / weight_;
    const double mean_seconds = seconds_sum_ / weight_;
    const double variance = share_square_sum_ / weight_ - mean_share * mean_share;
    if (variance >= kMinShareVariance) {
      expert_seconds_ = (product_sum_ / weight_ - mean_share * mean_seconds) / variance;
    }
    expert_seconds_ = std::clamp(expert_seconds_, 0.0, mean_seconds / mean_share);
    row_seconds_ = mean_seconds - expert_seconds_ * mean_share;
    // One preempted batch can make `row_seconds_` 0, so a turn follows the measured times instead.
    // A much smaller batch gives only a lower bound, because of its fixed cost.
    const double turn_seconds =
        std::max(ConvertToSeconds(kMaxTurnTime), 10 * expert_seconds_ * max_expert_count_);
    const double turn_rows = std::min<double>(turn_seconds / seconds, UINT32_MAX);
    if (2 * rows >= turn_row_count_ || turn_rows > turn_row_count_) turn_row_count_ = turn_rows;
  }

  // Returns whether a batch of `row_count` rows takes long enough to wake a thread for other work.
  [[nodiscard]] bool IsSlow(std::size_t row_count) const {
    return weight_ == 0 ||
           GetFixedSeconds(row_count) + row_seconds_ * static_cast<double>(row_count) >=
               ConvertToSeconds(kMinUsefulTime);
  }

  // Returns how many rows a batch may have while other jobs wait for it: those of kMaxTurnTime, or
  // as many as keep the fixed cost of a call at a tenth.
  [[nodiscard]] std::size_t GetTurnRowCount() const {
    return static_cast<std::size_t>(turn_row_count_);
  }

  // Returns how long `row_count` rows wait, if `remaining_count` more are expected in their step.
  [[nodiscard]] Duration GetWait(std::size_t row_count, std::size_t remaining_count) const {
    if (AreCallsCheap()) return {};
    const double seconds = GetSharedSeconds(row_count, remaining_count);
    const auto wait = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
    return wait < kMinUsefulTime ? Duration() : std::min(wait, kMaxWait);
  }

  // Returns after how long without new rows that wait ends. A small `remaining_count` is more often
  // an error of the estimate than rows that are late, unless the node `awaits_source`.
  [[nodiscard]] Duration GetQuietPeriod(std::size_t row_count, std::size_t remaining_count,
                                        bool awaits_source) const {
    const Duration wait = GetWait(row_count, remaining_count);
    if (3 * remaining_count >= row_count) return wait / 4;
    return awaits_source ? wait : wait / 16;
  }

  // Records a batch whose rows and outputs have `byte_count`. A preemption only lengthens a batch,
  // so a single fast one proves that calls are cheap.
  void RecordBytes(std::size_t byte_count, Duration duration) {
    if (byte_count < kCachedBytes / 4) return;
    const bool is_fast = ConvertToSeconds(duration) * kSavedBytesPerSecond <
                         static_cast<double>(std::min(byte_count, kCachedBytes));
    cheap_batch_count_ = is_fast ? kCheapBatchCount : std::max(cheap_batch_count_ - 1, 0);
  }

  // Returns whether a whole call of kCachedBytes takes less time than its bytes would lose by
  // leaving the cache. Larger batches can then gain nothing.
  [[nodiscard]] bool AreCallsCheap() const { return cheap_batch_count_ > 0; }

 private:
  static constexpr double kSavedBytesPerSecond = 3e9;
  static constexpr int kCheapBatchCount = 64;  // For which a proof lasts.
  static constexpr double kDecay = 0.99;       // Per batch.
  static constexpr double kMinShareVariance = 0.002;

  // Assumes that the rows choose their experts at random.
  [[nodiscard]] double GetFixedSeconds(std::size_t row_count) const {
    return expert_seconds_ * max_expert_count_ *
           (1 - std::pow(1 - 1 / max_expert_count_, static_cast<double>(row_count)));
  }

  // Returns the cost that two calls would both pay.
  [[nodiscard]] double GetSharedSeconds(std::size_t first_count, std::size_t second_count) const {
    return GetFixedSeconds(first_count) + GetFixedSeconds(second_count) -
           GetFixedSeconds(first_count + second_count);
  }

  double weight_ = 0;
  double share_sum_ = 0;
  double share_square_sum_ = 0;
  double seconds_sum_ = 0;
  double product_sum_ = 0;
  double max_expert_count_ = 1;
  double expert_seconds_ = 0;
  double row_seconds_ = 0;
  double turn_row_count_ = 0;
  int cheap_batch_count_ = 0;
};

}  // namespace hulmesh::internal
