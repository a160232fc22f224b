#include "operations/monitor/stop_effects.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "dataplane/transport/path_tree.h"
#include "operations/monitor/diagnosis.h"
#include "operations/monitor/problems.h"
#include "storage/replication/holder_policy.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

// Returns the experts that have a host now, and have none among `remaining`. A worker does not
// compute for a two-call job, nor the reverse, so each set of hosts counts by itself. A worker
// that does not serve may recover or not, so it can be a last host, but replaces no other.
std::set<int> FindLastHostedExperts(const ClusterConfig& config, const ClusterStatus& status,
                                    const MachineSet& remaining) {
  std::vector<HostGroup> host_sets = ListExpertHostSets(status);
  for (const HostGroup& model : status.model_groups)
    host_sets.push_back({model.machines & status.attached_workers, model.serving_hosts});
  // For the workers and ranks that have not connected yet.
  host_sets.push_back({status.members, status.members});
  const MachineSet reliable_hosts = remaining - FindLateWorkers(status) - status.failing_hosts;
  std::set<int> experts;
  for (const HostGroup& hosts : host_sets) {
    std::ranges::copy(
        FindLostExperts(config, {hosts.machines - remaining, hosts.serving_hosts & reliable_hosts},
                        status.failing_replicas),
        std::inserter(experts, experts.end()));
  }
  return experts;
}

// A member that does not answer may belong to a quorum again in a moment, so silence proves
// nothing.
bool HasQuorumWithout(const Snapshot& snapshot, int host_index) {
  const auto is_remaining = [&](const EtcdMemberHealth& health) {
    return health.IsHealthy() && snapshot.deployment.etcd_host_indexes[health.member] != host_index;
  };
  return 2 * std::ranges::count_if(snapshot.etcd_members, is_remaining) > kEtcdMemberCount;
}

// Returns the members that remain connected.
MachineSet AppendEffectsOnMembers(const Snapshot& snapshot, const ClusterStatus& status,
                                  const MachineSet& local_machines,
                                  std::vector<std::string>& effects) {
  const MachineSet others = status.members - local_machines;
  const MachineSet in_service = others - status.drained;
  MachineSet remaining = others;
  if (!in_service.IsEmpty()) {
    const MachineSet component =
        FindComponent(snapshot.config.topology, status, others, in_service.ToVector().front());
    if (in_service.IsSubsetOf(component)) {
      remaining = component;
    } else {
      effects.emplace_back("the other members are connected only through this host");
    }
  }
  if (2 * remaining.GetCount() < status.members.GetCount()) {
    effects.emplace_back("fewer than half of the members remain, so no step commits");
  } else if (remaining != status.members &&
             DescribeMissingSecondMachine(snapshot.config, remaining)) {
    effects.push_back(fmt::format("one member remains, so with --copies={} no step commits",
                                  snapshot.config.copy_count));
  } else if (remaining != status.members &&
             DescribeMissingFailureDomain(snapshot.config, remaining,
                                          status.drained | status.absent_machines)) {
    effects.emplace_back(
        "one rack or host remains, so no step commits unless the others are drained");
  } else if (const MachineSet disks = status.full_disks | status.stalled_disks;
             CanStoreCopies(snapshot.config, status, status.members, disks) &&
             !CanStoreCopies(snapshot.config, status, remaining, disks)) {
    effects.push_back(
        fmt::format("the disks of machines {} are full or do not sync, so no step commits",
                    (disks & remaining).ToString()));
  }
  const std::set<int> experts = FindLastHostedExperts(snapshot.config, status, remaining);
  if (!experts.empty()) {
    effects.push_back(fmt::format("experts {} lose their last host", FormatList(experts)));
  }
  const MachineSet current_hosts = snapshot.config.MakePlacement().GetAllHosts();
  if (!((status.required_hosts - current_hosts) & local_machines & status.members).IsEmpty()) {
    effects.emplace_back("an unfinished change of the placement still uses this host");
  }
  return remaining;
}

bool MayHoldOnlyCopy(const ClusterConfig& config, const ClusterStatus& status,
                     const MachineSet& local_machines, const MachineSet& remaining,
                     bool deletes_data) {
  if (!status.result_counts) return true;
  if (status.skipped_step_count > 0 && !status.sole_holders) return true;
  const ResultCounts& counts = *status.result_counts;
  // No count has the older unclaimed results whose only copy is on a dead machine's disk.
  if (deletes_data && !local_machines.IsSubsetOf(status.members)) return true;
  // The other copies may be on drained members, which may stop at any time or lose their
  // connection, until the repairs have moved those. They move none if too few members are in
  // service.
  if (!(status.members - local_machines).IsSubsetOf(remaining - status.drained) &&
      (counts.repair_count > 0 ||
       (status.members - status.drained).GetCount() < config.copy_count)) {
    return true;
  }
  // Without a drained host, there may be too few racks or hosts for any result to be fully
  // replicated.
  if (local_machines.IsSubsetOf(status.drained) && counts.repair_count == 0) return false;
  return config.copy_count == 1 || counts.under_replicated_count > 0;
}

}  // namespace

bool HoldsEtcdQuorum(const Snapshot& snapshot, int host_index) {
  return !snapshot.deployment.GetEtcdMembers(host_index).empty() &&
         !HasQuorumWithout(snapshot, host_index);
}

MachineSet FindComponent(const Topology& topology, const ClusterStatus& status,
                         const MachineSet& machines, MachineId origin) {
  std::vector<std::uint8_t> link_costs(topology.GetLinkIdCount());
  for (const LinkStatus& link : status.links) {
    if (link.is_live && machines.Contains(topology.GetEndpoint(link.link).machine))
      link_costs[link.link] = 1;
  }
  return PathTree(topology, link_costs, origin).GetSubtree(origin);
}

std::optional<std::string> DescribeUncountedRisk(const ClusterConfig& config,
                                                 const ClusterStatus& status,
                                                 const MachineSet& machines) {
  const MachineSet holders = status.sole_holders.value_or(MachineSet()) & status.members & machines;
  if (!holders.IsEmpty()) {
    return fmt::format(
        "machines {} may have the last copy of steps whose outcomes `hulmesh recover` has missed; "
        "run `hulmesh up` on the hosts of the old etcd members, keep the data for the time of "
        "--retain-unclaimed, or run `hulmesh results release --all`",
        holders.ToString());
  }
  const MachineSet stalled = (status.stalled_disks & status.members) - machines;
  if (stalled.IsEmpty() || machines.IsEmpty()) return std::nullopt;
  HolderPolicy policy(config);
  policy.SetMembers(status.members, status.drained,
                    MachineSet::MakeFull(config.GetMachineCount()) - status.absent_machines);
  if (!policy.IsSufficient(((stalled | machines) & status.members).ToVector())) return std::nullopt;
  return fmt::format(
      "the other copies of some results may be on the disks of machines {}, which do not sync; "
      "repair or drain those first",
      stalled.ToString());
}

std::vector<std::string> ListStopEffects(const Snapshot& snapshot, bool deletes_data) {
  std::vector<std::string> effects;
  const Deployment& deployment = snapshot.deployment;
  const bool affects_etcd = snapshot.has_running_etcd_member ||
                            (deletes_data && !deployment.GetLocalEtcdMembers().empty());
  if (affects_etcd && !HasQuorumWithout(snapshot, deployment.local_host_index))
    effects.emplace_back("etcd loses its quorum, so no step commits");
  const MachineSet local_machines(deployment.GetLocalMachines(snapshot.config));
  if (snapshot.running_process_count == 0) {
    if (deletes_data && !local_machines.IsEmpty()) {
      effects.emplace_back("no node runs here to tell whether this host has a result's only copy");
    }
    return effects;
  }
  if (!snapshot.status) {
    effects.emplace_back("the effect on experts and results is unknown, since no root answers");
    return effects;
  }
  const ClusterStatus& status = *snapshot.status;
  const MachineSet remaining = AppendEffectsOnMembers(snapshot, status, local_machines, effects);
  if (MayHoldOnlyCopy(snapshot.config, status, local_machines, remaining, deletes_data)) {
    effects.emplace_back("this host may have the only copy of some results");
  }
  if (const auto risk = DescribeUncountedRisk(snapshot.config, status, local_machines))
    effects.push_back(*risk);
  return effects;
}

}  // namespace hulmesh
