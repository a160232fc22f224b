#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "storage/format/row_block.h"
#include "storage/store/disk.h"

namespace hulmesh {

using SegmentId = std::uint64_t;   // The number in the file's name.
using SyncTicket = std::uint64_t;  // Counts the syncs of one ResultLog from 1.

// A sync or an allocation that takes this long shows a slow disk, whatever other disks do.
inline constexpr Duration kDiskTimeout = std::chrono::seconds(2);

// Whether a call may block if it needs a new file. Otherwise the allocation goes on after the call
// has failed; see ResultLog::IsAllocating.
enum class AllocationWait : std::uint8_t {
  kNone,
  kUnlimited,  // Only for the conversion of format version 1, before the store takes part.
};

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

  // Reserves `byte_count` further bytes, or returns false if the disk lacks them or is still
  // allocating them. It needs a new file only if the reservations exceed those of the recent steps.
  [[nodiscard]] bool ReserveSpace(std::uint64_t byte_count);
  // After a reservation or an append has failed: true if the disk is slow, and not known to be
  // full.
  [[nodiscard]] bool IsAllocating() const { return allocation_.has_value(); }
  // Returns when the allocation in progress has lasted `timeout`, or kNever.
  [[nodiscard]] Time GetAllocationDeadline(Duration timeout) const {
    return allocation_ && allocation_->start_time != kNever ? allocation_->start_time + timeout
                                                            : kNever;
  }
  [[nodiscard]] bool HasLastAllocationFailed() const { return has_last_allocation_failed_; }
  void ReturnSpace(std::uint64_t byte_count);
  // Returns the files that the reservations do not need to the file system.
  void RemoveUnneededSpareSegments();
  // Returns the largest reservation that would succeed.
  [[nodiscard]] std::uint64_t GetAvailableBytes();

  // Appends a record that is live for `owner`. Returns std::nullopt if the disk is full or `wait`
  // has ended.
  [[nodiscard]] std::optional<RecordLocation> AppendRecord(CopyNumber owner, EncodedRecord& record,
                                                           AllocationWait wait);
  // Appends the rows of `block` without a copy, adds their locations to `locations`, and changes
  // their records' heads. Returns false and does nothing if the block is small or does not fit the
  // current segment.
  [[nodiscard]] bool AppendInPlace(CopyNumber owner, RowBlock& block,
                                   std::vector<RecordLocation>& locations);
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
  // Until the next sync starts, only whole buffers are written, since no step waits for the last.
  void DeferWriteBack() { is_write_back_deferred_ = true; }
  [[nodiscard]] bool IsSynced(SyncTicket ticket) const { return ticket <= completed_sync_; }
  [[nodiscard]] bool IsAboutToSync() const { return needs_sync_ && !IsSyncing(); }
  // True while copies are being written, so that a sync is going to follow.
  [[nodiscard]] bool HasReservations() const { return reserved_bytes_ > 0; }
  [[nodiscard]] bool IsSyncing() const { return !IsSynced(started_sync_); }
  // Returns when the sync in progress has lasted `timeout`, or kNever if there is none.
  [[nodiscard]] Time GetSyncDeadline(Duration timeout) const {
    return IsSyncing() ? sync_start_time_ + timeout : kNever;
  }
  [[nodiscard]] Duration GetDiskBusyTime() const { return disk_.GetBusyTime(); }
  [[nodiscard]] bool IsDiskBacklogged() const { return disk_.IsBacklogged(); }
  void CompleteSyncs(Time now);
  void StartRequestedSync(Time now);

  // Returns how many bytes between two consecutive records of StartRead it may read as well.
  [[nodiscard]] static std::size_t GetGapBytes(const RecordLocation& previous,
                                               const RecordLocation& next);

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

  // If the disk is short of space for copies of `required_bytes`, makes ReclaimSpace return the
  // dead and spare bytes to the file system without its tolerances and delays, for up to
  // kDiskTimeout.
  void StartReclamation(std::uint64_t required_bytes);
  [[nodiscard]] bool IsReclaiming() const { return reclamation_.has_value(); }
  [[nodiscard]] std::uint64_t GetRemovedFileCount() const { return removed_file_count_; }

 private:
  struct Segment {
    std::uint64_t size = 0;
    std::uint64_t nonce = 0;
    std::uint64_t live_bytes = 0;
    std::uint64_t dead_bytes = 0;  // Of released records, without the padding.
    int reader_count = 0;
    std::vector<CopyNumber> owners;  // Of all records, with few repetitions.
    Time change_time{};
    bool is_compacted = false;  // Its records may have moved into the disk's headroom.
  };
  struct EmptySegment {
    SegmentId id = 0;
    SyncTicket ticket = 0;
  };
  struct PendingAllocation {
    SegmentId id = 0;
    std::uint64_t size = 0;
    std::future<bool> is_allocated;
    Time start_time = kNever;  // Until the next CompleteSyncs.
  };
  struct Reclamation {
    std::vector<SegmentId> segments;  // That remain to be examined; the last one is next.
    bool is_allocating = false;       // For the live records of that one.
    int failure_count = 0;            // Of such allocations, since the last one that succeeded.
    Time retry_time{};
    Time end_time{};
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
  // Returns the part of GetUnusedBytes that is in the segment.
  [[nodiscard]] std::uint64_t GetUnusedBytes(SegmentId id) const;
  [[nodiscard]] std::uint64_t SelectSegmentSize() const;
  // Returns SelectSegmentSize if the disk has ample space, and otherwise only what is needed.
  [[nodiscard]] std::uint64_t FitSegmentSize(std::uint64_t missing_bytes,
                                             std::uint64_t free_bytes) const;
  void WriteBackIfDue(std::size_t appended_bytes);
  [[nodiscard]] bool IsIdle() const;
  void StartAllocation(std::uint64_t size, AllocationPurpose purpose);
  // Both return whether the allocation has added a spare segment.
  bool FinishAllocation(AllocationWait wait);
  bool AllocateSegment(std::uint64_t size, AllocationPurpose purpose, AllocationWait wait);
  // Returns whether the next spare segment suits an idle log, and otherwise allocates one.
  bool PrepareSmallSpareSegment();
  // Returns whether the other segments have space for the reservations and for the live records of
  // this one, and otherwise allocates it.
  [[nodiscard]] bool PrepareCompaction(SegmentId id);
  void AllocateAhead();
  [[nodiscard]] std::optional<SegmentId> FindSparseSegment() const;
  [[nodiscard]] SparseSegment BeginCompaction(SegmentId id);
  // Returns a segment that is ready for its compaction, if there is one.
  [[nodiscard]] std::optional<SegmentId> ContinueReclamation(Reclamation& reclamation);
  [[nodiscard]] bool HasReclaimableBytes(SegmentId id) const;
  void RemoveSpareSegment(std::size_t index);
  void RemoveSpareSegments();
  [[nodiscard]] bool BeginSegment(std::size_t record_size, AllocationWait wait);
  void EndSegment();
  void RetireSegmentIfEmpty(SegmentId id);
  void ScheduleMaintenance();

  Disk& disk_;
  const std::uint64_t min_segment_bytes_;
  const std::uint64_t max_segment_bytes_;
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
  bool is_write_back_deferred_ = false;
  std::deque<EmptySegment> empty_segments_;  // Become spare when their ticket is synced.
  std::vector<SegmentId> spare_segments_;    // The last one is used next.
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t peak_reserved_bytes_ = 0;  // Decays with each sync.
  std::optional<PendingAllocation> allocation_;
  bool has_last_allocation_failed_ = false;
  std::deque<PendingRead> reads_;

  Time reservation_time_{};
  Time segment_begin_time_{};
  std::uint64_t busy_segment_bytes_ = 0;  // Grows while segments fill quickly.
  Time maintenance_time_ = kNever;
  std::optional<SegmentId> compacted_segment_;
  std::optional<Reclamation> reclamation_;
  std::uint64_t removed_file_count_ = 0;
  SyncTicket removal_ticket_ = 0;  // Once it is synced, the removed files have freed their space.

  bool needs_sync_ = false;
  SyncTicket started_sync_ = 0;
  SyncTicket completed_sync_ = 0;
  SyncId disk_sync_ = 0;
  Time sync_start_time_{};
};

}  // namespace hulmesh
