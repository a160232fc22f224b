#pragma once

#include <deque>
#include <map>

#include "control/registry/registry.h"
#include "storage/replication/retained_results.h"
#include "storage/replication/storage_messages.h"

namespace hulmesh {

// The committed copies on this machine, and the sealed ones whose outcome is being looked up.
class CopyCatalog {
 public:
  CopyCatalog(const Registry& registry, OutcomeFinder& outcome_finder, CopyStore& store);

  [[nodiscard]] const auto& GetCopies() const { return copies_.GetEntries(); }
  [[nodiscard]] std::optional<CopyNumber> FindCopy(ResultId id);
  // Returns std::nullopt if the copy is absent, or would not survive a power loss.
  [[nodiscard]] std::optional<CopyDescription> DescribeSyncedCopy(ResultId id) const;
  // Takes a copy that has a commit record, and drops it if it is expired or a duplicate.
  void AddCopy(ResultId id, JobId job, CopyNumber number);
  void DropCopy(ResultId id) { copies_.Erase(id); }
  // Requires the copy. The result stays among GetCorruptResults until it expires.
  void DropCorruptCopy(ResultId id);
  // Another machine may now have their last copy, of which the next epoch's tracker must know. A
  // restart may forget them, since RepairHistory then assumes that all copies here are lost.
  [[nodiscard]] const auto& GetCorruptResults() const { return corrupt_results_.GetEntries(); }
  // Both take a sealed copy of a decided call, and commit or drop it. `outcome` may be nullptr.
  void ApplyOutcome(CopyNumber number, const Outcome* outcome);
  void IdentifyCopy(CopyNumber number);
  [[nodiscard]] bool HasUnidentifiedCopies() const { return unidentified_count_ > 0; }
  // A sealed copy stays while Registry::MayLackOutcomes holds for it, since its outcome may still
  // be imported. This repeats the lookups, and returns the copies that they have committed.
  [[nodiscard]] std::vector<ResultId> PollUnresolvedCopies(Time now);
  [[nodiscard]] bool HasUnresolvedCopies() const { return !unresolved_copies_.empty(); }
  // Commits or drops the unresolved copies of `call`. `outcome` may be nullptr.
  void ResolveCopies(const CallId& call, const Outcome* outcome);
  [[nodiscard]] Time GetNextDeadline() const {
    if (!resolved_copies_.empty()) return {};
    return unresolved_copies_.empty() || pending_lookup_count_ > 0 ? kNever : lookup_time_;
  }
  // Returns what this machine knows from entries that a recovery of the log has lost, until the log
  // has it again.
  [[nodiscard]] std::optional<ExpiredSteps> FindUnloggedExpiry() const;

  void HandleRetentionChanged();
  void HandleReceipt(const Receipt& receipt);

  // Call it before a sync starts and after one has completed. Requires that all copies of decided
  // calls have been passed to this catalog.
  void UpdateDurablePosition();
  [[nodiscard]] LogPosition GetDurablePosition() const { return durable_position_; }
  // Returns a range with all steps whose commit records may not be durable, as of the latest
  // UpdateDurablePosition and later commits. It is {0, 0} if there are none.
  [[nodiscard]] RangeSet::Range GetUnsyncedSteps() const;

 private:
  struct PositionMark {
    SyncTicket ticket = 0;
    LogPosition position = 0;
  };

  struct UnsyncedCommits {
    SyncTicket ticket = 0;
    RangeSet::Range steps;
  };

  void HandleCopyErased(ResultId id, CopyNumber number);

  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  CopyStore& store_;
  RetainedResults<CopyNumber> copies_;
  RetainedResults<std::monostate> corrupt_results_;
  std::optional<std::uint64_t> stored_update_count_;  // Of the releases in the store's expiry.
  int unidentified_count_ = 0;
  std::multimap<CallId, CopyNumber> unresolved_copies_;
  std::vector<ResultId> resolved_copies_;
  int pending_lookup_count_ = 0;  // For `unresolved_copies_`.
  Time lookup_time_{};
  SyncTicket commit_ticket_ = 0;  // Covers all commit records so far.
  std::deque<PositionMark> position_marks_;
  std::deque<UnsyncedCommits> unsynced_commits_;
  LogPosition durable_position_ = 0;
};

}  // namespace hulmesh
