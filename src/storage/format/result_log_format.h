#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "protocol/checkpoint.h"
#include "storage/format/stored_row.h"

// Version 2 of the data directory, as described in store/README.md: one log in segment files.
namespace hulmesh {

inline constexpr std::uint32_t kStorageFormatVersion = 2;

// File sizes, and the offsets at which writing starts, are multiples of this.
inline constexpr std::size_t kDiskBlockBytes = 4096;

[[nodiscard]] constexpr std::uint64_t RoundUpToBlock(std::uint64_t offset) {
  return (offset + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

using CopyNumber = std::uint64_t;  // Counts the copies of one directory from 1.

// The payload of the block at the start of a segment.
struct SegmentHeader {
  ClusterId cluster = 0;
  MachineId machine = 0;
  std::uint64_t sequence = 0;  // Orders the segments.
  // New for each use of the file and part of each checksum, so that stale content is rejected.
  std::uint64_t nonce = 0;
  HULMESH_FIELDS(cluster, machine, sequence, nonce)
};

// Identifies the committed results of one rank.
struct ResultId {
  StepId step = 0;
  MachineId rank = 0;
  HULMESH_FIELDS(step, rank)
  auto operator<=>(const ResultId&) const = default;
};

// Completes a copy. See Outcome::Includes for when it is the committed one.
struct Seal {
  CallId call;  // Zeros for a step of format version 1.
  MachineId rank = 0;
  ClientId client = 0;
  Epoch epoch = 0;
  std::uint32_t row_count = 0;  // The other tokens are padding.
  ResultSummary summary;
  HULMESH_FIELDS(call, rank, client, epoch, row_count, summary)
  bool operator==(const Seal&) const = default;
};

// The steps whose results the client of `rank` has received, in which that rank has none, or that
// were released.
struct Receipt {
  MachineId rank = 0;
  RangeSet steps;
  HULMESH_FIELDS(rank, steps)
};

enum class LogRecordType : std::uint8_t { kRow = 0xA1, kSeal = 0xA2, kState = 0xA3 };

struct RowRecord {
  CopyNumber copy = 0;
  StoredRow row;
  HULMESH_FIELDS(copy, row)
};

// The last one of a copy counts.
struct SealRecord {
  CopyNumber copy = 0;
  Seal seal;
  std::optional<StepId> step;  // Set once the copy is known to be committed.
  HULMESH_FIELDS(copy, seal, step)
};

// The state of the decision log by which the machine has dropped its copies. A recovery of etcd can
// lose that state.
struct ExpiryRecord {
  std::uint64_t decided_step_count = 0;
  StepId first_recent_step = 0;
  StepId first_unexpired_step = 0;
  RangeSet released_steps;
  HULMESH_FIELDS(decided_step_count, first_recent_step, first_unexpired_step, released_steps)
};

// The last one in the log counts. Versions up to 0.5.0 wrote no trailing field.
struct StateRecord {
  Checkpoint checkpoint;
  CopyNumber next_copy = 1;
  RangeSet live_copies;  // Any other copy below `next_copy` was dropped.
  std::vector<Receipt> receipts;
  HULMESH_FIELDS(checkpoint, next_copy, live_copies, receipts)
  ExpiryRecord expiry;  // Trailing.
};

// A record is a checksum (8), its type (1), its size with this header (3), and its fields.
inline constexpr std::size_t kLogRecordHeaderBytes = 12;
inline constexpr std::size_t kMaxLogRecordBytes = (1 << 24) - 1;
// The part of a row record before StoredRow::bytes. The checksum ends here, since the row's hash
// covers the rest.
inline constexpr std::size_t kRowRecordHeadBytes = kLogRecordHeaderBytes + 29;

// The encoded form of a record: `head` followed by `tail`.
struct EncodedRecord {
  Bytes head;
  ByteView tail;

  [[nodiscard]] std::size_t GetSize() const { return head.size() + tail.size(); }
};

// These overwrite `output`, and leave the checksum to SetRecordChecksum.
void EncodeRecord(const RowRecord& record, EncodedRecord& output);
void EncodeRecord(const SealRecord& record, EncodedRecord& output);
void EncodeRecord(const StateRecord& record, EncodedRecord& output);
void SetRecordChecksum(std::uint64_t nonce, std::uint64_t offset, EncodedRecord& record);

struct LogRecordView {
  LogRecordType type{};
  ByteView fields;  // For Decode.

  [[nodiscard]] std::size_t GetSize() const { return kLogRecordHeaderBytes + fields.size(); }
};

// Returns the record at the start of `bytes`, which are at `offset` in their segment, or
// std::nullopt if there is no intact one.
[[nodiscard]] std::optional<LogRecordView> ParseRecord(std::uint64_t nonce, std::uint64_t offset,
                                                       ByteView bytes);

[[nodiscard]] std::string MakeSegmentName(std::uint64_t file_number);
[[nodiscard]] std::optional<std::uint64_t> ParseSegmentName(const std::string& name);

}  // namespace hulmesh
