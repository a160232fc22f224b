#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/registry/registry.h"
#include "protocol/etcd_messages.h"
#include "protocol/step_time_histogram.h"

// The keys and values of etcd in format versions 2 to 5. Later versions only add kinds of entries,
// trailing fields of the snapshot and optional ones of a StepTiming, so no data needs conversion.
namespace hulmesh {

inline constexpr std::uint32_t kLogFormatVersion = 5;
inline constexpr const char* kHeadKey = "head";

// Every write is conditional on this value, which never repeats. The key is absent at position 0.
struct LogHead {
  ClusterId cluster_id = 0;
  Epoch epoch = 0;
  LogCursor cursor;
  std::uint64_t writer_incarnation = 0;
  LogPosition first_position = 0;     // The batches before it are deleted.
  LogPosition snapshot_position = 0;  // Of the complete snapshot, or 0.
  std::uint64_t snapshot_bytes = 0;
  std::uint64_t bytes_since_snapshot = 0;  // Of the batches, since that snapshot was completed.
  std::uint64_t event_key_count = 0;       // Ever written, as is the next.
  std::uint64_t slow_step_key_count = 0;
  HULMESH_FIELDS(cluster_id, epoch, cursor, writer_incarnation, first_position, snapshot_position,
                 snapshot_bytes, bytes_since_snapshot, event_key_count, slow_step_key_count)
};

// The entries of one transaction.
struct LogBatch {
  LogCursor base;  // The log before these entries.
  std::vector<LogEntry> entries;
  HULMESH_FIELDS(base, entries)
};

// The durations of all steps since version 0.3.0.
struct StepDurations {
  StepTimeHistogram histogram;
  std::vector<Microseconds> pending;  // Of the last batch, to which a CommitDelayed may add.
  HULMESH_FIELDS(histogram, pending)

  void CountPending(Microseconds commit_microseconds);
};

// See EncodeSnapshot and DecodeSnapshot.
struct LogSnapshot {
  std::uint64_t log_hash = 0;
  Registry registry;
  std::vector<Outcome> outcomes;  // The latest; at least those that are not archived.
  StepDurations step_times;
  std::vector<std::uint8_t> unused_weight_states;  // Version 0.4.0 has stored one per machine.
};

// The calls [begin_index, end_index) of one job. An archive chunk's index is a vector of these.
struct CallRange {
  JobId job = 0;
  CallIndex begin_index = 0;
  CallIndex end_index = 0;
  HULMESH_FIELDS(job, begin_index, end_index)
};

enum class EventKind : std::uint8_t {
  kEpoch,
  kFailedStep,
  kPlacement,
  kLink,
  kWorker,
  kUpgrade,
  kRecovery,
  kSettings,
};

struct ClusterEvent {
  UnixMilliseconds time = 0;
  EventKind kind = EventKind::kEpoch;
  std::string message;
  HULMESH_FIELDS(time, kind, message)
};

struct StepHistoryRecord {
  Outcome outcome;
  std::optional<Microseconds> commit_microseconds;  // Of its transaction, if that was slow.
  HULMESH_FIELDS(outcome, commit_microseconds)

  [[nodiscard]] Duration GetDuration() const {
    return std::chrono::microseconds(std::int64_t{outcome.timing.total} +
                                     commit_microseconds.value_or(0));
  }
};

// The key spaces, each of which is ordered by a number.
enum class KeySpace : std::uint8_t {
  kLog,        // By base position: a LogBatch.
  kSnapshot,   // By position, and then by offset: a part of a LogSnapshot.
  kArchive,    // By chunk number: a vector of Outcomes.
  kIndex,      // By chunk number: a vector of CallRanges.
  kEvents,     // In the order of writing: a vector of ClusterEvents.
  kSlowSteps,  // In the order of writing: a vector of StepHistoryRecords.
};

[[nodiscard]] std::string MakeKey(KeySpace space, std::uint64_t number);
[[nodiscard]] std::string MakeSnapshotKey(LogPosition position, std::uint64_t offset);
// Returns the keys of `space` with numbers in [begin, end).
[[nodiscard]] KeyRange MakeKeyRange(KeySpace space, std::uint64_t begin, std::uint64_t end);
// Returns the number of a key of MakeKey.
[[nodiscard]] std::uint64_t ParseKeyNumber(const std::string& key);

[[nodiscard]] Bytes EncodeHead(const LogHead& head);
// Returns the format version of a head's value.
[[nodiscard]] std::uint32_t ReadFormatVersion(ByteView value);
// Throws Error unless the format version is 2 to 5.
[[nodiscard]] LogHead DecodeHead(ByteView value);

[[nodiscard]] Bytes EncodeSnapshot(const LogSnapshot& snapshot);
// The trailing fields that an earlier release has not written keep their default values.
[[nodiscard]] LogSnapshot DecodeSnapshot(ByteView value);

// Returns the log's cursor after `batch`, whose encoding is `encoded_batch`.
[[nodiscard]] LogCursor ComputeEndCursor(const LogBatch& batch, ByteView encoded_batch);
// Returns the batch that `request` would record, if any.
[[nodiscard]] std::optional<LogBatch> FindProposedBatch(const EtcdRequest& request);

}  // namespace hulmesh
