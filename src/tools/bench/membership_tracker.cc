#include "tools/bench/membership_tracker.h"

#include <algorithm>

namespace hulmesh {
namespace {

std::size_t CountFaultsBefore(const Scenario& scenario, std::uint64_t step) {
  return std::ranges::lower_bound(scenario.faults, step, {}, &ScheduledFault::step) -
         scenario.faults.begin();
}

}  // namespace

MembershipTracker::MembershipTracker(const Scenario& scenario,
                                     std::span<const Fault> initial_faults, std::size_t concurrency)
    : scenario_(scenario), concurrency_(concurrency) {
  SetInitialFaults(initial_faults);
}

void MembershipTracker::SetInitialFaults(std::span<const Fault> initial_faults) {
  FaultState state(scenario_.config.topology);
  for (const Fault& fault : initial_faults) state.ApplyFault(fault);
  views_ = {state.ComputeView()};
  for (const ScheduledFault& fault : scenario_.faults) {
    state.ApplyFault(fault.fault);
    views_.push_back(state.ComputeView());
  }
}

const NetworkView& MembershipTracker::GetViewBefore(std::uint64_t step) const {
  return views_[CountFaultsBefore(scenario_, step)];
}

NetworkView MembershipTracker::GetFinalView(std::uint64_t step,
                                            const MachineSet& lost_ranks) const {
  // A fault at the commit may remove a machine only after the outcome has included it.
  const MachineSet removed = GetViewBefore(step).members - GetViewBefore(step + 1).members;
  NetworkView view = GetViewBefore(removed.IsSubsetOf(lost_ranks) ? step + 1 : step);
  RemoveMachines(scenario_.config.topology, lost_ranks, view);
  return view;
}

MachineSet MembershipTracker::GetSources(std::uint64_t step) const {
  return GetViewBefore(step).members - lost_ranks_;
}

std::pair<std::uint64_t, std::uint64_t> MembershipTracker::GetOverlappingSteps(
    std::uint64_t step) const {
  // Another host may inject a step's fault after this host has submitted the next step.
  const std::uint64_t lag = scenario_.config.host_indexes.empty() ? concurrency_ - 1 : concurrency_;
  return {step - std::min(step, lag), step + concurrency_};
}

MemberBounds MembershipTracker::CompleteStep(std::uint64_t step,
                                             const std::optional<MachineSet>& lost_ranks) {
  const MachineSet machines = MachineSet::MakeFull(scenario_.config.GetMachineCount());
  const auto [first_step, end_step] = GetOverlappingSteps(step);
  const std::size_t first_fault = CountFaultsBefore(scenario_, first_step);
  MachineSet possible = views_[first_fault].members;
  MachineSet removed = machines - possible;
  for (std::size_t index = first_fault; index < CountFaultsBefore(scenario_, end_step); ++index) {
    possible = possible | views_[index + 1].members;
    removed = removed | (machines - views_[index + 1].members);
    // A restart removes a machine although it is a member of the views before and after.
    const Fault& fault = scenario_.faults[index].fault;
    if (fault.kind == FaultKind::kRestart && !fault.etcd_member) removed.Insert(fault.machine);
  }
  const MachineSet certain = machines - removed - recovering_machines_;
  if (lost_ranks) {
    lost_ranks_ = *lost_ranks;
    recovering_machines_ = recovering_machines_ & lost_ranks_;
    // An operator may repair a machine that was down before the run.
    possible = possible | (machines - views_.front().members - lost_ranks_);
  }
  recovering_machines_ = recovering_machines_ | removed;
  return {certain, possible};
}

bool MembershipTracker::IsNearFault(std::uint64_t step) const {
  const auto [first_step, end_step] = GetOverlappingSteps(step);
  return CountFaultsBefore(scenario_, std::max<std::uint64_t>(first_step, 1) - 1) <
         CountFaultsBefore(scenario_, end_step);
}

}  // namespace hulmesh
