#include "control/jobs/non_durable_calls.h"

#include "control/jobs/job_model.h"
#include "control/jobs/wait_diagnosis.h"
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
    EndCall(entry.second.connection, {{job, entry.first}, Failure{FailureCode::kAbandoned}});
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
  const auto is_closed = [&](CallIndex index, const OpenCall& /*call*/) {
    return index + submit.open_call_count <= id.index;
  };
  if (!job_state.calls.empty() && std::apply(is_closed, *job_state.calls.begin()))
    AbandonCalls(id.job, is_closed);
  const Duration timeout = std::chrono::milliseconds(submit.timeout_milliseconds);
  job_state.calls[id.index] = {.connection = caller.connection,
                               .client = caller.client,
                               .layer = submit.layer,
                               .token_count = submit.token_count,
                               .min_start_position = submit.min_start_position,
                               .deadline = now_ + timeout,
                               .submission_time = now_,
                               .slow_time = now_ + GetSlowCallAge(timeout),
                               .inquiry_timeout = GetInquiryTimeout(timeout)};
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
  EditSummary().outcomes.Add(message.outcomes);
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
  for (auto& [job, job_state] : jobs_) {
    job_state.requested_version.reset();
    job_state.is_report_due =
        !job_state.report.awaited.empty() || job_state.report.has_model_mismatch;
  }
}

void NonDurableCalls::HandleRegistryChanged() {
  std::erase_if(jobs_, [&](const auto& entry) {
    const auto is_lost = [&](CallIndex /*index*/, const OpenCall& call) {
      return FindActiveJob(entry.first, call.client) == nullptr;
    };
    // All calls had the rank's one active client before this change.
    const auto& calls = entry.second.calls;
    if (!calls.empty() && std::apply(is_lost, *calls.begin())) AbandonCalls(entry.first, is_lost);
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

std::map<CallIndex, NonDurableCalls::OpenCall>::iterator NonDurableCalls::PollCall(
    JobId job, JobState& job_state, std::map<CallIndex, OpenCall>::iterator call) {
  if (AdvanceCall({job, call->first}, call->second, job_state)) return job_state.calls.erase(call);
  job_state.min_deadline = std::min(job_state.min_deadline, call->second.deadline);
  job_state.has_polled_calls |= call->second.start_time == kNever || call->second.inquiry ||
                                exchange_.GetSourceState({job, call->first}).are_tokens_finished;
  return std::next(call);
}

// A call that only waits for its tokens costs a round nothing, unless it is its job's oldest.
void NonDurableCalls::Poll() {
  for (const CallId& id : exchange_.TakeChangedCalls(/*is_durable=*/false)) {
    if (FindCall(id) == nullptr) continue;
    JobState& job_state = jobs_.at(id.job);
    PollCall(id.job, job_state, job_state.calls.find(id.index));
  }
  for (auto& [job, job_state] : jobs_) {
    if (std::exchange(job_state.has_polled_calls, false) || now_ >= job_state.min_deadline) {
      job_state.min_deadline = kNever;
      for (auto call = job_state.calls.begin(); call != job_state.calls.end();)
        call = PollCall(job, job_state, call);
    } else if (!job_state.calls.empty() && now_ >= job_state.calls.begin()->second.slow_time) {
      PollCall(job, job_state, job_state.calls.begin());
    }
    SendReport(job, job_state);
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
  // An evicted machine's placement may be obsolete, and no commit would reveal that.
  call.awaits_confirmation =
      source.are_tokens_finished && source.refused_count > 0 && !state_.IsEpochConfirmed(now_);
  if (!call.failure && (!source.are_tokens_finished || call.awaits_confirmation)) {
    if (now_ >= call.deadline) {
      StartInquiry(id, call, /*is_expired=*/true);
    } else if (now_ >= call.slow_time && id.index == job_state.calls.begin()->first) {
      StartInquiry(id, call, /*is_expired=*/false);
    }
    if (call.inquiry && CanEndInquiry(*call.inquiry)) EndInquiry(id, call, job_state);
    if (!call.failure) return false;
  }
  const bool is_mismatch = call.failure && call.failure->code == FailureCode::kModelMismatch;
  job_state.is_report_due |=
      std::exchange(job_state.report.has_model_mismatch, is_mismatch) != is_mismatch;
  if (call.failure) {
    if (is_mismatch) EditSummary().has_model_mismatch = true;
    // A start would not change the model of a client that has its own.
    const bool needs_start = call.failure->code == FailureCode::kOwnerChange ||
                             (is_mismatch && !job.FindClient(call.client)->description.HasModel());
    EndCall(call.connection, {id, call.failure, needs_start ? call.start_position + 1 : 0});
    return true;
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
  EndCall(call.connection, {.call = id,
                            .totals = {.token_count = call.token_count,
                                       .refused_token_count = source.refused_count,
                                       .total_microseconds = time},
                            .digest = source.digest});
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

void NonDurableCalls::StartInquiry(const CallId& id, OpenCall& call, bool is_expired) {
  call.slow_time = is_expired ? kNever : now_ + GetSlowReportInterval(now_ - call.submission_time);
  if (is_expired) call.deadline = kNever;
  call.inquiry = {is_expired, now_ + call.inquiry_timeout};
  exchange_.RequestWait(id, [this, request = HostInquiry{id, is_expired}](CallWait wait) {
    CallInquiry* inquiry = FindInquiry(request);
    if (inquiry == nullptr || !state_.IsServing()) return;
    wait.awaited_hosts = wait.awaited_hosts & state_.view.members;
    for (const MachineId host : wait.awaited_hosts.ToVector())
      outbox_.to_machines.emplace_back(host, request);
    inquiry->wait = std::move(wait);
  });
}

NonDurableCalls::CallInquiry* NonDurableCalls::FindInquiry(const HostInquiry& request) {
  OpenCall* call = FindCall(request.call);
  return call != nullptr && call->inquiry && call->inquiry->is_expired == request.is_expired
             ? &*call->inquiry
             : nullptr;
}

void NonDurableCalls::HandleMessage(MachineId rank, const HostInquiry& inquiry) {
  if (inquiry.is_expired) exchange_.HandleTimeout(inquiry.call);
  exchange_.RequestWait(inquiry.call, [this, rank, inquiry](const CallWait& wait) {
    if (state_.IsServing() && state_.view.members.Contains(rank))
      outbox_.to_machines.emplace_back(rank, HostAnswer{inquiry, wait.has_open_requests});
  });
}

void NonDurableCalls::HandleMessage(MachineId host, const HostAnswer& answer) {
  if (CallInquiry* inquiry = FindInquiry(answer.inquiry))
    inquiry->answers[host] = {.has_open_requests = answer.has_open_requests};
}

bool NonDurableCalls::CanEndInquiry(const CallInquiry& inquiry) const {
  if (now_ >= inquiry.deadline) return true;
  if (!inquiry.wait || std::ssize(inquiry.answers) < inquiry.wait->awaited_hosts.GetCount())
    return false;
  // The caller's next step must already avoid the workers that have made this one time out.
  return !inquiry.is_expired || state_.config.expert_mode == ExpertMode::kBuiltin ||
         FindLateWorkers(inquiry.answers).IsSubsetOf(state_.absent_workers);
}

void NonDurableCalls::EndInquiry(const CallId& id, OpenCall& call, JobState& job_state) {
  const CallInquiry inquiry = std::exchange(call.inquiry, std::nullopt).value();
  std::string awaited = DescribeWait(call, inquiry);
  if (inquiry.wait) awaited += DescribeLackOfMemory(inquiry.wait->machines_without_memory);
  if (inquiry.is_expired) {
    call.failure = {FailureCode::kTimeout, std::string(kTimeoutPrefix) + awaited};
    return;
  }
  job_state.report = {id, std::move(awaited), 0, FindLateWorkers(inquiry.answers),
                      job_state.report.has_model_mismatch};
  job_state.is_report_due = true;
}

std::string NonDurableCalls::DescribeWait(const OpenCall& call, const CallInquiry& inquiry) const {
  const CallWait wait = inquiry.wait.value_or(CallWait{});
  std::string awaited = "the links and experts of its tokens";
  if (call.start_time == kNever) {
    awaited = "the start of its job, which needs the root and etcd";
  } else if (call.awaits_confirmation) {
    awaited = "an epoch from etcd to confirm its refusals, since members are out of reach";
  } else if (!wait.loading_hosts.IsEmpty()) {
    awaited = fmt::format("the workers of ranks {} to connect or to load their experts",
                          wait.loading_hosts.ToString());
  } else if (!FindLateWorkers(inquiry.answers).IsEmpty() ||
             std::ssize(inquiry.answers) < wait.awaited_hosts.GetCount()) {
    return DiagnoseWait({}, wait.awaited_hosts, inquiry.answers).message;
  }
  return fmt::format("rank {} waits for {}", state_.machine, awaited);
}

void NonDurableCalls::SendReport(JobId job, JobState& job_state) {
  RankReport& report = job_state.report;
  report.call.job = job;
  if (const OpenCall* call = FindCall(report.call)) {
    report.age_milliseconds = (now_ - call->submission_time) / std::chrono::milliseconds(1);
  } else if (!report.awaited.empty()) {
    report = {.call = report.call, .has_model_mismatch = report.has_model_mismatch};
    job_state.is_report_due = true;
  }
  if (std::exchange(job_state.is_report_due, false)) outbox_.to_root.emplace_back(report);
}

void NonDurableCalls::EndCall(ConnectionId connection, const CallEnded& message) {
  exchange_.CloseSource(message.call);
  clients_.SendMessage(connection, message);
}

std::size_t NonDurableCalls::GetOpenCallCount(JobId job) const {
  const auto found = jobs_.find(job);
  return found == jobs_.end() ? 0 : found->second.calls.size();
}

Time NonDurableCalls::GetNextDeadline() const {
  Time deadline = summary_time_;
  for (const auto& [job, job_state] : jobs_) {
    if (job_state.calls.empty()) continue;
    deadline =
        std::min({deadline, job_state.min_deadline, job_state.calls.begin()->second.slow_time});
    if (!job_state.has_polled_calls) continue;
    for (const auto& [index, call] : job_state.calls) {
      if (call.awaits_confirmation) deadline = std::min(deadline, state_.confirmation_time);
      if (call.inquiry)
        deadline = std::min(deadline, CanEndInquiry(*call.inquiry) ? now_ : call.inquiry->deadline);
      if (call.start_time == kNever && now_ < job_state.worker_deadline)
        deadline = std::min(deadline, job_state.worker_deadline);
    }
  }
  return deadline;
}

}  // namespace hulmesh
