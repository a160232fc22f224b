#include "storage/store/result_log.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/format/file_block.h"
#include "storage/store/result_log_limits.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kMinSegmentBytes = 32 << 10;
constexpr std::uint64_t kMaxBusySegmentBytes = 1 << 20;
constexpr std::uint64_t kMaxSegmentBytes = 16 << 20;
constexpr std::size_t kSegmentHeaderBytes = kBlockOverheadBytes + 26;
constexpr std::uint64_t kMinWriteBackBytes = 32 << 10;
constexpr std::uint64_t kMaxWriteBackBytes = 128 << 10;
constexpr std::uint64_t kMaxReadBytes = 512 << 10;
// The rows of about this many copies arrive in turns.
constexpr std::size_t kInterleavedOwnerCount = 8;

}  // namespace

ResultLog::ResultLog(Disk& disk, std::size_t row_record_bytes, std::uint64_t seed)
    : disk_(disk),
      min_segment_bytes_(std::max(kMinSegmentBytes, std::bit_ceil(8 * row_record_bytes))),
      max_segment_bytes_(std::max(
          min_segment_bytes_, RoundUpToBlock(std::min(kMaxSegmentBytes, disk.GetMaxFileBytes())))),
      nonce_counter_(MixBits(seed)),
      write_back_bytes_(kMaxWriteBackBytes) {}

void ResultLog::Recover(const RecordVisitor& visit) {
  std::map<std::uint64_t, SegmentId> segments_by_sequence;
  for (const FileDescription& file : disk_.ListFiles()) {
    const std::optional<SegmentId> id = ParseSegmentName(file.name);
    if (!id) continue;
    next_segment_ = std::max(next_segment_, *id + 1);
    Segment& segment = segments_[*id];
    segment.size = file.size / kDiskBlockBytes * kDiskBlockBytes;
    const Bytes first_block = ReadFileContent(disk_, {file.name, kDiskBlockBytes});
    const auto payload = DecodeBlock(kStorageFormatVersion, first_block, file.name);
    if (!payload) continue;
    const auto header = Decode<SegmentHeader>(*payload);
    Require<IoError>(
        !header_ || (header.cluster == header_->cluster && header.machine == header_->machine),
        "the data directory {} mixes the files of several clusters or machines; {} is one of them",
        disk_.GetName(), file.name);
    if (!header_ || header.sequence > header_->sequence) header_ = header;
    segment.nonce = header.nonce;
    segments_by_sequence[header.sequence] = *id;
  }

  for (const auto& [sequence, id] : segments_by_sequence) {
    Segment& segment = segments_.at(id);
    const Bytes content = ReadFileContent(disk_, {MakeSegmentName(id), segment.size});
    active_id_ = id;
    active_segment_ = &segment;
    write_offset_ = kSegmentHeaderBytes;
    // Records resume after padding, after a corrupt record, and after a write that was lost.
    for (std::uint32_t offset = kSegmentHeaderBytes; offset < content.size();) {
      const auto record = ParseRecord(segment.nonce, offset, ByteView(content).subspan(offset));
      if (!record) {
        ++offset;
        continue;
      }
      const auto size = static_cast<std::uint32_t>(record->GetSize());
      segment.dead_bytes += size;  // Until RetainRecord.
      visit(*record, {id, offset, size});
      offset += size;
      write_offset_ = offset;
    }
    write_offset_ = std::min(RoundUpToBlock(write_offset_), segment.size);
  }
}

void ResultLog::Open(ClusterId cluster, MachineId machine) {
  is_open_ = true;
  if (!header_) header_ = SegmentHeader{cluster, machine};
  for (const auto& [id, segment] : segments_) RetireSegmentIfEmpty(id);
  ScheduleMaintenance();
}

bool ResultLog::ReserveSpace(std::uint64_t byte_count) {
  reservation_time_ = now_;
  ScheduleMaintenance();
  reserved_bytes_ += byte_count;
  const std::uint64_t required_bytes = AddMargin(reserved_bytes_);
  const std::uint64_t previous_peak_bytes =
      std::exchange(peak_reserved_bytes_, std::max(peak_reserved_bytes_, reserved_bytes_));
  if (GetUnusedBytes() < required_bytes) FinishAllocation(AllocationWait::kNone);

  const std::size_t spare_count = spare_segments_.size();
  while (GetUnusedBytes() < required_bytes) {
    const std::uint64_t missing_bytes = required_bytes - GetUnusedBytes();
    const std::uint64_t free_bytes = disk_.GetFreeBytes();
    const std::uint64_t size = FitSegmentSize(missing_bytes, free_bytes);
    if (std::max(size, missing_bytes) > free_bytes ||
        !AllocateSegment(size, AllocationPurpose::kResults, AllocationWait::kNone)) {
      while (!IsAllocating() && spare_segments_.size() > spare_count) {
        RemoveSpareSegment(spare_segments_.size() - 1);
      }
      reserved_bytes_ -= byte_count;
      peak_reserved_bytes_ = previous_peak_bytes;
      return false;
    }
  }
  return true;
}

void ResultLog::ReturnSpace(std::uint64_t byte_count) {
  reserved_bytes_ -= byte_count;
  if (byte_count > 0) reservation_time_ = now_;
}

std::uint64_t ResultLog::GetAvailableBytes() {
  const std::uint64_t total_bytes = GetUnusedBytes() + disk_.GetFreeBytes();
  const std::uint64_t taken_bytes = total_bytes / 33 + reserved_bytes_ + 2 * min_segment_bytes_;
  return total_bytes - std::min(total_bytes, taken_bytes);
}

std::optional<RecordLocation> ResultLog::AppendRecord(CopyNumber owner, EncodedRecord& record,
                                                      AllocationWait wait) {
  HULMESH_CHECK(is_open_, "the log of {} is not open", disk_.GetName());
  const std::size_t size = record.GetSize();
  if (active_segment_ == nullptr || write_offset_ + size > active_segment_->size) {
    if (!BeginSegment(size, wait)) return std::nullopt;
  }
  const RecordLocation location{active_id_, static_cast<std::uint32_t>(write_offset_),
                                static_cast<std::uint32_t>(size)};
  if (!std::exchange(is_position_set_, true)) {
    disk_.SetWritePosition(MakeSegmentName(location.segment), write_offset_);
  }
  SetRecordChecksum(active_segment_->nonce, write_offset_, record);
  disk_.Write(record.head, record.tail);
  write_offset_ += size;
  WriteBackIfDue(size);
  AddLiveRecord(*active_segment_, owner, location.size);
  return location;
}

bool ResultLog::AppendInPlace(CopyNumber owner, RowBlock& block,
                              std::vector<RecordLocation>& locations) {
  std::shared_ptr<std::uint8_t[]> bytes = block.ShareAlignedRecords();
  const std::uint64_t begin_offset = RoundUpToBlock(write_offset_);
  const std::size_t size = RoundUpToBlock(block.GetRecords().size());
  if (bytes == nullptr || active_segment_ == nullptr || begin_offset + size > active_segment_->size)
    return false;
  EncodedRecord record;
  std::uint32_t offset = begin_offset;
  for (const StoredRow& row : block.GetRows()) {
    EncodeRecord(RowRecord{owner, row}, record);
    SetRecordChecksum(active_segment_->nonce, offset, record);
    CopyBytes(record.head, bytes.get() + (offset - begin_offset));
    const auto record_size = static_cast<std::uint32_t>(record.GetSize());
    locations.push_back({active_id_, std::exchange(offset, offset + record_size), record_size});
    AddLiveRecord(*active_segment_, owner, record_size);
  }
  disk_.SetWritePosition(MakeSegmentName(active_id_), begin_offset);
  disk_.WriteInPlace(std::move(bytes), size);
  write_offset_ = begin_offset + size;
  is_position_set_ = false;
  buffered_bytes_ = 0;
  return true;
}

void ResultLog::RetainRecord(CopyNumber owner, const RecordLocation& location) {
  Segment& segment = segments_.at(location.segment);
  segment.dead_bytes -= location.size;
  AddLiveRecord(segment, owner, location.size);
}

void ResultLog::ReleaseRecord(const RecordLocation& location) {
  Segment& segment = segments_.at(location.segment);
  segment.live_bytes -= location.size;
  segment.dead_bytes += location.size;
  live_bytes_ -= location.size;
  segment.change_time = now_;
  if (segment.live_bytes == 0) RetireSegmentIfEmpty(location.segment);
  ScheduleMaintenance();
}

std::size_t ResultLog::GetGapBytes(const RecordLocation& previous, const RecordLocation& next) {
  const std::uint64_t end_offset = previous.offset + previous.size;
  const bool may_share_extent = next.segment == previous.segment && next.offset >= end_offset &&
                                next.offset + next.size - previous.offset <= kMaxReadBytes;
  return may_share_extent ? next.offset - end_offset : 0;
}

void ResultLog::StartRead(std::span<const RecordLocation> locations, ReadHandler handle_records) {
  PendingRead read{{}, std::move(handle_records)};
  while (!locations.empty()) {
    const RecordLocation first = locations.front();
    std::uint64_t end_offset = first.offset + first.size;
    std::size_t count = 1;
    for (; count < locations.size(); ++count) {
      const RecordLocation& next = locations[count];
      if (next.segment != first.segment || next.offset < end_offset ||
          next.offset + next.size - first.offset > kMaxReadBytes) {
        break;
      }
      end_offset = next.offset + next.size;
    }
    ++segments_.at(first.segment).reader_count;
    read.extents.push_back(
        {{locations.data(), locations.data() + count},
         disk_.StartRead(MakeSegmentName(first.segment), first.offset, end_offset - first.offset)});
    locations = locations.subspan(count);
  }
  reads_.push_back(std::move(read));
}

bool ResultLog::HasCompleteRead() const {
  return !reads_.empty() && std::ranges::all_of(reads_.front().extents, [](const Extent& extent) {
    return IsFutureReady(extent.content);
  });
}

void ResultLog::CompleteReads() {
  while (HasCompleteRead()) {
    PendingRead read = std::move(reads_.front());
    reads_.pop_front();
    std::vector<Bytes> contents;
    std::vector<LogRecordView> records;
    bool is_intact = true;
    for (Extent& extent : read.extents) {
      const ByteView content = contents.emplace_back(extent.content.get());
      const RecordLocation first = extent.locations.front();
      Segment& segment = segments_.at(first.segment);
      for (const RecordLocation& location : extent.locations) {
        const auto record = ParseRecord(
            segment.nonce, location.offset,
            content.subspan(std::min<std::size_t>(location.offset - first.offset, content.size())));
        is_intact = is_intact && record;
        if (record && is_intact) records.push_back(*record);
      }
      --segment.reader_count;
      RetireSegmentIfEmpty(first.segment);
    }
    read.handle_records(records);
  }
}

SyncTicket ResultLog::RequestSync() {
  needs_sync_ = true;
  return GetNextSync();
}

void ResultLog::CompleteSyncs(Time now) {
  now_ = now;
  if (!is_open_) return;
  if (disk_.PollSyncs(now) >= disk_sync_) completed_sync_ = started_sync_;
  FinishAllocation(AllocationWait::kNone);
  if (allocation_) allocation_->start_time = std::min(allocation_->start_time, now);
  for (; !empty_segments_.empty() && IsSynced(empty_segments_.front().ticket);
       empty_segments_.pop_front()) {
    const SegmentId id = empty_segments_.front().id;
    spare_segments_.push_back(id);
    spare_bytes_ += segments_.at(id).size;
    segments_.at(id).change_time = now;
    const std::uint64_t size = segments_.at(id).size;
    const bool is_too_small = size < std::max(min_segment_bytes_, busy_segment_bytes_ / 2) &&
                              GetUnusedBytes() >= reserved_bytes_ + busy_segment_bytes_ + size;
    const bool returns_headroom = std::exchange(segments_.at(id).is_compacted, false) &&
                                  GetUnusedBytes() >= reserved_bytes_ + size &&
                                  disk_.GetFreeBytes() == 0;
    if (is_too_small || returns_headroom) RemoveSpareSegment(spare_segments_.size() - 1);
    ScheduleMaintenance();
  }
}

// Writing resumes at the next block, so that a torn write cannot damage a record that is synced.
void ResultLog::StartRequestedSync(Time now) {
  if (!IsAboutToSync()) return;
  needs_sync_ = false;
  ++started_sync_;
  sync_start_time_ = now;
  disk_sync_ = disk_.StartSync(now);
  write_offset_ = RoundUpToBlock(write_offset_);
  is_position_set_ = is_write_back_deferred_ = false;
  buffered_bytes_ = 0;
  write_back_bytes_ =
      kMinWriteBackBytes + MixBits(++nonce_counter_) % (kMaxWriteBackBytes - kMinWriteBackBytes);
  AllocateAhead();
}

void ResultLog::AddLiveRecord(Segment& segment, CopyNumber owner, std::uint32_t size) {
  const auto recent_owners =
      std::span(segment.owners).last(std::min(segment.owners.size(), kInterleavedOwnerCount));
  if (std::ranges::find(recent_owners, owner) == recent_owners.end()) {
    segment.owners.push_back(owner);
  }
  segment.live_bytes += size;
  live_bytes_ += size;
}

// The margin is for seals, state records, padding and the ends of segments.
std::uint64_t ResultLog::AddMargin(std::uint64_t reserved_bytes) const {
  return reserved_bytes + reserved_bytes / 32 + min_segment_bytes_;
}

std::uint64_t ResultLog::GetUnusedBytes() const {
  return spare_bytes_ + (active_segment_ != nullptr ? active_segment_->size - write_offset_ : 0);
}

std::uint64_t ResultLog::GetUnusedBytes(SegmentId id) const {
  const Segment& segment = segments_.at(id);
  if (&segment == active_segment_) return segment.size - write_offset_;
  return std::ranges::count(spare_segments_, id) > 0 ? segment.size : 0;
}

std::uint64_t ResultLog::SelectSegmentSize() const {
  const std::uint64_t step_bytes =
      peak_reserved_bytes_ + 3 * std::min(peak_reserved_bytes_, kMaxBusySegmentBytes);
  const std::uint64_t size = std::max({step_bytes, live_bytes_ / 16, busy_segment_bytes_});
  return std::clamp(RoundUpToBlock(size), min_segment_bytes_, max_segment_bytes_);
}

// A quota does not show in the free space, but makes allocations fail.
std::uint64_t ResultLog::FitSegmentSize(std::uint64_t missing_bytes,
                                        std::uint64_t free_bytes) const {
  return free_bytes >= missing_bytes + kAmpleSpaceFactor * SelectSegmentSize() &&
                 !has_last_allocation_failed_
             ? SelectSegmentSize()
             : std::clamp(RoundUpToBlock(missing_bytes), min_segment_bytes_, max_segment_bytes_);
}

// A step waits for the last write of every machine, and machines may share a device. So writes
// shrink toward the end of the open copies, and the first after a sync has a random size, which
// keeps machines from writing at the same moments. Measurements: journal/result-log.md.
void ResultLog::WriteBackIfDue(std::size_t appended_bytes) {
  if (is_write_back_deferred_) return;
  buffered_bytes_ += appended_bytes;
  if (buffered_bytes_ < std::min(write_back_bytes_, std::max(reserved_bytes_, kMinWriteBackBytes)))
    return;
  disk_.StartWriteBack();
  buffered_bytes_ = 0;
  write_back_bytes_ = kMaxWriteBackBytes;
}

bool ResultLog::IsIdle() const {
  return !HasReservations() && now_ >= reservation_time_ + kLogIdleTimeout;
}

void ResultLog::StartAllocation(std::uint64_t size, AllocationPurpose purpose) {
  const SegmentId id = next_segment_++;
  allocation_ = {id, size, disk_.StartAllocation(MakeSegmentName(id), size, purpose)};
}

bool ResultLog::FinishAllocation(AllocationWait wait) {
  if (!allocation_) return false;
  if (wait == AllocationWait::kNone && !IsFutureReady(allocation_->is_allocated)) return false;
  PendingAllocation allocation = std::move(*allocation_);
  allocation_.reset();
  has_last_allocation_failed_ = !allocation.is_allocated.get();
  if (has_last_allocation_failed_) return false;
  segments_[allocation.id] = {.size = allocation.size, .change_time = now_};
  spare_segments_.push_back(allocation.id);
  spare_bytes_ += allocation.size;
  ScheduleMaintenance();
  return true;
}

bool ResultLog::AllocateSegment(std::uint64_t size, AllocationPurpose purpose,
                                AllocationWait wait) {
  FinishAllocation(wait);
  if (IsAllocating()) return false;
  StartAllocation(size, purpose);
  return FinishAllocation(wait);
}

// The file is created while the step commits, so that the next one need not wait for it.
void ResultLog::AllocateAhead() {
  std::uint64_t expected_bytes = GetUnusedBytes();
  for (const EmptySegment& empty : empty_segments_) expected_bytes += segments_.at(empty.id).size;
  const std::uint64_t size = SelectSegmentSize();
  if (!allocation_ && !IsIdle() && expected_bytes < AddMargin(peak_reserved_bytes_) &&
      disk_.GetFreeBytes() >= kAmpleSpaceFactor * size) {
    StartAllocation(size, AllocationPurpose::kResults);
  }
  peak_reserved_bytes_ -= peak_reserved_bytes_ / 16;
}

void ResultLog::RemoveSpareSegment(std::size_t index) {
  const SegmentId id = spare_segments_[index];
  spare_segments_.erase(spare_segments_.begin() + static_cast<std::ptrdiff_t>(index));
  spare_bytes_ -= segments_.at(id).size;
  segments_.erase(id);
  disk_.RemoveFile(MakeSegmentName(id));
  ++removed_file_count_;
  removal_ticket_ = GetNextSync();
}

bool ResultLog::BeginSegment(std::size_t record_size, AllocationWait wait) {
  if (!IsIdle() && active_segment_ != nullptr && now_ < segment_begin_time_ + kLogIdleTimeout) {
    busy_segment_bytes_ = std::min(kMaxBusySegmentBytes, 8 * active_segment_->size);
  }
  const std::uint64_t required_size = RoundUpToBlock(kSegmentHeaderBytes + record_size);
  if (spare_segments_.empty()) FinishAllocation(wait);
  const auto allocate_segment = [&] {
    const std::uint64_t size = FitSegmentSize(2 * required_size, disk_.GetFreeBytes());
    return AllocateSegment(std::max(size, required_size), AllocationPurpose::kMetadata, wait);
  };
  // After a failure, the second attempt has the smallest size.
  if ((spare_segments_.empty() || segments_.at(spare_segments_.back()).size < required_size) &&
      !allocate_segment() && (IsAllocating() || !allocate_segment())) {
    return false;
  }
  EndSegment();
  const SegmentId id = spare_segments_.back();
  spare_segments_.pop_back();
  Segment& segment = segments_.at(id);
  spare_bytes_ -= segment.size;
  SegmentHeader& header = header_.value();
  ++header.sequence;
  header.nonce = segment.nonce = MixBits(++nonce_counter_);
  active_id_ = id;
  active_segment_ = &segment;
  segment_begin_time_ = now_;
  disk_.SetWritePosition(MakeSegmentName(id), 0);
  disk_.Write(EncodeBlock(kStorageFormatVersion, Encode(header)), {});
  write_offset_ = kSegmentHeaderBytes;
  is_position_set_ = true;
  buffered_bytes_ = 0;
  return true;
}

void ResultLog::EndSegment() {
  if (active_segment_ == nullptr) return;
  std::exchange(active_segment_, nullptr)->change_time = now_;
  RetireSegmentIfEmpty(active_id_);
  ScheduleMaintenance();
}

void ResultLog::RetireSegmentIfEmpty(SegmentId id) {
  Segment& segment = segments_.at(id);
  if (!is_open_ || &segment == active_segment_ || segment.live_bytes > 0 ||
      segment.reader_count > 0) {
    return;
  }
  segment.owners = {};
  segment.dead_bytes = 0;
  if (id == compacted_segment_) compacted_segment_.reset();
  empty_segments_.push_back({id, GetNextSync()});
  ScheduleMaintenance();
}

void ResultLog::ScheduleMaintenance() {
  if (is_open_) maintenance_time_ = std::min(maintenance_time_, now_ + kMaintenanceInterval);
}

}  // namespace hulmesh
