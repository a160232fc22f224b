#include "storage/replication/copy_catalog.h"

#include <utility>

namespace hulmesh {
namespace {

constexpr std::size_t kMaxStoredReleaseRangeCount = 4096;  // Those of the latest steps.
constexpr Duration kLookupInterval = std::chrono::seconds(5);

RangeSet::Range JoinRanges(RangeSet::Range first, RangeSet::Range second) {
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

}  // namespace

CopyCatalog::CopyCatalog(const Registry& registry, OutcomeFinder& outcome_finder, CopyStore& store)
    : registry_(registry),
      outcome_finder_(outcome_finder),
      store_(store),
      copies_(registry.results, store, std::bind_front(&CopyCatalog::HandleCopyErased, this)),
      corrupt_results_(registry.results, store, [](ResultId, std::monostate) {}) {}

// The log forgets old releases, so the receipts keep them.
void CopyCatalog::HandleCopyErased(ResultId id, CopyNumber number) {
  store_.DropCopy(number);
  if (const auto released = registry_.results.GetReleasedSteps().FindRange(id.step)) {
    Receipt receipt{id.rank};
    receipt.steps.InsertRange(*released);
    store_.AddReceipt(receipt);
  }
}

std::optional<CopyNumber> CopyCatalog::FindCopy(ResultId id) {
  const CopyNumber* number = copies_.Find(id);
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

std::optional<CopyDescription> CopyCatalog::DescribeSyncedCopy(ResultId id) const {
  const auto found = GetCopies().find(id);
  if (found == GetCopies().end() || !store_.IsCopySynced(found->second.value)) return std::nullopt;
  const auto& [job, number] = found->second;
  return CopyDescription{id, job, store_.FindSeal(number)->summary.token_count};
}

void CopyCatalog::AddCopy(ResultId id, JobId job, CopyNumber number) {
  if (copies_.Find(id) != nullptr || copies_.IsExpired(id, job)) {
    HandleCopyErased(id, number);
  } else {
    copies_.Insert(id, job, number);
    corrupt_results_.Erase(id);
  }
}

void CopyCatalog::DropCorruptCopy(ResultId id) {
  const JobId job = GetCopies().at(id).job;
  if (!copies_.IsExpired(id, job)) corrupt_results_.Insert(id, job, {});
  copies_.Erase(id);
}

void CopyCatalog::ApplyOutcome(CopyNumber number, const Outcome* outcome) {
  const Seal seal = *store_.FindSeal(number);
  if (outcome == nullptr && registry_.MayLackOutcomes(seal.call.job)) {
    unresolved_copies_.emplace(seal.call, number);
    return;
  }
  if (outcome == nullptr || !outcome->Includes(seal.rank, seal.epoch)) {
    store_.DropCopy(number);
    return;
  }
  store_.CommitCopy(number, outcome->step);
  commit_ticket_ = store_.GetLog().GetNextSync();
  const RangeSet::Range steps{outcome->step, outcome->step + 1};
  if (unsynced_commits_.empty() || unsynced_commits_.back().ticket != commit_ticket_) {
    unsynced_commits_.push_back({commit_ticket_, steps});
  }
  unsynced_commits_.back().steps = JoinRanges(unsynced_commits_.back().steps, steps);
  AddCopy({outcome->step, seal.rank}, seal.call.job, number);
}

void CopyCatalog::IdentifyCopy(CopyNumber number) {
  ++unidentified_count_;
  outcome_finder_.FindOutcome(store_.FindSeal(number)->call,
                              [this, number](const Outcome* outcome) {
                                --unidentified_count_;
                                ApplyOutcome(number, outcome);
                              });
}

std::vector<ResultId> CopyCatalog::PollUnresolvedCopies(Time now) {
  if (!unresolved_copies_.empty() && pending_lookup_count_ == 0 && now >= lookup_time_) {
    lookup_time_ = now + kLookupInterval;
    // A job's calls are decided in order, so the first one without an outcome ends its lookups.
    std::vector<CallId> calls;
    for (const auto& [call, number] : unresolved_copies_) {
      if (calls.empty() || calls.back().job != call.job) calls.push_back(call);
    }
    pending_lookup_count_ = static_cast<int>(calls.size());
    for (const CallId& call : calls) {
      outcome_finder_.FindOutcome(call, [this, call](const Outcome* outcome) {
        --pending_lookup_count_;
        ResolveCopies(call, outcome);
      });
    }
  }
  return std::exchange(resolved_copies_, {});
}

void CopyCatalog::ResolveCopies(const CallId& call, const Outcome* outcome) {
  if (outcome == nullptr && registry_.MayLackOutcomes(call.job)) return;
  lookup_time_ = {};
  while (const auto entry = unresolved_copies_.extract(call)) {
    const Seal* seal = store_.FindSeal(entry.mapped());
    if (seal == nullptr) continue;
    if (outcome != nullptr) resolved_copies_.push_back({outcome->step, seal->rank});
    ApplyOutcome(entry.mapped(), outcome);
  }
}

std::optional<ExpiredSteps> CopyCatalog::FindUnloggedExpiry() const {
  const ResultRetention& results = registry_.results;
  const ExpiryRecord& stored = store_.GetExpiry();
  if (!results.skipped_steps.Contains(stored.decided_step_count)) return std::nullopt;
  const bool is_unlogged = stored.first_recent_step > results.GetFirstRecentStep() ||
                           stored.first_unexpired_step > results.GetFirstUnexpiredStep() ||
                           RangeSet(results.GetReleasedSteps()).Merge(stored.released_steps);
  if (!is_unlogged) return std::nullopt;
  return ExpiredSteps{stored.first_recent_step, stored.first_unexpired_step, stored.released_steps};
}

void CopyCatalog::HandleRetentionChanged() {
  if (!FindUnloggedExpiry()) {
    const ResultRetention& results = registry_.results;
    ExpiryRecord& stored = store_.GetExpiry();
    stored.decided_step_count = registry_.decided_step_count;
    stored.first_recent_step = results.GetFirstRecentStep();
    stored.first_unexpired_step = results.GetFirstUnexpiredStep();
    if (std::exchange(stored_update_count_, results.GetUpdateCount()) != results.GetUpdateCount()) {
      stored.released_steps = results.GetReleasedSteps();
      stored.released_steps.LimitRangeCount(kMaxStoredReleaseRangeCount);
    }
  }
  copies_.HandleRetentionChanged();
  corrupt_results_.HandleRetentionChanged();
}

void CopyCatalog::HandleReceipt(const Receipt& receipt) {
  copies_.HandleReceipt(receipt);
  corrupt_results_.HandleReceipt(receipt);
}

void CopyCatalog::UpdateDurablePosition() {
  if (store_.HasUnwrittenCommits()) {
    commit_ticket_ = store_.GetLog().GetNextSync();
    unsynced_commits_ = {{commit_ticket_, GetUnsyncedSteps()}};
  } else if (!HasUnidentifiedCopies()) {
    if (position_marks_.empty() || position_marks_.back().ticket != commit_ticket_) {
      position_marks_.push_back({commit_ticket_});
    }
    position_marks_.back().position = registry_.position;
  }
  for (; !position_marks_.empty() && store_.GetLog().IsSynced(position_marks_.front().ticket);
       position_marks_.pop_front()) {
    durable_position_ = position_marks_.front().position;
  }
  while (!unsynced_commits_.empty() && store_.GetLog().IsSynced(unsynced_commits_.front().ticket)) {
    unsynced_commits_.pop_front();
  }
}

RangeSet::Range CopyCatalog::GetUnsyncedSteps() const {
  if (unsynced_commits_.empty()) return {};
  RangeSet::Range steps = unsynced_commits_.front().steps;
  for (const UnsyncedCommits& commits : unsynced_commits_) steps = JoinRanges(steps, commits.steps);
  return steps;
}

}  // namespace hulmesh
