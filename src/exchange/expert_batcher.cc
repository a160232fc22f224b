#include "exchange/expert_batcher.h"

namespace hulmesh {

void ExpertBatcher::AddRequest(MachineId source, const CallId& call, std::uint32_t slot_count,
                               std::size_t byte_count, Time now) {
  SourceHistory& history = sources_[source];
  // The tokens of a source's overlapping calls arrive interleaved.
  if (history.call.job != call.job || history.call.index < call.index) {
    history.call = call;
    if (history.slot_count > 0) BeginCycle(now);
  }
  history.slot_count += slot_count;
  if (std::exchange(history.is_awaited, false)) --awaited_source_count_;
  remaining_slot_count_ -= std::min(remaining_slot_count_, slot_count);
  batch_start_ = std::min(batch_start_, now);
  batch_bytes_ += byte_count;
}

void ExpertBatcher::BeginCycle(Time now) {
  max_delay_ = std::min(kMaxDelay, (now - std::exchange(cycle_start_, now)) / 2);
  awaited_source_count_ = remaining_slot_count_ = 0;
  // With few tokens, most sources have no slot here in a cycle.
  std::erase_if(sources_, [](const auto& entry) { return entry.second.slot_count == 0; });
  for (auto& [source, history] : sources_) {
    history.is_awaited =
        std::min(history.slot_count, history.previous_slot_count) >= kMinAwaitedSlotCount;
    awaited_source_count_ += history.is_awaited ? 1 : 0;
    remaining_slot_count_ += history.slot_count;
    history.previous_slot_count = std::exchange(history.slot_count, 0);
  }
}

Time ExpertBatcher::GetDeadline() const {
  if (batch_start_ == kNever || awaited_source_count_ == 0 || batch_bytes_ >= kMaxBatchBytes)
    return batch_start_;
  return std::max(batch_start_, cycle_start_ + max_delay_);
}

std::uint32_t ExpertBatcher::EndBatch() {
  batch_start_ = kNever;
  batch_bytes_ = 0;
  return remaining_slot_count_;
}

}  // namespace hulmesh
