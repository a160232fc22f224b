#include "storage/replication/surplus_remover.h"

#include <algorithm>

#include "storage/replication/copy_transfer.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxRemovalCount = 4;

}  // namespace

void SurplusRemover::EndEpoch() {
  queue_.clear();
  removals_.clear();
  postponed_results_.clear();
  retry_time_ = kNever;
  timeout_count_ = 0;
}

void SurplusRemover::Poll(Time now) {
  if (now >= retry_time_) {
    retry_time_ = kNever;
    timeout_count_ = IncrementTimeoutCount(timeout_count_);
    queue_.merge(postponed_results_);
    postponed_results_.clear();
  }
  while (!queue_.empty() && removals_.size() < kMaxRemovalCount) {
    // Older results may expire before their turn.
    StartRemoval(queue_.extract(std::prev(queue_.end())).value());
  }
  if (postponed_results_.empty()) {
    if (removals_.empty()) timeout_count_ = 0;
  } else if (retry_time_ == kNever) {
    retry_time_ = now + ScaleTimeout(kTransferTimeout, timeout_count_);
  }
}

void SurplusRemover::StartRemoval(ResultId id) {
  if (removals_.contains(id)) return;
  Removal removal{get_holders_(id)};
  removal.surplus_holders = policy_.ExtractSurplusHolders(id.rank, removal.remaining_holders);
  // A drained machine keeps its copies, so that its return frees the space that their repair took,
  // unless they take space from a machine in service.
  std::erase_if(removal.surplus_holders,
                [&](MachineId holder) { return policy_.IsFileSystemExcluded(holder); });
  if (removal.surplus_holders.empty()) return;
  removal.awaited_reply_count = removal.remaining_holders.size();
  for (const MachineId holder : removal.remaining_holders) {
    peers_.SendRequest(holder,
                       RepairRequest{.id = id,
                                     .accepts_slow_disk = true,
                                     .timeout_count = timeout_count_,
                                     .action = RepairRequest::Action::kVerify},
                       std::bind_front(&SurplusRemover::HandleVerificationReply, this, id));
  }
  removals_.emplace(id, std::move(removal));
}

void SurplusRemover::HandleVerificationReply(ResultId id, RepairRequest::Reply reply) {
  Removal& removal = removals_.at(id);
  removal.has_failed |= reply != RepairRequest::Reply::kSynced;
  if (--removal.awaited_reply_count > 0) return;
  const std::vector<MachineId> holders = get_holders_(id);
  const auto has_copy = [&](MachineId holder) { return std::ranges::count(holders, holder) > 0; };
  if (removal.has_failed || !std::ranges::all_of(removal.remaining_holders, has_copy)) {
    removals_.erase(id);
    postponed_results_.insert(id);
    return;
  }
  removal.awaited_reply_count = removal.surplus_holders.size();
  for (const MachineId holder : removal.surplus_holders) {
    peers_.SendRequest(holder, RepairRequest{.id = id, .action = RepairRequest::Action::kDrop},
                       [this, id, holder](RepairRequest::Reply) { HandleDropReply(id, holder); });
  }
}

void SurplusRemover::HandleDropReply(ResultId id, MachineId holder) {
  handle_drop_(id, holder);
  if (--removals_.at(id).awaited_reply_count > 0) return;
  removals_.erase(id);
  queue_.insert(id);  // It may have gained a copy meanwhile.
}

}  // namespace hulmesh
