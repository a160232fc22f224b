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
  if (is_new_call && history.slot_count > 0) BeginStep();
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
  history.slot_count += slot_count;
  has_unannounced_slots_ |= slots.front().announced_slot_count == 0;
  remaining_slot_count_ -= std::min(remaining_slot_count_, slot_count);
}

// A source is regular if it had many slots in each of the last two steps.
void StepSizeEstimator::BeginStep() {
  awaited_slot_count_ = 0;
  has_unannounced_slots_ = false;
  std::uint32_t slot_count = 0;
  for (auto& [source, history] : sources_) {
    const bool is_regular = std::min(history.slot_count, history.previous_slot_count) >=
                            SlotAssignment::kMinAnnouncedCount;
    history.awaited_slot_count = is_regular ? history.slot_count : 0;
    awaited_slot_count_ += history.awaited_slot_count;
    slot_count += history.slot_count;
    history.previous_slot_count = std::exchange(history.slot_count, 0);
  }
  remaining_slot_count_ = std::min(std::exchange(previous_slot_count_, slot_count), slot_count);
}

RemainingSlots StepSizeEstimator::GetRemainingSlots() const {
  return {std::max(awaited_slot_count_, has_unannounced_slots_ ? remaining_slot_count_ : 0),
          awaited_slot_count_ > 0};
}

}  // namespace hulmesh::internal
