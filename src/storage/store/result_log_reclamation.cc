// The methods of ResultLog that return space to the file system. None of them waits for the disk.
#include <algorithm>
#include <utility>

#include "storage/store/result_log.h"
#include "storage/store/result_log_limits.h"

namespace hulmesh {
namespace {

// Dead and spare space is reclaimed only beyond these fractions of the live bytes. Steps that go on
// would reuse it without copying a record or creating a file.
constexpr std::uint64_t kToleratedDeadDivisor = 2;
constexpr std::uint64_t kToleratedSpareDivisor = 4;
// Even a reclamation does not rewrite a segment for less than this fraction of its size.
constexpr std::uint64_t kMinReclaimedDivisor = 32;

// The machines of a full disk compete for the space that a compaction needs, so one that gets none
// tries again, after a random time whose limit doubles.
constexpr int kMaxAllocationFailureCount = 6;
constexpr Duration kCompactionInterval = std::chrono::milliseconds(5);
// While steps run, a spare segment gets this long to be reused, and a sparse one for its records to
// expire by themselves.
constexpr Duration kBusyReclaimDelay = std::chrono::seconds(5);

}  // namespace

std::optional<ResultLog::SparseSegment> ResultLog::ReclaimSpace(Time now) {
  now_ = now;
  if (reclamation_ && now >= reclamation_->end_time) reclamation_.reset();
  if (reclamation_) {
    const std::optional<SegmentId> id = ContinueReclamation(*reclamation_);
    maintenance_time_ = now + kCompactionInterval;
    if (id) return BeginCompaction(*id);
    if (!empty_segments_.empty() || !IsSynced(removal_ticket_)) {
      if (!IsSyncing()) RequestSync();
    } else if (reclamation_->segments.empty()) {
      reclamation_.reset();
    }
    return std::nullopt;
  }

  const bool is_idle = IsIdle();
  if (is_idle) {
    busy_segment_bytes_ = peak_reserved_bytes_ = 0;
    if (active_segment_ != nullptr &&
        active_segment_->size > 2 * std::max(SelectSegmentSize(), 2 * live_bytes_) &&
        PrepareSmallSpareSegment()) {
      EndSegment();
    }
  }
  const std::optional<SegmentId> sparse = FindSparseSegment();
  if (!sparse || has_last_allocation_failed_) RemoveSpareSegments();
  if (!empty_segments_.empty() &&
      now >= sync_start_time_ + (HasReservations() ? kBusyReclaimDelay : kLogIdleTimeout / 2))
    RequestSync();

  if (sparse && PrepareCompaction(*sparse)) {
    maintenance_time_ = now + kCompactionInterval;
    return BeginCompaction(*sparse);
  }
  maintenance_time_ =
      is_idle && empty_segments_.empty() && !sparse ? kNever : now + kMaintenanceInterval;
  return std::nullopt;
}

void ResultLog::PostponeCompaction() { maintenance_time_ = now_ + kMaintenanceInterval; }

bool ResultLog::PrepareSmallSpareSegment() {
  const std::uint64_t size = SelectSegmentSize();
  return (!spare_segments_.empty() && segments_.at(spare_segments_.back()).size <= 2 * size) ||
         AllocateSegment(size, AllocationPurpose::kCompaction, AllocationWait::kNone);
}

// One spare segment stays, so that the log can go on when another program fills the disk.
void ResultLog::RemoveSpareSegments() {
  if (spare_bytes_ <= live_bytes_ / kToleratedSpareDivisor) return;
  if (IsIdle()) PrepareSmallSpareSegment();
  while (spare_segments_.size() > 1) {
    const Segment& oldest = segments_.at(spare_segments_.front());
    if (!IsIdle() && (now_ < oldest.change_time + kBusyReclaimDelay ||
                      GetUnusedBytes() < oldest.size + 2 * reserved_bytes_ + min_segment_bytes_)) {
      return;
    }
    RemoveSpareSegment(0);
  }
}

std::optional<SegmentId> ResultLog::FindSparseSegment() const {
  if (compacted_segment_) return compacted_segment_;
  std::optional<SegmentId> sparse;
  std::uint64_t dead_bytes = 0;
  for (const auto& [id, segment] : segments_) {
    if (&segment == active_segment_ || segment.live_bytes == 0 ||
        segment.live_bytes >= segment.size / 2) {
      continue;
    }
    dead_bytes += segment.size - segment.live_bytes;
    if (!sparse && (IsIdle() || now_ >= segment.change_time + kBusyReclaimDelay)) sparse = id;
  }
  return dead_bytes > live_bytes_ / kToleratedDeadDivisor ? sparse : std::nullopt;
}

// The whole space comes first, so that machines on one full disk cannot all stop halfway.
bool ResultLog::PrepareCompaction(SegmentId id) {
  const std::uint64_t required_bytes =
      AddMargin(reserved_bytes_ + segments_.at(id).live_bytes) + GetUnusedBytes(id);
  while (GetUnusedBytes() < required_bytes) {
    const std::uint64_t size =
        FitSegmentSize(required_bytes - GetUnusedBytes(), reclamation_ ? 0 : disk_.GetFreeBytes());
    if (!AllocateSegment(size, AllocationPurpose::kCompaction, AllocationWait::kNone)) return false;
  }
  return true;
}

ResultLog::SparseSegment ResultLog::BeginCompaction(SegmentId id) {
  compacted_segment_ = id;
  segments_.at(id).is_compacted = true;
  std::vector<CopyNumber>& owners = segments_.at(id).owners;
  std::ranges::sort(owners);
  owners.erase(std::unique(owners.begin(), owners.end()), owners.end());
  return {id, owners};
}

void ResultLog::StartReclamation(std::uint64_t required_bytes) {
  if (!has_last_allocation_failed_ &&
      disk_.GetFreeBytes() / kAmpleSpaceFactor >= AddMargin(required_bytes)) {
    return;
  }
  busy_segment_bytes_ = peak_reserved_bytes_ = 0;
  Reclamation& reclamation = reclamation_.emplace(Reclamation{.end_time = now_ + kDiskTimeout});
  for (const auto& [id, segment] : segments_) reclamation.segments.push_back(id);
  // Those that need the least space for their compaction go first.
  std::ranges::stable_sort(reclamation.segments, std::greater(),
                           [&](SegmentId id) { return segments_.at(id).live_bytes; });
  maintenance_time_ = now_;
}

std::optional<SegmentId> ResultLog::ContinueReclamation(Reclamation& reclamation) {
  for (std::vector<SegmentId>& ids = reclamation.segments; !ids.empty(); ids.pop_back()) {
    if (IsAllocating() || now_ < reclamation.retry_time) return std::nullopt;
    const SegmentId id = ids.back();
    const bool has_allocated = std::exchange(reclamation.is_allocating, false);
    if (has_allocated && has_last_allocation_failed_) {
      RemoveUnneededSpareSegments();
      if (++reclamation.failure_count > kMaxAllocationFailureCount) continue;
      const Duration max_delay = kCompactionInterval * (1 << reclamation.failure_count);
      reclamation.retry_time = now_ + Duration(MixBits(++nonce_counter_) % max_delay.count());
      return std::nullopt;
    }
    if (!has_allocated && id != compacted_segment_) RemoveUnneededSpareSegments();
    if (!HasReclaimableBytes(id)) continue;
    if (!PrepareCompaction(id)) {
      reclamation.is_allocating = true;
      return std::nullopt;
    }
    reclamation.failure_count = 0;
    if (&segments_.at(id) == active_segment_) EndSegment();
    if (segments_.at(id).live_bytes > 0) return id;
    if (const auto spare = std::ranges::find(spare_segments_, id); spare != spare_segments_.end()) {
      RemoveSpareSegment(spare - spare_segments_.begin());
    }
  }
  RemoveUnneededSpareSegments();
  return std::nullopt;
}

bool ResultLog::HasReclaimableBytes(SegmentId id) const {
  const auto found = segments_.find(id);
  if (found == segments_.end()) return false;
  const Segment& segment = found->second;
  const std::uint64_t unused_bytes = GetUnusedBytes(id);
  // A segment without records or unused bytes becomes spare with the next sync.
  if (segment.live_bytes == 0 && unused_bytes == 0 && &segment != active_segment_) return false;
  // A rewrite needs padding too, so small segments tolerate much of that, but no more dead records.
  if (unused_bytes == 0 && segment.dead_bytes > segment.size / kMinReclaimedDivisor) return true;
  const std::uint64_t other_bytes = GetUnusedBytes() - unused_bytes;
  const std::uint64_t required_bytes = std::max(AddMargin(reserved_bytes_), other_bytes);
  const std::uint64_t needed_bytes =
      segment.live_bytes + std::min(unused_bytes, required_bytes - other_bytes);
  return segment.size - needed_bytes > std::max(segment.size / kMinReclaimedDivisor,
                                                std::min(segment.size / 2, min_segment_bytes_));
}

void ResultLog::RemoveUnneededSpareSegments() {
  const auto get_size = [&](SegmentId id) { return segments_.at(id).size; };
  std::ranges::stable_sort(spare_segments_, {}, get_size);
  for (std::size_t index = spare_segments_.size(); index-- > 0;) {
    if (GetUnusedBytes() >= AddMargin(reserved_bytes_) + get_size(spare_segments_[index])) {
      RemoveSpareSegment(index);
    }
  }
}

}  // namespace hulmesh
