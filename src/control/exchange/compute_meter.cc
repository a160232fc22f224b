#include "control/exchange/compute_meter.h"

#include "base/backoff.h"
#include "dataplane/api/shard_events.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The experts limit the steps once they compute for the first share of two windows in a row, and
// for as long as they compute for the second.
constexpr double kBusyShare = 0.5;
constexpr double kHoldShare = 0.25;
// A worker that has lost its load gets it back after the hold time, which shows whether it has
// recovered. That can cost a slow step, so the time doubles whenever it has not.
constexpr Duration kMinHoldTime = 2s;

}  // namespace

void ComputeMeter::RecordRows(int row_count, Duration row_time, Time now) {
  compute_time_ += row_count * row_time;
  row_count_ += row_count;
  // The sources must know before their next step, which begins when this window ends.
  if (was_busy_ && now >= bound_end_time_ && row_count_ > 0 &&
      compute_time_ >= kBusyShare * previous_step_time_ &&
      compute_time_ / row_count_ >= kBusyShare * previous_row_time_) {
    row_time_ = std::min(previous_row_time_, compute_time_ / row_count_);
    MarkBound(now);
  }
}

void ComputeMeter::EndSteps(Time now) {
  // The steps of several jobs overlap.
  const Duration step_time = std::min(step_time_, now - window_start_);
  if (step_time < kMinLoadWindowTime || step_count_ == 0) return;
  if (row_count_ > 0) {
    const Duration row_time = compute_time_ / row_count_;
    const bool is_busy = compute_time_ >= kBusyShare * step_time;
    const bool is_held = now < bound_end_time_ && compute_time_ >= kHoldShare * step_time;
    if ((is_busy && was_busy_) || is_held) MarkBound(now);
    // A bound host can lose its load, which one pause in a window must not cause. Any other reports
    // its latest time, or its replicas would seem slow when all slow down together.
    row_time_ = now < bound_end_time_ ? std::min(previous_row_time_, row_time) : row_time;
    was_busy_ = is_busy;
    step_compute_time_ = compute_time_ / step_count_;
    previous_step_time_ = step_time;
    previous_row_time_ = row_time;
  }
  window_start_ = now;
  step_time_ = compute_time_ = {};
  row_count_ = step_count_ = 0;
}

void ComputeMeter::MarkBound(Time now) {
  if (now >= bound_end_time_) {
    const bool is_relapse = now < bound_end_time_ + kMaxBackoffFactor * kMinHoldTime;
    hold_time_ = ComputeBackoff(is_relapse ? hold_time_ : Duration{}, kMinHoldTime);
  }
  bound_end_time_ = now + hold_time_;
}

ComputeLoad ComputeMeter::GetLoad(Time now) const {
  const auto saturate = [](std::int64_t value) {
    return static_cast<std::uint32_t>(std::min<std::int64_t>(value, UINT32_MAX));
  };
  return {now < bound_end_time_, saturate(row_time_.count()), saturate(step_compute_time_ / 1us)};
}

}  // namespace hulmesh
