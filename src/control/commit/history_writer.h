#pragma once

#include <deque>

#include "control/commit/log_format.h"
#include "control/commit/log_limits.h"

namespace hulmesh {

// Adds events and slow steps to the root's transactions. Each kind has a ring of keys in etcd. They
// are for operators, so they are no entries of the log and cross no link.
class HistoryWriter {
 public:
  // `limits` must outlive the writer.
  explicit HistoryWriter(const LogLimits& limits) : limits_(limits) {}

  void AddEvent(ClusterEvent event, Time now);
  // Adds what is pending, and the slow steps of `batch`, to the batch's transaction and its head.
  void AppendWrites(const LogBatch& batch, LogHead& head, EtcdRequest& request);
  // The transaction of the batch has taken `duration`.
  void HandleCommit(ByteView encoded_batch, Duration duration, Time now);
  // Adds an entry to `batch` if the latest batch with steps was slow. Call it before AppendWrites.
  void AppendCommitDelay(LogBatch& batch);
  // Returns the time by which what is pending should be written, even without an entry.
  [[nodiscard]] Time GetFlushTime() const { return flush_time_; }

 private:
  void AddSlowSteps(const LogBatch& batch, std::optional<Microseconds> commit_microseconds);

  const LogLimits& limits_;
  std::deque<ClusterEvent> events_;
  std::deque<StepHistoryRecord> slow_steps_;
  std::optional<CommitDelayed> commit_delay_;
  Time flush_time_ = kNever;
};

}  // namespace hulmesh
