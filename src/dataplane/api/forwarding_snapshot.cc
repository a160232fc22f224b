#include "dataplane/api/forwarding_snapshot.h"

#include <algorithm>

namespace hulmesh {

MachineSet JobSnapshot::GetCallRanks(CallIndex index) const {
  MachineSet call_ranks;
  for (const RankCalls& calls : ranks) {
    if (calls.Contains(index)) call_ranks.Insert(calls.rank);
  }
  return call_ranks;
}

Epoch LinkSnapshot::GetLossEpoch(LinkId link) const {
  const auto found = std::ranges::lower_bound(losses, link, {}, &LinkLoss::link);
  return found != losses.end() && found->link == link ? found->epoch : 0;
}

const JobSnapshot* ForwardingSnapshot::FindJob(JobId id) const {
  const auto found = std::ranges::lower_bound(jobs, id, {}, &JobSnapshot::id);
  return found != jobs.end() && found->id == id ? &*found : nullptr;
}

MachineSet ForwardingSnapshot::FindAvoidedHosts(std::uint64_t model_hash) const {
  MachineSet avoided_hosts = hosts->avoided_hosts;
  for (std::size_t machine = 0; machine < worker_model_hashes.size(); ++machine) {
    if (worker_model_hashes[machine] != 0 && worker_model_hashes[machine] != model_hash)
      avoided_hosts.Insert(static_cast<MachineId>(machine));
  }
  return avoided_hosts;
}

bool ForwardingSnapshot::IsDecided(const CallId& call) const {
  const JobSnapshot* job = FindJob(call.job);
  return job != nullptr ? call.index < job->next_index : call.job < next_job_id;
}

bool ContainsExpert(const PlacementRows& rows, int layer, ExpertId expert) {
  return std::ranges::binary_search(rows[rows.size() == 1 ? 0 : layer], expert);
}

}  // namespace hulmesh
