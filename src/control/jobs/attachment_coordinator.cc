#include "control/jobs/attachment_coordinator.h"

#include <map>
#include <tuple>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

bool HasRank(const Job& job, ClientId client, RankStatus status) {
  return std::ranges::any_of(job.ranks, [&](const JobRank& rank) {
    return rank.client == client && rank.status == status;
  });
}

// True if a node that has admitted the client of `entry` had `owner` before, which is thus gone.
bool HasConnectedRank(const Job& job, ClientId owner, const ClientAttached& entry) {
  return std::ranges::any_of(job.ranks, [&](const JobRank& rank) {
    return rank.client == owner && entry.connected_ranks.Contains(rank.rank);
  });
}

// For a client with peers whose job has ended, or has been superseded by `job`.
bool CanEnterNextJob(const Registry& state, const Job* job, const Attach& attach) {
  const auto has_other_owner = [&](const JobRank& rank) {
    return rank.client != 0 && rank.client != attach.client.id &&
           attach.owned_ranks.Contains(rank.rank);
  };
  return !state.jobs.abandoned_calls.IsReplaced(attach.job, attach.client.id) &&
         (job == nullptr || std::ranges::none_of(job->ranks, has_other_owner));
}

// Returns the end of the calls that the client's nodes had got when they welcomed it. Their
// RankDetachments have it too, but `attach` can overtake those.
CallIndex GetFirstUnusedIndex(const Job& job, const Attach& attach) {
  const CallId& call = attach.first_unused_call;
  return call.job == job.id ? std::min(call.index, job.next_index + kMaxOpenCallCount) : 0;
}

// A returning client continues without a failure if its caller cannot be out of step.
ClientAttached AdmitReturningClient(const Job& job, const Attach& attach, ClientAttached entry) {
  bool has_other_active_rank = false;
  bool has_missed_nothing = false;
  // Its peers have made more calls before they noticed a failure in which it has taken part.
  const bool skips_failed_calls = !job.is_running && job.failure &&
                                  attach.next_index > job.failure->index &&
                                  attach.next_index <= job.next_index;
  for (const JobRank& rank : job.ranks) {
    if (!attach.owned_ranks.Contains(rank.rank)) continue;
    const JobClient* owner = job.FindClient(rank.client);
    Require(rank.client == attach.client.id, "this client was replaced: rank={} belongs to {}",
            rank.rank, owner == nullptr ? "a newer job" : owner->description.process);
    if (rank.status == RankStatus::kActive && !entry.connected_ranks.Contains(rank.rank)) {
      has_other_active_rank = true;
      // A joiner may not know yet where it continues.
      entry.next_index = std::max(entry.next_index, rank.begin_index);
    }
    has_missed_nothing |=
        attach.next_index == job.next_index &&
        (rank.status == RankStatus::kActive || rank.resume_index == job.next_index);
    has_missed_nothing |= skips_failed_calls && rank.status == RankStatus::kActive;
  }
  const bool has_peers = attach.owned_ranks != attach.world;
  entry.job = job.id;
  entry.is_joining = HasRank(job, attach.client.id, RankStatus::kJoining) ||
                     (has_peers && !has_other_active_rank && !has_missed_nothing);
  if (entry.is_joining) entry.next_index = std::max(attach.next_index, attach.used_end_index);
  if (entry.is_joining || has_other_active_rank)
    entry.next_index = std::max(entry.next_index, GetFirstUnusedIndex(job, attach));
  Require(entry.next_index <= job.next_index + kMaxOpenCallCount,
          "next_index={} is more than {} calls ahead of the job", entry.next_index,
          kMaxOpenCallCount);
  return entry;
}

}  // namespace

std::set<JobId> AttachmentCoordinator::ProposeEntries() {
  for (auto& [machine, response] : std::exchange(responses_, {})) {
    outbox_.to_machines.emplace_back(machine, std::move(response));
  }
  const LogPosition position = proposal_.GetState().position;
  std::set<JobId> changed_jobs;
  ProposeDetachments(changed_jobs);
  for (const auto& [sender, request] : std::exchange(attach_requests_, {})) {
    const Attach& attach = request.attach;
    if (const Job* job = proposal_.GetState().jobs.FindCurrentJob(attach.group)) {
      changed_jobs.insert(job->id);
    }

    AttachResponse response{request.connection};
    try {
      response.reply = ProposeAttachment(attach);
      changed_jobs.insert(response.reply.job);
    } catch (const InvalidArgument& error) {
      response.reply = {attach.attach_number, AttachStatus::kRejected, 0, error.what()};
    }
    response.reply.epoch = recorded_.epoch;
    responses_.emplace_back(sender, std::move(response));
  }
  for (const auto& [id, version, model_id] : std::exchange(start_requests_, {})) {
    const Job* job = proposal_.GetState().jobs.FindJob(id);
    if (job != nullptr && job->version == version) proposal_.AddEntry(JobStarted{id, model_id});
  }
  // Only a successful write shows that this machine was still the root when it decided.
  if (!responses_.empty() && position == proposal_.GetState().position)
    proposal_.AddEntry(ServingTimeAdvanced{});
  return changed_jobs;
}

void AttachmentCoordinator::ProposeDetachments(std::set<JobId>& changed_jobs) {
  const Registry& state = proposal_.GetState();
  std::map<std::tuple<JobId, CallIndex, CallIndex, bool>, MachineSet> losses;
  for (const auto& [sender, request] : std::exchange(rank_detachments_, {})) {
    const Job* job = state.jobs.FindJob(request.job);
    const JobRank* rank = job == nullptr ? nullptr : job->FindRank(sender);
    if (rank == nullptr || rank->client != request.client ||
        rank->attach_number != request.attach_number) {
      continue;
    }
    losses[{request.job, request.end_index, request.used_end_index, request.has_client_left}]
        .Insert(sender);
  }
  for (const auto& [key, ranks] : losses) {
    const auto [job, end_index, used_end_index, has_client_left] = key;
    proposal_.AddEntry(
        RanksLost{job, MachineRanges(ranks), end_index, used_end_index, has_client_left});
    changed_jobs.insert(job);
  }

  MachineSet machines;
  for (const auto& [sender, request] : std::exchange(worker_detachments_, {})) {
    const WorkerRecord& worker = state.workers.GetWorker(sender);
    if (worker.is_attached && worker.attach_count == request.attach_count) {
      machines.Insert(sender);
    }
  }
  if (!machines.IsEmpty()) proposal_.AddEntry(WorkersDetached{MachineRanges(machines)});
}

void AttachmentCoordinator::ValidateAttachment(const Attach& attach) const {
  const MachineSet world = attach.world.ToSet();
  const MachineSet owned_ranks = attach.owned_ranks.ToSet();
  const ClientDescription& client = attach.client;
  Require(client.id != 0 && !owned_ranks.IsEmpty() && MachineRanges(world) == attach.world &&
              MachineRanges(owned_ranks) == attach.owned_ranks &&
              attach.connected_ranks.ToSet().IsSubsetOf(owned_ranks) &&
              owned_ranks.IsSubsetOf(world) &&
              world.IsSubsetOf(MachineSet::MakeFull(config_.GetMachineCount())),
          "ranks={} must be part of world={}, whose ranks must be below {}", owned_ranks.ToString(),
          world.ToString(), config_.GetMachineCount());
  Require(client.model_id.size() <= kMaxTextBytes && client.process.size() <= kMaxTextBytes,
          "model_id has {} bytes; the limit is {}", client.model_id.size(), kMaxTextBytes);
  Require(!client.has_fixed_placement || config_.rebalance_slot_count == 0,
          "this client needs a fixed placement, but the cluster has --rebalance-slots {}",
          config_.rebalance_slot_count);
  const bool depends_on_placement =
      client.has_fixed_placement || (client.serves_experts && !client.LoadsOnRequest());
  Require(!depends_on_placement || attach.connect_position >= recorded_.recovery_position,
          "the cluster was recovered after this client had connected, which may have reverted the "
          "placement, and the client has no load_fn; start it again");
  if (!client.serves_experts || attach.attach_number == 1) return;
  // A node's Welcome can be older than the attachment of an owner that had already left.
  LogPosition first_position = UINT64_MAX;
  for (const MachineId machine : owned_ranks.ToVector()) {
    const WorkerRecord& worker = recorded_.workers.GetWorker(machine);
    if (worker.client.id == client.id)
      first_position = std::min(first_position, worker.attach_position);
  }
  if (first_position == UINT64_MAX) first_position = attach.connect_position;
  for (const MachineId machine : owned_ranks.ToVector()) {
    const WorkerRecord& worker = recorded_.workers.GetWorker(machine);
    Require(worker.client.id == client.id || worker.attach_position <= first_position,
            "this client was replaced: the experts of rank={} belong to {}", machine,
            worker.client.process);
  }
  if (!client.IsWorkerWithoutCallback()) return;
  for (const MachineId machine : attach.connected_ranks.ToSet().ToVector()) {
    Require(!recorded_.static_experts.LacksExpert(client.id, machine,
                                                  *recorded_.placements.GetCurrent().placement,
                                                  config_.GetMachineCount()),
            "rank={} has got other experts while this worker was absent, and it has no load_fn or "
            "placement_fn; start it again for the current placement",
            machine);
  }
}

AttachReply AttachmentCoordinator::ProposeAttachment(const Attach& attach) {
  ValidateAttachment(attach);
  const Registry& state = proposal_.GetState();
  const Job* job = state.jobs.FindCurrentJob(attach.group);
  Require(job == nullptr || MachineRanges(job->GetWorld()) == attach.world,
          "the group's running job has another world");
  const JobClient* client = job == nullptr ? nullptr : job->FindClient(attach.client.id);
  // A late copy of its first Attach may have added the client to a job that it does not know.
  const bool is_in_unknown_job =
      client != nullptr && attach.job != job->id && attach.attach_number > client->attach_number;
  if (attach.job != 0 && (client == nullptr || is_in_unknown_job)) {
    Require(attach.owned_ranks == attach.world || CanEnterNextJob(state, job, attach),
            "this client was replaced: another process has taken its ranks of job={}", attach.job);
    Require(!attach.client.has_fixed_placement ||
                recorded_.placements.GetChangePosition() <= attach.connect_position,
            "this client needs a fixed placement, but the cluster's placement has changed since "
            "its job={} began",
            attach.job);
    if (is_in_unknown_job) {
      MachineSet ranks;
      for (const JobRank& rank : job->ranks) {
        if (rank.client == attach.client.id) ranks.Insert(rank.rank);
      }
      proposal_.AddEntry(RanksLost{job->id, MachineRanges(ranks)});
    }
    return {attach.attach_number, AttachStatus::kJobEnded};
  }
  if (client != nullptr && client->attach_number >= attach.attach_number) {
    return {attach.attach_number,
            client->was_admitted_as_joiner ? AttachStatus::kJoining : AttachStatus::kActive,
            job->id};
  }
  ClientAttached entry{0,
                       attach.client,
                       attach.attach_number,
                       attach.owned_ranks,
                       attach.connected_ranks,
                       false,
                       attach.next_index,
                       recorded_.placements.GetCurrent().version};
  if (attach.client.has_fixed_placement) {
    Require(recorded_.placements.FindPrepared() == nullptr &&
                (client == nullptr || client->placement_version == entry.placement_version),
            "this client needs a fixed placement, but the cluster's placement has changed or is "
            "changing");
  }
  entry = client == nullptr ? AdmitNewClient(attach, std::move(entry))
                            : AdmitReturningClient(*job, attach, std::move(entry));
  proposal_.AddEntry(entry);
  if (const MachineSet evicted = entry.connected_ranks.ToSet() - state.members;
      !evicted.IsEmpty()) {
    proposal_.AddEntry(RanksLost{entry.job, MachineRanges(evicted)});
    proposal_.AddEntry(WorkersDetached{MachineRanges(evicted)});
  }
  return {attach.attach_number, entry.is_joining ? AttachStatus::kJoining : AttachStatus::kActive,
          entry.job};
}

// The nodes of `connected_ranks` have no other client of the group, whatever the log says so far.
ClientAttached AttachmentCoordinator::AdmitNewClient(const Attach& attach, ClientAttached entry) {
  entry.next_index = 0;
  const Job* job = proposal_.GetState().jobs.FindCurrentJob(attach.group);
  bool has_live_peer = false;
  for (const JobRank& rank : job == nullptr ? std::span<const JobRank>() : job->ranks) {
    const JobClient* owner = job->FindClient(rank.client);
    if (!attach.owned_ranks.Contains(rank.rank)) {
      has_live_peer |= job->IsLive(rank);
    } else if (entry.connected_ranks.Contains(rank.rank)) {
      entry.is_joining |=
          rank.status != RankStatus::kAwaited && (owner != nullptr || job->next_index > 0);
    } else if (job->IsLive(rank)) {
      Require(owner->has_left || HasConnectedRank(*job, rank.client, entry),
              "rank={} of this world and group belongs to {}", rank.rank,
              owner->description.process);
    }
  }
  entry.is_joining &= has_live_peer;
  if (entry.is_joining) entry.next_index = GetFirstUnusedIndex(*job, attach);
  entry.job = has_live_peer ? job->id : CreateJob(attach);
  return entry;
}

JobId AttachmentCoordinator::CreateJob(const Attach& attach) {
  const JobTable& jobs = proposal_.GetState().jobs;
  if (jobs.GetJobs().size() >= kMaxJobCount) {
    const auto idle_job = std::ranges::find_if(jobs.GetJobs(), &Job::IsIdle);
    Require(idle_job != jobs.GetJobs().end(), "the cluster already has the maximum of {} jobs",
            kMaxJobCount);
    proposal_.AddEntry(JobEnded{idle_job->id});
  }
  const JobId job = jobs.GetNextJobId();
  proposal_.AddEntry(JobCreated{job, attach.group, attach.world});
  return job;
}

}  // namespace hulmesh
