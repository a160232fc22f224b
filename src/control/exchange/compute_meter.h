#pragma once

#include "protocol/cluster_status.h"

namespace hulmesh {

// Measures the time that this machine's experts take per row, and whether they limit the steps. It
// compares their computing time with the steps' in windows of whole steps. The thresholds are
// explained in journal/slow-workers.md.
class ComputeMeter {
 public:
  void RecordRows(int row_count, Duration row_time, Time now);
  // `step_count` steps have ended, whose slowest ranks needed `exchange_time` in all.
  void RecordStep(Duration exchange_time, std::int64_t step_count = 1) {
    step_time_ += exchange_time;
    step_count_ += step_count;
  }
  // Follows the RecordStep calls of one transaction.
  void EndSteps(Time now);

  [[nodiscard]] ComputeLoad GetLoad(Time now) const;

 private:
  void MarkBound(Time now);

  // The open window.
  Time window_start_{};
  Duration step_time_{};
  Duration compute_time_{};
  std::int64_t row_count_ = 0;
  std::int64_t step_count_ = 0;

  // Of the latest window with rows.
  Duration previous_step_time_{};
  Duration previous_row_time_{};
  Duration step_compute_time_{};
  bool was_busy_ = false;

  Duration row_time_{};
  Time bound_end_time_{};
  Duration hold_time_{};
};

}  // namespace hulmesh
