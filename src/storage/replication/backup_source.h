#pragma once

#include <map>
#include <vector>

#include "storage/replication/backup_holder.h"
#include "storage/replication/backup_rows.h"
#include "storage/replication/holder_policy.h"
#include "storage/replication/result_tracker.h"
#include "storage/replication/result_writer.h"
#include "storage/replication/slow_disk_list.h"

namespace hulmesh {

// Selects the holders of this rank's results, streams the rows to them and collects their
// confirmations. An overdue holder gets a replacement whose disk has answered a probe, and the
// first `copy_count` confirmations in distinct failure domains win; see journal/slow-disks.md. Rows
// beyond a holder's window wait here, where their memory is admitted; see
// journal/backup-flow-control.md. The methods that ResultWriter also has have its contracts.
class BackupSource {
 public:
  struct Dependencies {
    const ClusterConfig& config;
    const Registry& registry;
    OutcomeFinder& outcome_finder;
    StorageEnvironment& environment;
    StorePeers& peers;
    const HolderPolicy& policy;
    const CopyStore& store;
    BackupHolder& local_holder;
    ResultTracker& tracker;
    SlowDiskList& slow_disks;
  };

  BackupSource(const Dependencies& dependencies, std::uint64_t incarnation);

  // Voids all confirmations.
  void EndEpoch();
  // Has the requirements of BackupHolder::BeginEpoch. Nothing is sent before it.
  void BeginEpoch();
  // Has the contract of ResultStore::AvoidHolders.
  void AvoidHolders(const MachineSet& machines, std::vector<LinkId> links);
  void HandleOutcome(const Outcome& outcome);
  void HandleRegistryChanged();
  void HandleReply(MachineId sender, const BackupReply& reply);
  void HandleCredit(MachineId sender, const BackupCredit& credit);
  void HandleResendRequest(MachineId sender, const BackupResendRequest& request);
  // Continues the copies on this machine's disk, if CanResumeLocalCopies.
  void Poll();
  [[nodiscard]] bool CanResumeLocalCopies() const;

  void BeginResults(const ResultDescription& description);
  [[nodiscard]] std::vector<MachineId> GetBackupHolders(const CallId& call) const;
  void AppendRow(const CallId& call, const StoredRow& row, const BackupPaths& paths);
  void AppendBlock(const CallId& call, ResultBlock block);
  [[nodiscard]] BackupState GetBackupState(const CallId& call) const;
  [[nodiscard]] std::vector<CallId> TakeChangedCalls();
  void AbandonResults(const CallId& call);

 private:
  enum class HolderState : std::uint8_t { kAwaitingInventory, kStreaming, kConfirmed };
  struct Holder {
    MachineId machine = 0;
    HolderState state = HolderState::kAwaitingInventory;
    // The wait of its seal for the sync. Until a holder has confirmed, only the longest part in
    // which its disk completed no write counts, because a saturated device is slow but does not
    // stall.
    Duration sync_wait{};
    Duration progress_wait{};             // The wait at which `disk_milliseconds` last changed.
    std::uint32_t disk_milliseconds = 0;  // As last reported.
    // For a replacement, the wait of the holder that it replaces. It is not overdue sooner, so the
    // number of further copies is logarithmic in the total wait.
    Duration previous_wait{};
    bool is_overdue = false;
    std::optional<BackupRows::Cursor> unsent_rows;     // Set while rows wait for its window.
    std::vector<BackupResendRequest> resend_requests;  // Unserved ones imply `unsent_rows`.
    Bytes token_bitmap;              // Of the rows that it had at its latest kAccepted.
    std::uint64_t excess_bytes = 0;  // Of the rows that it got beyond a full window.
    std::vector<LinkId> path_links;  // Of the paths that routes have chosen for its rows.

    [[nodiscard]] Duration GetTotalWait() const { return previous_wait + sync_wait; }
  };
  struct Window {
    std::uint64_t used_bytes = 0;
    bool has_unsent_rows = false;  // Possibly of a backup that has ended since.
    JobId last_job = 0;            // That has had a turn.
  };
  struct ProbeResult {
    Duration sync_wait{};
    Duration disk_time{};  // Includes the machine's copies of the same call.
  };
  struct Backup {
    ResultDescription description;
    BackupId id;
    BackupRows rows;
    std::uint32_t row_count = 0;
    ResultSummary summary;
    std::vector<Holder> holders;
    MachineSet full_disks;
    MachineSet stalled_disks;
    MachineSet probed_machines;
    std::map<MachineId, ProbeResult> probe_results;  // Of those that have answered.
    MachineId last_full_disk = kNoMachine;
    std::uint64_t free_bytes = 0;                // Of `last_full_disk`.
    std::string memory_error;                    // The same.
    int reclamation_count = 0;                   // That it has requested.
    bool is_awaiting_space = false;              // Its holders do not suffice until one has ended.
    bool may_get_space = true;                   // A further one is worth a request.
    std::optional<Duration> shortest_disk_time;  // Among the holders that have confirmed.
    std::optional<Epoch> seal_epoch;
    std::optional<Failure> failure;
    bool is_abandoned = false;
    bool is_next_call = false;  // Of its job. The streaming holders have been told so.

    void CountRow(const StoredRow& row);
    [[nodiscard]] bool HasAllRows() const { return row_count == description.row_count; }
    [[nodiscard]] bool IsConfirmed() const;
    // Returns the wait for a sync after which a holder is overdue.
    // `wait` is that of the holder's seal so far.
    [[nodiscard]] bool IsLate(const Holder& holder, Duration wait) const;
    // Returns whether `machine` has answered a probe, and would need far less than `wait` for a
    // copy.
    [[nodiscard]] bool HasFastProbe(MachineId machine, Duration wait) const;
    [[nodiscard]] std::vector<MachineId> ListHolders() const;
    [[nodiscard]] std::vector<MachineId> ListConfirmedHolders() const;
  };

  // Returns nullptr if the call's results have ended or failed.
  [[nodiscard]] Backup* FindOpenBackup(const CallId& call);
  // Adds holders in `state` until they suffice, first from `preferred_holders`. Returns false if
  // there are not enough usable machines.
  [[nodiscard]] bool AddHolders(Backup& backup, HolderState state,
                                std::span<const MachineId> preferred_holders = {});
  // Returns a machine that is neither avoided nor a holder yet, and that `other_holders` need.
  [[nodiscard]] std::optional<MachineId> SelectResponsiveHolder(
      const Backup& backup, std::span<const MachineId> other_holders,
      std::span<const MachineId> candidates) const;
  [[nodiscard]] std::vector<MachineId> SortNearbyCandidates(const Backup& backup) const;
  void AddHolder(Backup& backup, const Holder& holder);
  void ReplaceRefusingHolder(Backup& backup, MachineId machine, const BackupReply& reply);
  // Adds holders until they suffice, or else has space reclaimed for them, or else fails the
  // backup.
  void RestoreHolders(Backup& backup);
  void RequestSpace(Backup& backup);
  void ReplaceOverdueHolders(Backup& backup);
  // Adds a holder that completes `other_holders`, and returns it, if a probe has shown a disk that
  // is fast in comparison with `wait`. Otherwise sends further probes.
  [[nodiscard]] std::optional<MachineId> AddReplacement(Backup& backup,
                                                        std::span<const MachineId> other_holders,
                                                        Duration wait);
  // If the confirmed holders suffice, keeps `copy_count` of them and cancels all others.
  void ConfirmIfComplete(Backup& backup);
  void CancelHolders(Backup& backup);
  void FailBackup(Backup& backup, Failure failure);
  void FailWithoutHolders(Backup& backup);
  // Returns the one of `paths` for the next row of `holder` and records its links, or else an empty
  // one, which selects the shortest.
  [[nodiscard]] std::span<const Port> TakePath(const BackupPaths& paths, Holder& holder);
  [[nodiscard]] bool HasAvoidedLink(std::span<const LinkId> links) const;
  // True if no earlier call of its job is undecided, so that the caller probably waits for it.
  [[nodiscard]] bool IsNextCall(const CallId& call) const;
  void AnnounceBackup(const Backup& backup, MachineId holder);
  // Sends the row, if it is not empty, and with `seals` the seal.
  void SendToHolder(Backup& backup, MachineId holder, ByteView row_message, bool seals,
                    std::span<const Port> path = {});
  [[nodiscard]] bool IsWindowFull(MachineId holder) const;
  // True if `holder` may get a row of `backup` without waiting for its job's turn.
  [[nodiscard]] bool CanSendRow(const Backup& backup, const Holder& holder) const;
  // Returns whether `holder` gets the rows from `cursor` on only later, and has them wait if so.
  [[nodiscard]] bool DeferRows(const Backup& backup, Holder& holder,
                               const BackupRows::Cursor& cursor);
  void UseWindow(Holder& holder, std::uint64_t byte_count);
  // These three skip the rows in the holder's `token_bitmap`.
  void SendRow(Backup& backup, Holder& holder, const BackupRows::Row& row);
  void SendBlockRow(Backup& backup, Holder& holder, const StoredRow& row);
  void SendBlock(Backup& backup, Holder& holder, BackupRows::Block& block);
  // Sends the rows that `token_bitmap` lacks, or has them wait.
  void SendMissingRows(Backup& backup, Holder& holder, ByteView token_bitmap);
  // Sends the rows that wait for `machine` until its window is full. The jobs take turns, each with
  // its oldest backup.
  void SendUnsentRows(MachineId machine);
  void ResendRows(Backup& backup, Holder& holder, const BackupResendRequest& request);
  // Serves a resend request, or else advances `holder.unsent_rows` by one row or block, or resets
  // it at the end.
  void SendNextUnsentRow(Backup& backup, Holder& holder);
  void EndBackup(const CallId& call, const Outcome* known_outcome);

  const ClusterConfig& config_;
  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  StorageEnvironment& environment_;
  StorePeers& peers_;
  const HolderPolicy& policy_;
  const CopyStore& store_;
  BackupHolder& local_holder_;
  ResultTracker& tracker_;
  SlowDiskList& slow_disks_;
  const std::vector<MachineId> nearby_holders_;
  const std::vector<MachineId> small_copy_holders_;
  const std::vector<MachineId> all_candidates_;
  MachineSet avoided_holders_;
  std::vector<LinkId> avoided_links_;
  bool is_active_ = false;
  std::uint32_t next_attempt_;
  std::map<CallId, Backup> backups_;
  std::vector<Window> windows_;  // Per machine.
  std::vector<CallId> changed_calls_;
  Bytes message_buffer_;
};

}  // namespace hulmesh
