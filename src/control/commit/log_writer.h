#pragma once

#include <deque>
#include <optional>

#include "control/commit/history_writer.h"
#include "control/commit/log_replica.h"

namespace hulmesh {

// Builds the transactions that extend the log in etcd, for as long as one root holds the head. Each
// is a compare-and-swap on the head, with one batch, and with the archived outcomes, the part of a
// snapshot and the deletions that are due. One transaction is in flight at a time.
class LogWriter {
 public:
  // The references must outlive the writer. `head` and `encoded_head` are those of a LogReader.
  LogWriter(const LogLimits& limits, const LogReplica& replica, std::uint64_t incarnation,
            const LogHead& head, Bytes encoded_head)
      : limits_(limits),
        replica_(replica),
        incarnation_(incarnation),
        head_(head),
        encoded_head_(std::move(encoded_head)),
        history_(limits) {}

  // Returns the recorded cluster id, or the one that this writer will record.
  [[nodiscard]] ClusterId GetClusterId() const;

  // Moves the first entries, up to LogLimits::max_batch_bytes but at least one, into a transaction.
  // The replica must have applied all earlier batches. Repeating the transaction is safe.
  [[nodiscard]] EtcdRequest MakeTransaction(std::deque<LogEntry>& entries);
  // Takes the definite answer to any attempt of the transaction. Returns its encoded batch if that
  // is recorded, and std::nullopt if another root holds the head, which ends this writer's use.
  [[nodiscard]] std::optional<Bytes> HandleResponse(const EtcdResponse& response, Time start_time,
                                                    Time now);

  // The log's last batch, which an earlier root wrote, has reached the machines after `delay`.
  void RecordLateBatch(Duration delay, Time now) {
    history_.HandleCommit(replica_.GetTail().back().encoded_batch, delay, now);
  }
  // The next transaction records the event.
  void AddEvent(ClusterEvent event, Time now) { history_.AddEvent(std::move(event), now); }
  // Returns the time by which a transaction is needed for the history's sake.
  [[nodiscard]] Time GetFlushTime() const { return history_.GetFlushTime(); }

 private:
  void AppendSnapshotWrites(EtcdRequest& request);

  const LogLimits& limits_;
  const LogReplica& replica_;
  const std::uint64_t incarnation_;
  LogHead head_;  // After the latest transaction.
  Bytes encoded_head_;
  HistoryWriter history_;
  Bytes encoded_batch_;
  Bytes snapshot_;  // Empty unless one is being written.
  LogPosition snapshot_position_ = 0;
  std::size_t snapshot_offset_ = 0;
};

}  // namespace hulmesh
