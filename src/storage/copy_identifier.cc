#include "storage/copy_identifier.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

// The time that a source has in a new epoch to claim the pending copies of its earlier epochs.
constexpr Duration kClaimTimeout = std::chrono::seconds(5);

}  // namespace

CopyIdentifier::CopyIdentifier(StoreContext& context, BackupSource& source, ArchiveClient& archive,
                               std::function<void()> handle_identified_copies)
    : context_(context),
      source_(source),
      archive_(archive),
      handle_identified_copies_(std::move(handle_identified_copies)) {}

void CopyIdentifier::BeginEpoch(bool has_missed_steps) {
  phase_ = Phase::kNotStarted;
  has_missed_steps_ |= has_missed_steps;
}

void CopyIdentifier::Poll(Time now) {
  if (phase_ == Phase::kNotStarted) {
    claim_deadline_ = now + kClaimTimeout;
    // Without an unidentified copy, the read serves to delete this machine's records.
    if (has_missed_steps_ || CountUnidentifiedCopies(std::nullopt) > 0) {
      phase_ = Phase::kReadArchive;
      archive_.ReadRange(MakeMissedCommitRange(context_.machine),
                         std::bind_front(&CopyIdentifier::ApplyMissedCommits, this));
    } else {
      phase_ = Phase::kAwaitClaims;
    }
  } else if (phase_ == Phase::kAwaitClaims && now >= claim_deadline_) {
    phase_ = Phase::kDone;
    // A copy is committed only in an epoch in which its source has asked for a confirmation.
    context_.catalog.DropPendingIf(
        [&](const PendingCopy& copy) { return copy.last_used_epoch != context_.epoch; });
  }
}

std::uint32_t CopyIdentifier::CountUnidentifiedCopies(std::optional<MachineId> rank) const {
  if (phase_ >= Phase::kAwaitClaims) return 0;
  return std::ranges::count_if(context_.catalog.GetPendingCopies(), [&](const auto& entry) {
    const auto& [id, copy] = entry;
    return id.rank == rank.value_or(id.rank) && copy.segment->IsComplete() &&
           context_.host.MayHaveLeftHistory(id.key);
  });
}

void CopyIdentifier::ApplyMissedCommits(const std::vector<KeyValue>& entries) {
  phase_ = Phase::kAwaitClaims;
  has_missed_steps_ = false;
  if (entries.empty()) return;
  std::vector<KeyRange> keys;
  bool has_identified_copies = false;
  for (const KeyValue& entry : entries) {
    keys.push_back({entry.key});
    for (const CommitRecord& commit : Decode<std::vector<CommitRecord>>(entry.value)) {
      // A machine that is evicted again can read records of steps that it has not reached.
      if (!context_.IsDecided(commit.step)) {
        keys.pop_back();
        break;
      }
      source_.EndResults(commit.key);
      has_identified_copies |= context_.catalog.CommitPending(commit);
    }
  }
  context_.catalog.DropExpired(context_.ledger);
  context_.catalog.StoreCommits();
  archive_.DeleteKeys(std::move(keys));
  if (has_identified_copies) handle_identified_copies_();
}

}  // namespace hulmesh
