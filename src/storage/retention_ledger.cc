#include "storage/retention_ledger.h"

#include <algorithm>
#include <utility>

namespace hulmesh {

RetentionLedger::RetentionLedger(Disk& disk, int retained_step_count)
    : file_(disk, "retention"), retained_step_count_(retained_step_count) {
  if (file_.GetValue().empty()) return;
  is_dirty_ = true;  // After a failed sync, the value may be in the page cache only.
  Reader reader(file_.GetValue());
  reader.Read(horizon_);
  reader.Read(released_steps_);
  while (!reader.GetRemainingBytes().empty()) {
    const auto rank = reader.Take<MachineId>();
    reader.Read(received_steps_[rank]);
  }
}

void RetentionLedger::AddCommittedStep(StepId step) {
  recent_committed_steps_.push_back(step);
  if (recent_committed_steps_.size() <= retained_step_count_) return;
  horizon_ = std::max(horizon_, recent_committed_steps_.front() + 1);
  recent_committed_steps_.pop_front();
  is_dirty_ = true;
}

void RetentionLedger::AddReceivedStep(ResultId id) {
  is_dirty_ |= received_steps_[id.rank].Insert(id.step);
}

void RetentionLedger::MergeReceivedSteps(MachineId rank, const StepSet& steps) {
  is_dirty_ |= received_steps_[rank].Merge(steps);
}

void RetentionLedger::AddReleasedStep(StepId step) { is_dirty_ |= released_steps_.Insert(step); }

StepSet RetentionLedger::GetReceivedSteps(MachineId rank) const {
  const auto found = received_steps_.find(rank);
  return found == received_steps_.end() ? StepSet() : found->second;
}

bool RetentionLedger::IsExpired(ResultId id) const {
  if (IsReleased(id.step)) return true;
  if (!IsPastRetentionPeriod(id.step)) return false;
  const auto found = received_steps_.find(id.rank);
  return found != received_steps_.end() && found->second.Contains(id.step);
}

void RetentionLedger::Save(bool fsync) {
  if (!std::exchange(is_dirty_, false)) return;
  Bytes value = Encode(horizon_, released_steps_);
  Writer writer(value);
  for (const auto& [rank, steps] : received_steps_) {
    writer.Write(rank);
    writer.Write(steps);
  }
  file_.Save(std::move(value));
  if (fsync) file_.Sync();
}

}  // namespace hulmesh
