#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "storage/replication/copy_catalog.h"
#include "storage/replication/disk_health.h"
#include "storage/replication/store_peers.h"

namespace hulmesh {

// Writes the copies of undecided calls, this machine's own included, and confirms their seals.
// While its disk has a backlog, it withholds the credit that sources need for further rows.
class BackupHolder {
 public:
  BackupHolder(const Registry& registry, StorePeers& peers, CopyStore& store, CopyCatalog& catalog,
               DiskHealth& health)
      : registry_(registry), peers_(peers), store_(store), catalog_(catalog), health_(health) {}

  // Takes a sealed copy of an earlier process. It is never confirmed.
  void AddRecoveredCopy(const SealRecord& record);
  // Voids the seals that are waiting for rows or for a sync.
  void EndEpoch();
  // Drops the copies that cannot be sealed again. Requires that the registry has reached the epoch,
  // and that HandleRegistryChanged has followed.
  void BeginEpoch();
  void HandleOutcome(const Outcome& outcome);
  void HandleRegistryChanged();
  // As in ResultStore.
  void RequestSync(const CallId& call);
  // While links seem not to deliver, a sync waits for no further copy of its call. That copy's rank
  // may have turned to another holder.
  void SetHasSilentLinks(bool has_silent_links) {
    has_deferral_changed_ |= has_silent_links;
    has_silent_links_ = has_silent_links;
  }

  void HandleReservation(MachineId rank, const BackupReservation& message);
  void HandleRow(MachineId rank, const BackupRow& message);
  // Has the requirements of CopyStore::AppendBlock.
  void HandleBlock(MachineId rank, const BackupBlock& message);
  void HandleDrop(MachineId rank, const BackupDrop& message);
  void HandleSeal(MachineId rank, const BackupSeal& message);
  void HandleInquiry(MachineId rank, const BackupInquiry& message);
  void HandleProbe(MachineId rank, const BackupProbe& message);
  void HandleCancellation(MachineId rank, const BackupCancellation& message);
  // Answers the seals and probes that are synced, and reports the seals that wait long.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct PendingCopy {
    MachineId rank = 0;
    std::optional<std::uint32_t> attempt;  // Empty for a recovered copy.
    std::optional<CopyNumber> number;      // Empty once it is refused or cancelled.
    std::uint32_t row_count = 0;
    std::uint32_t stored_row_count = 0;
    Bytes token_bitmap;
    Duration initial_busy_time{};  // Of the disk.
    bool is_refused = false;
    bool has_discarded_rows = false;  // Its source must send them again after the backlog.
    bool is_sealed = false;           // In this epoch.
    bool is_in_epoch = false;         // Its source has used it in this epoch.
    bool accepts_slow_disk = false;
    std::optional<Seal> awaited_seal;  // Has arrived, but is not written.
    Duration seal_backlog_time{};      // CopyStore::GetBacklogTime when that seal arrived.
    Duration report_wait{};            // The part of the backlog since then for the next kSyncing.

    // Throws CorruptData if the index is out of range.
    [[nodiscard]] bool HasToken(std::uint32_t token_index) const;
    void AddToken(std::uint32_t token_index);
  };
  // What this machine has not yet returned of one source's window.
  struct Credit {
    std::uint64_t unsent_bytes = 0;
    std::uint64_t withheld_bytes = 0;  // After drops. Always below kBackupWindowBytes.

    [[nodiscard]] bool IsDue() const;
  };
  struct Confirmation {
    SyncTicket ticket = 0;
    MachineId rank = 0;
    BackupId id;
    Duration initial_busy_time{};
    Time request_time{};  // Of its sync.
    Time report_time{};   // Of the next kSyncing.
  };

  // Returns nullptr if the call is decided.
  [[nodiscard]] PendingCopy* FindOrAddCopy(MachineId rank, const BackupId& id, bool& is_new);
  // Returns nullptr if the copy takes no rows.
  [[nodiscard]] PendingCopy* OpenCopy(MachineId rank, const BackupId& id, std::uint32_t row_count,
                                      const BackupInquiry* inquiry = nullptr);
  void BeginCopy(PendingCopy& copy, const BackupId& id, const BackupInquiry* inquiry);
  void StoreRow(MachineId rank, const BackupRow& message);
  void AddCredit(MachineId rank, std::uint64_t byte_count);
  void SendDueCredits();
  void RequestDiscardedRows();
  // Returns false if rows of `byte_count` would wait and fit no memory. They are requested again.
  [[nodiscard]] bool AdmitRows(PendingCopy& copy, std::size_t byte_count);
  // Seals or refuses the copies that have awaited space.
  void ContinueAwaitingCopies(Time now);
  // Reports the seals that wait long for their rows because of the disk.
  void ReportBacklog(Time now);
  void SendProgress(const Confirmation& confirmation, BackupStatus status, Duration wait);
  void SealIfComplete(PendingCopy& copy, const BackupId& id);
  [[nodiscard]] bool ExpectsFurtherSeal(const CallId& call) const;
  void RequestDueSync(Time now);
  void WriteNewProbes(Time now);
  // For a copy that has not got its space.
  void RefuseCopy(PendingCopy& copy, const BackupId& id);
  void DropRows(PendingCopy& copy);
  // Returns the call's sealed copies, and drops its other ones.
  [[nodiscard]] std::vector<CopyNumber> TakeSealedCopies(const CallId& call);

  const Registry& registry_;
  StorePeers& peers_;
  CopyStore& store_;
  CopyCatalog& catalog_;
  DiskHealth& health_;
  std::map<CallId, std::vector<PendingCopy>> copies_;
  std::set<CallId> awaiting_calls_;  // Those with a copy that has awaited space.
  std::map<MachineId, Credit> credits_;
  bool has_due_credit_ = false;
  bool has_discarded_rows_ = false;  // Of any copy. Implies `has_due_credit_`.
  std::size_t backlog_bytes_ = 0;    // Of the rows that have arrived during the present backlog.
  Time backlog_report_time_ = kNever;
  // Seals of calls that cannot commit yet. They wait, so that one sync, one round of confirmations
  // and one commit cover several calls of a pipelined job. Measurements:
  // journal/pipelined-layers.md.
  std::vector<Confirmation> deferred_confirmations_;
  std::map<JobId, CallIndex> requested_calls_;  // The latest of RequestSync, until it is decided.
  bool has_deferral_changed_ = false;
  bool has_silent_links_ = false;
  Time deferral_end_time_ = kNever;  // While they only wait for other copies of the same call.
  std::deque<Confirmation> confirmations_;
  Time report_time_ = kNever;             // No later than the earliest of `confirmations_`.
  std::vector<Confirmation> new_probes_;  // Not yet written.
  Time probe_write_time_ = kNever;
  std::deque<Confirmation> probes_;
};

}  // namespace hulmesh
