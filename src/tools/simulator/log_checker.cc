#include "tools/simulator/log_checker.h"

#include <algorithm>
#include <set>

#include "hulmesh/types.h"
#include "tools/simulator/event_text.h"

namespace hulmesh {
namespace {

// Returns whether the undrained members are on one host, although the undrained machines are not.
bool LacksSecondHost(const ClusterConfig& config, const Registry& registry) {
  if (config.copy_count == 1 || config.host_indexes.empty()) return false;
  const auto count_hosts = [&](const MachineSet& machines) {
    std::set<std::uint16_t> hosts;
    for (const MachineId machine :
         (machines - registry.epochs.GetLatestRecord().drained).ToVector())
      hosts.insert(config.host_indexes[machine]);
    return hosts.size();
  };
  return count_hosts(registry.members) < 2 &&
         count_hosts(config.GetInitialMachines() | registry.joined_machines) >= 2;
}

bool NeedsModelOfWorkers(const Job& job, std::span<const SimulatedCallPointer> calls) {
  const auto has_model = [&](const JobRank& rank) {
    return (rank.status == RankStatus::kActive || rank.status == RankStatus::kJoining) &&
           job.FindClient(rank.client)->description.HasModel();
  };
  const auto is_one_call = [](const auto& call) { return !call->description.is_two_call; };
  return std::ranges::none_of(job.ranks, has_model) && std::ranges::any_of(calls, is_one_call);
}

// A job whose clients have ended starts with the present workers' model, which must not serve them.
bool HasEndedClientOfOtherModel(const JobRun& run, std::span<const SimulatedCallPointer> calls) {
  return std::ranges::any_of(calls, [&](const SimulatedCallPointer& call) {
    const ClientDescription& client = call->client->GetOptions().client;
    return !call->client->IsAlive() && client.HasModel() && client.GetModelKey() != run.model_id;
  });
}

}  // namespace

void LogChecker::CheckEntry(const LogEntry& entry) {
  const Registry& registry = history_.GetRegistry();
  if (const auto* record = std::get_if<EpochRecord>(&entry)) {
    Require<Error>(
        record->epoch == registry.epoch + 1 && record->base.position == registry.position,
        "P2: epoch={} at position={} follows epoch={} and position={}", record->epoch,
        record->base.position, registry.epoch, registry.position);
  } else if (const auto* decision = std::get_if<CallDecided>(&entry)) {
    CheckDecision(*decision);
  } else if (const auto* attachment = std::get_if<ClientAttached>(&entry)) {
    if (attachment->is_joining) ++unannounced_join_counts_[attachment->job];
    RecordBarriers(*registry.jobs.FindJob(attachment->job));
    RecordAttachment(*attachment);
  } else if (const auto* rejection = std::get_if<CallRejected>(&entry)) {
    RecordRejection(*rejection);
  } else if (std::holds_alternative<PlacementPrepared>(entry)) {
    preparation_time_ = history_.GetTime();
    preparation_epoch_ = registry.epoch;
  } else if (std::holds_alternative<PlacementSwitched>(entry)) {
    CheckSwitch();
  }
}

void LogChecker::RecordAttachment(const ClientAttached& entry) {
  const Registry& registry = history_.GetRegistry();
  const SimulatedClient* client =
      *std::ranges::find(history_.GetClients(), entry.client.id,
                         [](const SimulatedClient* each) { return each->GetOptions().client.id; });
  for (const MachineId rank : entry.connected_ranks.ToSet().ToVector()) {
    Attachment& previous = attachments_[{entry.job, rank}];
    const Time connected_time = client->GetConnectedTime(client->FindRankIndex(rank).value());
    const bool has_fault = previous.client != client || previous.connected_time != connected_time ||
                           !history_.GetMemberBounds(previous.epoch).certain.Contains(rank);
    const bool is_lost =
        registry.jobs.FindJob(entry.job)->FindRank(rank)->status == RankStatus::kLost;
    previous = {client, connected_time, registry.epoch,
                is_lost && has_fault ? history_.GetTime() : previous.return_time};
  }
}

void LogChecker::RecordRejection(const CallRejected& entry) {
  // A join is explained, and counted, only once its step is decided.
  if (entry.failure.code == FailureCode::kJoin ||
      HasOwnOrInheritedCause(
          {.call = entry.call, .epoch = history_.GetRegistry().epoch, .failure = entry.failure}))
    rejections_.emplace(entry.call, entry.failure);
}

void LogChecker::RecordBarriers(const Job& job) {
  for (CallId id{job.id, job.next_index}; !history_.GetCalls(id).empty(); ++id.index) {
    const auto has_dispatched = [&](MachineId rank) {
      const SimulatedCallPointer call = history_.FindRankCall(id, rank);
      return call && call->description.is_two_call;
    };
    const MachineSet ranks = job.GetCallRanks(id.index);
    if (!ranks.IsEmpty() && std::ranges::all_of(ranks.ToVector(), has_dispatched))
      barriers_.try_emplace(id, Barrier{ranks, history_.GetTime()});
  }
}

bool LogChecker::HasMissedBarrier(const CallId& call, MachineId rank) const {
  const auto barrier = barriers_.find(call);
  const auto attachment = attachments_.find({call.job, rank});
  return barrier != barriers_.end() && attachment != attachments_.end() &&
         !barrier->second.ranks.Contains(rank) &&
         attachment->second.return_time >= barrier->second.time &&
         !barrier->second.ranks.IsSubsetOf(
             MachineSet(attachment->second.client->GetOptions().ranks));
}

void LogChecker::CheckSwitch() const {
  const Registry& registry = history_.GetRegistry();
  const ClusterConfig& config = history_.GetCluster().GetConfig();
  const Placement& placement = *registry.placements.FindPrepared()->placement;
  const MachineSet machines =
      history_.GetMemberBounds(preparation_epoch_).certain & registry.workers.GetAttachedMachines();
  for (SimulatedClient* client : history_.GetClients()) {
    for (int index = 0; index < config.layer_count * config.expert_count; ++index) {
      const auto [layer, expert] = std::div(index, config.expert_count);
      for (const MachineId host : placement.GetHosts(layer, expert)) {
        const std::optional<std::size_t> rank_index = client->FindRankIndex(host);
        Require<Error>(
            !rank_index || !machines.Contains(host) ||
                client->GetServingTime(*rank_index) >= preparation_time_ - kMaxLogDelay ||
                client->GetExperts(*rank_index).HasWeights(layer, static_cast<ExpertId>(expert)),
            "placement: it is switched before machine={} has loaded expert={}", host, expert);
      }
    }
  }
}

void LogChecker::CheckDecision(const CallDecided& entry) {
  const Registry& registry = history_.GetRegistry();
  const Outcome& outcome = entry.outcome;
  const Job* job = registry.jobs.FindJob(outcome.call.job);
  Require<Error>(outcome.step == history_.GetSteps().size() && outcome.epoch == registry.epoch,
                 "P2: step={} in epoch={} follows {} steps and {} epochs", outcome.step,
                 outcome.epoch, history_.GetSteps().size(), registry.epoch);
  Require<Error>(job != nullptr && job->next_index == outcome.call.index,
                 "P2: a call is decided twice or out of order: {}", DescribeEntry(entry));
  if (!outcome.failure) return CheckCommit(outcome);
  if (entry.is_consequence) {
    Require<Error>(!job->is_running && failed_jobs_.contains(job->id),
                   "availability: a step fails as the consequence of no failure: {}",
                   DescribeEntry(entry));
    return;
  }
  failed_jobs_.insert(job->id);
  const FailureCode code = outcome.failure->code;
  if (outcome.failure->message.starts_with(kTimeoutPrefix))
    timeout_times_[job->id] = history_.GetTime();
  bool is_explained = HasOwnOrInheritedCause(outcome);
  if (job->NeedsStepFailed()) {
    const FailureCode previous_code = job->failure.value().failure.code;
    Require<Error>(
        code == previous_code || code == FailureCode::kJoin || code == FailureCode::kModelMismatch,
        "pairing: a failure hides a join or an owner change: {}", DescribeEntry(entry));
    // The code then does not say which of these has caused the failure.
    for (const FailureCode cause :
         {FailureCode::kRejected, FailureCode::kMismatch, FailureCode::kTimeout,
          FailureCode::kNoCapacity, FailureCode::kAbandoned}) {
      is_explained |= code == previous_code && IsFailureExplained(outcome, cause);
    }
  }
  Require<Error>(is_explained, "availability: nothing explains {}", DescribeEntry(entry));
}

void LogChecker::CheckCommit(const Outcome& outcome) {
  const Registry& registry = history_.GetRegistry();
  const ClusterConfig& config = history_.GetCluster().GetConfig();
  const MachineSet ranks = outcome.ranks.ToSet();
  const MachineSet world = registry.jobs.FindJob(outcome.call.job)->GetWorld();
  Require<Error>(!ranks.IsEmpty() && ranks.IsSubsetOf(world & registry.members),
                 "P1: step={} commits with ranks={}", outcome.step, ranks.ToString());
  Require<Error>(
      registry.members.GetCount() >= std::min({2, config.copy_count, config.GetMachineCount()}),
      "P4: step={} commits on one machine", outcome.step);
  Require<Error>(!LacksSecondHost(config, registry), "P4: step={} commits on one host",
                 outcome.step);
  SimulatedCallPointer first_call;
  std::uint32_t token_count = 0;
  for (const MachineId rank : ranks.ToVector()) {
    const SimulatedCallPointer call = history_.FindRankCall(outcome.call, rank);
    CheckRankCall(outcome, rank, call);
    token_count += call->rank_data[call->client->FindRankIndex(rank).value()].input.token_count;
    if (!first_call) first_call = call;
    Require<Error>(call->position == first_call->position,
                   "pairing: step={} pairs position={} of {} with position={} of {}", outcome.step,
                   call->position, call->client->GetName(), first_call->position,
                   first_call->client->GetName());
  }
  Require<Error>(token_count == outcome.totals.token_count,
                 "P1: step={} has token_count={}, but its ranks submitted {}", outcome.step,
                 outcome.totals.token_count, token_count);
  for (const MachineId rank : (world - ranks).ToVector()) CheckLostRank(outcome, rank);
}

void LogChecker::CheckRankCall(const Outcome& outcome, MachineId rank,
                               const SimulatedCallPointer& call) {
  Require<Error>(
      call && call->description.rejection.empty() && call->description.layer == outcome.layer,
      "P1: a commit does not match the submission: step={} rank={}", outcome.step, rank);
  Require<Error>(!call->FindError<StepFailed>() && !call->FindError<RankLost>(),
                 "P2: step={} commits with rank={}, whose caller was told otherwise", outcome.step,
                 rank);
  const JobRun* run = history_.FindRun(outcome.call);
  Require<Error>(run != nullptr, "P2: step={} commits before its job has started", outcome.step);
  LatestCommit& latest = latest_commits_[{outcome.call.job, rank}];
  // Its peers or its weights may have changed between two runs.
  Require<Error>(!latest.call || latest.call->client != call->client ||
                     latest.run_index == run->resumption_index ||
                     latest.call->previous_error_count < call->previous_error_count,
                 "pairing: {} continues in step={} without an exception for a failed step",
                 call->client->GetName(), outcome.step);
  latest = {call, run->resumption_index};
}

// A rank may be missing only if its client or machine has failed since its latest committed call.
void LogChecker::CheckLostRank(const Outcome& outcome, MachineId rank) const {
  const auto latest = latest_commits_.find({outcome.call.job, rank});
  SimulatedCallPointer call;
  Time timeout_time = kNever;
  if (latest != latest_commits_.end()) {
    call = latest->second.call;
  } else if (history_.GetRegistry().epoch == 1) {
    call = history_.FindRankCall(outcome.call, rank);
    // A client that is paused at a timeout is lost, although it makes its first call only later.
    if (timeout_times_.contains(outcome.call.job))
      timeout_time = timeout_times_.at(outcome.call.job);
  }
  if (!call) return;
  const Time connected_time =
      call->client->GetConnectedTime(call->client->FindRankIndex(rank).value());
  Require<Error>(connected_time >= std::min(call->start_time, timeout_time) ||
                     !history_.GetMemberBounds(call->first_epoch).certain.Contains(rank),
                 "P1: step={} omits the live rank={} of {}", outcome.step, rank,
                 call->client->GetName());
}

bool LogChecker::LacksHolders(const Outcome& outcome) const {
  const ClusterConfig& config = history_.GetCluster().GetConfig();
  const MachineSet& full_disks = history_.disk_faults.full_disks;
  Epoch first_epoch = outcome.epoch;
  for (const SimulatedCallPointer& call : history_.GetCalls(outcome.call)) {
    first_epoch = std::min(first_epoch, call->first_epoch);
  }
  MachineSet machines = history_.GetMemberBounds(first_epoch).certain - full_disks;
  for (const EpochRecord& record : history_.GetEpochs()) {
    if (record.epoch >= first_epoch) machines = machines - record.drained;
  }
  std::set<std::uint16_t> hosts;
  for (const MachineId machine : machines.ToVector()) {
    hosts.insert(config.host_indexes.empty() ? machine : config.host_indexes[machine]);
  }
  return !full_disks.IsEmpty() && (machines.GetCount() < config.copy_count ||
                                   std::ssize(hosts) < std::min(config.copy_count, 2));
}

bool LogChecker::FollowsCommittedRejection(const CallId& call, const JobRun& run) const {
  MachineSet later_ranks;  // Of the steps after the rejected one.
  const CallIndex end_index = history_.GetRegistry().jobs.FindJob(call.job)->next_index;
  for (CallIndex index = end_index; index-- > run.resumption_index;) {
    const Outcome& outcome = history_.FindStep({call.job, index})->outcome;
    if (!outcome.IsCommitted()) return false;
    for (const SimulatedCallPointer& earlier_call : history_.GetCalls({call.job, index})) {
      if (!earlier_call->description.rejection.empty() &&
          std::ranges::count(history_.GetCalls(call), earlier_call->client,
                             &SimulatedCall::client) > 0 &&
          (MachineSet(earlier_call->client->GetOptions().ranks) & later_ranks).IsEmpty())
        return true;
    }
    later_ranks = later_ranks | outcome.ranks.ToSet();
  }
  return false;
}

bool LogChecker::HasOwnOrInheritedCause(const Outcome& outcome) {
  if (IsFailureExplained(outcome, outcome.failure.value().code)) return true;
  // A dispatch fails with the rejection of an earlier call that was undecided at its start, if its
  // caller had not received that exception.
  const auto has_inherited = [&](const SimulatedCallPointer& call) {
    if (!call->description.is_two_call || call->error_end_index >= outcome.call.index) return false;
    const auto is_origin = [&](const auto& entry) {
      const RecordedStep* step = history_.FindStep(entry.first);
      return entry.second == outcome.failure && (step == nullptr || step->time >= call->start_time);
    };
    return std::any_of(rejections_.lower_bound({outcome.call.job, call->error_end_index}),
                       rejections_.lower_bound(outcome.call), is_origin);
  };
  return std::ranges::any_of(history_.GetCalls(outcome.call), has_inherited);
}

bool LogChecker::IsFailureExplained(const Outcome& outcome, FailureCode cause) {
  const std::span<const SimulatedCallPointer> calls = history_.GetCalls(outcome.call);
  const Registry& registry = history_.GetRegistry();
  const JobRun* run = history_.FindRun(outcome.call);
  const Job& job = *registry.jobs.FindJob(outcome.call.job);
  switch (cause) {
    case FailureCode::kRejected:
      if (run != nullptr && FollowsCommittedRejection(outcome.call, *run)) return true;
      return std::ranges::any_of(calls, [](const SimulatedCallPointer& call) {
        return !call->description.rejection.empty() || call->error ||
               call->follows_unresolved_outcome;
      });
    case FailureCode::kOutdatedIteration:
      return false;  // No simulated caller runs iterations.
    case FailureCode::kMismatch:
      return std::ranges::any_of(calls, [&](const SimulatedCallPointer& call) {
        return std::ranges::any_of(calls, [&](const SimulatedCallPointer& other) {
          return call->description.layer != other->description.layer &&
                 call->position == other->position;
        });
      });
    case FailureCode::kTimeout:
      // The cluster's deadline precedes the caller's.
      return std::ranges::any_of(calls,
                                 [&](const SimulatedCallPointer& call) {
                                   return history_.GetTime() >=
                                          call->start_time + call->description.timeout / 2;
                                 }) ||
             std::ranges::any_of(history_.GetClients(), [&](const SimulatedClient* client) {
               return client->GetOptions().group == job.group &&
                      client->HasLateWait(outcome.call.index, job.is_running);
             });
    case FailureCode::kJoin:
      // Each rank may reject the call behind its own open dispatch.
      if (job.FindRejection(outcome.call.index) != nullptr ||
          std::ranges::any_of(calls, &SimulatedCall::needs_join) ||
          std::ranges::any_of(job.ranks, [&](const JobRank& rank) {
            return HasMissedBarrier(outcome.call, rank.rank);
          })) {
        return true;
      }
      if (unannounced_join_counts_[outcome.call.job] == 0) return false;
      --unannounced_join_counts_[outcome.call.job];
      return true;
    case FailureCode::kOwnerChange:
      return run != nullptr && run->has_other_worker && IsUnnamedModel(run->model_id);
    case FailureCode::kModelMismatch:
      return (run != nullptr &&
              (run->has_other_worker || HasEndedClientOfOtherModel(*run, calls))) ||
             (run == nullptr && NeedsModelOfWorkers(job, calls) &&
              HasWorkersOfTwoModels(registry.workers)) ||
             std::ranges::any_of(history_.GetClients(), [&](const SimulatedClient* client) {
               return client->GetOptions().client.model_id == kOtherModelId ||
                      client->HasChangedModel();
             });
    case FailureCode::kNoCapacity:
      return history_.has_lacked_memory || LacksHolders(outcome);
    case FailureCode::kTooFewMachines:
      return registry.members.GetCount() == 1 ||
             LacksSecondHost(history_.GetCluster().GetConfig(), registry);
    case FailureCode::kAbandoned:
      return std::ranges::none_of(calls, [&](const SimulatedCallPointer& call) {
        const MachineSet members = history_.GetMemberBounds(call->first_epoch).certain;
        for (std::size_t index = 0; index < call->rank_data.size(); ++index) {
          const MachineId rank = call->client->GetOptions().ranks[index];
          // A node can have a later epoch before its log has reached the rank's eviction.
          const auto attachment = attachments_.find({job.id, rank});
          const bool has_returned_later = attachment != attachments_.end() &&
                                          attachment->second.return_time >= call->start_time &&
                                          job.FindRank(rank)->begin_index > outcome.call.index;
          if (call->rank_data[index].is_sent && !call->error && !has_returned_later &&
              call->client->GetConnectedTime(index) < call->start_time && members.Contains(rank)) {
            return true;
          }
        }
        return false;
      });
  }
  return false;
}

}  // namespace hulmesh
