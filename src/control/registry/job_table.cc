#include "control/registry/job_table.h"

#include <algorithm>

namespace hulmesh {
namespace {

// Makes the newcomers of `previous` the first active ranks of `job`.
void MoveNewcomers(Job& previous, Job& job) {
  std::vector<JobRank> previous_ranks = previous.ranks;
  std::vector<JobRank> ranks = job.ranks;
  for (std::size_t index = 0; index < previous_ranks.size(); ++index) {
    JobRank& rank = previous_ranks[index];
    const JobClient* client = previous.FindClient(rank.client);
    if (client == nullptr || !client->is_newcomer) continue;
    const JobRank previous_rank = std::exchange(rank, {rank.rank, RankStatus::kLost, 0, 0, 0, 0});
    if (client->has_left) continue;
    if (job.FindClient(previous_rank.client) == nullptr) {
      job.clients.push_back(
          {client->description, client->attach_number, client->placement_version});
    }
    const bool is_connected = previous_rank.status == RankStatus::kJoining;
    ranks.at(index) = {rank.rank,
                       is_connected ? RankStatus::kActive : RankStatus::kLost,
                       previous_rank.client,
                       previous_rank.attach_number,
                       0,
                       is_connected ? JobRank::kNoEnd : 0,
                       0};
  }
  previous.ranks = std::move(previous_ranks);
  job.ranks = std::move(ranks);
  std::erase_if(previous.clients, [](const JobClient& client) { return client.is_newcomer; });
}

}  // namespace

const Job* JobTable::FindJob(JobId id) const {
  const auto found = std::ranges::lower_bound(jobs_, id, {}, &Job::id);
  return found != jobs_.end() && found->id == id ? &*found : nullptr;
}

const Job* JobTable::FindCurrentJob(std::uint64_t group) const {
  const auto found = std::ranges::find_if(
      jobs_, [&](const Job& job) { return job.group == group && !job.is_superseded; });
  return found == jobs_.end() ? nullptr : &*found;
}

Job& JobTable::GetJob(JobId id) {
  const Job* job = FindJob(id);
  HULMESH_CHECK(job != nullptr, "the log names job={}, which does not exist", id);
  return jobs_[job - jobs_.data()];
}

bool JobTable::IsDecided(const CallId& call) const {
  const Job* job = FindJob(call.job);
  return job != nullptr ? call.index < job->next_index : call.job < next_job_id_;
}

bool JobTable::HasDispatched(JobId job) const {
  return std::ranges::find(two_call_jobs, job) != two_call_jobs.end();
}

LogPosition JobTable::GetFirstStartPosition(JobId job) const {
  const auto found = std::ranges::lower_bound(first_starts, job, {}, &FirstJobStart::job);
  return found != first_starts.end() && found->job == job ? found->position : UINT64_MAX;
}

MachineSet JobTable::GetTwoCallRanks(const Job& job) const {
  if (!HasDispatched(job.id)) return {};
  return job.GetRanks(RankStatus::kActive) | job.GetRanks(RankStatus::kJoining);
}

const ClientDescription* JobTable::FindFixedPlacementClient() const {
  for (const Job& job : jobs_) {
    for (const JobRank& rank : job.ranks) {
      if (rank.status != RankStatus::kActive && rank.status != RankStatus::kJoining) continue;
      const ClientDescription& client = job.FindClient(rank.client)->description;
      if (client.has_fixed_placement) return &client;
    }
  }
  return nullptr;
}

void JobTable::ApplyEntry(const JobCreated& entry, const MachineSet& members) {
  HULMESH_CHECK(entry.job == next_job_id_, "job={} is created, but next_job_id={}", entry.job,
                next_job_id_);
  std::vector<JobRank> ranks;
  for (const MachineId rank : entry.world.ToSet().ToVector()) ranks.push_back({rank});
  Job job{.id = next_job_id_++, .group = entry.group, .ranks = std::move(ranks)};
  job.EvictRanks(members);
  if (const Job* current = FindCurrentJob(entry.group)) {
    Job& previous = GetJob(current->id);
    previous.is_superseded = true;
    previous.ApplyEntry(
        RanksLost{previous.id, MachineRanges(previous.GetRanks(RankStatus::kAwaited))});
    MoveNewcomers(previous, job);
  }
  jobs_.push_back(std::move(job));
}

void JobTable::ApplyEntry(const JobStarted& entry, LogPosition position) {
  Job& job = GetJob(entry.job);
  if (!job.start) {
    first_starts.insert(std::ranges::lower_bound(first_starts, job.id, {}, &FirstJobStart::job),
                        {job.id, position});
  }
  job.ApplyEntry(entry, position);
}

void JobTable::ApplyEntry(const ClientAttached& entry) {
  Job& job = GetJob(entry.job);
  if (entry.attach_number > 1 && job.FindClient(entry.client.id) == nullptr)
    iterations.AddReturningClient(job);
  job.ApplyEntry(entry);
}

void JobTable::ApplyEntry(const CallDecided& entry) {
  const Outcome& outcome = entry.outcome;
  Job& job = GetJob(outcome.call.job);
  job.ApplyEntry(entry);
  if (outcome.IsCommitted() && (outcome.timing.flags & StepTiming::kCommitsIteration) != 0)
    iterations.AddCommit(job, outcome.timing.label, jobs_);
}

void JobTable::ApplyEntry(const JobEnded& entry) {
  iterations.AddJobEnd(GetJob(entry.job));
  std::erase_if(first_starts, [&](const FirstJobStart& start) { return start.job == entry.job; });
  std::erase(two_call_jobs, entry.job);
  jobs_.erase(jobs_.begin() + (&GetJob(entry.job) - jobs_.data()));
}

void JobTable::EvictRanks(const MachineSet& members) {
  for (Job& job : jobs_) job.EvictRanks(members);
}

}  // namespace hulmesh
