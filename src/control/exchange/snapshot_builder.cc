#include "control/exchange/snapshot_builder.h"

#include "protocol/link_records.h"

namespace hulmesh {
namespace {

RankCalls GetRankCalls(const JobRank& rank) {
  return {rank.rank, rank.begin_index, rank.end_index};
}

JobSnapshot MakeJobSnapshot(const Job& job, MachineId machine, const JobSnapshot* previous) {
  JobSnapshot snapshot{job.id, job.version, job.next_index};
  if (job.is_running && job.start) snapshot.start_position = job.start->position;
  snapshot.has_own_model = std::ranges::any_of(
      job.clients, [](const JobClient& client) { return !client.description.model_id.empty(); });
  if (const JobRank* rank = job.FindRank(machine)) {
    snapshot.local_calls = GetRankCalls(*rank);
    const JobClient* client = job.FindClient(rank->client);
    if (client != nullptr && client->description.serves_experts)
      snapshot.serving_client = rank->client;
  }
  if (previous != nullptr && previous->version == job.version) {
    snapshot.ranks = previous->ranks;
    return snapshot;
  }
  std::vector<RankCalls> ranks(job.ranks.size());
  std::ranges::transform(job.ranks, ranks.begin(), GetRankCalls);
  snapshot.ranks = std::move(ranks);
  return snapshot;
}

std::vector<std::uint64_t> ListModelHashes(const WorkerTable& workers) {
  std::vector<std::uint64_t> hashes;
  for (const MachineId machine : workers.GetAssignedMachines().ToVector()) {
    hashes.resize(machine);
    hashes.push_back(HashModelId(workers.GetWorker(machine).client.GetModelKey()));
  }
  return hashes;
}

}  // namespace

void UpdateSnapshot(const Registry& registry, MachineId machine, ForwardingSnapshot& snapshot) {
  snapshot.log_position = registry.position;
  snapshot.members = registry.members;
  snapshot.drained_machines = registry.epochs.GetLatestRecord().drained;

  std::vector<JobSnapshot> jobs;
  jobs.reserve(registry.jobs.GetJobs().size());
  for (const Job& job : registry.jobs.GetJobs()) {
    jobs.push_back(MakeJobSnapshot(job, machine, snapshot.FindJob(job.id)));
    jobs.back().first_start_position = registry.jobs.GetFirstStartPosition(job.id);
  }
  snapshot.jobs = std::move(jobs);
  snapshot.next_job_id = registry.jobs.GetNextJobId();
  snapshot.worker_model_hashes = ListModelHashes(registry.workers);

  const PlacementTable& table = registry.placements;
  if (snapshot.placement != nullptr &&
      snapshot.placement->change_position == table.GetChangePosition()) {
    return;
  }
  snapshot.placement = std::make_shared<PlacementSnapshot>(
      PlacementSnapshot{table.GetCurrent().version, table.GetCurrent().placement,
                        table.GetChangePosition(), table.GetRequiredExperts(machine)});
}

}  // namespace hulmesh
