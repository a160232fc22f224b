#include "control/registry/retention_table.h"

#include <algorithm>

namespace hulmesh {

RangeSet RetentionTable::GetPinnedSteps() const {
  RangeSet steps;
  for (const OutcomePin& pin : pins_) steps.InsertRange({pin.begin_step, pin.end_step});
  for (const MemberOutcomesPinned& pin : member_pins) steps.InsertRange(pin.steps);
  return steps;
}

RangeSet RetentionTable::GetRetainedSteps(std::uint64_t decided_step_count) const {
  RangeSet steps;
  steps.InsertRange({expired_step_count_, decided_step_count});
  for (const OutcomePin& pin : pins_) steps.InsertRange({pin.begin_step, pin.end_step});
  return steps;
}

RangeSet::Range RetentionTable::GetPinnedSteps(MachineId member) const {
  const auto pin = std::ranges::find(member_pins, member, &MemberOutcomesPinned::machine);
  return pin == member_pins.end() ? RangeSet::Range() : pin->steps;
}

void RetentionTable::ApplyEntry(const MemberOutcomesPinned& entry) {
  std::erase_if(member_pins, [&](const auto& pin) { return pin.machine == entry.machine; });
  if (entry.steps.begin < entry.steps.end) member_pins.push_back(entry);
}

void RetentionTable::ApplyEntry(const RetentionAdvanced& entry, const RetentionMarker& marker,
                                const MachineSet& members, StepId awaited_end_step) {
  durable_step_count_ = markers_.back().decided_step_count;
  expired_step_count_ = entry.expired_step_count;
  for (OutcomePin& pin : pins_) {
    if (pin.begin_step >= awaited_end_step && pin.end_step <= durable_step_count_)
      pin.machines = pin.machines - members;
  }
  std::erase_if(pins_, [](const OutcomePin& pin) { return pin.machines.IsEmpty(); });
  std::erase_if(markers_, [&](const RetentionMarker& other) {
    return other.decided_step_count <= expired_step_count_;
  });
  markers_.push_back(marker);
}

void RetentionTable::PinOutcomes(const MachineSet& evicted_machines,
                                 std::uint64_t decided_step_count) {
  if (evicted_machines.IsEmpty()) return;
  if (pins_.empty() || pins_.back().begin_step != durable_step_count_) {
    pins_.push_back({.begin_step = durable_step_count_});
  }
  pins_.back().machines = pins_.back().machines | evicted_machines;
  pins_.back().end_step = decided_step_count;
}

}  // namespace hulmesh
