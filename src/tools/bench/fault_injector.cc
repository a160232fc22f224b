#include "tools/bench/fault_injector.h"

#include <functional>
#include <map>
#include <thread>

#include "client/protocol/session_host.h"
#include "io/clock.h"
#include "operations/cluster/fault_injection.h"
#include "operations/cluster/node_probe.h"
#include "operations/deployment/deployment.h"

namespace hulmesh {
namespace {

constexpr int kMomentCount = 3;
constexpr int kCancelled = -1;

// Faults with the same moment and delay.
struct FaultGroup {
  std::vector<ScheduledFault> scheduled_faults;
  std::vector<Fault> local_faults;
  std::function<void()> inject;
};

// Returns the part of `fault` that this host can inject: nothing, or one fault.
std::optional<Fault> SelectLocalPart(const ClusterConfig& config, const Deployment& deployment,
                                     Fault fault) {
  const auto is_local = [&](MachineId machine) {
    return GetHostIndex(config, machine) == deployment.local_host_index;
  };
  if (fault.etcd_member) {
    const int host_index = deployment.etcd_host_indexes.at(*fault.etcd_member);
    return host_index == deployment.local_host_index ? std::optional(fault) : std::nullopt;
  }
  if (fault.IsLinkFault() && !fault.is_one_way) {
    const Endpoint far_end = config.topology.GetEndpoint(MakeLinkId(fault.machine, fault.port));
    fault.is_one_way = is_local(fault.machine) != is_local(far_end.machine);
    if (!is_local(fault.machine)) {
      fault.machine = far_end.machine;
      fault.port = far_end.port;
    }
  }
  return is_local(fault.machine) ? std::optional(fault) : std::nullopt;
}

std::vector<FaultGroup> PrepareFaultGroups(const StateDirectory& state_directory,
                                           const ClusterConfig& config,
                                           const std::vector<ScheduledFault>& faults) {
  const Deployment deployment = LoadDeployment(state_directory);
  std::map<std::pair<FaultMoment, Duration>, FaultGroup> groups_by_time;
  for (const ScheduledFault& scheduled : faults) {
    if (const auto fault = SelectLocalPart(config, deployment, scheduled.fault)) {
      FaultGroup& group = groups_by_time[{scheduled.moment, scheduled.delay}];
      group.scheduled_faults.push_back(scheduled);
      group.local_faults.push_back(*fault);
    }
  }
  std::vector<FaultGroup> groups;
  for (auto& [time, group] : groups_by_time) {
    group.inject = PrepareFaults(state_directory, group.local_faults);
    groups.push_back(std::move(group));
  }
  return groups;
}

std::vector<LinkFaultSample> SampleLinks(NodeProbe& probe, const Topology& topology,
                                         const Fault& fault) {
  std::vector<LinkFaultSample> samples;
  for (const LinkId link : fault.ListLinks(topology)) {
    const MachineId sender = GetSender(link);
    const auto report =
        probe.SendCommand(AdminCommand::kReport, {&sender, 1}, kNodeTimeout)[sender];
    if (!report) continue;
    samples.push_back({link, static_cast<float>(fault.GetLinkFraction()), ReadClock(),
                       report->ports[GetPort(link)].counts});
  }
  return samples;
}

// Samples a restored link before the injection and a slowed one after it, so that no byte that was
// sent at the full rate counts at the low one.
void InjectGroup(const FaultGroup& group, NodeProbe& probe, const Topology& topology,
                 std::vector<InjectedFault>& injected_faults) {
  std::vector<InjectedFault> faults;
  for (const ScheduledFault& scheduled : group.scheduled_faults) {
    InjectedFault& fault = faults.emplace_back(InjectedFault{.scheduled = scheduled});
    if (scheduled.fault.kind == FaultKind::kRestoreLink) {
      fault.link_samples = SampleLinks(probe, topology, scheduled.fault);
    }
  }
  const auto start_time = std::chrono::steady_clock::now();
  group.inject();
  const auto end_time = std::chrono::steady_clock::now();
  for (InjectedFault& fault : faults) {
    fault.start_time = start_time;
    fault.end_time = end_time;
    if (fault.scheduled.fault.IsLinkFault() &&
        fault.scheduled.fault.kind != FaultKind::kRestoreLink) {
      fault.link_samples = SampleLinks(probe, topology, fault.scheduled.fault);
    }
    injected_faults.push_back(std::move(fault));
  }
}

}  // namespace

FaultInjector::FaultInjector(const StateDirectory& state_directory, const ClusterConfig& config,
                             const std::vector<ScheduledFault>& faults) {
  const std::vector<FaultGroup> groups = PrepareFaultGroups(state_directory, config, faults);
  const auto probe = std::make_shared<NodeProbe>(state_directory);
  injected_faults_ = std::async(std::launch::async, [this, &config, groups, probe] {
    std::vector<InjectedFault> injected_faults;
    std::array<std::optional<std::chrono::steady_clock::time_point>, kMomentCount> moment_times;
    for (const FaultGroup& group : groups) {
      const ScheduledFault& first = group.scheduled_faults.front();
      for (int count = reached_moment_count_; count <= static_cast<int>(first.moment);
           count = reached_moment_count_) {
        if (count == kCancelled) return injected_faults;
        reached_moment_count_.wait(count);
      }
      auto& moment_time = moment_times[static_cast<int>(first.moment)];
      if (!moment_time) moment_time = std::chrono::steady_clock::now();
      std::this_thread::sleep_until(*moment_time + first.delay);
      InjectGroup(group, *probe, config.topology, injected_faults);
    }
    return injected_faults;
  });
}

FaultInjector::~FaultInjector() { SetReachedMomentCount(kCancelled); }

void FaultInjector::ReportProgress(std::size_t received_row_count, std::size_t total_row_count) {
  const int count = static_cast<int>(received_row_count > 0) +
                    static_cast<int>(2 * received_row_count >= total_row_count) +
                    static_cast<int>(received_row_count >= total_row_count);
  if (count > reached_moment_count_) SetReachedMomentCount(count);
}

std::vector<InjectedFault> FaultInjector::Finish() {
  SetReachedMomentCount(kMomentCount);
  return injected_faults_.get();
}

void FaultInjector::SetReachedMomentCount(int count) {
  reached_moment_count_ = count;
  reached_moment_count_.notify_one();
}

}  // namespace hulmesh
