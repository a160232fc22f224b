#include "dataplane/expert/expert_batcher.h"

namespace hulmesh {
namespace {

constexpr int kMaxAnnouncingMachineCount = 64;

}  // namespace

void ExpertBatcher::AddRequest(MachineId source, const CallId& call,
                               std::span<const SlotAssignment> slots, std::size_t byte_count,
                               Time now) {
  SourceHistory& history = sources_[source];
  const std::uint32_t slot_count = slots.size();
  // The tokens of a source's overlapping calls arrive interleaved.
  const bool is_new_call = history.call.job != call.job || history.call.index < call.index;
  if (is_new_call && history.slot_count > 0) BeginCycle(now);
  awaited_slot_count_ -= history.awaited_slot_count;
  if (is_new_call) {
    history.call = call;
    history.awaited_slot_count = slots.front().announced_slot_count;
  } else if (history.slot_count == 0) {
    history.awaited_slot_count = 0;  // Its call began in an earlier cycle.
  }
  history.awaited_slot_count -= std::min(history.awaited_slot_count, slot_count);
  awaited_slot_count_ += history.awaited_slot_count;
  history.slot_count += slot_count;
  has_unannounced_slots_ |= !is_new_call && history.slot_count == slot_count;
  has_unannounced_slots_ |= slots.front().announced_slot_count == 0;
  remaining_slot_count_ -= std::min(remaining_slot_count_, slot_count);
  batch_start_ = std::min(batch_start_, now);
  batch_bytes_ += byte_count;
}

void ExpertBatcher::BeginCycle(Time now) {
  max_delay_ = std::min(kMaxDelay, (now - std::exchange(cycle_start_, now)) / 2);
  awaited_slot_count_ = remaining_slot_count_ = 0;
  has_unannounced_slots_ = false;
  for (auto& [source, history] : sources_) {
    const bool is_regular =
        std::min(history.slot_count, history.previous_slot_count) >= kMinAwaitedSlotCount;
    history.awaited_slot_count = is_regular ? history.slot_count : 0;
    awaited_slot_count_ += history.awaited_slot_count;
    remaining_slot_count_ += history.slot_count;
    history.previous_slot_count = std::exchange(history.slot_count, 0);
  }
}

Time ExpertBatcher::GetDeadline() const {
  if (batch_start_ == kNever || awaited_slot_count_ == 0 || batch_bytes_ >= kMaxBatchBytes)
    return batch_start_;
  return std::max(batch_start_, cycle_start_ + max_delay_);
}

ExpertBatchEnd ExpertBatcher::EndBatch() {
  batch_start_ = kNever;
  batch_bytes_ = 0;
  return {std::max(awaited_slot_count_, has_unannounced_slots_ ? remaining_slot_count_ : 0),
          awaited_slot_count_ > 0};
}

std::vector<std::uint16_t> CountAnnouncedSlots(const Placement& placement, int machine_count,
                                               int layer, std::span<const ExpertId> expert_ids) {
  if (machine_count > kMaxAnnouncingMachineCount ||
      expert_ids.size() < ExpertBatcher::kMinAwaitedSlotCount * machine_count)
    return {};
  std::array<std::uint32_t, kMaxAnnouncingMachineCount> host_counts{};
  MachineSet replica_hosts;
  for (const ExpertId expert : expert_ids) {
    if (expert == kNoExpert) continue;
    const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
    for (const MachineId host : hosts) {
      ++host_counts[host];
      if (hosts.size() > 1) replica_hosts.Insert(host);
    }
  }
  std::vector<std::uint16_t> counts(placement.GetExpertCount());
  for (int expert = 0; expert < placement.GetExpertCount(); ++expert) {
    const std::span<const MachineId> hosts = placement.GetHosts(layer, expert);
    if (hosts.empty() || replica_hosts.Contains(hosts[0])) continue;
    const std::uint32_t count = host_counts[hosts[0]];
    if (count >= ExpertBatcher::kMinAwaitedSlotCount && count <= UINT16_MAX) counts[expert] = count;
  }
  return counts;
}

}  // namespace hulmesh
