#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "format/result_log_format.h"
#include "store/disk.h"

namespace hulmesh {

using SegmentId = std::uint64_t;   // The number in the file's name.
using SyncTicket = std::uint64_t;  // Counts the syncs of one ResultLog from 1.

struct RecordLocation {
  SegmentId segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// An append-only log in preallocated segment files. It counts the live records of each segment, and
// reuses or removes a segment that has none. The reasons are in journal/result-log.md.
class ResultLog {
 public:
  using RecordVisitor = std::function<void(const LogRecordView&, const RecordLocation&)>;
  // Gets the requested records up to the first corrupt one. They are valid during the call.
  using ReadHandler = std::function<void(std::span<const LogRecordView>)>;

  // `row_record_bytes` is the size of the largest row record. `seed` must be new in each process.
  ResultLog(Disk& disk, std::size_t row_record_bytes, std::uint64_t seed);

  // Visits all intact records, oldest first; the caller then retains the live ones. Changes no
  // file.
  void Recover(const RecordVisitor& visit);
  // Returns the cluster and the machine that wrote the recovered segments.
  [[nodiscard]] const std::optional<SegmentHeader>& GetRecoveredHeader() const { return header_; }
  // Precedes all methods that change files.
  void Open(ClusterId cluster, MachineId machine);
  [[nodiscard]] bool IsOpen() const { return is_open_; }

  // Allocates the space for `byte_count` further bytes, or returns false if the disk lacks it. It
  // waits for a new file only if the reservations exceed those of the recent steps.
  [[nodiscard]] bool ReserveSpace(std::uint64_t byte_count);
  void ReturnSpace(std::uint64_t byte_count);
  // Returns the largest reservation that would succeed.
  [[nodiscard]] std::uint64_t GetAvailableBytes();

  // Appends a record that is live for `owner`. Returns std::nullopt if the disk is full.
  [[nodiscard]] std::optional<RecordLocation> AppendRecord(CopyNumber owner, EncodedRecord& record);
  void RetainRecord(CopyNumber owner, const RecordLocation& location);
  // The record stays in its file until all that was appended before this call is synced.
  void ReleaseRecord(const RecordLocation& location);
  // Reads live records, which may be released meanwhile. CompleteReads calls the handlers, in the
  // order of their reads.
  void StartRead(std::span<const RecordLocation> locations, ReadHandler handle_records);
  [[nodiscard]] bool HasCompleteRead() const;
  void CompleteReads();

  // Returns the sync that will cover the records so far, and those appended until it starts.
  [[nodiscard]] SyncTicket GetNextSync() const { return started_sync_ + 1; }
  // Makes the next Poll start that sync, or else the first one after the sync in progress.
  SyncTicket RequestSync();
  [[nodiscard]] bool IsSynced(SyncTicket ticket) const { return ticket <= completed_sync_; }
  [[nodiscard]] bool IsAboutToSync() const { return needs_sync_ && !IsSyncing(); }
  // True while copies are being written, so that a sync is going to follow.
  [[nodiscard]] bool HasReservations() const { return reserved_bytes_ > 0; }
  [[nodiscard]] bool IsSyncing() const { return !IsSynced(started_sync_); }
  [[nodiscard]] Duration GetDiskBusyTime() const { return disk_.GetBusyTime(); }
  void CompleteSyncs(Time now);
  void StartRequestedSync(Time now);

  struct SparseSegment {
    SegmentId segment = 0;
    std::vector<CopyNumber> owners;  // Also those whose records there are released.
  };
  // Removes the files that are no longer needed. Returns a segment whose live records should be
  // appended again, if there is one. Call it at GetMaintenanceTime.
  [[nodiscard]] std::optional<SparseSegment> ReclaimSpace(Time now);
  // For when the records of a sparse segment do not fit the disk.
  void PostponeCompaction();
  [[nodiscard]] Time GetMaintenanceTime() const { return maintenance_time_; }

 private:
  struct Segment {
    std::uint64_t size = 0;
    std::uint64_t nonce = 0;
    std::uint64_t live_bytes = 0;
    int reader_count = 0;
    std::vector<CopyNumber> owners;  // Of all records, with few repetitions.
    Time change_time{};
  };
  struct EmptySegment {
    SegmentId id = 0;
    SyncTicket ticket = 0;
  };
  struct PendingAllocation {
    SegmentId id = 0;
    std::uint64_t size = 0;
    std::future<bool> is_allocated;
  };
  // Records that lie close together in one segment.
  struct Extent {
    std::vector<RecordLocation> locations;
    std::future<Bytes> content;
  };
  struct PendingRead {
    std::vector<Extent> extents;
    ReadHandler handle_records;
  };

  void AddLiveRecord(Segment& segment, CopyNumber owner, std::uint32_t size);
  [[nodiscard]] std::uint64_t AddMargin(std::uint64_t reserved_bytes) const;
  [[nodiscard]] std::uint64_t GetUnusedBytes() const;
  [[nodiscard]] std::uint64_t SelectSegmentSize() const;
  void WriteBackIfDue(std::size_t appended_bytes);
  [[nodiscard]] bool IsIdle() const;
  void StartAllocation(std::uint64_t size);
  // Waits for the allocation in progress. Returns false if there is none or the disk is full.
  bool FinishAllocation();
  [[nodiscard]] bool AllocateSegment(std::uint64_t size);
  void AllocateAhead();
  [[nodiscard]] std::optional<SegmentId> FindSparseSegment() const;
  void RemoveSpareSegment(std::size_t index);
  void RemoveSpareSegments();
  [[nodiscard]] bool BeginSegment(std::size_t record_size);
  void EndSegment();
  void RetireSegmentIfEmpty(SegmentId id);
  void ScheduleMaintenance();

  Disk& disk_;
  const std::uint64_t min_segment_bytes_;
  std::uint64_t nonce_counter_;
  std::uint64_t write_back_bytes_;       // The limit of `buffered_bytes_`.
  std::optional<SegmentHeader> header_;  // Of the latest segment.
  bool is_open_ = false;
  Time now_{};

  std::map<SegmentId, Segment> segments_;
  SegmentId next_segment_ = 0;
  SegmentId active_id_ = 0;
  Segment* active_segment_ = nullptr;  // In `segments_`.
  std::uint64_t write_offset_ = 0;
  bool is_position_set_ = false;
  std::uint64_t buffered_bytes_ = 0;
  std::deque<EmptySegment> empty_segments_;  // Become spare when their ticket is synced.
  std::vector<SegmentId> spare_segments_;    // The last one is used next.
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t peak_reserved_bytes_ = 0;  // Decays with each sync.
  std::optional<PendingAllocation> allocation_;
  std::deque<PendingRead> reads_;

  Time reservation_time_{};
  Time segment_begin_time_{};
  std::uint64_t busy_segment_bytes_ = 0;  // Grows while segments fill quickly.
  Time maintenance_time_ = kNever;
  std::optional<SegmentId> compacted_segment_;

  bool needs_sync_ = false;
  SyncTicket started_sync_ = 0;
  SyncTicket completed_sync_ = 0;
  SyncId disk_sync_ = 0;
  Time sync_start_time_{};
};

}  // namespace hulmesh
