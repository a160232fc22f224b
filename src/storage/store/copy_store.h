#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/store/result_log.h"

namespace hulmesh {

enum class SpaceState : std::uint8_t {
  kAvailable,
  kAwaited,  // The disk is creating a file. The copy's rows wait in memory.
  kLacking,  // The disk has turned out to be full, so the copy must be dropped.
};

// The copies, receipts and checkpoint of one data directory. A copy is the results of one rank in
// one call: rows in any order, and then a seal. Writes are durable after the next sync of
// `GetLog()`.
class CopyStore {
 public:
  // Gets verified rows, which are valid during the call, or std::nullopt if one is corrupt.
  using RowsHandler = std::function<void(std::optional<std::span<const StoredRow>>)>;

  // Recovers the complete and intact copies, and changes no file. `row_bytes` is the size of a
  // decoded row, and `seed` must be new in each process.
  CopyStore(Disk& disk, std::size_t row_bytes, std::uint64_t seed);

  [[nodiscard]] ResultLog& GetLog() { return log_; }
  [[nodiscard]] const ResultLog& GetLog() const { return log_; }
  [[nodiscard]] std::vector<SealRecord> ListSealedCopies() const;
  // Returns the number of committed copies that recovery has found corrupt.
  [[nodiscard]] std::size_t GetCorruptCopyCount() const { return corrupt_copy_count_; }

  [[nodiscard]] std::uint64_t GetRequiredBytes(std::uint32_t row_count) const;
  // Reserves the space of `row_count` rows, or starts to. Returns std::nullopt if the disk is full.
  [[nodiscard]] std::optional<CopyNumber> BeginCopy(std::uint32_t row_count);
  [[nodiscard]] SpaceState GetSpaceState(CopyNumber number) { return GetCopy(number).space_state; }
  // Starts a copy that may use the space that reservations leave free, and wait without a limit.
  [[nodiscard]] CopyNumber BeginUnreservedCopy();
  // These three return false if the disk is full. The first two throw CorruptData, and
  // append nothing, if a row is too long.
  [[nodiscard]] bool AppendRow(CopyNumber number, const StoredRow& row);
  // No other thread may use `block` yet. The disk may read it later, so it can be appended once.
  [[nodiscard]] bool AppendBlock(CopyNumber number, RowBlock& block);
  // Requires SpaceState::kAvailable and HasRowsOf. It also returns false if the copy then awaits
  // space. A copy may be sealed again.
  [[nodiscard]] bool SealCopy(CopyNumber number, const Seal& seal, std::optional<StepId> step);
  // Records the step of a sealed copy. On a full or slow disk that happens later; see
  // HasUnwrittenCommits.
  void CommitCopy(CopyNumber number, StepId step);
  [[nodiscard]] bool HasUnwrittenCommits() const { return !unwritten_commits_.empty(); }
  void DropCopy(CopyNumber number);

  // Returns whether the copy has exactly the rows that `seal` describes.
  [[nodiscard]] bool HasRowsOf(CopyNumber number, const Seal& seal) const;
  // Returns whether the rows and the latest seal of a sealed copy are durable.
  [[nodiscard]] bool IsCopySynced(CopyNumber number) const {
    return log_.IsSynced(copies_.at(number).seal_ticket);
  }
  // Returns nullptr if the copy is not sealed.
  [[nodiscard]] const Seal* FindSeal(CopyNumber number) const;
  // Reads the rows from `first_index` on, up to about `budget_bytes`. A later Poll calls
  // `handle_rows`, even if the copy is dropped by then.
  void StartRead(CopyNumber number, std::size_t first_index, std::size_t budget_bytes,
                 RowsHandler handle_rows);
  // Returns and clears the copies whose rows were found corrupt when they were to be moved.
  [[nodiscard]] std::set<CopyNumber> TakeCorruptCopies();

  // Receipts only accumulate, and a missing one only retains a result for longer.
  [[nodiscard]] const std::map<MachineId, RangeSet>& GetReceipts() const { return receipts_; }
  [[nodiscard]] const RangeSet& GetReceivedSteps(MachineId rank) const;
  // Returns whether the receipts of `rank` may have had `step`, before they exceeded their bound.
  [[nodiscard]] bool MayHaveForgottenReceipt(MachineId rank, StepId step) const;
  // Returns true if it has added a step.
  bool AddReceipt(const Receipt& receipt);
  // It is written with the next change of the state, such as the drop of a copy.
  [[nodiscard]] ExpiryRecord& GetExpiry() { return expiry_; }
  [[nodiscard]] const std::optional<Checkpoint>& GetCheckpoint() const { return checkpoint_; }
  void SetCheckpoint(const Checkpoint& checkpoint);
  // Appends the receipts, the checkpoint and the drops, which otherwise Poll does.
  // Returns false if the disk is full or `wait` has ended.
  bool WriteState(AllocationWait wait = AllocationWait::kUnlimited);

  // True while rows wait in memory, for a file or for the device. Whoever brings more should pause.
  [[nodiscard]] bool IsBacklogged() const {
    return !awaiting_copies_.empty() || log_.IsDiskBacklogged();
  }
  // Returns when the current backlog has lasted `timeout`, or kNever.
  [[nodiscard]] Time GetBacklogDeadline(Duration timeout) const {
    return backlog_start_time_ == kNever ? kNever : backlog_start_time_ + timeout;
  }
  // Returns the total duration of all backlogs.
  [[nodiscard]] Duration GetBacklogTime() const { return backlog_time_; }
  // Continues the copies that await space. Call it after ResultLog::CompleteSyncs.
  void ContinueWrites(Time now);

  // Completes reads, writes what is due, and moves the live records out of sparse segments.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Copy {
    std::vector<RecordLocation> rows;
    std::uint64_t digest = 0;
    std::uint64_t reserved_bytes = 0;
    AllocationWait wait = AllocationWait::kUnlimited;
    SpaceState space_state = SpaceState::kAvailable;
    std::uint64_t unreserved_bytes = 0;  // That it still has to reserve.
    std::vector<Bytes> held_rows;        // Encoded StoredRows, while it awaits space.
    int allocation_failure_count = 0;
    SyncTicket seal_ticket = 0;
    std::optional<SealRecord> seal;
    std::optional<RecordLocation> seal_location;
  };
  struct RowId {
    CopyNumber copy = 0;
    std::size_t index = 0;
  };

  void RecoverCopies();
  [[nodiscard]] Copy& GetCopy(CopyNumber number);
  void CheckRowSize(const StoredRow& row) const;
  void UseReservedRow(Copy& copy);
  [[nodiscard]] bool WriteRow(CopyNumber number, Copy& copy, const StoredRow& row);
  // After a failed reservation or write: has the copy await space, and returns true, if the log is
  // creating a file.
  bool AwaitSpace(CopyNumber number, Copy& copy);
  // Returns whether the copy has its reservation, and the log all its rows.
  [[nodiscard]] bool ResumeCopy(CopyNumber number, Copy& copy);
  [[nodiscard]] bool ReplaceRecord(CopyNumber owner, std::optional<RecordLocation>& location,
                                   AllocationWait wait);
  [[nodiscard]] bool WriteSeal(Copy& copy, AllocationWait wait = AllocationWait::kNone);
  [[nodiscard]] Time GetMetadataDeadline() const;
  void MeasureStepGap(Time now);
  void FlushMetadata(Time now);
  // Returns false if the disk is full.
  [[nodiscard]] bool CompactSegment(const ResultLog::SparseSegment& sparse);
  void MoveRows(std::span<const RowId> rows, std::span<const LogRecordView> records);

  const std::size_t row_bytes_;
  ResultLog log_;
  std::map<CopyNumber, Copy> copies_;
  // By number modulo its size. A search of `copies_` for each row would miss the cache at each
  // level.
  std::array<std::pair<CopyNumber, Copy*>, 8> recent_copies_{};
  RangeSet live_copies_;
  CopyNumber next_copy_ = 1;
  std::set<CopyNumber> awaiting_copies_;
  Time backlog_start_time_ = kNever;
  Time backlog_check_time_{};
  Duration backlog_time_{};
  std::set<CopyNumber> unwritten_commits_;
  std::set<CopyNumber> corrupt_copies_;
  std::size_t corrupt_copy_count_ = 0;
  std::map<MachineId, RangeSet> receipts_;
  ExpiryRecord expiry_;
  std::optional<Checkpoint> checkpoint_;
  std::optional<RecordLocation> state_location_;
  bool is_state_changed_ = false;
  bool is_moving_rows_ = false;
  Time state_write_time_{};
  bool has_begun_copy_ = false;  // Since the last Poll.
  Time gap_begin_time_{};        // kNever while a copy is being written.
  Duration step_gap_{};          // A decaying maximum of the times without such a copy.
  Time metadata_change_time_ = kNever;
  const Duration max_metadata_delay_;
  Duration metadata_delay_{};
  EncodedRecord record_;
  Bytes row_buffer_;
};

// Returns the seals of the complete and intact copies on `disk`, whose decoded rows have
// `row_bytes`. Changes no file.
[[nodiscard]] std::vector<SealRecord> ListStoredCopies(Disk& disk, std::size_t row_bytes);

}  // namespace hulmesh
