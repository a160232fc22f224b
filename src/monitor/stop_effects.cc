#include "monitor/stop_effects.h"

#include <fmt/core.h>

#include <algorithm>

#include "monitor/diagnosis.h"
#include "monitor/problems.h"

namespace hulmesh {
namespace {

// Returns the experts that have a host now, and have none without `local_machines`.
std::vector<int> FindLastHostedExperts(const ClusterConfig& config, const ClusterStatus& status,
                                       const MachineSet& local_machines) {
  const MachineSet hosts = status.members - status.absent_workers;
  std::vector<int> experts;
  std::ranges::set_difference(FindUnhostedExperts(config, hosts - local_machines),
                              FindUnhostedExperts(config, hosts), std::back_inserter(experts));
  return experts;
}

}  // namespace

bool HoldsEtcdQuorum(const Snapshot& snapshot, int host_index) {
  int healthy_count = 0;
  int remote_count = 0;
  for (const EtcdMemberHealth& health : snapshot.etcd_members) {
    if (!health.IsHealthy()) continue;
    ++healthy_count;
    if (snapshot.deployment.etcd_host_indexes[health.member] != host_index) ++remote_count;
  }
  return 2 * healthy_count > kEtcdMemberCount && 2 * remote_count <= kEtcdMemberCount;
}

std::vector<std::string> ListStopEffects(const Snapshot& snapshot) {
  std::vector<std::string> effects;
  if (HoldsEtcdQuorum(snapshot, snapshot.deployment.local_host_index))
    effects.emplace_back("etcd loses its quorum, so no step commits");
  if (snapshot.running_process_count == 0) return effects;
  if (!snapshot.status) {
    effects.emplace_back("the effect on experts and results is unknown, since no root answers");
    return effects;
  }
  const ClusterStatus& status = *snapshot.status;
  const MachineSet local_machines =
      MachineSet(snapshot.deployment.GetLocalMachines(snapshot.config)) & status.members;
  if (2 * local_machines.GetCount() > status.members.GetCount()) {
    effects.emplace_back("fewer than half of the members remain, so no step commits");
  }
  const std::vector<int> experts = FindLastHostedExperts(snapshot.config, status, local_machines);
  if (!experts.empty()) {
    effects.push_back(fmt::format("experts {} lose their last host", FormatList(experts)));
  }
  if (snapshot.config.copy_count == 1 || !status.result_counts ||
      status.result_counts->under_replicated_count > 0) {
    effects.emplace_back("this host may have the only copy of some results");
  }
  return effects;
}

}  // namespace hulmesh
