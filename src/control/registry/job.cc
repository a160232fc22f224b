#include "control/registry/job.h"

#include <algorithm>
#include <set>

namespace hulmesh {
namespace {

template <typename Clients>
auto* FindClientIn(Clients& clients, ClientId id) {
  const auto found =
      std::ranges::find(clients, id, [](const JobClient& client) { return client.description.id; });
  return found == clients.end() ? nullptr : &*found;
}

template <typename Predicate>
bool HasJoiner(const Job& job, Predicate predicate) {
  return std::ranges::any_of(job.ranks, [&](const JobRank& rank) {
    return rank.status == RankStatus::kJoining && predicate(*job.FindClient(rank.client));
  });
}

void LoseRank(Job& job, JobRank& rank, CallIndex end_index) {
  const CallIndex new_end_index = std::min(rank.end_index, std::max(end_index, job.next_index));
  const bool was_in_calls = rank.end_index > std::max(new_end_index, rank.begin_index);
  if (rank.status != RankStatus::kLost) {
    rank.resume_index = rank.status == RankStatus::kJoining ? JobRank::kNoEnd : new_end_index;
  }
  rank.status = RankStatus::kLost;
  rank.end_index = new_end_index;
  if (was_in_calls) ++job.version;
}

// Nobody is left for whom an awaited rank could connect.
void StopAwaitingIfAbandoned(Job& job) {
  if (job.HasLiveClient()) return;
  job.ranks.UpdateEach([&](JobRank& rank) {
    if (rank.status == RankStatus::kAwaited) LoseRank(job, rank, 0);
  });
}

}  // namespace

const JobRank* Job::FindRank(MachineId rank) const {
  const auto found = std::ranges::lower_bound(ranks, rank, {}, &JobRank::rank);
  return found != ranks.end() && found->rank == rank ? &*found : nullptr;
}

const JobClient* Job::FindClient(ClientId client) const { return FindClientIn(clients, client); }

MachineSet Job::GetWorld() const {
  MachineSet world;
  for (const JobRank& rank : ranks) world.Insert(rank.rank);
  return world;
}

MachineSet Job::GetRanks(RankStatus status) const {
  MachineSet selected;
  for (const JobRank& rank : ranks) {
    if (rank.status == status) selected.Insert(rank.rank);
  }
  return selected;
}

MachineSet Job::GetCallRanks(CallIndex index) const {
  MachineSet selected;
  for (const JobRank& rank : ranks) {
    if (rank.IsInCall(index)) selected.Insert(rank.rank);
  }
  return selected;
}

bool Job::IsInCall(MachineId rank, CallIndex index) const {
  const JobRank* found = FindRank(rank);
  return found != nullptr && found->IsInCall(index);
}

bool Job::IsLive(const JobRank& rank) const {
  return rank.status == RankStatus::kActive ||
         (rank.status == RankStatus::kJoining && !FindClient(rank.client)->is_newcomer);
}

bool Job::HasLiveClient() const {
  return std::ranges::any_of(ranks, [&](const JobRank& rank) { return IsLive(rank); });
}

bool Job::IsIdle() const {
  return next_index >= used_end_index && std::ranges::all_of(ranks, [&](const JobRank& rank) {
           return rank.status == RankStatus::kLost && rank.end_index <= next_index;
         });
}

bool Job::HasNewcomer() const {
  return HasJoiner(*this,
                   [](const JobClient& client) { return client.is_newcomer && !client.has_left; });
}

bool Job::HasAnnouncedJoin() const {
  return HasJoiner(*this, [](const JobClient& client) { return client.join_failure.has_value(); });
}

bool Job::HasUnannouncedJoin() const {
  return HasJoiner(*this, [](const JobClient& client) { return !client.join_failure; });
}

Failure Job::MakeJoinFailure() const {
  const MachineSet joining_ranks = GetRanks(RankStatus::kJoining);
  const JobClient& first = *FindClient(FindRank(joining_ranks.ToVector().at(0))->client);
  return {FailureCode::kJoin,
          fmt::format("ranks {} ({}) join the job; all ranks must continue from a common point",
                      joining_ranks.ToString(), first.description.process)};
}

const Failure* Job::FindRejection(CallIndex index) const {
  const auto found = std::ranges::find(rejections, index, &JobFailure::index);
  return found == rejections.end() ? nullptr : &found->failure;
}

bool Job::HasTimedOut() const {
  if (is_running || !failure) return false;
  return failure->failure.code == FailureCode::kTimeout ||
         (NeedsStepFailed() && failure->failure.message.starts_with(kTimeoutPrefix));
}

// OutcomeUnknown would not tell a caller that its peers or its weights have changed.
bool Job::NeedsStepFailed() const {
  return !is_running && failure &&
         (failure->failure.code == FailureCode::kJoin ||
          failure->failure.code == FailureCode::kOwnerChange);
}

bool Job::IsNoticed(CallIndex error_end_index, CallIndex failed_end_index) const {
  if (is_running || !failure) return true;
  return (NeedsStepFailed() ? failed_end_index : error_end_index) > failure->index;
}

void Job::ApplyEntry(const ClientAttached& entry) {
  const ClientId client_id = entry.client.id;
  JobClient* client = FindClientIn(clients, client_id);
  if (client == nullptr)
    client = &clients.emplace_back(JobClient{entry.client, 0, entry.placement_version, true});
  const std::string& model_id = entry.client.model_id;
  // A join causes a failure, and so a new start, by itself.
  if (std::exchange(client->description.model_id, model_id) != model_id && is_running &&
      !entry.is_joining) {
    is_running = false;
    ++version;
    failure.reset();
    start.value().model_id = model_id;
  }
  client->attach_number = entry.attach_number;
  client->was_admitted_as_joiner = entry.is_joining;
  client->has_left = false;
  client->is_newcomer &= entry.is_joining;
  const bool was_joining = std::ranges::any_of(ranks, [&](const JobRank& rank) {
    return rank.client == client_id && rank.status == RankStatus::kJoining;
  });
  if (entry.is_joining && !was_joining) client->join_failure.reset();
  if (entry.is_joining) used_end_index = std::max(used_end_index, entry.next_index);

  std::set<ClientId> affected_clients{client_id};  // Only they can be left without a rank.
  ranks.UpdateEach([&](JobRank& rank) {
    if (!entry.owned_ranks.Contains(rank.rank)) return;
    affected_clients.insert(rank.client);
    const bool is_new_owner = std::exchange(rank.client, client_id) != client_id;
    if (!entry.connected_ranks.Contains(rank.rank)) {
      if (is_new_owner) LoseRank(*this, rank, 0);
      // A joiner must not return through this rank as if it had missed nothing.
      if (entry.is_joining) rank.resume_index = JobRank::kNoEnd;
      return;
    }
    rank.attach_number = entry.attach_number;
    if (entry.is_joining) {
      LoseRank(*this, rank, 0);
      rank.status = RankStatus::kJoining;
      return;
    }
    if (rank.status != RankStatus::kAwaited || entry.next_index > next_index) ++version;
    rank.status = RankStatus::kActive;
    rank.begin_index = entry.next_index;
    rank.end_index = JobRank::kNoEnd;
  });
  std::erase_if(clients, [&](const JobClient& other) {
    return affected_clients.contains(other.description.id) &&
           std::ranges::find(ranks, other.description.id, &JobRank::client) == ranks.end();
  });
}

void Job::ApplyEntry(const RanksLost& entry) {
  used_end_index = std::max(used_end_index, entry.used_end_index);
  ranks.UpdateEach([&](JobRank& rank) {
    if (!entry.ranks.Contains(rank.rank)) return;
    LoseRank(*this, rank, entry.end_index);
    if (JobClient* client = FindClientIn(clients, rank.client)) {
      client->has_left |= entry.has_client_left;
    }
  });
  StopAwaitingIfAbandoned(*this);
}

void Job::ApplyEntry(const JobStarted& entry, LogPosition position) {
  is_running = true;
  ++version;
  // Without a failure, the callers have not restarted at a common point.
  start = {start && !failure ? start->index : next_index, position, entry.model_id};
  ranks.UpdateEach([&](JobRank& rank) {
    // The callers may have restarted at another point, which an absent one does not know.
    if (rank.status == RankStatus::kLost && failure) rank.resume_index = JobRank::kNoEnd;
    if (rank.status != RankStatus::kJoining) return;
    JobClient& client = *FindClientIn(clients, rank.client);
    if (!client.join_failure) return;
    client.is_newcomer = false;
    rank.status = RankStatus::kActive;
    rank.begin_index = next_index;
    rank.end_index = JobRank::kNoEnd;
  });
}

void Job::ApplyEntry(const CallDecided& entry) {
  const Outcome& outcome = entry.outcome;
  HULMESH_CHECK(outcome.call.index == next_index,
                "job={} has next_index={}, but index={} is decided", id, next_index,
                outcome.call.index);
  ++next_index;
  std::erase_if(rejections,
                [&](const JobFailure& rejection) { return rejection.index < next_index; });
  if (!outcome.failure || entry.is_consequence) return;
  is_running = false;
  ++version;
  failure = {outcome.call.index, *outcome.failure};
  if (outcome.failure->code != FailureCode::kJoin) return;
  for (const JobRank& rank : ranks) {
    if (rank.status != RankStatus::kJoining) continue;
    std::optional<JoinFailure>& join_failure = FindClientIn(clients, rank.client)->join_failure;
    if (!join_failure) join_failure = {outcome.step, outcome.failure->message};
  }
}

void Job::ApplyEntry(const CallRejected& entry) {
  rejections.push_back({entry.call.index, entry.failure});
}

void Job::EvictRanks(const MachineSet& members) {
  ranks.UpdateEach([&](JobRank& rank) {
    if (!members.Contains(rank.rank)) LoseRank(*this, rank, 0);
  });
}

}  // namespace hulmesh
