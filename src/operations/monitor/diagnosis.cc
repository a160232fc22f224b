#include "operations/monitor/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "storage/replication/holder_policy.h"
#include "topology/copy_holders.h"
#include "topology/redundancy_rule.h"

namespace hulmesh {
namespace {

// Returns the experts whose hosts among `machines` match in at least one layer. `matches` takes
// those hosts, and then the ones that are no `failing_replicas`.
template <typename Predicate>
std::vector<int> FindExperts(const ClusterConfig& config, const MachineSet& machines,
                             const ReplicaSet& failing_replicas, Predicate matches) {
  const Placement placement = config.MakePlacement();
  std::set<int> experts;
  for (int layer = 0; layer < CountDistinctLayers(config, failing_replicas); ++layer) {
    const HostLists hosts = placement.ListLiveHosts(layer, machines);
    const HostLists working_hosts = RemoveReplicas(hosts, failing_replicas.ListHosts(layer));
    for (int expert = 0; expert < config.expert_count; ++expert) {
      if (matches(hosts[expert], working_hosts[expert])) experts.insert(expert);
    }
  }
  return {experts.begin(), experts.end()};
}

// Returns the bytes per second of each machine's port on the switch. The links of a slow machine
// have lost no capacity, so they count in full.
std::vector<double> ComputePortRates(const ClusterConfig& config, const ClusterStatus& status) {
  std::vector<double> rates(config.GetMachineCount());
  for (const LinkStatus& link : status.links) {
    if (!link.is_live) continue;
    const MachineId machine = GetSender(link.link);
    rates[machine] +=
        (status.slow_machines.Contains(machine) ? link.measured_fraction : link.step_fraction) *
        config.link_bytes_per_second;
  }
  return rates;
}

// The counts include the other experts of refused tokens, which are not sent, if they include an
// expert without a host.
double EstimateSentShare(const HostLists& live_hosts, const ClusterStatus& status,
                         const StepStatus& step) {
  for (std::size_t expert = 0; expert < status.expert_counts.size(); ++expert) {
    if (status.expert_counts[expert] > 0 && live_hosts[expert].empty()) {
      return 1 - static_cast<double>(step.refused_count) / step.token_count;
    }
  }
  return 1;
}

// Returns, per machine, the expected number of tokens that have at least one expert there.
std::vector<double> EstimateReceivedTokens(const ClusterConfig& config, const ClusterStatus& status,
                                           std::span<const double> port_rates) {
  const StepStatus& step = status.recent_steps.back();
  const HostLists live_hosts =
      config.MakePlacement().ListLiveHosts(step.layer, status.members - status.absent_workers);
  const double sent_share = EstimateSentShare(live_hosts, status, step);
  const double sent_count = std::max(1U, step.token_count - step.refused_count);
  std::vector<double> received_counts(config.GetMachineCount());
  for (int expert = 0; expert < config.expert_count; ++expert) {
    double rate_sum = 0;
    for (const MachineId host : live_hosts[expert]) rate_sum += port_rates[host];
    if (rate_sum == 0) continue;
    for (const MachineId host : live_hosts[expert]) {
      const double copy_count =
          sent_share * status.expert_counts[expert] * port_rates[host] / rate_sum;
      received_counts[host] += copy_count * (1 - received_counts[host] / sent_count);
    }
  }
  return received_counts;
}

}  // namespace

std::vector<HostGroup> ListExpertHostSets(const ClusterStatus& status) {
  std::vector<HostGroup> host_sets;
  bool are_workers_used = !status.available_workers.IsEmpty();
  for (const JobStatus& job : status.jobs) {
    if (!job.two_call_ranks.IsEmpty()) {
      const MachineSet ranks = job.two_call_ranks & status.members;
      host_sets.push_back({ranks, ranks - status.failing_hosts});
    } else if (job.lost_ranks != job.world && (job.has_started || job.next_index > 0)) {
      // Neither a crashed launch nor a client that only fixes the placement makes a call.
      are_workers_used = true;
    }
  }
  if (host_sets.empty() || are_workers_used) {
    const MachineSet hosts = status.members - status.absent_workers;
    host_sets.push_back({hosts | status.attached_workers, hosts});
  }
  return host_sets;
}

MachineSet FindLateWorkers(const ClusterStatus& status) {
  MachineSet workers;
  for (const JobStatus& job : status.jobs) workers = workers | job.late_workers;
  return workers;
}

std::set<int> FindUnservedExperts(const ClusterConfig& config, const ClusterStatus& status) {
  std::set<int> experts;
  const auto output = std::inserter(experts, experts.end());
  const auto add_lost_experts = [&](HostGroup group) {
    group.serving_hosts = group.serving_hosts | (group.machines & status.awaited_workers);
    std::ranges::copy(FindLostExperts(config, group, status.failing_replicas), output);
  };
  for (const HostGroup& hosts : ListExpertHostSets(status))
    add_lost_experts({hosts.machines, hosts.serving_hosts, /*needs_all_experts=*/true});
  std::ranges::for_each(status.model_groups, add_lost_experts);
  return experts;
}

std::vector<int> FindLostExperts(const ClusterConfig& config, const HostGroup& group,
                                 const ReplicaSet& failing_replicas) {
  return FindExperts(config, MachineSet::MakeFull(config.GetMachineCount()), failing_replicas,
                     [&](const auto& hosts, const auto& working_hosts) {
                       return (group.needs_all_experts || HasHostIn(hosts, group.machines)) &&
                              !HasHostIn(working_hosts, group.serving_hosts);
                     });
}

std::vector<int> FindUnhostedExperts(const ClusterConfig& config, const MachineSet& machines) {
  return FindExperts(config, machines, {},
                     [](const auto& hosts, const auto&) { return hosts.empty(); });
}

std::vector<int> FindUnderReplicatedExperts(const ClusterConfig& config, const MachineSet& machines,
                                            const ReplicaSet& failing_replicas) {
  const RedundancyRule rule(config, MachineSet::MakeFull(config.GetMachineCount()));
  return FindExperts(config, machines, failing_replicas, [&](const auto&, const auto& hosts) {
    return !hosts.empty() && !rule.IsSatisfiedBy(hosts);
  });
}

bool CanStoreCopies(const ClusterConfig& config, const ClusterStatus& status,
                    const MachineSet& members, const MachineSet& failed_disks) {
  if (failed_disks.IsEmpty()) return true;
  HolderPolicy policy(config);
  policy.SetMembers(members, status.drained,
                    MachineSet::MakeFull(config.GetMachineCount()) - status.absent_machines);
  const std::vector<MachineId> candidates = members.ToVector();
  for (std::vector<MachineId> holders; !policy.IsSufficient(holders);) {
    const std::optional<MachineId> holder =
        policy.SelectHolder(holders, {}, candidates, {failed_disks});
    if (!holder) return false;
    holders.push_back(*holder);
  }
  return true;
}

std::optional<std::string> DescribeStorageError(const ClusterConfig& config,
                                                const ClusterStatus& status) {
  if (auto cause = DescribeMissingFailureDomain(config, status.members,
                                                status.drained | status.absent_machines))
    return cause;
  if (auto cause = DescribeMissingSecondMachine(config, status.members)) return cause;
  // A full disk is no fault while the release of received results makes room for each step.
  const MachineSet failed_disks =
      status.stalled_disks | (status.has_capacity_failure ? status.full_disks : MachineSet());
  if (CanStoreCopies(config, status, status.members, failed_disks)) return std::nullopt;
  return fmt::format(
      "the disks of machines {} are full or do not sync, and the others do not "
      "suffice for --copies={}",
      failed_disks.ToString(), config.copy_count);
}

std::optional<double> EstimateIdealSeconds(const ClusterConfig& config,
                                           const ClusterStatus& status) {
  if (config.link_bytes_per_second == 0 || status.recent_steps.empty() ||
      status.recent_steps.back().token_count == 0 ||
      std::ssize(status.expert_counts) != config.expert_count) {
    return std::nullopt;
  }
  const std::vector<double> port_rates = ComputePortRates(config, status);
  const std::vector<double> received_counts = EstimateReceivedTokens(config, status, port_rates);
  const int member_count = status.members.GetCount();
  const double sent_count =
      std::accumulate(received_counts.begin(), received_counts.end(), 0.0) / member_count;
  const double remote_share = 1 - 1.0 / member_count;

  const double dispatch_bytes = config.GetDispatchRowBytes();
  const double result_bytes = config.GetResultRowBytes();
  double seconds = 0;
  for (int machine = 0; machine < config.GetMachineCount(); ++machine) {
    if (port_rates[machine] == 0) continue;
    const double input_bytes =
        received_counts[machine] * dispatch_bytes + sent_count * result_bytes;
    const double output_bytes =
        sent_count * dispatch_bytes + received_counts[machine] * result_bytes;
    seconds =
        std::max(seconds, remote_share * std::max(input_bytes, output_bytes) / port_rates[machine]);
  }
  return seconds;
}

}  // namespace hulmesh
