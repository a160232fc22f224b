#include "storage/store/copy_store.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr CopyNumber kStateOwner = 0;
// Of one rank. Beyond the first count, the ranges of expired steps are forgotten. The others are
// separated by stored results, and the second count lets them fit one message.
constexpr std::size_t kKeptReceiptRangeCount = 1024;
constexpr std::size_t kMaxReceiptRangeCount = 32768;
constexpr std::size_t kCompactionBatchBytes = 1 << 20;
// A read also holds the other copies' records between its rows, up to this multiple of its budget.
constexpr std::size_t kMaxReadAmplification = 4;
constexpr std::size_t kSealRecordBytes = 80;
// The first failure may be that of a larger file than the copy needs.
constexpr int kMaxAllocationFailureCount = 2;
// Metadata shares the sync of the next copy. It gets its own after kMetadataDelay, or later if
// copies or changes have been following each other within kMaxStepGap. While a copy is being
// written, it waits for kBusyMetadataDelay. Measurements: journal/result-log.md and small-syncs.md.
constexpr Duration kMetadataDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxStepGap = std::chrono::milliseconds(500);
constexpr Duration kBusyMetadataDelay = std::chrono::seconds(2);

}  // namespace

CopyStore::CopyStore(Disk& disk, std::size_t row_bytes, std::uint64_t seed)
    : row_bytes_(row_bytes),
      log_(disk, kRowRecordHeadBytes + row_bytes, seed),
      // Machines that share a disk must not all sync at the same moment.
      max_metadata_delay_(kMaxStepGap + Duration(MixBits(seed) % (kMaxStepGap / 2).count())) {
  RecoverCopies();
}

void CopyStore::RecoverCopies() {
  struct RecoveredRow {
    RecordLocation location;
    std::uint64_t hash = 0;
  };
  // Compaction leaves a row in two places, of which the later one counts.
  std::map<CopyNumber, std::map<std::uint32_t, RecoveredRow>> rows;
  StateRecord state;
  log_.Recover([&](const LogRecordView& record, const RecordLocation& location) {
    if (record.type == LogRecordType::kState) {
      Reader reader(record.fields);
      state = reader.Take<StateRecord>();
      if (!reader.GetRemainingBytes().empty())
        state.expiry = Decode<ExpiryRecord>(reader.GetRemainingBytes());
      state_location_ = location;
    } else if (record.type == LogRecordType::kSeal) {
      const auto seal = Decode<SealRecord>(record.fields);
      copies_[seal.copy] = {.seal = seal, .seal_location = location};
      next_copy_ = std::max(next_copy_, seal.copy + 1);
    } else {
      const auto [number, row] = Decode<RowRecord>(record.fields);
      next_copy_ = std::max(next_copy_, number + 1);
      if (DecodeStoredRow(row, row_bytes_, row_buffer_)) {
        rows[number][row.token_index] = {location, row.hash};
      }
    }
  });
  next_copy_ = std::max(next_copy_, state.next_copy);
  for (Receipt& receipt : state.receipts) receipts_[receipt.rank] = std::move(receipt.steps);
  expiry_ = std::move(state.expiry);
  if (state_location_) {
    checkpoint_ = state.checkpoint;
    log_.RetainRecord(kStateOwner, *state_location_);
  }

  for (auto entry = copies_.begin(); entry != copies_.end();) {
    auto& [number, copy] = *entry;
    for (const auto& [token_index, row] : rows[number]) {
      copy.rows.push_back(row.location);
      copy.digest += row.hash;
    }
    const bool is_listed = state.live_copies.Contains(number);
    const SealRecord& seal = copy.seal.value();
    if (number == kStateOwner || (number < state.next_copy && !is_listed) ||
        !HasRowsOf(number, seal.seal)) {
      corrupt_copy_count_ += is_listed && seal.step ? 1 : 0;
      entry = copies_.erase(entry);
      continue;
    }
    std::ranges::sort(copy.rows, {}, [](const RecordLocation& location) {
      return std::pair(location.segment, location.offset);
    });
    for (const RecordLocation& location : copy.rows) log_.RetainRecord(number, location);
    log_.RetainRecord(number, copy.seal_location.value());
    live_copies_.Insert(number);
    ++entry;
  }
}

CopyStore::Copy& CopyStore::GetCopy(CopyNumber number) {
  const auto [recent_number, copy] = recent_copies_[number % recent_copies_.size()];
  return recent_number == number ? *copy : copies_.at(number);
}

std::vector<SealRecord> CopyStore::ListSealedCopies() const {
  std::vector<SealRecord> seals;
  for (const auto& [number, copy] : copies_) {
    if (copy.seal) seals.push_back(*copy.seal);
  }
  return seals;
}

std::uint64_t CopyStore::GetRequiredBytes(std::uint32_t row_count) const {
  return row_count * (kRowRecordHeadBytes + row_bytes_) + kSealRecordBytes;
}

std::optional<CopyNumber> CopyStore::BeginCopy(std::uint32_t row_count) {
  const std::uint64_t required_bytes = GetRequiredBytes(row_count);
  const bool is_reserved = log_.ReserveSpace(required_bytes);
  if (!is_reserved && !log_.IsAllocating()) return std::nullopt;
  has_begun_copy_ = true;
  const CopyNumber number = BeginUnreservedCopy();
  Copy& copy = GetCopy(number);
  (is_reserved ? copy.reserved_bytes : copy.unreserved_bytes) = required_bytes;
  copy.wait = AllocationWait::kNone;
  copy.rows.reserve(row_count);
  if (!is_reserved) AwaitSpace(number, copy);
  return number;
}

bool CopyStore::AwaitSpace(CopyNumber number, Copy& copy) {
  if (!log_.IsAllocating()) return false;
  copy.space_state = SpaceState::kAwaited;
  awaiting_copies_.insert(number);
  return true;
}

bool CopyStore::ResumeCopy(CopyNumber number, Copy& copy) {
  if (copy.unreserved_bytes > 0) {
    if (!log_.ReserveSpace(copy.unreserved_bytes)) return false;
    copy.reserved_bytes = std::exchange(copy.unreserved_bytes, 0);
  }
  auto row = copy.held_rows.begin();
  while (row != copy.held_rows.end() && WriteRow(number, copy, Decode<StoredRow>(*row))) ++row;
  copy.held_rows.erase(copy.held_rows.begin(), row);
  return copy.held_rows.empty();
}

void CopyStore::ContinueWrites(Time now) {
  if (!log_.IsAllocating()) {
    const int failure_count = log_.HasLastAllocationFailed() ? 1 : 0;
    for (const CopyNumber number : std::exchange(awaiting_copies_, {})) {
      Copy& copy = GetCopy(number);
      copy.allocation_failure_count += failure_count;
      const bool may_resume = copy.allocation_failure_count < kMaxAllocationFailureCount;
      if (may_resume && ResumeCopy(number, copy)) {
        copy.space_state = SpaceState::kAvailable;
      } else if (!may_resume || !AwaitSpace(number, copy)) {
        copy.space_state = SpaceState::kLacking;
        log_.RemoveUnneededSpareSegments();  // Other machines may share the disk.
      }
    }
  }
  if (backlog_start_time_ != kNever) backlog_time_ += now - backlog_check_time_;
  backlog_check_time_ = now;
  backlog_start_time_ = IsBacklogged() ? std::min(backlog_start_time_, now) : kNever;
}

CopyNumber CopyStore::BeginUnreservedCopy() {
  recent_copies_[next_copy_ % recent_copies_.size()] = {next_copy_, &copies_[next_copy_]};
  live_copies_.Insert(next_copy_);
  return next_copy_++;
}

void CopyStore::CheckRowSize(const StoredRow& row) const {
  Require<CorruptData>(row.bytes.size() <= row_bytes_, "a stored row has {} bytes, above {}",
                       row.bytes.size(), row_bytes_);
}

void CopyStore::UseReservedRow(Copy& copy) {
  const std::uint64_t used_bytes = std::min(copy.reserved_bytes, kRowRecordHeadBytes + row_bytes_);
  copy.reserved_bytes -= used_bytes;
  log_.ReturnSpace(used_bytes);
}

bool CopyStore::AppendBlock(CopyNumber number, RowBlock& block) {
  for (const StoredRow& row : block.GetRows()) CheckRowSize(row);
  Copy& copy = GetCopy(number);
  if (copy.space_state != SpaceState::kAvailable || !log_.AppendInPlace(number, block, copy.rows)) {
    return std::ranges::all_of(block.GetRows(),
                               [&](const StoredRow& row) { return AppendRow(number, row); });
  }
  for (const StoredRow& row : block.GetRows()) {
    UseReservedRow(copy);
    copy.digest += row.hash;
  }
  return true;
}

bool CopyStore::AppendRow(CopyNumber number, const StoredRow& row) {
  CheckRowSize(row);
  Copy& copy = GetCopy(number);
  if (copy.space_state == SpaceState::kAvailable) {
    if (WriteRow(number, copy, row)) return true;
    AwaitSpace(number, copy);
  }
  if (copy.space_state != SpaceState::kAwaited) return false;
  copy.held_rows.push_back(Encode(row));
  return true;
}

bool CopyStore::WriteRow(CopyNumber number, Copy& copy, const StoredRow& row) {
  UseReservedRow(copy);
  EncodeRecord(RowRecord{number, row}, record_);
  const std::optional<RecordLocation> location = log_.AppendRecord(number, record_, copy.wait);
  if (!location) return false;
  copy.rows.push_back(*location);
  copy.digest += row.hash;
  return true;
}

bool CopyStore::SealCopy(CopyNumber number, const Seal& seal, std::optional<StepId> step) {
  HULMESH_CHECK(HasRowsOf(number, seal), "copy={} does not match its seal", number);
  Copy& copy = GetCopy(number);
  log_.ReturnSpace(std::exchange(copy.reserved_bytes, 0));
  const auto previous_seal = std::exchange(copy.seal, SealRecord{number, seal, step});
  copy.seal_ticket = log_.GetNextSync();
  if (WriteSeal(copy, copy.wait)) return true;
  copy.seal = previous_seal;
  AwaitSpace(number, copy);
  return false;
}

void CopyStore::CommitCopy(CopyNumber number, StepId step) {
  Copy& copy = copies_.at(number);
  copy.seal.value().step = step;
  if (!WriteSeal(copy)) unwritten_commits_.insert(number);
  is_state_changed_ = true;
}

void CopyStore::DropCopy(CopyNumber number) {
  const auto entry = copies_.extract(number);
  if (auto& recent = recent_copies_[number % recent_copies_.size()]; recent.first == number)
    recent = {};
  const Copy& copy = entry.mapped();
  log_.ReturnSpace(copy.reserved_bytes);
  for (const RecordLocation& location : copy.rows) log_.ReleaseRecord(location);
  if (copy.seal_location) log_.ReleaseRecord(*copy.seal_location);
  live_copies_.Erase(number);
  awaiting_copies_.erase(number);
  unwritten_commits_.erase(number);
  corrupt_copies_.erase(number);
  is_state_changed_ = true;
}

bool CopyStore::HasRowsOf(CopyNumber number, const Seal& seal) const {
  const Copy& copy = copies_.at(number);
  return copy.rows.size() == seal.row_count && copy.digest == seal.summary.digest;
}

const Seal* CopyStore::FindSeal(CopyNumber number) const {
  const std::optional<SealRecord>& record = copies_.at(number).seal;
  return record ? &record->seal : nullptr;
}

void CopyStore::StartRead(CopyNumber number, std::size_t first_index, std::size_t budget_bytes,
                          RowsHandler handle_rows) {
  std::span<const RecordLocation> locations = copies_.at(number).rows;
  locations = locations.subspan(std::min(first_index, locations.size()));
  std::size_t count = 0;
  for (std::size_t size = 0, gap_bytes = 0; count < locations.size() && size < budget_bytes;
       ++count) {
    if (count > 0) gap_bytes += ResultLog::GetGapBytes(locations[count - 1], locations[count]);
    if (gap_bytes > (kMaxReadAmplification - 1) * budget_bytes) break;
    size += locations[count].size;
  }
  log_.StartRead(locations.first(count), [this, count, handle_rows = std::move(handle_rows)](
                                             std::span<const LogRecordView> records) {
    std::vector<StoredRow> rows;
    for (const LogRecordView& record : records) {
      if (record.type != LogRecordType::kRow) break;
      const StoredRow row = Decode<RowRecord>(record.fields).row;
      if (DecodeStoredRow(row, row_bytes_, row_buffer_)) rows.push_back(row);
    }
    handle_rows(rows.size() == count ? std::optional<std::span<const StoredRow>>(rows)
                                     : std::nullopt);
  });
}

std::set<CopyNumber> CopyStore::TakeCorruptCopies() { return std::exchange(corrupt_copies_, {}); }

const RangeSet& CopyStore::GetReceivedSteps(MachineId rank) const {
  static const RangeSet kNoSteps;
  const auto found = receipts_.find(rank);
  return found == receipts_.end() ? kNoSteps : found->second;
}

// Late receipts merge ranges, so a set that has been full can be smaller now.
bool CopyStore::MayHaveForgottenReceipt(MachineId rank, StepId step) const {
  const std::vector<RangeSet::Range>& ranges = GetReceivedSteps(rank).GetRanges();
  return ranges.size() >= kMaxReceiptRangeCount / 2 && step < ranges.front().begin;
}

bool CopyStore::AddReceipt(const Receipt& receipt) {
  if (receipt.steps.IsEmpty()) return false;
  RangeSet& steps = receipts_[receipt.rank];
  const std::vector<RangeSet::Range>& ranges = steps.GetRanges();
  const std::size_t unexpired_count =
      ranges.end() -
      std::ranges::upper_bound(ranges, expiry_.first_unexpired_step, {}, &RangeSet::Range::end);
  steps.LimitRangeCount(std::clamp(unexpired_count, kKeptReceiptRangeCount, kMaxReceiptRangeCount));
  const bool has_changed = steps.Merge(receipt.steps);
  is_state_changed_ |= has_changed;
  return has_changed;
}

void CopyStore::SetCheckpoint(const Checkpoint& checkpoint) {
  checkpoint_ = checkpoint;
  is_state_changed_ = true;
}

bool CopyStore::WriteState(AllocationWait wait) {
  StateRecord state{checkpoint_.value_or(Checkpoint()), next_copy_, live_copies_};
  for (const auto& [rank, steps] : receipts_) state.receipts.push_back({rank, steps});
  state.expiry = expiry_;
  EncodeRecord(state, record_);
  if (!ReplaceRecord(kStateOwner, state_location_, wait)) return false;
  is_state_changed_ = HasUnwrittenCommits();
  metadata_change_time_ = kNever;
  log_.RequestSync();
  return true;
}

void CopyStore::Poll(Time now) {
  log_.CompleteReads();
  if (!log_.IsOpen()) return;
  if (now >= log_.GetMaintenanceTime()) {
    const std::optional<ResultLog::SparseSegment> sparse = log_.ReclaimSpace(now);
    if (sparse && !is_moving_rows_ && (log_.IsDiskBacklogged() || !CompactSegment(*sparse)))
      log_.PostponeCompaction();
  }
  MeasureStepGap(now);
  FlushMetadata(now);
}

void CopyStore::MeasureStepGap(Time now) {
  if (std::exchange(has_begun_copy_, false) && gap_begin_time_ != kNever) {
    const Duration gap = now - std::exchange(gap_begin_time_, kNever);
    step_gap_ = gap < kMaxStepGap ? std::max(gap, step_gap_ * 7 / 8) : Duration();
  }
  if (gap_begin_time_ == kNever && !log_.HasReservations()) gap_begin_time_ = now;
}

Time CopyStore::GetNextDeadline() const {
  if (log_.HasCompleteRead()) return {};
  if (!log_.IsOpen()) return kNever;
  if (log_.IsAboutToSync() || (!awaiting_copies_.empty() && !log_.IsAllocating()) ||
      IsBacklogged() != (backlog_start_time_ != kNever)) {
    return {};
  }
  if (metadata_change_time_ == kNever)
    return is_state_changed_ ? Time{} : log_.GetMaintenanceTime();
  return std::min(log_.GetMaintenanceTime(), GetMetadataDeadline());
}

Time CopyStore::GetMetadataDeadline() const {
  return metadata_change_time_ + (log_.HasReservations()
                                      ? kBusyMetadataDelay
                                      : std::max(metadata_delay_, step_gap_ * 3 / 2));
}

// The state's size depends on what is retained, so it is written by time and not by step.
void CopyStore::FlushMetadata(Time now) {
  if (!is_state_changed_) return;
  if (metadata_change_time_ == kNever) {
    metadata_change_time_ = now;
    metadata_delay_ =
        std::clamp(now < state_write_time_ + kMaxStepGap ? 2 * metadata_delay_ : Duration(),
                   kMetadataDelay, max_metadata_delay_);
  }
  const bool shares_sync = log_.IsAboutToSync() && now >= state_write_time_ + kMetadataDelay / 2;
  if (!shares_sync && now < GetMetadataDeadline()) return;
  std::erase_if(unwritten_commits_,
                [&](CopyNumber number) { return WriteSeal(copies_.at(number)); });
  state_write_time_ = now;
  WriteState(AllocationWait::kNone);
  if (!is_state_changed_) return;
  const bool is_disk_full = !log_.IsAllocating() || log_.HasLastAllocationFailed();
  metadata_change_time_ = is_disk_full ? now + kBusyMetadataDelay : kNever;
}

bool CopyStore::ReplaceRecord(CopyNumber owner, std::optional<RecordLocation>& location,
                              AllocationWait wait) {
  const std::optional<RecordLocation> new_location = log_.AppendRecord(owner, record_, wait);
  if (!new_location) return false;
  if (location) log_.ReleaseRecord(*location);
  location = new_location;
  return true;
}

bool CopyStore::WriteSeal(Copy& copy, AllocationWait wait) {
  const SealRecord& seal = copy.seal.value();
  EncodeRecord(seal, record_);
  return ReplaceRecord(seal.copy, copy.seal_location, wait);
}

bool CopyStore::CompactSegment(const ResultLog::SparseSegment& sparse) {
  const auto is_in_segment = [&](const std::optional<RecordLocation>& location) {
    return location && location->segment == sparse.segment;
  };
  if (is_in_segment(state_location_) && !WriteState(AllocationWait::kNone)) return false;
  std::vector<std::pair<CopyNumber, const Copy*>> owners;
  std::uint64_t first_offset = UINT32_MAX;
  for (const CopyNumber number : sparse.owners) {
    const auto found = copies_.find(number);
    if (found == copies_.end()) continue;
    Copy& copy = found->second;
    if (is_in_segment(copy.seal_location) && !WriteSeal(copy)) return false;
    owners.emplace_back(number, &copy);
    for (const RecordLocation& location : copy.rows) {
      if (is_in_segment(location))
        first_offset = std::min<std::uint64_t>(first_offset, location.offset);
    }
  }
  // The copies' rows are interleaved, so a batch is one range of the file, which is read once.
  std::vector<RowId> rows;
  for (const auto& [number, copy] : owners) {
    for (std::size_t index = 0; index < copy->rows.size(); ++index) {
      const RecordLocation& location = copy->rows[index];
      if (is_in_segment(location) && location.offset < first_offset + kCompactionBatchBytes)
        rows.push_back({number, index});
    }
  }
  const auto get_location = [&](const RowId& row) { return copies_.at(row.copy).rows[row.index]; };
  std::ranges::sort(rows, {}, [&](const RowId& row) { return get_location(row).offset; });
  std::vector<RecordLocation> locations(rows.size());
  std::ranges::transform(rows, locations.begin(), get_location);
  is_moving_rows_ = true;
  log_.StartRead(locations, std::bind_front(&CopyStore::MoveRows, this, std::move(rows)));
  return true;
}

void CopyStore::MoveRows(std::span<const RowId> rows, std::span<const LogRecordView> records) {
  is_moving_rows_ = false;
  for (std::size_t index = 0; index < rows.size() && index <= records.size(); ++index) {
    const auto [number, row_index] = rows[index];
    const auto found = copies_.find(number);
    if (found == copies_.end()) continue;
    // A record's checksum does not cover its row.
    if (index == records.size() ||
        !DecodeStoredRow(Decode<RowRecord>(records[index].fields).row, row_bytes_, row_buffer_)) {
      corrupt_copies_.insert(number);
      continue;
    }
    EncodeRecord(Decode<RowRecord>(records[index].fields), record_);
    const std::optional<RecordLocation> location =
        log_.AppendRecord(number, record_, AllocationWait::kNone);
    if (!location) return log_.PostponeCompaction();
    log_.ReleaseRecord(std::exchange(found->second.rows[row_index], *location));
  }
}

std::vector<SealRecord> ListStoredCopies(Disk& disk, std::size_t row_bytes) {
  return CopyStore(disk, row_bytes, 0).ListSealedCopies();
}

}  // namespace hulmesh
