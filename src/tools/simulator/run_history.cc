#include "tools/simulator/run_history.h"

#include <algorithm>
#include <set>

namespace hulmesh {

WorkerIdentity GetWorkerIdentity(const ClientDescription& client) {
  return {client.model_id, client.model_id.empty() ? client.id : 0};
}

RunHistory::RunHistory(SimulatedCluster& cluster) : cluster_(cluster) {
  registry_.placements.BindConfig(cluster.GetConfig());
  placements_.push_back({registry_.placements.GetCurrent().placement});
}

bool HasWorkersOfTwoModels(const WorkerTable& workers) {
  std::set<std::string> model_keys;
  for (const MachineId machine : workers.GetAttachedMachines().ToVector())
    model_keys.insert(workers.GetWorker(machine).client.GetModelKey());
  return model_keys.size() > 1;
}

void RunHistory::AddEntry(const LogEntry& entry) {
  if (const auto* record = std::get_if<EpochRecord>(&entry)) AddEpoch(*record);
  if (const auto* decision = std::get_if<CallDecided>(&entry)) AddOutcome(decision->outcome);
  if (const auto* start = std::get_if<JobStarted>(&entry)) AddStart(*start);
  if (const auto* attachment = std::get_if<ClientAttached>(&entry)) AddAttachment(*attachment);
  if (std::holds_alternative<PlacementSwitched>(entry)) {
    AddPlacementResult(registry_.placements.GetPreparation().request_id, /*is_installed=*/true);
  }
  if (HasWorkersOfTwoModels(registry_.workers)) two_models_end_time_ = GetTime();
  registry_.ApplyEntry(entry);
  if (std::holds_alternative<PlacementSwitched>(entry)) {
    placements_.push_back({registry_.placements.GetCurrent().placement});
  } else if (std::holds_alternative<PlacementRetired>(entry)) {
    for (PlacementPeriod& period : std::span(placements_).first(placements_.size() - 1)) {
      if (period.retire_time != kNever) continue;
      period.retire_time = GetTime();
      period.retire_epoch = registry_.epoch;
    }
  }
}

void RunHistory::AddCall(const SimulatedCallPointer& call) {
  if (!call->id) return;
  std::vector<SimulatedCallPointer>& calls = calls_[*call->id];
  if (std::ranges::find(calls, call) == calls.end()) calls.push_back(call);
}

void RunHistory::AddExecution(const ExpertRequest& request, const Execution& execution) {
  executions_[{request.call, request.source, request.token_index}].push_back(execution);
}

void RunHistory::AddRefusedPlacement(std::uint64_t request_id) {
  AddPlacementResult(request_id, /*is_installed=*/false);
}

void RunHistory::AddPlacementResult(std::uint64_t request_id, bool is_installed) {
  Require<Error>(
      are_placements_installed_.try_emplace(request_id, is_installed).first->second == is_installed,
      "placement: a request fails, but its placement is installed");
}

bool RunHistory::IsOutcomeExpired(StepId step) const {
  const LogLimits& limits = cluster_.GetOptions().log_limits;
  return steps_.size() - step > limits.retained_step_count &&
         GetTime() - steps_[step].time >= limits.retention_time;
}

const RecordedStep* RunHistory::FindStep(const CallId& call) const {
  const auto found = step_ids_.find(call);
  return found == step_ids_.end() ? nullptr : &steps_[found->second];
}

std::span<const SimulatedCallPointer> RunHistory::GetCalls(const CallId& call) const {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return {};
  return found->second;
}

SimulatedCallPointer RunHistory::FindRankCall(const CallId& call, MachineId rank) const {
  const Job* job = registry_.jobs.FindJob(call.job);
  const JobRank* job_rank = job == nullptr ? nullptr : job->FindRank(rank);
  if (job_rank == nullptr) return nullptr;
  SimulatedCallPointer found;
  for (const SimulatedCallPointer& candidate : GetCalls(call)) {
    const std::optional<std::size_t> index = candidate->client->FindRankIndex(rank);
    if (!index || !candidate->rank_data[*index].is_sent) continue;
    if (!found || candidate->client->GetOptions().client.id == job_rank->client) found = candidate;
  }
  return found;
}

std::span<const Execution> RunHistory::GetExecutions(const TokenKey& token) const {
  const auto found = executions_.find(token);
  if (found == executions_.end()) return {};
  return found->second;
}

const JobRun* RunHistory::FindRun(const CallId& call) const {
  const auto runs = runs_.find(call.job);
  if (runs == runs_.end()) return nullptr;
  const auto next = std::ranges::upper_bound(runs->second, call.index, {}, &JobRun::first_index);
  return next == runs->second.begin() ? nullptr : &next[-1];
}

std::span<const JobRun> RunHistory::GetRuns(JobId job) const {
  const auto found = runs_.find(job);
  if (found == runs_.end()) return {};
  return found->second;
}

const JobRun* RunHistory::FindRunWithMember(const CallId& call, MachineId machine) const {
  const JobRun* run = FindRun(call);
  while (run != nullptr && !run->members.Contains(machine)) {
    run = run == runs_.at(call.job).data() ? nullptr : run - 1;
  }
  return run;
}

bool RunHistory::IsRankLost(const CallId& call, MachineId rank) const {
  if (const RecordedStep* step = FindStep(call))
    return step->outcome.IsCommitted() && !step->outcome.ranks.Contains(rank);
  const Job* job = registry_.jobs.FindJob(call.job);
  return job != nullptr && !job->IsInCall(rank, call.index);
}

RankReturn RunHistory::GetLatestReturn(JobId job, MachineId rank) const {
  const auto found = latest_returns_.find({job, rank});
  return found == latest_returns_.end() ? RankReturn() : found->second;
}

MemberBounds RunHistory::GetMemberBounds(Epoch first_epoch) const {
  MemberBounds bounds{.certain = MachineSet::MakeFull(cluster_.GetConfig().GetMachineCount())};
  for (std::size_t index = std::max(first_epoch, 1U) - 1; index < members_.size(); ++index) {
    bounds = {bounds.certain & members_[index], bounds.possible | members_[index]};
  }
  return bounds;
}

Epoch RunHistory::GetOldestEpoch(std::span<const MachineId> ranks) const {
  // A client learns of an epoch's effects a little after its nodes.
  auto oldest = static_cast<Epoch>(
      std::ranges::lower_bound(epoch_times_, GetTime() - kMaxLogDelay) - epoch_times_.begin());
  for (const MachineId rank : ranks) {
    const SimulatedProcess* process = cluster_.FindProcess(rank);
    if (process == nullptr) continue;
    const NodeStatus status = process->GetNode().GetStatus();
    if (status.epoch != 0) oldest = std::min(oldest, status.epoch);
  }
  return oldest;
}

bool RunHistory::MayNodeSeeTwoModels() const {
  return HasWorkersOfTwoModels(registry_.workers) ||
         two_models_end_time_ >= GetTime() - kMaxLogDelay;
}

void RunHistory::AddEpoch(const EpochRecord& record) {
  epochs_.push_back(record);
  epoch_times_.push_back(GetTime());
  members_.push_back(record.GetMembers());
}

void RunHistory::AddOutcome(const Outcome& outcome) {
  step_ids_[outcome.call] = outcome.step;
  RecordedStep& step = steps_.emplace_back(RecordedStep{outcome, GetTime()});
  if (!outcome.IsCommitted()) return;
  for (const MachineId rank : outcome.ranks.ToSet().ToVector()) {
    step.calls[rank] = FindRankCall(outcome.call, rank);
  }
}

void RunHistory::AddStart(const JobStarted& entry) {
  const CallIndex index = registry_.jobs.FindJob(entry.job)->next_index;
  const bool follows_commit = index > 0 && FindStep({entry.job, index - 1})->outcome.IsCommitted();
  // Only a change of the model id may start a job again without a failed step.
  const bool is_continued =
      follows_commit && !runs_[entry.job].empty() && runs_[entry.job].back().has_model_change;
  JobRun run{index, is_continued ? runs_[entry.job].back().resumption_index : index,
             registry_.members, entry.model_id};
  for (const MachineId machine : registry_.workers.GetAttachedMachines().ToVector()) {
    const ClientDescription& worker = registry_.workers.GetWorker(machine).client;
    run.workers[machine] = GetWorkerIdentity(worker);
    run.has_other_worker |= worker.GetModelKey() != run.model_id;
  }
  runs_[entry.job].push_back(std::move(run));
}

void RunHistory::AddAttachment(const ClientAttached& entry) {
  for (const MachineId rank : entry.connected_ranks.ToSet().ToVector()) {
    if (registry_.jobs.FindJob(entry.job)->FindRank(rank)->status == RankStatus::kLost) {
      latest_returns_[{entry.job, rank}] = {GetTime(), registry_.epoch};
    }
  }
  const JobClient* job_client = registry_.jobs.FindJob(entry.job)->FindClient(entry.client.id);
  if (job_client != nullptr && job_client->description.model_id != entry.client.model_id &&
      runs_.contains(entry.job)) {
    runs_.at(entry.job).back().has_model_change = true;
  }
  if (!entry.client.serves_experts) return;
  const MachineSet new_machines =
      entry.connected_ranks.ToSet() - registry_.workers.GetAttachedMachines();
  for (SimulatedClient* client : clients_) {
    if (client->GetOptions().client.id != entry.client.id) continue;
    for (const MachineId machine : new_machines.ToVector()) {
      client->GetExperts(client->FindRankIndex(machine).value()).HandleAttachment();
    }
  }
  const WorkerIdentity identity = GetWorkerIdentity(entry.client);
  for (auto& [job, runs] : runs_) {
    JobRun& run = runs.back();
    for (const MachineId machine : entry.connected_ranks.ToSet().ToVector()) {
      // A worker without an id that the run has accepted on one machine owns its absent ones too.
      const ClientDescription& predecessor = registry_.workers.GetWorker(machine).client;
      const WorkerIdentity previous = GetWorkerIdentity(predecessor);
      if (predecessor.model_id.empty() && std::ranges::any_of(run.workers, [&](const auto& each) {
            return each.second == previous;
          }))
        run.workers.try_emplace(machine, previous);
      run.has_other_worker |=
          run.workers.try_emplace(machine, identity).first->second != identity ||
          entry.client.GetModelKey() != run.model_id;
      for (JobRun& each : runs) {
        if (each.model_id == entry.client.GetModelKey()) each.workers[machine] = identity;
      }
    }
  }
  for (const MachineId machine : entry.owned_ranks.ToSet().ToVector()) {
    const ClientDescription& previous = registry_.workers.GetWorker(machine).client;
    if (previous.id == entry.client.id) AddModelChange(machine, previous, entry.client);
  }
}

void RunHistory::AddModelChange(MachineId machine, const ClientDescription& previous,
                                const ClientDescription& client) {
  for (auto& [job, runs] : runs_) {
    for (JobRun& run : runs) {
      const auto worker = run.workers.find(machine);
      if (client.model_id == run.model_id && worker != run.workers.end() &&
          worker->second == GetWorkerIdentity(previous))
        worker->second = GetWorkerIdentity(client);
    }
  }
}

}  // namespace hulmesh
