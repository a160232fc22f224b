#include "tools/workload/fault_schedule.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

constexpr std::array<std::string_view, 3> kMomentNames{"dispatch", "combine", "commit"};
constexpr double kMaxDelaySeconds = 3600;

}  // namespace

ScheduledFault ParseScheduledFault(std::string_view text) {
  FaultFields fields = SplitFaultFields(text);
  ScheduledFault scheduled;
  const auto step = fields.extract("step");
  Require(!step.empty(), "--fault {} needs step=N", text);
  const auto step_index = ParseNumber<std::uint64_t>(step.mapped());
  Require(step_index.has_value(), "--fault has step={}; expected a non-negative integer",
          step.mapped());
  scheduled.step = *step_index;
  if (const auto moment = fields.extract("at")) {
    scheduled.moment = ParseChoice<FaultMoment>("--fault at", moment.mapped(), kMomentNames);
  }
  if (const auto delay = fields.extract("delay")) {
    const double seconds = ParseNumber<double>(delay.mapped()).value_or(-1);
    Require(seconds >= 0 && seconds <= kMaxDelaySeconds,
            "--fault has delay={}; expected seconds in [0, {}]", delay.mapped(), kMaxDelaySeconds);
    scheduled.delay = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  }
  scheduled.fault = ParseFault(fields);
  return scheduled;
}

std::string FormatScheduledFault(const ScheduledFault& fault) {
  std::string text = fmt::format("step={},{},at={}", fault.step, FormatFault(fault.fault),
                                 FormatFaultMoment(fault.moment));
  if (fault.delay > Duration::zero())
    text += fmt::format(",delay={}", ConvertToSeconds(fault.delay));
  return text;
}

std::string_view FormatFaultMoment(FaultMoment moment) {
  return kMomentNames[static_cast<std::size_t>(moment)];
}

void RemoveMachines(const Topology& topology, const MachineSet& machines, NetworkView& view) {
  view.members = view.members - machines;
  view.link_capacities.Update([&](std::vector<float>& capacities) {
    for (LinkId link = 0; link < capacities.size(); ++link) {
      if (topology.HasLink(link) && machines.Contains(GetSender(link)))
        capacities[link] = capacities[topology.GetReverseLink(link)] = 0;
    }
  });
}

FaultState::FaultState(const Topology& topology)
    : topology_(&topology), link_fractions_(MakeHealthyView(topology).link_capacities) {}

void FaultState::ApplyFault(const Fault& fault) {
  if (fault.etcd_member) return;
  switch (fault.kind) {
    case FaultKind::kKill:
      return killed_machines_.Insert(fault.machine);
    case FaultKind::kPause:
      return paused_machines_.Insert(fault.machine);
    case FaultKind::kResume:
      return paused_machines_.Erase(fault.machine);
    case FaultKind::kRestart:
      killed_machines_.Erase(fault.machine);
      return paused_machines_.Erase(fault.machine);
    default:
      for (const LinkId link : fault.ListLinks(*topology_)) {
        link_fractions_[link] = static_cast<float>(fault.GetLinkFraction());
      }
  }
}

bool FaultState::IsLinkUsable(LinkId link) const {
  return link_fractions_[link] > 0 && link_fractions_[topology_->GetReverseLink(link)] > 0;
}

std::vector<MachineId> FaultState::FindComponent(MachineId start, MachineSet& visited) const {
  if (visited.Contains(start)) return {};
  std::vector<MachineId> component{start};
  visited.Insert(start);
  for (std::size_t index = 0; index < component.size(); ++index) {
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(component[index], port);
      const MachineId neighbor = topology_->GetEndpoint(link).machine;
      if (!IsLinkUsable(link) || visited.Contains(neighbor)) continue;
      visited.Insert(neighbor);
      component.push_back(neighbor);
    }
  }
  return component;
}

NetworkView FaultState::ComputeView() const {
  MachineSet visited = killed_machines_ | paused_machines_;
  std::vector<MachineId> largest;
  for (int machine = 0; machine < topology_->GetMachineCount(); ++machine) {
    std::vector<MachineId> component = FindComponent(machine, visited);
    if (component.size() > largest.size()) largest = std::move(component);
  }
  std::vector<float> capacities(link_fractions_.size());
  for (LinkId link = 0; link < capacities.size(); ++link)
    capacities[link] = IsLinkUsable(link) ? link_fractions_[link] : 0;
  NetworkView view{MachineSet::MakeFull(topology_->GetMachineCount()), std::move(capacities)};
  RemoveMachines(*topology_, view.members - MachineSet(largest), view);
  return view;
}

}  // namespace hulmesh
