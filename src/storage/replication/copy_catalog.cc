#include "storage/replication/copy_catalog.h"

namespace hulmesh {
namespace {

RangeSet::Range JoinRanges(RangeSet::Range first, RangeSet::Range second) {
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

}  // namespace

CopyCatalog::CopyCatalog(const Registry& registry, OutcomeFinder& outcome_finder, CopyStore& store)
    : registry_(registry),
      outcome_finder_(outcome_finder),
      store_(store),
      copies_(registry.results, store,
              [&store](ResultId, CopyNumber number) { store.DropCopy(number); }) {}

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
    store_.DropCopy(number);
  } else {
    copies_.Insert(id, job, number);
  }
}

void CopyCatalog::ApplyOutcome(CopyNumber number, const Outcome* outcome) {
  const Seal seal = *store_.FindSeal(number);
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

RangeSet CopyCatalog::FindDecidedSkippedSteps() const {
  RangeSet steps;
  for (const RangeSet::Range& skipped : registry_.results.skipped_steps.GetRanges()) {
    StepId end_step = skipped.begin;
    if (const auto next = GetCopies().lower_bound({skipped.end}); next != GetCopies().begin()) {
      end_step = std::max(end_step, std::prev(next)->first.step + 1);
    }
    for (const auto& [rank, received_steps] : store_.GetReceipts()) {
      for (const RangeSet::Range& received : received_steps.GetRanges()) {
        if (received.begin >= skipped.end) break;
        end_step = std::max(end_step, std::min(received.end, skipped.end));
      }
    }
    if (end_step > skipped.begin) steps.InsertRange({skipped.begin, end_step});
  }
  return steps;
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
