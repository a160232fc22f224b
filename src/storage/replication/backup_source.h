#pragma once

#include <map>
#include <vector>

#include "storage/replication/backup_holder.h"
#include "storage/replication/holder_policy.h"
#include "storage/replication/result_tracker.h"
#include "storage/replication/result_writer.h"
#include "storage/replication/slow_disk_list.h"

namespace hulmesh {

// Selects the holders of this rank's results, streams the rows to them and collects their
// confirmations. The methods that ResultWriter also has have its contracts.
class BackupSource {
 public:
  struct Dependencies {
    const ClusterConfig& config;
    const Registry& registry;
    OutcomeFinder& outcome_finder;
    StorageHost& host;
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
  void HandleOutcome(const Outcome& outcome);
  void HandleRegistryChanged();
  void HandleReply(MachineId sender, const BackupReply& reply);

  void BeginResults(const ResultDescription& description);
  [[nodiscard]] std::vector<MachineId> GetBackupHolders(const CallId& call) const;
  void AppendResult(const CallId& call, const TokenResult& result, const BackupPaths& paths);
  [[nodiscard]] BackupState GetBackupState(const CallId& call) const;
  [[nodiscard]] std::vector<CallId> TakeChangedCalls();
  void AbandonResults(const CallId& call);

 private:
  enum class HolderState : std::uint8_t { kAwaitingInventory, kStreaming, kConfirmed };
  struct Holder {
    MachineId machine = 0;
    HolderState state = HolderState::kAwaitingInventory;
    bool is_replaced = false;  // It is slow, and is cancelled if its replacement confirms first.
  };
  struct Backup {
    ResultDescription description;
    BackupId id;
    std::vector<Bytes> messages;  // Whole BackupRow messages, in blocks.
    std::uint32_t row_count = 0;
    ResultSummary summary;
    std::vector<Holder> holders;
    MachineSet full_disks;
    int failed_holder_count = 0;  // Those that were full or slow in this epoch.
    MachineId last_full_disk = kNoMachine;
    std::uint64_t free_bytes = 0;                // Of `last_full_disk`.
    int reclamation_count = 0;                   // That it has requested.
    bool is_awaiting_space = false;              // Its holders do not suffice until one has ended.
    bool may_get_space = true;                   // A further one is worth a request.
    std::optional<Duration> shortest_disk_time;  // Among the holders that have confirmed.
    std::optional<Epoch> seal_epoch;
    std::optional<Failure> failure;
    bool is_abandoned = false;

    [[nodiscard]] bool HasAllRows() const { return row_count == description.row_count; }
    [[nodiscard]] bool IsConfirmed() const;
    // Leaves out those that are replaced.
    [[nodiscard]] std::vector<MachineId> ListHolders() const;
    [[nodiscard]] std::vector<MachineId> ListConfirmedHolders() const;
  };

  // Adds holders in `state` until they suffice, first from `preferred_holders`. Returns false if
  // there are not enough usable machines.
  [[nodiscard]] bool AddHolders(Backup& backup, HolderState state,
                                std::span<const MachineId> preferred_holders = {});
  // Adds a holder, beyond `copy_count`, in each crash domain that lacks one and has a disk that is
  // neither full nor slow, unless too many holders have failed. Requires sufficient holders.
  void AddCrashDomainHolders(Backup& backup, HolderState state,
                             std::span<const MachineId> first_candidates);
  [[nodiscard]] std::vector<MachineId> SortNearbyCandidates(const Backup& backup) const;
  [[nodiscard]] std::optional<MachineId> SelectHolder(const Backup& backup,
                                                      std::span<const MachineId> first_candidates,
                                                      bool accepts_slow_disk) const;
  // Prefers another host to the crash domain of `slow_holder`, since machines often share a disk
  // and a second replacement waits for kDiskTimeout.
  [[nodiscard]] std::optional<MachineId> SelectReplacement(const Backup& backup,
                                                           MachineId slow_holder) const;
  void AddHolder(Backup& backup, MachineId machine, HolderState state);
  void ReplaceRefusingHolder(Backup& backup, MachineId machine, const BackupReply& reply);
  // Adds holders until they suffice, or else has space reclaimed for them, or else fails the
  // backup.
  void CompleteHolders(Backup& backup);
  void RequestSpace(Backup& backup);
  void ReplaceSlowHolder(Backup& backup, Holder& holder, Duration sync_wait);
  void ConfirmHolder(Backup& backup, Holder& holder);
  // Cancels the unconfirmed holders if the confirmed ones suffice, and no holder that is not
  // replaced would add a crash domain.
  void ConfirmIfComplete(Backup& backup);
  void CancelHolders(Backup& backup);
  [[nodiscard]] ByteView StoreMessage(Backup& backup, const BackupRow& message);
  [[nodiscard]] std::span<const Port> FindPath(const BackupPaths& paths, MachineId holder) const;
  // True if no earlier call of its job is undecided, so that the caller probably waits for it.
  [[nodiscard]] bool IsNextCall(const CallId& call) const;
  void AnnounceBackup(const Backup& backup, MachineId holder);
  // Sends the row, if it is not empty, and with `seals` the seal.
  void SendToHolder(Backup& backup, MachineId holder, ByteView row_message, bool seals,
                    std::span<const Port> path = {});
  void SendMissingRows(Backup& backup, MachineId holder, ByteView token_bitmap);
  void EndBackup(const CallId& call, const Outcome* known_outcome);

  const ClusterConfig& config_;
  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  StorageHost& host_;
  StorePeers& peers_;
  const HolderPolicy& policy_;
  const CopyStore& store_;
  BackupHolder& local_holder_;
  ResultTracker& tracker_;
  SlowDiskList& slow_disks_;
  const std::vector<MachineId> nearby_holders_;
  const std::vector<MachineId> small_copy_holders_;
  const std::vector<MachineId> all_candidates_;
  bool is_active_ = false;
  std::uint32_t next_attempt_;
  std::map<CallId, Backup> backups_;
  std::vector<CallId> changed_calls_;
  Bytes row_buffer_;
  Bytes message_buffer_;
};

}  // namespace hulmesh
