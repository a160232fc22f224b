#include "control/registry/repair_history.h"

#include <algorithm>

namespace hulmesh {
namespace {

constexpr std::size_t kMaxPeriodCount = 16;

}  // namespace

bool RepairHistory::IsRepairComplete() const {
  return periods_.size() == 1 && !periods_.front().is_degraded &&
         periods_.front().departed.IsEmpty();
}

void RepairHistory::AddEpoch(const EpochRecord& previous, const EpochRecord& record) {
  // The log of an earlier version has no history.
  if (periods_.empty()) ForgetPeriods(static_cast<int>(record.machines.size()));
  for (const MachineId machine : previous.GetMembers().ToVector()) {
    if (record.machines.at(machine).incarnation == previous.machines[machine].incarnation) continue;
    for (Period& period : periods_) period.departed.Insert(machine);
  }
  const MachineSet members = record.GetMembers();
  // An earlier period with the same machines has all departures that a new one would have.
  if (std::ranges::any_of(periods_, [&](const Period& period) {
        return period.members == members && period.drained == record.drained;
      }))
    return;
  periods_.push_back({.members = members,
                      .drained = record.drained,
                      .is_degraded = !(members & sole_holders_).IsEmpty()});
  if (periods_.size() > kMaxPeriodCount) MergePeriods();
}

void RepairHistory::ApplyEntry(const RepairCompleted& entry, const EpochRecord& record) {
  sole_holders_ = entry.sole_holders;
  periods_ = {{.members = record.GetMembers(), .drained = record.drained}};
}

void RepairHistory::MergePeriods() {
  periods_.resize(1);
  periods_.front().is_degraded = true;
}

void RepairHistory::ForgetPeriods(int machine_count) {
  const MachineSet machines = MachineSet::MakeFull(machine_count);
  periods_ = {{.members = machines, .departed = machines, .is_degraded = true}};
}

}  // namespace hulmesh
