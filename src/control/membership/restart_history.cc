#include "control/membership/restart_history.h"

namespace hulmesh {
namespace {

constexpr Duration kMaxShortStay = std::chrono::seconds(20);
constexpr int kMinShortStayCount = 3;

}  // namespace

void RestartHistory::RecordComponent(const LinkStateDatabase& link_states,
                                     const MachineSet& component, Time now) {
  machines_.resize(link_states.GetMachineCount());
  for (std::size_t id = 0; id < machines_.size(); ++id) {
    Machine& machine = machines_[id];
    const std::uint64_t incarnation =
        component.Contains(id) ? link_states.GetState(id).incarnation : 0;
    if (incarnation == machine.incarnation) continue;
    if (machine.incarnation != 0) {
      const Duration stay = now - machine.connection_time;
      ++machine.short_stay_count;
      machine.longest_short_stay = std::max(machine.longest_short_stay, stay);
      if (stay >= kMaxShortStay) machine = {};
    }
    machine.incarnation = incarnation;
    machine.connection_time = now;
  }
}

Time RestartHistory::GetStableTime(MachineId machine) const {
  if (machine >= machines_.size()) return {};
  const Machine& history = machines_[machine];
  if (history.short_stay_count < kMinShortStayCount) return {};
  return history.connection_time + std::min(2 * history.longest_short_stay, kMaxShortStay);
}

}  // namespace hulmesh
