#include "control/plane/event_descriptions.h"

#include <map>
#include <utility>

namespace hulmesh {
namespace {

// Returns what the remaining members have seen of the evicted `machine`.
const char* DescribeEvictionCause(const ClusterState& state, const MachineSet& members,
                                  MachineId machine) {
  const char* cause = "behind other evicted machines";
  for (int port = 0; port < kPortCount; ++port) {
    const Endpoint neighbor = state.config.topology.GetEndpoint(MakeLinkId(machine, port));
    if (neighbor.machine == kNoMachine || !members.Contains(neighbor.machine)) continue;
    if (((state.link_states.GetState(neighbor.machine).silent_ports >> neighbor.port) & 1U) != 0) {
      return "silent: paused, cut off or without power";
    }
    cause = "connections closed";
  }
  return cause;
}

// Returns the links between `machines` that `record` has and `other` lacks.
std::vector<LinkId> ListExtraLinks(const Topology& topology, const MachineSet& machines,
                                   const EpochRecord& record, const EpochRecord& other) {
  std::vector<LinkId> links;
  for (LinkId link = 0; std::cmp_less(link, topology.GetLinkIdCount()); ++link) {
    if (record.IsLive(link) && !other.IsLive(link) && link < topology.GetReverseLink(link) &&
        machines.Contains(GetSender(link)) &&
        machines.Contains(topology.GetEndpoint(link).machine)) {
      links.push_back(link);
    }
  }
  return links;
}

std::string DescribeLinks(const std::vector<LinkId>& links) {
  std::string text = fmt::format("link {} of machine {}", FormatDirection(GetPort(links.front())),
                                 GetSender(links.front()));
  if (links.size() > 1) text += fmt::format(" and {} more", links.size() - 1);
  return text;
}

}  // namespace

EventDescription DescribeEpoch(const ClusterState& state, const EpochRecord& record) {
  const MachineSet members = record.GetMembers();
  EventDescription event{.message = fmt::format("epoch {}: {} members, root {}", record.epoch,
                                                members.GetCount(), record.root)};
  const EpochRecord& previous = state.record;
  if (previous.epoch == 0) return event;

  std::map<std::string, MachineSet> evicted_by_cause;
  for (const MachineId machine : (state.view.members - members).ToVector()) {
    evicted_by_cause[DescribeEvictionCause(state, members, machine)].Insert(machine);
  }
  for (const auto& [cause, machines] : evicted_by_cause) {
    event.message += fmt::format(", evicted {} ({})", machines.ToString(), cause);
    event.level = LogLevel::kWarning;
  }
  const MachineSet joined = members - state.view.members;
  if (!joined.IsEmpty()) event.message += ", joined " + joined.ToString();

  if (const MachineSet drained = record.drained - previous.drained; !drained.IsEmpty()) {
    event.message += ", drained " + drained.ToString();
  }
  if (const MachineSet undrained = previous.drained - record.drained; !undrained.IsEmpty()) {
    event.message += ", undrained " + undrained.ToString();
  }

  const MachineSet remaining = members - joined;
  MachineSet restarted;
  for (const MachineId machine : remaining.ToVector()) {
    if (record.machines[machine].incarnation != previous.machines[machine].incarnation) {
      restarted.Insert(machine);
    }
  }
  if (!restarted.IsEmpty()) event.message += ", restarted " + restarted.ToString();
  const Topology& topology = state.config.topology;
  if (const auto links = ListExtraLinks(topology, remaining, previous, record); !links.empty()) {
    event.message += ", without " + DescribeLinks(links);
  }
  if (const auto links = ListExtraLinks(topology, remaining, record, previous); !links.empty()) {
    event.message += ", again with " + DescribeLinks(links);
  }
  return event;
}

std::vector<EventDescription> DescribeEntries(const Registry& registry,
                                              const std::vector<LogEntry>& entries) {
  std::vector<EventDescription> events;
  for (const LogEntry& entry : entries) {
    if (const auto* decision = std::get_if<CallDecided>(&entry)) {
      if (decision->is_consequence || !decision->outcome.failure) continue;
      events.push_back({EventKind::kFailedStep, LogLevel::kWarning,
                        fmt::format("step {} failed: {}", decision->outcome.step,
                                    decision->outcome.failure->message)});
    } else if (std::holds_alternative<PlacementSwitched>(entry)) {
      const VersionedPlacement& prepared = *registry.placements.FindPrepared();
      const Placement& current = *registry.placements.GetCurrent().placement;
      const std::size_t row_count =
          std::max(current.GetRows().size(), prepared.placement->GetRows().size());
      events.push_back(
          {EventKind::kPlacement, LogLevel::kInfo,
           fmt::format(
               "placement {} is in use, with {} moved or added replicas", prepared.version,
               CountMovedSlots(current, *prepared.placement, static_cast<int>(row_count)))});
    } else if (const auto* abandonment = std::get_if<PlacementAbandoned>(&entry)) {
      if (abandonment->error.empty()) continue;
      events.push_back({EventKind::kPlacement, LogLevel::kWarning,
                        "a placement is not installed: " + abandonment->error});
    } else if (const auto* change = std::get_if<SettingsChanged>(&entry)) {
      for (const SettingOverride& each : change->overrides) {
        if (std::ranges::count(registry.setting_overrides, each) != 0) continue;
        events.push_back({EventKind::kSettings, LogLevel::kInfo,
                          fmt::format("{} is now {}", each.flag, each.value)});
      }
    } else if (std::holds_alternative<FormatUpgraded>(entry)) {
      events.push_back({EventKind::kUpgrade, LogLevel::kInfo,
                        fmt::format("etcd holds format version {}", kLogFormatVersion)});
    }
  }
  return events;
}

std::vector<EventDescription> DescribeLinkChanges(const NetworkView& previous_view,
                                                  const NetworkView& view) {
  std::vector<EventDescription> events;
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    const float capacity = view.link_capacities[link];
    if ((capacity == 1) == (previous_view.link_capacities[link] == 1)) continue;
    events.push_back(
        {EventKind::kLink, capacity == 1 ? LogLevel::kInfo : LogLevel::kWarning,
         fmt::format("{} runs at {:.0f}% of its rate", DescribeLinks({link}), 100 * capacity)});
  }
  return events;
}

std::vector<EventDescription> DescribeWorkerChanges(const MachineSet& previous_workers,
                                                    const MachineSet& workers) {
  std::vector<EventDescription> events;
  if (const MachineSet lost = previous_workers - workers; !lost.IsEmpty()) {
    events.push_back(
        {EventKind::kWorker, LogLevel::kInfo,
         fmt::format("the workers of machines {} have left, or are paused, blocked or failing",
                     lost.ToString())});
  }
  if (const MachineSet added = workers - previous_workers; !added.IsEmpty()) {
    events.push_back({EventKind::kWorker, LogLevel::kInfo,
                      fmt::format("the workers of machines {} serve", added.ToString())});
  }
  return events;
}

}  // namespace hulmesh
