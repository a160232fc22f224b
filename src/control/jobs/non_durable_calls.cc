#include "control/jobs/non_durable_calls.h"

#include "control/jobs/job_model.h"
#include "protocol/limits.h"

namespace hulmesh {

const Job* NonDurableCalls::FindActiveJob(JobId id, ClientId client) const {
  const Job* job = state_.registry.jobs.FindJob(id);
  const JobRank* rank = job == nullptr ? nullptr : job->FindRank(state_.machine);
  return rank != nullptr && rank->client == client && rank->status == RankStatus::kActive ? job
                                                                                          : nullptr;
}

NonDurableCalls::OpenCall* NonDurableCalls::FindCall(const CallId& id) {
  const auto job = jobs_.find(id.job);
  if (job == jobs_.end()) return nullptr;
  const auto call = job->second.calls.find(id.index);
  return call == job->second.calls.end() ? nullptr : &call->second;
}

template <typename Predicate>
void NonDurableCalls::AbandonCalls(JobId job, Predicate is_lost) {
  std::erase_if(jobs_.at(job).calls, [&](const auto& entry) {
    if (!is_lost(entry.first, entry.second)) return false;
    EndCall({job, entry.first},
            {.connection = entry.second.connection, .failure = Failure{FailureCode::kAbandoned}});
    return true;
  });
}

void NonDurableCalls::HandleMessage(const Caller& caller, Submit submit) {
  const CallId id{caller.job, submit.index};
  const Job* job = FindActiveJob(caller.job, caller.client);
  if (job == nullptr)
    return clients_.SendMessage(caller.connection, CallEnded{id, Failure{FailureCode::kAbandoned}});
  Require<CorruptData>(!submit.is_two_call && submit.open_call_count <= kMaxOpenCallCount &&
                           job->clients.size() == 1 && job->next_index == 0,
                       "call {} of job {} cannot be non-durable", id.index, id.job);
  JobState& job_state =
      jobs_.try_emplace(id.job, JobState{now_ + kWorkerStartTimeout}).first->second;
  Require<CorruptData>(id.index >= job_state.end_index,
                       "call {} is submitted twice or out of order", id.index);
  job_state.end_index = id.index + 1;
  job_state.connection = caller.connection;
  AbandonCalls(id.job, [&](CallIndex index, const OpenCall& /*call*/) {
    return index + submit.open_call_count <= id.index;
  });
  job_state.calls[id.index] = {caller.connection,
                               caller.client,
                               submit.layer,
                               submit.token_count,
                               submit.min_start_position,
                               now_ + std::chrono::milliseconds(submit.timeout_milliseconds)};
  exchange_.OpenSource(id, caller.connection, caller.client, std::move(submit));
}

void NonDurableCalls::HandleMessage(const Caller& caller, const TokenRows& rows) {
  const CallId id{caller.job, rows.index};
  const OpenCall* call = FindCall(id);
  if (call != nullptr && call->connection == caller.connection) exchange_.AppendRows(id, rows.rows);
}

void NonDurableCalls::HandleMessage(const Caller& caller, const Cancel& cancel) {
  if (!jobs_.contains(caller.job)) return;
  AbandonCalls(caller.job, [&](CallIndex index, const OpenCall& call) {
    return index == cancel.index && call.connection == caller.connection;
  });
}

void NonDurableCalls::HandleMessage(const Caller& caller, const CallsRetired& message) {
  const JobId job = message.first_open_call.job;
  if (jobs_.contains(job) && FindActiveJob(job, caller.client) != nullptr)
    EditSummary().AddFirstOpenCall(message.first_open_call);
}

void NonDurableCalls::HandleReport(const SummaryReport& report) {
  EditSummary().Merge(report.summary);
}

StepSummary& NonDurableCalls::EditSummary() {
  summary_time_ = std::min(summary_time_, now_ + kNoticeInterval);
  return summary_;
}

void NonDurableCalls::HandleConnectionClosed(ConnectionId connection) {
  for (const auto& [job, job_state] : jobs_) {
    AbandonCalls(job,
                 [&](CallIndex, const OpenCall& call) { return call.connection == connection; });
  }
}

void NonDurableCalls::HandleEpochEnd() {
  for (auto& [job, job_state] : jobs_) job_state.requested_version.reset();
}

void NonDurableCalls::HandleRegistryChanged() {
  std::erase_if(jobs_, [&](const auto& entry) {
    AbandonCalls(entry.first, [&](CallIndex, const OpenCall& call) {
      return FindActiveJob(entry.first, call.client) == nullptr;
    });
    return state_.registry.jobs.FindJob(entry.first) == nullptr;
  });
  const Registry& registry = state_.registry;
  if (std::exchange(epoch_, registry.epoch) == registry.epoch) return;
  // No outcome tells the client that a silent machine of its other ranks has been evicted.
  const auto is_evicted = [&](const JobRank& rank) {
    return !registry.members.Contains(rank.rank);
  };
  for (const auto& [job, job_state] : jobs_) {
    if (std::ranges::none_of(registry.jobs.FindJob(job)->ranks, is_evicted)) continue;
    StatusReply notice;
    notice.status.epoch = registry.epoch;
    notice.status.members = registry.members;
    clients_.SendMessage(job_state.connection, notice);
  }
}

void NonDurableCalls::Poll() {
  for (auto& [job, job_state] : jobs_) {
    for (auto call = job_state.calls.begin(); call != job_state.calls.end();) {
      const bool has_ended = AdvanceCall({job, call->first}, call->second, job_state);
      call = has_ended ? job_state.calls.erase(call) : std::next(call);
    }
  }
  if (now_ < summary_time_) return;
  summary_time_ = kNever;
  if (state_.IsRoot()) {
    outbox_.summary = std::exchange(summary_, {});
  } else {
    outbox_.to_root.emplace_back(SummaryReport{std::exchange(summary_, {})});
  }
}

bool NonDurableCalls::AdvanceCall(const CallId& id, OpenCall& call, JobState& job_state) {
  const Job& job = *state_.registry.jobs.FindJob(id.job);
  if (call.start_time == kNever) StartCall(job, id, call, job_state);
  const SourceState source = exchange_.GetSourceState(id);
  if (source.failure) call.failure = source.failure;
  if (call.failure) {
    const bool is_mismatch = call.failure->code == FailureCode::kModelMismatch;
    if (is_mismatch) EditSummary().has_model_mismatch = true;
    // A start would not change the model of a client that has its own.
    const bool needs_start = call.failure->code == FailureCode::kOwnerChange ||
                             (is_mismatch && !job.FindClient(call.client)->description.HasModel());
    EndCall(id, call, needs_start ? call.start_position + 1 : 0);
    return true;
  }
  if (!source.are_tokens_finished) {
    if (now_ >= call.deadline) ExpireCall(id, call);
    return false;
  }
  StepSummary& summary = EditSummary();
  const auto first_rank = std::ranges::find(job.ranks, RankStatus::kActive, &JobRank::status);
  summary.step_count += first_rank->rank == state_.machine ? 1 : 0;
  const Microseconds time = ConvertToMicroseconds(now_ - call.start_time);
  summary.exchange_microseconds += time / job.ranks.size();
  StepTiming timing{.total = time, .exchange = time, .last_rank = state_.machine};
  timing.AddResource(exchange_.ReadCounters().FindBusiest(state_.machine, call.start_counters,
                                                          now_ - call.start_time));
  summary.AddTiming(timing);
  summary.AddTokens(call.layer, call.token_count);
  summary.has_refusals |= source.refused_count > 0;
  EndCall(id, call);
  return true;
}

void NonDurableCalls::StartCall(const Job& job, const CallId& id, OpenCall& call,
                                JobState& job_state) {
  if (job.is_running && job.start.value().position >= call.min_start_position) {
    call.start_time = now_;
    call.start_counters = exchange_.ReadCounters();
    call.start_position = job.start->position;
    return exchange_.StartSource(id, job_state.worker_deadline);
  }
  if (job_state.requested_version == job.version) return;
  JobModel model = SelectJobModel(job, state_.registry.workers, state_.config.GetMachineCount());
  if (state_.config.expert_mode == ExpertMode::kClient) {
    if (model.mismatch) call.failure = model.mismatch;
    if (model.mismatch || (model.is_guess && now_ < job_state.worker_deadline)) return;
  }
  job_state.requested_version = job.version;
  outbox_.to_root.emplace_back(StartRequest{job.id, job.version, std::move(model.model_id)});
}

void NonDurableCalls::ExpireCall(const CallId& id, OpenCall& call) {
  call.deadline = kNever;
  exchange_.RequestWait(id, [this, id](const CallWait& wait) {
    OpenCall* expired = FindCall(id);
    if (expired == nullptr) return;
    std::string awaited = "the links and experts of its tokens";
    if (expired->start_time == kNever) {
      awaited = "the start of its job, which needs the root and etcd";
    } else if (!wait.loading_hosts.IsEmpty()) {
      awaited = fmt::format("the workers of ranks {} to connect or to load their experts",
                            wait.loading_hosts.ToString());
    }
    expired->failure = {FailureCode::kTimeout, fmt::format("{}rank {} waits for {}", kTimeoutPrefix,
                                                           state_.machine, awaited)};
  });
}

void NonDurableCalls::EndCall(const CallId& id, const OpenCall& call,
                              LogPosition min_start_position) {
  exchange_.CloseSource(id);
  clients_.SendMessage(call.connection, CallEnded{id, call.failure, min_start_position});
}

Time NonDurableCalls::GetNextDeadline() const {
  Time deadline = summary_time_;
  for (const auto& [job, job_state] : jobs_) {
    for (const auto& [index, call] : job_state.calls) {
      deadline = std::min(deadline, call.failure ? now_ : call.deadline);
      if (call.start_time == kNever && now_ < job_state.worker_deadline)
        deadline = std::min(deadline, job_state.worker_deadline);
    }
  }
  return deadline;
}

}  // namespace hulmesh
