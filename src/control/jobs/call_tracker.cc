#include "control/jobs/call_tracker.h"

#include "base/text.h"
#include "protocol/limits.h"
#include "protocol/model_mismatch.h"
#include "protocol/padding.h"

namespace hulmesh {
namespace {

// A larger batch takes much longer than a commit, and its memory should be freed early.
constexpr std::size_t kMaxDelayedResultBytes = 1 << 20;

// A start that no one-call step has caused does not compare the clients' models.
std::optional<Failure> FindModelMismatch(const Job& job, ClientId client, bool is_two_call) {
  const ClientDescription& description = job.FindClient(client)->description;
  const std::string& model_id = job.start.value().model_id;
  const bool has_model = is_two_call ? !description.model_id.empty() : description.HasModel();
  if (!has_model || description.GetModelKey() == model_id) return std::nullopt;
  return MakeModelMismatch(description, "the job", model_id);
}

}  // namespace

CallTracker::CallTracker(MachineId machine, const ClusterConfig& config, const JobTable& jobs,
                         Exchange& exchange, ClientChannel& clients, JobOutbox& outbox,
                         const Time& now)
    : machine_(machine),
      config_(config),
      jobs_(jobs),
      exchange_(exchange),
      clients_(clients),
      outbox_(outbox),
      now_(now) {}

CallTracker::JobCalls* CallTracker::OpenJob(const Caller& caller) {
  const Job* job = jobs_.FindJob(caller.job);
  const JobRank* rank = job == nullptr ? nullptr : job->FindRank(machine_);
  if (rank == nullptr || rank->client != caller.client) return nullptr;
  JobCalls& job_calls = job_calls_[caller.job];
  if (std::exchange(job_calls.client, caller.client) != caller.client) {
    job_calls.worker_deadline = now_ + kWorkerStartTimeout;
    job_calls.is_steady = false;
  }
  return &job_calls;
}

CallTracker::OpenCall* CallTracker::FindCall(const Caller& caller, CallIndex index) {
  const auto job_calls = job_calls_.find(caller.job);
  if (job_calls == job_calls_.end()) return nullptr;
  const auto call = job_calls->second.calls.find(index);
  if (call == job_calls->second.calls.end() || call->second.connection != caller.connection)
    return nullptr;
  return &call->second;
}

void CallTracker::SetTimeout(OpenCall& call, std::uint32_t milliseconds) const {
  const Duration timeout = std::chrono::milliseconds(milliseconds);
  // The root's inquiry takes the last part of the timeout.
  call.inquiry_timeout = GetInquiryTimeout(timeout);
  call.deadline = now_ + timeout;
  call.slow_time = now_ + GetSlowCallAge(timeout);
}

void CallTracker::HandleMessage(const Caller& caller, Submit submit) {
  const CallId id{caller.job, submit.index};
  JobCalls* job_calls = OpenJob(caller);
  if (job_calls == nullptr) return;
  job_calls->skip_index.reset();
  const Job& job = *jobs_.FindJob(caller.job);
  if (id.index < job.next_index || job.FindRank(machine_)->status != RankStatus::kActive ||
      !job.IsInCall(machine_, id.index)) {
    return;
  }
  Require<CorruptData>(id.index < job.next_index + kMaxOpenCallCount,
                       "call {} is more than {} ahead of the job's next call {}", id.index,
                       kMaxOpenCallCount, job.next_index);
  Require<CorruptData>(job_calls->calls.empty() || id.index > job_calls->calls.rbegin()->first,
                       "call {} is submitted twice or out of order", id.index);

  OpenCall call{caller.connection,
                {submit.layer, submit.is_two_call, submit.label, machine_},
                submit.error_end_index,
                submit.failed_end_index,
                now_};
  call.shape.role = submit.role;
  call.shape.min_rank_count = submit.min_rank_count;
  call.unresolved_end_index = submit.unresolved_end_index;
  call.needs_join = submit.needs_join;
  call.token_count = submit.token_count;
  call.needs_model = submit.token_count > 0 || !call.shape.IsIterationEntry();
  const std::size_t row_count = ListRoutedTokens<ExpertId>(submit.expert_ids, config_.top_k).size();
  if (submit.is_two_call && row_count > 0) call.shape.dtype = submit.dtype;
  SetTimeout(call, submit.timeout_milliseconds);
  call.allows_delay = submit.allows_delay && call.inquiry_timeout >= kMaxCommitDelay &&
                      row_count * config_.GetResultRowBytes() <= kMaxDelayedResultBytes;
  exchange_.OpenSource(id, caller.connection, caller.client, std::move(submit));
  job_calls->calls.emplace(id.index, std::move(call));
  job_calls->undelayed_end_index = std::min(job_calls->undelayed_end_index, id.index);
  job_calls->used_end_index = std::max(job_calls->used_end_index, id.index + 1);
  if (!job_calls->calls.at(id.index).allows_delay) EndDelay(job, *job_calls);
}

void CallTracker::HandleMessage(const Caller& caller, const TokenRows& rows) {
  if (FindCall(caller, rows.index) != nullptr)
    exchange_.AppendRows({caller.job, rows.index}, rows.rows);
}

void CallTracker::HandleMessage(const Caller& caller, const Combine& combine) {
  OpenCall* call = FindCall(caller, combine.index);
  if (call == nullptr) return;
  call->is_combined = true;
  call->combine_time = std::min(call->combine_time, now_);
  call->pause_check_time = std::min(call->pause_check_time, call->deadline);
  SetTimeout(*call, combine.timeout_milliseconds);
}

void CallTracker::HandleMessage(const Caller& caller, const Cancel& cancel) {
  OpenCall* call = FindCall(caller, cancel.index);
  const CallId id{caller.job, cancel.index};
  if (call == nullptr) return;
  // A dispatch's own tokens may be finished while the other ranks await its combine.
  const bool is_open_dispatch = call->shape.is_two_call && !call->is_combined;
  if (!is_open_dispatch && exchange_.GetSourceState(id).are_tokens_finished) return;
  FailCall(id, *call, {FailureCode::kRejected, TruncateText(cancel.reason, kMaxTextBytes)});
  changed_jobs_.insert(caller.job);
}

void CallTracker::HandleMessage(const Caller& caller, const Skip& skip) {
  JobCalls* job_calls = OpenJob(caller);
  if (job_calls == nullptr) return;
  const bool is_new = std::exchange(job_calls->skip_index, skip.next_index) != skip.next_index;
  std::optional<OpenCall>& call = job_calls->waiting_call;
  if (is_new || !skip.has_call) call.reset();
  if (skip.has_call && (!call || skip.timeout_milliseconds > 0)) call = {.submission_time = now_};
  if (call && skip.timeout_milliseconds > 0) SetTimeout(*call, skip.timeout_milliseconds);
  if (call && skip.next_index == kJoinerSkipIndex)
    call->slow_time = kNever;  // The peers may be idle.
  changed_jobs_.insert(caller.job);
}

void CallTracker::HandleMessage(const Caller& caller, const AwaitOutcomes& /*message*/) {
  JobCalls* job_calls = OpenJob(caller);
  if (job_calls != nullptr) EndDelay(*jobs_.FindJob(caller.job), *job_calls);
}

// If the request is lost, so are the reports, and the next ones allow no delay.
void CallTracker::EndDelay(const Job& job, JobCalls& job_calls) {
  bool was_delayed = false;
  for (auto call = job_calls.calls.lower_bound(job_calls.undelayed_end_index);
       call != job_calls.calls.end(); ++call) {
    was_delayed |= std::exchange(call->second.allows_delay, false);
    job_calls.undelayed_end_index = call->first + 1;
  }
  if (!was_delayed) return;
  outbox_.commit_requests.push_back({{job.id, job_calls.calls.rbegin()->first}, job.version});
}

void CallTracker::FailCall(const CallId& id, OpenCall& call, Failure failure) {
  if (call.failure) return;
  call.failure = std::move(failure);
  exchange_.DropSource(id);
}

void CallTracker::HandleBarrier(const CallId& call) {
  const auto job_calls = job_calls_.find(call.job);
  if (job_calls == job_calls_.end()) return;
  const auto found = job_calls->second.calls.find(call.index);
  if (found == job_calls->second.calls.end() || found->second.stage != Stage::kStarted) return;
  found->second.stage = Stage::kAfterBarrier;
  found->second.barrier_time = now_;
  if (!found->second.is_combined)
    found->second.pause_check_time = std::exchange(found->second.deadline, kNever);
  exchange_.HandleBarrier(call);
  changed_jobs_.insert(call.job);
}

void CallTracker::HandleEpochEnd() {
  for (auto& [job, job_calls] : job_calls_) {
    job_calls.version.reset();
    for (auto& [index, call] : job_calls.calls) call.timing_flags |= StepTiming::kHasEpochChange;
    changed_jobs_.insert(job);
  }
}

void CallTracker::HandleRegistryChanged() {
  for (auto entry = job_calls_.begin(); entry != job_calls_.end();) {
    const Job* job = jobs_.FindJob(entry->first);
    if (job == nullptr) {
      entry = job_calls_.erase(entry);
      continue;
    }
    DropLostCalls(*job, entry->second);
    if (!IsUnaffected(*job, entry->second)) changed_jobs_.insert(job->id);
    ++entry;
  }
}

bool CallTracker::IsSteady(const Job& job, const JobCalls& job_calls) {
  return job.is_running && !job_calls.skipped_call && job.rejections.empty() &&
         !job.HasUnannouncedJoin();
}

// A call that has started without a failure depends on no other call's outcome.
bool CallTracker::IsUnaffected(const Job& job, const JobCalls& job_calls) {
  return job_calls.is_steady && IsSteady(job, job_calls) && job_calls.version == job.version &&
         !job_calls.has_blocked_call;
}

void CallTracker::DropLostCalls(const Job& job, JobCalls& job_calls) {
  job_calls.calls.erase(job_calls.calls.begin(), job_calls.calls.lower_bound(job.next_index));
  const JobRank& rank = *job.FindRank(machine_);
  const RankStatus expected_status =
      job_calls.skip_index == kJoinerSkipIndex ? RankStatus::kJoining : RankStatus::kActive;
  if (rank.client != job_calls.client || rank.status != expected_status)
    job_calls.skip_index.reset();
  const auto is_kept = [&](const auto& entry) {
    return rank.client == job_calls.client && rank.IsInCall(entry.first);
  };
  // A rank's calls are consecutive.
  if (job_calls.calls.empty() ||
      (is_kept(*job_calls.calls.begin()) && is_kept(*job_calls.calls.rbegin()))) {
    return;
  }
  std::erase_if(job_calls.calls, [&](const auto& entry) {
    if (is_kept(entry)) return false;
    exchange_.DropSource({job.id, entry.first});
    return true;
  });
}

void CallTracker::Poll() {
  for (const CallId& call : exchange_.TakeChangedCalls()) {
    if (!UpdateCall(call)) changed_jobs_.insert(call.job);
  }
  for (auto& [id, job_calls] : job_calls_) {
    if (changed_jobs_.contains(id)) UpdateJob(*jobs_.FindJob(id), job_calls);
    if (!job_calls.calls.empty() && now_ >= job_calls.calls.begin()->second.pause_check_time)
      CheckPausedClients(*jobs_.FindJob(id), job_calls.calls.begin()->second);
    if (now_ < GetInquiryTime(id, job_calls)) continue;
    OpenCall& call =
        job_calls.calls.empty() ? job_calls.waiting_call.value() : job_calls.calls.begin()->second;
    const bool is_joiner = job_calls.calls.empty() && job_calls.skip_index == kJoinerSkipIndex;
    const InquiryReason expiry = is_joiner ? InquiryReason::kJoinExpired : InquiryReason::kExpired;
    const bool is_expired = now_ >= call.deadline - call.inquiry_timeout;
    call.sent.has_inquiry_request = is_expired;
    call.slow_time =
        now_ + (job_calls.calls.empty() ? kSlowCallInterval
                                        : GetSlowReportInterval(now_ - call.submission_time));
    const InquiryRequest request{
        {id, jobs_.FindJob(id)->next_index},
        jobs_.FindJob(id)->version,
        is_expired ? expiry : InquiryReason::kSlow,
        ConvertToMicroseconds(call.inquiry_timeout),
        static_cast<std::uint32_t>((now_ - call.submission_time) / std::chrono::milliseconds(1))};
    if (is_expired) {
      outbox_.to_root.emplace_back(request);
    } else {
      outbox_.slow_call_reports.push_back(request);
    }
  }
  changed_jobs_.clear();
}

void CallTracker::CheckPausedClients(const Job& job, OpenCall& call) {
  call.pause_check_time = now_ + kInquiryTimeout;
  if (!exchange_.UsesRetiringPlacement(job.id)) return;
  outbox_.to_root.emplace_back(InquiryRequest{
      {job.id, job.next_index},
      job.version,
      InquiryReason::kPolled,
      ConvertToMicroseconds(kInquiryTimeout),
      static_cast<std::uint32_t>((now_ - call.submission_time) / std::chrono::milliseconds(1))});
}

Time CallTracker::GetInquiryTime(JobId job, const JobCalls& job_calls) const {
  const OpenCall* call = nullptr;
  if (!job_calls.calls.empty()) {
    const auto& [index, first_call] = *job_calls.calls.begin();
    if (index == jobs_.FindJob(job)->next_index) call = &first_call;
  } else if (job_calls.waiting_call && (job_calls.skip_index == kJoinerSkipIndex ||
                                        AwaitsStart(*jobs_.FindJob(job), job_calls))) {
    call = &*job_calls.waiting_call;
  }
  if (call == nullptr || call->deadline == kNever || call->sent.has_inquiry_request) return kNever;
  return std::min(call->slow_time, call->deadline - call->inquiry_timeout);
}

Time CallTracker::GetNextDeadline() const {
  Time deadline = changed_jobs_.empty() ? kNever : now_;
  for (const auto& [id, job_calls] : job_calls_) {
    deadline = std::min(deadline, GetInquiryTime(id, job_calls));
    if (!job_calls.calls.empty())
      deadline = std::min(deadline, job_calls.calls.begin()->second.pause_check_time);
  }
  return deadline;
}

bool CallTracker::UpdateCall(const CallId& id) {
  const auto job_calls = job_calls_.find(id.job);
  if (job_calls == job_calls_.end() || !job_calls->second.is_steady ||
      changed_jobs_.contains(id.job))
    return false;
  const auto call = job_calls->second.calls.find(id.index);
  if (call == job_calls->second.calls.end() || call->second.failure) return false;
  const SourceState source = exchange_.GetSourceState(id);
  const Job& job = *jobs_.FindJob(id.job);
  if (source.failure || MayBeOutOfStep(job, call->second)) return false;
  AdvanceCall(job, job_calls->second, id, call->second);
  job_calls->second.has_blocked_call |= call->second.stage == Stage::kHeld;
  return true;
}

void CallTracker::UpdateJob(const Job& job, JobCalls& job_calls) {
  if (std::exchange(job_calls.version, job.version) != job.version) {
    job_calls.skipped_call.reset();
    for (auto& [index, call] : job_calls.calls) {
      call.sent = {};
      call.slow_time = std::min(call.slow_time, now_ + kSlowCallInterval);
      call.allows_delay = false;
    }
  }
  SendSkipReport(job, job_calls);
  job_calls.is_steady = IsSteady(job, job_calls);
  job_calls.has_blocked_call = false;
  // The client has learned of the start from another node, and this one's log will follow.
  if (job_calls.skipped_call && job_calls.calls.contains(*job_calls.skipped_call)) return;
  // An earlier call that this rank has missed may be a dispatch.
  bool follows_open_dispatch =
      !job_calls.calls.empty() && job_calls.calls.begin()->first > job.next_index;
  bool follows_join = false;
  std::optional<CallIndex> unnoticed_index;
  for (auto& [index, call] : job_calls.calls) {
    const CallId id{job.id, index};
    if (!job.IsNoticed(call.error_end_index, call.failed_end_index)) {
      FailCall(id, call, job.failure.value().failure);
      if (!std::exchange(call.sent.has_unnoticed_call, true)) unnoticed_index = index;
    } else if (UpdateFailure(job, id, call, follows_open_dispatch)) {
      follows_join |= call.failure.value().code == FailureCode::kJoin;
    } else if (call.stage != Stage::kHeld || !job.HasUnannouncedJoin()) {
      AdvanceCall(job, job_calls, id, call);
    } else if (!std::exchange(follows_join, true)) {
      // The first call that has not begun tells the callers. It runs if the joiner leaves first.
      RequestFailure(job, id, call, job.MakeJoinFailure(), follows_open_dispatch);
    }
    follows_open_dispatch |= call.shape.is_two_call;
    job_calls.has_blocked_call |= call.stage == Stage::kHeld || call.failure.has_value();
  }
  if (!unnoticed_index) return;
  outbox_.to_root.emplace_back(UnnoticedCall{
      {job.id, *unnoticed_index}, job.version, job_calls.calls.at(*unnoticed_index).shape.label});
}

bool CallTracker::MayBeOutOfStep(const Job& job, const OpenCall& call) {
  return job.is_running && call.stage == Stage::kHeld &&
         (call.needs_join || call.unresolved_end_index > job.start.value().index);
}

std::optional<Failure> CallTracker::FindJobFailure(const Job& job, const CallId& id,
                                                   const OpenCall& call) const {
  // The next start has another model id than the terms that the call has so far.
  if (!job.is_running && call.stage != Stage::kHeld) {
    return Failure{FailureCode::kModelMismatch,
                   fmt::format("rank {} had begun this step when another rank changed to "
                               "model_id='{}'; change it at the same point of all ranks' calls",
                               machine_, job.start.value().model_id)};
  }
  if (MayBeOutOfStep(job, call) && call.needs_join) {
    return Failure{FailureCode::kJoin,
                   fmt::format("rank {} has made calls that the other ranks have not seen; all "
                               "ranks must continue from a common point",
                               machine_)};
  }
  // This machine may not have heard yet of a later failure that the caller has got.
  if (MayBeOutOfStep(job, call) &&
      std::max(call.unresolved_end_index, call.error_end_index) <= job.next_index) {
    return Failure{
        FailureCode::kRejected,
        fmt::format("rank {} has not resolved the OutcomeUnknown of call {} with get_outcome, or "
                    "was lost while it rejected that call; the call has committed, so the rank may "
                    "have restarted alone",
                    machine_, call.unresolved_end_index - 1)};
  }
  // The dispatch would wait for a rank that awaits the outcome of the rejected call instead.
  if (!call.shape.is_two_call || call.stage == Stage::kAfterBarrier) return std::nullopt;
  for (const JobFailure& rejection : job.rejections) {
    if (rejection.index < id.index && rejection.index >= call.error_end_index)
      return rejection.failure;
  }
  return std::nullopt;
}

bool CallTracker::UpdateFailure(const Job& job, const CallId& id, OpenCall& call,
                                bool follows_open_dispatch) {
  if (const Failure* rejection = job.FindRejection(id.index)) {
    FailCall(id, call, *rejection);
    if (!std::exchange(call.has_sent_rejection, true)) {
      clients_.SendMessage(call.connection, RejectionNotice{id, *rejection});
    }
    return true;
  }
  if (!call.failure && !call.sent.has_report[static_cast<std::size_t>(ReportKind::kFinished)]) {
    std::optional<Failure> failure = exchange_.GetSourceState(id).failure;
    if (failure && failure->code == FailureCode::kRejected)
      failure->minimum_label = call.shape.label;
    if (!failure) failure = FindJobFailure(job, id, call);
    if (failure) FailCall(id, call, std::move(*failure));
  }
  if (call.failure) RequestFailure(job, id, call, *call.failure, follows_open_dispatch);
  return call.failure.has_value();
}

void CallTracker::AdvanceCall(const Job& job, const JobCalls& job_calls, const CallId& id,
                              OpenCall& call) {
  if (!job.is_running) {
    if (call.start_time == kNever) call.timing_flags |= StepTiming::kHasJobStart;
    if (id.index == job.next_index) SendReport(job, id, call, ReportKind::kSubmitted);
    return;
  }
  if (call.stage == Stage::kHeld) {
    // The caller may have restarted after an exception, and the job may be about to be suspended.
    if (call.error_end_index > job.next_index || MayBeOutOfStep(job, call)) return;
    if (std::optional<Failure> mismatch =
            FindModelMismatch(job, job_calls.client, call.shape.is_two_call);
        mismatch && call.needs_model && config_.expert_mode == ExpertMode::kClient) {
      RequestFailure(job, id, call, *mismatch, true);
      return;
    }
    call.stage = Stage::kStarted;
    call.start_time = now_;
    call.start_counters = exchange_.ReadCounters();
    exchange_.StartSource(id, job_calls.worker_deadline);
  }
  if (call.sent.has_report[static_cast<std::size_t>(ReportKind::kFinished)]) return;
  const SourceState source = exchange_.GetSourceState(id);
  if (source.are_tokens_finished) call.tokens_time = std::min(call.tokens_time, now_);
  if (source.confirmed) call.confirmation_time = std::min(call.confirmation_time, now_);
  if (call.shape.is_two_call && (source.is_delivered || call.stage == Stage::kAfterBarrier)) {
    SendReport(job, id, call, ReportKind::kDelivered);
  }
  if (!source.confirmed) return;
  SendReport(job, id, call, ReportKind::kFinished, *source.confirmed);
  latest_times_ = {call.start_time, call.tokens_time, call.confirmation_time};
}

void CallTracker::RequestFailure(const Job& job, const CallId& id, OpenCall& call,
                                 const Failure& failure, bool follows_open_dispatch) {
  if (std::exchange(call.sent.has_failure_request, true)) return;
  outbox_.to_root.emplace_back(
      FailureRequest{id, job.version, call.shape.layer, failure, follows_open_dispatch});
}

void CallTracker::SendReport(const Job& job, const CallId& id, OpenCall& call, ReportKind kind,
                             const ResultSummary& summary) {
  if (std::exchange(call.sent.has_report[static_cast<std::size_t>(kind)], true)) return;
  // The job starts whatever the shape of such a call, which then fails with kJoin.
  const auto shape = call.needs_join ? std::nullopt : std::optional(call.shape);
  outbox_.own_reports.push_back({id, job.version, kind, MachineSet(std::span(&machine_, 1)), shape,
                                 summary, MakeTiming(call, kind), call.allows_delay});
}

StepTiming CallTracker::MakeTiming(const OpenCall& call, ReportKind kind) const {
  const Time start_time = std::min(call.start_time, now_);
  const Time tokens_time = std::min(call.tokens_time, now_);
  const Time confirmation_time = std::min(call.confirmation_time, now_);
  StepTiming timing{.total = ConvertToMicroseconds(now_ - call.submission_time),
                    .exchange = ConvertToMicroseconds(tokens_time - start_time),
                    .backup = ConvertToMicroseconds(confirmation_time - tokens_time),
                    .report = ConvertToMicroseconds(now_ - confirmation_time),
                    .last_rank = machine_,
                    .flags = call.timing_flags};
  if (call.shape.is_two_call) timing.flags |= StepTiming::kIsTwoCall;
  if (kind == ReportKind::kFinished) {
    timing.AddResource(exchange_.ReadCounters().FindBusiest(
        machine_, call.start_counters, now_ - start_time, confirmation_time - tokens_time));
    // The terms can finish the call before its Combine message arrives.
    const Time combine_time = std::min(call.combine_time, now_);
    timing.AddResource(
        {ConvertToMicroseconds(combine_time - std::min(call.barrier_time, combine_time)), machine_,
         ResourceKind::kWorker});
  }
  return timing;
}

bool CallTracker::AwaitsStart(const Job& job, const JobCalls& job_calls) const {
  return job_calls.skip_index > kJoinerSkipIndex && !job.is_running && job_calls.calls.empty() &&
         job.next_index >= *job_calls.skip_index && job.IsInCall(machine_, job.next_index) &&
         (!job.start || job.start->index < *job_calls.skip_index);
}

// A start without this rank's next call would let the peers' calls time out, which is a new
// failure.
void CallTracker::SendSkipReport(const Job& job, JobCalls& job_calls) {
  if (!job_calls.waiting_call || !AwaitsStart(job, job_calls) ||
      std::exchange(job_calls.skipped_call, job.next_index) == job.next_index) {
    return;
  }
  outbox_.own_reports.push_back({{job.id, job.next_index},
                                 job.version,
                                 ReportKind::kSubmitted,
                                 MachineSet(std::span(&machine_, 1))});
}

CallProgress CallTracker::MakeProgress(const Inquiry& inquiry, const CallWait& wait) const {
  CallProgress progress{inquiry.call,      inquiry.version,        CallPhase::kNotSubmitted,
                        std::nullopt,      wait.has_open_requests, wait.awaited_holders,
                        wait.loading_hosts};
  progress.machines_without_memory = wait.machines_without_memory;
  const auto job_calls = job_calls_.find(inquiry.call.job);
  if (job_calls == job_calls_.end()) return progress;
  if (job_calls->second.skipped_call == inquiry.call.index) progress.phase = CallPhase::kFinished;
  const auto found = job_calls->second.calls.find(inquiry.call.index);
  if (found == job_calls->second.calls.end()) return progress;
  const OpenCall& call = found->second;
  const SourceState source = exchange_.GetSourceState(inquiry.call);
  progress.shape = call.shape;
  progress.needs_join = call.needs_join;
  progress.token_count = call.token_count;
  if (!source.has_all_rows && !call.failure) {
    progress.phase = CallPhase::kUploading;
  } else if (call.stage == Stage::kAfterBarrier && !call.is_combined && wait.has_open_requests) {
    progress.phase = CallPhase::kNotCombined;
  } else {
    progress.phase = source.are_tokens_finished ? CallPhase::kFinished : CallPhase::kRunning;
  }
  return progress;
}

CallIndex CallTracker::FindFirstIncompleteCall(const Job& job) const {
  CallIndex index = job.next_index;
  const auto job_calls = job_calls_.find(job.id);
  if (job_calls == job_calls_.end() || job_calls->second.calls.empty()) return index;
  index = std::max(index, job.FindRank(machine_)->begin_index);
  for (const auto& [call_index, call] : job_calls->second.calls) {
    const bool is_complete = call.shape.is_two_call
                                 ? call.stage == Stage::kAfterBarrier && call.is_combined
                                 : exchange_.GetSourceState({job.id, call_index}).has_all_rows;
    if (call_index != index || !(is_complete || call.failure)) break;
    ++index;
  }
  return index;
}

std::size_t CallTracker::GetOpenCallCount(JobId job) const {
  const auto job_calls = job_calls_.find(job);
  return job_calls == job_calls_.end() ? 0 : job_calls->second.calls.size();
}

CallIndex CallTracker::GetUsedEndIndex(JobId job) const {
  const auto job_calls = job_calls_.find(job);
  return job_calls == job_calls_.end() ? 0 : job_calls->second.used_end_index;
}

}  // namespace hulmesh
