#include "client/library/step_size_estimator.h"

#include <algorithm>

namespace hulmesh::internal {

void StepSizeEstimator::AddRequest(MachineId source, const CallId& call,
                                   std::span<const SlotAssignment> slots) {
  if (slots.empty()) return;
  SourceHistory& history = sources_[source];
  const std::uint32_t slot_count = slots.size();
  // The tokens of a source's overlapping calls arrive interleaved.
  const bool is_new_call = history.call.job != call.job || history.call.index < call.index;
  if (is_new_call && history.step_number == step_number_) BeginStep();
  if (history.step_number != step_number_) {
    if (history.step_number + 1 != step_number_) history.slot_count = 0;
    history = {history.call, step_number_, 0, history.slot_count, history.GetRegularSlotCount()};
  }
  awaited_slot_count_ -= history.awaited_slot_count;
  if (is_new_call) {
    history.call = call;
    history.awaited_slot_count = slots.front().announced_slot_count;
  } else if (history.slot_count == 0) {
    history.awaited_slot_count = 0;  // Its call began in an earlier step.
    has_unannounced_slots_ = true;
  }
  history.awaited_slot_count -= std::min(history.awaited_slot_count, slot_count);
  awaited_slot_count_ += history.awaited_slot_count;
  regular_slot_count_ -= history.GetRegularSlotCount();
  history.slot_count += slot_count;
  regular_slot_count_ += history.GetRegularSlotCount();
  slot_count_ += slot_count;
  has_unannounced_slots_ |= slots.front().announced_slot_count == 0;
  remaining_slot_count_ -= std::min(remaining_slot_count_, slot_count);
}

std::uint32_t StepSizeEstimator::SourceHistory::GetRegularSlotCount() const {
  return std::min(slot_count, previous_slot_count) >= SlotAssignment::kMinAnnouncedCount
             ? slot_count
             : 0;
}

void StepSizeEstimator::BeginStep() {
  ++step_number_;
  awaited_slot_count_ = std::exchange(regular_slot_count_, 0);
  remaining_slot_count_ = std::min(previous_slot_count_, slot_count_);
  previous_slot_count_ = std::exchange(slot_count_, 0);
  has_unannounced_slots_ = false;
}

RemainingSlots StepSizeEstimator::GetRemainingSlots() const {
  return {std::max(awaited_slot_count_, has_unannounced_slots_ ? remaining_slot_count_ : 0),
          awaited_slot_count_ > 0};
}

}  // namespace hulmesh::internal
