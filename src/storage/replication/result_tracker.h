#pragma once

#include <map>
#include <set>
#include <vector>

#include "storage/replication/holder_policy.h"
#include "storage/replication/non_member_locator.h"
#include "storage/replication/retained_results.h"
#include "storage/replication/slow_disk_list.h"
#include "storage/replication/store_peers.h"
#include "storage/replication/surplus_remover.h"

namespace hulmesh {

// Knows the holders of the retained results of this machine's rank, and of the absent ranks for
// which it is the tracker. It forwards receipts to them, has missing copies made and surplus ones
// dropped, and counts. It searches the non-members for the results that no member has.
class ResultTracker {
 public:
  // Adds a receipt to the store, which leads to HandleReceipt.
  using ReceiptHandler = std::function<void(const Receipt&)>;

  ResultTracker(const ClusterConfig& config, const Registry& registry, StorePeers& peers,
                const HolderPolicy& policy, const CopyStore& store, SlowDiskList& slow_disks,
                NonMemberLocator& locator, ReceiptHandler apply_receipt);

  // Forgets all holders, but not the results, so that a result without a copy counts as lost.
  void EndEpoch();
  // Requires that the registry has reached the epoch.
  void BeginEpoch();
  void HandleInventory(MachineId sender, const Inventory& inventory);
  // All inventories of the epoch have arrived.
  void StartRepair();
  void AddCopies(const CopyDescription& description, std::span<const MachineId> holders);
  void RemoveCopy(ResultId id, MachineId holder);
  void HandleRetentionChanged() { results_.HandleRetentionChanged(); }
  // Call it after the store has added `receipt`.
  void HandleReceipt(const Receipt& receipt);
  // Returns the steps of this machine's rank of which `holder` is still to be told.
  [[nodiscard]] RangeSet TakeUnsentReceipt(MachineId holder);

  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

  // Returns std::nullopt until StartRepair, and while a result awaits its first search.
  [[nodiscard]] std::optional<ResultCounts> GetCounts() const;
  [[nodiscard]] bool HasResultWithoutMemberCopy() const { return !memberless_results_.empty(); }
  // True until it knows all copies of this epoch, and has tried to have the surplus ones dropped.
  [[nodiscard]] bool MayRemoveCopies() const {
    return !is_repair_started_ || surplus_remover_.IsBusy();
  }
  [[nodiscard]] bool IsTracked(ResultId id) const { return results_.GetEntries().contains(id); }
  [[nodiscard]] std::vector<MachineId> GetHolders(ResultId id);
  [[nodiscard]] std::vector<StoredStep> ListSteps(StepId first_step) const;

 private:
  struct Result {
    std::uint32_t token_count = 0;
    std::vector<MachineId> holders;
    std::uint8_t timeout_count = 0;  // Of its repair.
    // These two apply while `holders` is empty.
    bool is_searched = false;
    std::optional<DirectSource> direct_source;
  };

  // Returns nullptr if the result has expired.
  Result* FindOrAddResult(const CopyDescription& description);
  // Brings the sets below in line with `result`, which is nullptr if it was erased.
  void ClassifyResult(ResultId id, const Result* result);
  void QueueReceipt(ResultId id, std::span<const MachineId> holders);
  // Discards what the searches have found.
  void ResetSearch(ResultId id, Result& result);
  [[nodiscard]] bool CanStartSearch() const;
  void SearchNonMembers(Time now);
  void HandleSearchResult(const NonMemberLocator::SearchResult& search);
  void RepairResults(Time now);
  [[nodiscard]] const std::vector<MachineId>& GetCandidates(MachineId rank);
  // Returns false if no machine can take a copy now.
  [[nodiscard]] bool RequestRepair(ResultId id);
  void HandleRepairReply(const CopyDescription& description, MachineId target,
                         bool accepts_slow_disk, RepairRequest::Reply reply);

  const ClusterConfig& config_;
  const Registry& registry_;
  StorePeers& peers_;
  const HolderPolicy& policy_;
  const CopyStore& store_;
  SlowDiskList& slow_disks_;
  NonMemberLocator& locator_;
  const ReceiptHandler apply_receipt_;
  RetainedResults<Result> results_;
  bool is_repair_started_ = false;
  std::map<MachineId, MachineSet> inventory_senders_;  // Per rank.

  std::set<ResultId> memberless_results_;  // No member has a copy.
  std::set<ResultId> unsearched_results_;  // The subset that awaits its first search.
  std::set<ResultId> lost_results_;        // The subset without a `direct_source`.
  std::set<ResultId> under_replicated_results_;
  std::map<MachineId, std::set<StepId>> unreceived_steps_;  // Per rank; without lost results.
  // A result counts as unclaimed once its client has had a full interval to send its receipt.
  std::array<StepId, 2> interval_step_counts_{};
  Time interval_end_time_ = kNever;

  std::map<std::pair<MachineId, MachineId>, RangeSet> unsent_receipts_;  // Per holder and rank.
  Time receipt_time_ = kNever;

  std::set<ResultId> search_queue_;  // Repeated searches, since a non-member may start or stop.
  bool is_searching_ = false;
  Time search_time_ = kNever;

  std::set<ResultId> repair_queue_;
  std::set<ResultId> repairs_in_flight_;
  std::set<ResultId> postponed_repairs_;
  MachineSet full_disks_;
  bool is_reclaiming_ = false;  // A ReclaimRequest is in flight.
  Time retry_time_ = kNever;
  std::map<MachineId, std::vector<MachineId>> candidates_;  // Per rank.
  SurplusRemover surplus_remover_{peers_, policy_,
                                  std::bind_front(&ResultTracker::GetHolders, this),
                                  std::bind_front(&ResultTracker::RemoveCopy, this)};
};

}  // namespace hulmesh
