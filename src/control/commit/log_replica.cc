#include "control/commit/log_replica.h"

#include "control/commit/checkpoint_checks.h"

namespace hulmesh {

const Outcome* LogReplica::FindRecentOutcome(StepId step) const {
  if (outcomes_.empty() || step < outcomes_.front().step || step > outcomes_.back().step) {
    return nullptr;
  }
  return &outcomes_[step - outcomes_.front().step];
}

StepTimeHistogram LogReplica::MakeHistogram(Duration commit_time) const {
  StepDurations times = step_times_;
  times.CountPending(commit_time >= limits_.slow_step_time ? ConvertToMicroseconds(commit_time)
                                                           : 0);
  return times.histogram;
}

bool LogReplica::IsNextBatch(const LogBatch& batch) const {
  if (batch.base.position < registry_.position) return false;
  Require<CorruptData>(batch.base.position == registry_.position && !batch.entries.empty(),
                       "a batch of {} entries at position={} cannot follow position={}",
                       batch.entries.size(), batch.base.position, registry_.position);
  CheckSameHistory(GetCursor(), batch.base);
  return true;
}

void LogReplica::ApplyBatch(const LogBatch& batch, ByteView encoded_batch,
                            const OutcomeHandler& handle_outcome) {
  hash_ = HashBytes(encoded_batch);
  tail_.push_back({batch.base.position, Bytes(encoded_batch.begin(), encoded_batch.end()), hash_});
  tail_bytes_ += encoded_batch.size();
  while (tail_.size() > 1 && tail_bytes_ > limits_.tail_bytes) {
    tail_bytes_ -= tail_.front().encoded_batch.size();
    tail_.pop_front();
  }
  // An epoch is the only entry of its batch, so a delay follows in the next.
  if (!std::holds_alternative<EpochRecord>(batch.entries.back())) {
    const auto* delay = std::get_if<CommitDelayed>(&batch.entries.back());
    step_times_.CountPending(delay != nullptr ? delay->microseconds : 0);
  }
  for (const LogEntry& entry : batch.entries) {
    registry_.ApplyEntry(entry);
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision == nullptr) continue;
    step_times_.pending.push_back(decision->outcome.timing.total);
    if (outcomes_.size() >= limits_.recent_outcome_count) outcomes_.pop_front();
    handle_outcome(outcomes_.emplace_back(decision->outcome));
  }
}

Bytes LogReplica::EncodeSnapshot() const {
  const auto outcome_count =
      std::min<std::ptrdiff_t>(std::ssize(outcomes_), limits_.archive_chunk_length);
  return hulmesh::EncodeSnapshot(
      {hash_, registry_, {outcomes_.end() - outcome_count, outcomes_.end()}, step_times_});
}

void LogReplica::InstallSnapshot(LogSnapshot snapshot) {
  snapshot.registry.placements.BindConfig(config_);
  registry_ = std::move(snapshot.registry);
  hash_ = snapshot.log_hash;
  outcomes_.assign(std::move_iterator(snapshot.outcomes.begin()),
                   std::move_iterator(snapshot.outcomes.end()));
  step_times_ = std::move(snapshot.step_times);
  tail_.clear();
  tail_bytes_ = 0;
}

}  // namespace hulmesh
