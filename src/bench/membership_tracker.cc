#include "bench/membership_tracker.h"

#include <algorithm>

namespace hulmesh {
namespace {

std::size_t CountFaultsBefore(const Scenario& scenario, std::uint64_t step) {
  return std::ranges::lower_bound(scenario.faults, step, {}, &ScheduledFault::step) -
         scenario.faults.begin();
}

}  // namespace

MembershipTracker::MembershipTracker(const Scenario& scenario,
                                     std::span<const Fault> initial_faults)
    : scenario_(scenario) {
  FaultState state(scenario.config.topology);
  for (const Fault& fault : initial_faults) state.ApplyFault(fault);
  views_.push_back(state.ComputeView());
  for (const ScheduledFault& fault : scenario.faults) {
    state.ApplyFault(fault.fault);
    views_.push_back(state.ComputeView());
  }
}

const NetworkView& MembershipTracker::GetViewBefore(std::uint64_t step) const {
  return views_[CountFaultsBefore(scenario_, step)];
}

MachineSet MembershipTracker::GetSources(std::uint64_t step) const {
  return GetViewBefore(step).members - lost_ranks_;
}

std::pair<std::uint64_t, std::uint64_t> MembershipTracker::GetOverlappingSteps(
    std::uint64_t step) const {
  const std::uint64_t window = scenario_.config.window;
  return {step + 1 - std::min(step + 1, window), step + window};
}

MemberBounds MembershipTracker::GetBounds(std::uint64_t step) const {
  const auto [first_step, end_step] = GetOverlappingSteps(step);
  const std::size_t first_view = CountFaultsBefore(scenario_, first_step);
  const std::size_t last_view = CountFaultsBefore(scenario_, end_step);
  MemberBounds bounds{.certain = MachineSet::MakeFull(scenario_.config.GetMachineCount())};
  MachineSet once_absent;
  for (std::size_t index = 0; index <= last_view; ++index) {
    MachineSet absent =
        MachineSet::MakeFull(scenario_.config.GetMachineCount()) - views_[index].members;
    // A restart removes a machine although it is a member of the views before and after.
    if (index > 0 && scenario_.faults[index - 1].fault.kind == FaultKind::kRestart &&
        !scenario_.faults[index - 1].fault.etcd_member) {
      const ScheduledFault& restart = scenario_.faults[index - 1];
      once_absent.Insert(restart.fault.machine);
      // A restart at the commit of one step is first seen in the next.
      if (restart.step + 1 >= first_step) bounds.certain.Erase(restart.fault.machine);
    }
    once_absent = once_absent | absent;
    if (index < first_view) continue;
    bounds.certain = bounds.certain - absent;
    bounds.possible = bounds.possible | views_[index].members;
  }
  bounds.certain = bounds.certain - (lost_ranks_ & once_absent);
  return bounds;
}

bool MembershipTracker::IsNearFault(std::uint64_t step) const {
  const auto [first_step, end_step] = GetOverlappingSteps(step);
  return CountFaultsBefore(scenario_, std::max<std::uint64_t>(first_step, 1) - 1) <
         CountFaultsBefore(scenario_, end_step);
}

}  // namespace hulmesh
