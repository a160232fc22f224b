#include "control/jobs/call_coordinator.h"

#include "base/text.h"
#include "control/jobs/job_model.h"
#include "control/jobs/wait_diagnosis.h"
#include "protocol/limits.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

// A finished call waits this long for an evicted host or rack, which may only have stalled.
constexpr Duration kFailureDomainTimeout = std::chrono::seconds(10);
// The inquiries about slow calls wait for this many times the time in which answers have arrived.
constexpr int kSlowInquiryPeriodRatio = 5;
// They run together only while they have at most this many answers in all, or else one at a time.
constexpr int kMaxSlowAnswerCount = 256;
// A longer gap before an answer is a pause or a long path, and no time on a link.
constexpr Duration kMaxAnswerTime = std::chrono::milliseconds(200);

// True if an active client has no rank in the job's next call, since its ranks have returned one by
// one, for later calls. The job must not start without it, or it would miss the restart.
bool HasAbsentClient(const Job& job) {
  std::set<ClientId> clients;
  for (const JobRank& rank : job.ranks) {
    if (rank.status == RankStatus::kActive && !rank.IsInCall(job.next_index))
      clients.insert(rank.client);
  }
  for (const JobRank& rank : job.ranks) {
    if (rank.IsInCall(job.next_index)) clients.erase(rank.client);
  }
  return !clients.empty();
}

// Returns why a finished call of `ranks` must not commit, if it enters or commits an iteration.
std::optional<Failure> FindIterationFailure(const JobTable& jobs, const Job& job,
                                            const CallShape& shape, const MachineSet& ranks) {
  if (shape.role == CallRole::kOrdinary) return std::nullopt;
  const bool has_required_ranks = ranks.GetCount() >= shape.min_rank_count;
  const bool is_entry = shape.role == CallRole::kIterationEntry;
  if (const std::uint64_t next_index = is_entry && has_required_ranks && ranks != job.GetWorld()
                                           ? jobs.iterations.GetNextIndexWithLostRanks(job)
                                           : jobs.iterations.GetNextIndex(job);
      shape.label < next_index) {
    return Failure{FailureCode::kOutdatedIteration,
                   fmt::format("the job has already committed iteration {}", next_index - 1),
                   next_index};
  }
  // The clients end an iteration whose entry lacks a required rank.
  if (is_entry || has_required_ranks) return std::nullopt;
  return Failure{FailureCode::kRejected,
                 fmt::format("ranks {} were lost, but the iteration needs {} ranks",
                             (job.GetWorld() - ranks).ToString(), shape.min_rank_count)};
}

}  // namespace

CallCoordinator::CallCoordinator(const ClusterConfig& config, LogProposal& proposal,
                                 JobOutbox& outbox, const Time& now)
    : config_(config), proposal_(proposal), outbox_(outbox), now_(now) {
  for (const Job& job : proposal.GetState().jobs.GetJobs()) changed_jobs_.insert(job.id);
}

CallCoordinator::JobReports& CallCoordinator::GetReports(const Job& job) {
  JobReports& reports = reports_[job.id];
  if (reports.version != job.version) reports = {job.version};
  reports.calls.erase(reports.calls.begin(), reports.calls.lower_bound(job.next_index));
  return reports;
}

CallCoordinator::PendingCall* CallCoordinator::FindCall(const CallId& call, std::uint32_t version) {
  const Job* job = proposal_.GetState().jobs.FindJob(call.job);
  if (job == nullptr || job->version != version || call.index < job->next_index) return nullptr;
  changed_jobs_.insert(call.job);
  return &GetReports(*job).calls[call.index];
}

void CallCoordinator::HandleMessage(MachineId /*sender*/, const CallReport& report) {
  PendingCall* call = FindCall(report.call, report.version);
  if (call == nullptr) return;
  if (report.shape) call->layer = report.shape->layer;
  reports_.at(report.call.job).has_dispatch |= report.shape && report.shape->is_two_call;
  if (report.kind == ReportKind::kSubmitted) {
    call->submitted = report;
    call->submission_time = now_;
  } else if (report.kind == ReportKind::kFinished) {
    call->finished = report;
    call->finished->timing.AddResource(call->late_rank);
    call->finish_time = now_;
  } else if (!call->failure) {
    call->late_rank = {report.timing.GetStartTime(), report.timing.last_rank, ResourceKind::kRank};
    outbox_.to_members.emplace_back(DispatchBarrier{report.call, report.version});
  }
}

void CallCoordinator::HandleMessage(MachineId /*sender*/, const CommitRequest& request) {
  if (FindCall(request.call, request.version) == nullptr) return;
  JobReports& reports = reports_.at(request.call.job);
  if (request.call.index < reports.synced_end_index) return;
  const bool is_first =
      reports.synced_end_index <= std::max(reports.due_end_index, reports.calls.begin()->first);
  if (is_first) reports.sync_request_time = now_;
  reports.synced_end_index = request.call.index + 1;
  outbox_.to_members.emplace_back(SyncRequest{request.call});
}

void CallCoordinator::HandleMessage(MachineId /*sender*/, const FailureRequest& request) {
  PendingCall* call = FindCall(request.call, request.version);
  if (call == nullptr) return;
  call->follows_open_dispatch |= request.follows_open_dispatch;
  if (call->failure) return;
  call->layer = request.layer;
  call->failure = request.failure;
  call->failure->message = TruncateText(request.failure.message, kMaxTextBytes);
}

void CallCoordinator::HandleMessage(MachineId /*sender*/, const UnnoticedCall& request) {
  PendingCall* call = FindCall(request.call, request.version);
  if (call == nullptr) return;
  call->unnoticed_label = request.label;
  const Job& job = *proposal_.GetState().jobs.FindJob(request.call.job);
  CallIndex& end_index = GetReports(job).unnoticed_end_index;
  end_index =
      std::max(end_index, std::min(request.call.index, job.next_index + kMaxOpenCallCount) + 1);
}

void CallCoordinator::HandleMessage(MachineId /*sender*/, const InquiryRequest& request) {
  PendingCall* call = FindCall(request.call, request.version);
  if (call == nullptr) return;
  call->first_submission_time = std::min(
      call->first_submission_time, now_ - std::chrono::milliseconds(request.age_milliseconds));
  const Duration timeout = std::chrono::microseconds(request.wait_microseconds);
  if (request.reason != InquiryReason::kSlow)
    return StartInquiry(request.call, request.version, *call, request.reason, timeout);
  call->slow_inquiry_timeout = timeout;
  call->slow_report_end =
      std::max(call->slow_report_end,
               now_ + GetSlowReportInterval(std::chrono::milliseconds(request.age_milliseconds)));
  call->next_slow_inquiry_time = std::max(now_, call->slow_inquiry_time + kSlowCallInterval);
}

void CallCoordinator::StartInquiry(const CallId& id, std::uint32_t version, PendingCall& call,
                                   InquiryReason reason, Duration timeout) {
  if (!call.inquiry || reason > call.inquiry->reason) {
    call.inquiry = {reason};
    outbox_.to_members.emplace_back(Inquiry{id, version});
    inquiry_activity_time_ = now_;
  }
  call.inquiry->deadline = std::min(call.inquiry->deadline, now_ + timeout);
}

void CallCoordinator::PollSlowInquiry(const Job& job, PendingCall& call) {
  if (call.next_slow_inquiry_time == kNever || call.is_slow_inquiry_queued) return;
  if (now_ < call.next_slow_inquiry_time) return ScheduleJob(job.id, call.next_slow_inquiry_time);
  call.is_slow_inquiry_queued = true;
  queued_slow_calls_.push_back({job.id, job.next_index});
}

CallCoordinator::PendingCall* CallCoordinator::FindNextCall(const CallId& id) {
  const Job* job = proposal_.GetState().jobs.FindJob(id.job);
  return job == nullptr || job->next_index != id.index ? nullptr
                                                       : &GetReports(*job).calls[id.index];
}

void CallCoordinator::StartSlowInquiries() {
  std::erase_if(inquired_slow_calls_, [&](const CallId& id) {
    const PendingCall* call = FindNextCall(id);
    return call == nullptr || !call->inquiry;
  });
  const int max_count = std::max(1, kMaxSlowAnswerCount / proposal_.GetState().members.GetCount());
  while (!queued_slow_calls_.empty() && std::ssize(inquired_slow_calls_) < max_count) {
    const CallId id = queued_slow_calls_.front();
    if (now_ < slow_inquiry_resume_time_) return ScheduleJob(id.job, slow_inquiry_resume_time_);
    queued_slow_calls_.pop_front();
    PendingCall* call = FindNextCall(id);
    if (call == nullptr || !std::exchange(call->is_slow_inquiry_queued, false) || call->inquiry)
      continue;
    call->slow_inquiry_time = now_;
    const Time next_time = now_ + kSlowCallInterval;
    call->next_slow_inquiry_time = next_time < call->slow_report_end ? next_time : kNever;
    StartInquiry(id, reports_.at(id.job).version, *call, InquiryReason::kSlow,
                 call->slow_inquiry_timeout);
    ScheduleJob(id.job, call->inquiry.value().deadline);
    inquired_slow_calls_.push_back(id);
  }
}

void CallCoordinator::HandleMessage(MachineId sender, const CallProgress& progress) {
  // Answers take their time on the slowest link, however many calls and machines there are.
  const Duration answer_time =
      std::min(now_ - std::exchange(inquiry_activity_time_, now_), kMaxAnswerTime);
  slow_inquiry_resume_time_ = std::max(slow_inquiry_resume_time_, now_ - answer_time) +
                              kSlowInquiryPeriodRatio * answer_time;
  PendingCall* call = FindCall(progress.call, progress.version);
  if (call == nullptr) return;
  call->latest_answers[sender] = progress;
  if (!call->inquiry) return;
  call->inquiry->answers[sender] = progress;
  if (progress.shape) call->layer = progress.shape->layer;
}

void CallCoordinator::ProposeEntries(std::set<JobId> changed_jobs) {
  if (commit_start_time_ != kNever)
    commit_duration_ = now_ - std::exchange(commit_start_time_, kNever);
  committing_calls_.clear();
  changed_jobs.merge(changed_jobs_);
  changed_jobs_.clear();
  for (const auto& [job, deadline] : std::exchange(deadlines_, {})) changed_jobs.insert(job);
  const JobTable& jobs = proposal_.GetState().jobs;
  for (const JobId id : changed_jobs) {
    while (jobs.FindJob(id) != nullptr && ProposeNextEntry(*jobs.FindJob(id))) continue;
    if (jobs.FindJob(id) == nullptr) reports_.erase(id);
  }
  StartSlowInquiries();
}

bool CallCoordinator::ProposeNextEntry(const Job& job) {
  if (!job.is_superseded && !job.HasLiveClient() && job.HasNewcomer()) {
    proposal_.AddEntry(JobCreated{proposal_.GetState().jobs.GetNextJobId(), job.group,
                                  MachineRanges(job.GetWorld())});
    return true;
  }
  JobReports& reports = GetReports(job);
  if (std::exchange(reports.has_dispatch, false) &&
      !proposal_.GetState().jobs.HasDispatched(job.id)) {
    proposal_.AddEntry(JobDispatched{job.id});
    return true;
  }
  PendingCall& call = reports.calls[job.next_index];
  // A joiner starts after every call that it or its node has used.
  const bool is_used_by_joiner = job.next_index < job.used_end_index && job.HasAnnouncedJoin();
  if (!job.is_running && job.failure &&
      (job.next_index < reports.unnoticed_end_index || is_used_by_joiner || HasAbsentClient(job))) {
    return ProposeFailure(job, call.layer, job.failure->failure, true);
  }
  if (const Failure* rejection = job.FindRejection(job.next_index)) {
    // A dispatch behind a rejected call is rejected with the same failure.
    const bool is_consequence =
        !job.is_running && job.failure && job.failure->failure == *rejection;
    return ProposeFailure(job, call.layer, *rejection, is_consequence);
  }
  // A process that is both rank and worker fails one step, although that had begun before its join.
  if (call.failure && call.failure->code == FailureCode::kOwnerChange && job.HasUnannouncedJoin())
    return ProposeFailure(job, call.layer, job.MakeJoinFailure(), false);
  if (call.failure) return ProposeFailure(job, call.layer, *call.failure, false);
  if (call.finished && job.is_running) {
    if (const std::optional<std::string> cause = DescribeMissingDomain())
      return AwaitFailureDomain(job, call, *cause);
    return !DelayCommit(job) && ProposeCommit(job, *call.finished, call.finish_time);
  }
  if (call.submitted && !job.is_running && ProposeStart(job, call)) return true;
  if (call.inquiry && ProposeInquiryResult(job, call)) return true;
  if (!call.inquiry) PollSlowInquiry(job, call);
  return ProposeEarlyRejection(job) || ProposeWithoutRanks(job);
}

std::optional<std::string> CallCoordinator::DescribeMissingDomain() const {
  const Registry& state = proposal_.GetState();
  return DescribeMissingFailureDomain(
      config_, state.members,
      state.epochs.GetLatestRecord().drained | (config_.deferred_machines - state.joined_machines));
}

// The epoch that admits the domain has the results stored and reported again.
bool CallCoordinator::AwaitFailureDomain(const Job& job, const PendingCall& call,
                                         const std::string& cause) {
  const Time deadline = call.finish_time + kFailureDomainTimeout;
  if (now_ < deadline && !(call.inquiry && call.inquiry->reason == InquiryReason::kExpired)) {
    ScheduleJob(job.id, deadline);
    return false;
  }
  return ProposeFailure(job, call.layer,
                        {FailureCode::kTooFewMachines, TruncateText(cause, kMaxTextBytes)}, false);
}

bool CallCoordinator::DelayCommit(const Job& job) {
  JobReports& reports = GetReports(job);
  if (job.next_index < reports.due_end_index) return false;
  Time deadline = reports.calls.at(job.next_index).finish_time + kMaxCommitDelay;
  bool is_due = false;
  if (job.next_index < reports.synced_end_index) {
    // The rest of the awaited calls would wait for this commit, so it waits as long for them.
    deadline = std::min(deadline, reports.sync_request_time + commit_duration_);
    is_due = reports.calls[reports.synced_end_index - 1].finished.has_value();
  }
  is_due |= now_ >= deadline;
  CallIndex end_index = job.next_index;
  for (const auto& [index, call] : reports.calls) {
    const bool is_urgent =
        call.failure || call.inquiry || (call.finished && !call.finished->allows_delay);
    is_due |= is_urgent;
    if (is_urgent || call.finished) end_index = index + 1;
  }
  if (is_due) {
    reports.due_end_index = end_index;
  } else {
    ScheduleJob(job.id, deadline);
  }
  return !is_due;
}

bool CallCoordinator::ProposeWithoutRanks(const Job& job) {
  const auto is_in_next_call = [&](const JobRank& rank) { return rank.IsInCall(job.next_index); };
  if (std::ranges::any_of(job.ranks, is_in_next_call)) return false;
  const bool has_active_rank = !job.GetRanks(RankStatus::kActive).IsEmpty();
  if (!has_active_rank && job.HasLiveClient() && job.HasUnannouncedJoin()) {
    return ProposeFailure(job, 0, job.MakeJoinFailure(), false);
  }
  if (has_active_rank || job.next_index < job.used_end_index) {
    return ProposeFailure(job, 0, {FailureCode::kAbandoned, "no live machine has this step"},
                          false);
  }
  if (!job.is_running && job.HasAnnouncedJoin()) return ProposeStart(job, {});
  if (!job.IsIdle() ||
      !(job.is_superseded || std::ranges::all_of(job.clients, &JobClient::has_left))) {
    return false;
  }
  proposal_.AddEntry(JobEnded{job.id});
  return true;
}

bool CallCoordinator::ProposeStart(const Job& job, const PendingCall& call) {
  const JobModel model =
      SelectJobModel(job, proposal_.GetState().workers, config_.GetMachineCount());
  const bool needs_workers = config_.expert_mode == ExpertMode::kClient && call.submitted &&
                             call.submitted->shape && !call.submitted->shape->is_two_call;
  // The failure below does not reach a rank that awaits the start, so it is not repeated.
  const bool follows_mismatch =
      job.failure && job.failure->failure.code == FailureCode::kModelMismatch;
  if (needs_workers && model.mismatch &&
      !(model.is_own && (follows_mismatch || call.submitted->shape->IsIterationEntry()))) {
    // All callers have noticed the previous failure, so this one keeps its code.
    return AddFailure(job, call.layer, *model.mismatch, false);
  }
  const Time worker_deadline = call.submission_time + kWorkerStartTimeout;
  if (needs_workers && model.is_guess && !job.start && now_ < worker_deadline) {
    ScheduleJob(job.id, worker_deadline);
    return false;
  }
  // If the clients disagree, the nodes of those with another id fail their first step.
  proposal_.AddEntry(JobStarted{job.id, model.model_id});
  return true;
}

bool CallCoordinator::ProposeCommit(const Job& job, const CallReport& report, Time report_time) {
  const Registry& state = proposal_.GetState();
  const CallShape shape = report.shape.value_or(CallShape{});
  const std::uint16_t layer = shape.layer;
  if (std::optional<Failure> failure = FindIterationFailure(state.jobs, job, shape, report.ranks))
    return ProposeFailure(job, layer, std::move(*failure), false);
  if (std::optional<std::string> cause = DescribeMissingSecondMachine(config_, state.members))
    return ProposeFailure(job, layer, {FailureCode::kTooFewMachines, std::move(*cause)}, false);
  commit_start_time_ = now_;
  StepTiming timing = report.timing;
  timing.AddElapsedTime(now_ - report_time);
  timing.SetLabel(shape.label);
  if (shape.role == CallRole::kIterationCommit) timing.flags |= StepTiming::kCommitsIteration;
  committing_calls_.emplace_back(report.call, now_ - std::chrono::microseconds(timing.total));
  proposal_.AddEntry(
      CallDecided{{state.decided_step_count, report.call, state.epoch, layer, std::nullopt,
                   MachineRanges(report.ranks), report.totals, timing}});
  return true;
}

bool CallCoordinator::ProposeInquiryResult(const Job& job, PendingCall& call) {
  PendingInquiry& inquiry = call.inquiry.value();
  if (inquiry.repeat_time != kNever) {
    if (now_ < inquiry.repeat_time) {
      ScheduleJob(job.id, inquiry.repeat_time);
      return false;
    }
    inquiry = {.reason = inquiry.reason,
               .deadline = now_ + kSubmissionGracePeriod,
               .has_found_no_call = true};
    outbox_.to_members.emplace_back(Inquiry{{job.id, job.next_index}, job.version});
  }
  const MachineSet& members = proposal_.GetState().members;
  if (std::ssize(inquiry.answers) < members.GetCount() && now_ < inquiry.deadline) {
    ScheduleJob(job.id, inquiry.deadline);
    return false;
  }
  Failure diagnosis =
      DiagnoseWait(job.GetCallRanks(job.next_index), members, inquiry.answers, call.latest_answers);
  const bool is_open_ended = std::ranges::any_of(inquiry.answers, [](const auto& entry) {
    return entry.second.shape && entry.second.shape->IsOpenEnded();
  });
  call.awaited = is_open_ended ? "" : diagnosis.message;
  call.late_workers = FindLateWorkers(inquiry.answers);
  const MachineSet active_ranks = job.GetRanks(RankStatus::kActive);
  const auto is_paused = [&](MachineId rank) {
    return inquiry.answers.contains(rank) && inquiry.answers.at(rank).is_client_paused;
  };
  // A peer that is only idle announces the join with its next call.
  const bool is_join_blocked = inquiry.reason == InquiryReason::kJoinExpired &&
                               !active_ranks.IsEmpty() &&
                               std::ranges::all_of(active_ranks.ToVector(), is_paused);
  const std::optional<std::string> pause =
      inquiry.reason == InquiryReason::kPolled
          ? DiagnosePause(job.GetCallRanks(job.next_index) & active_ranks, inquiry.answers)
          : std::nullopt;
  if (inquiry.reason == InquiryReason::kExpired || is_join_blocked || pause) {
    if (pause && diagnosis.code == FailureCode::kTimeout) diagnosis.message = *pause;
    if (diagnosis.code == FailureCode::kTimeout) diagnosis.message.insert(0, kTimeoutPrefix);
    // A rank that has never connected is late only once, like a paused one. It can still join.
    const RanksLost loss{job.id, MachineRanges(job.GetRanks(RankStatus::kAwaited))};
    const bool has_awaited_rank = !job.GetRanks(RankStatus::kAwaited).IsEmpty();
    if (has_awaited_rank && diagnosis.code == FailureCode::kTimeout) {
      diagnosis.message +=
          fmt::format("; ranks {} have never connected with this world, group_name and launch id",
                      job.GetRanks(RankStatus::kAwaited).ToString());
    }
    ProposeFailure(job, call.layer, std::move(diagnosis), false);
    if (has_awaited_rank) proposal_.AddEntry(loss);
    return true;
  }
  if (inquiry.reason == InquiryReason::kQueried &&
      std::ranges::none_of(inquiry.answers,
                           [](const auto& entry) { return entry.second.shape.has_value(); })) {
    return ProposeAbandonment(job, inquiry);
  }
  call.inquiry.reset();
  return false;
}

bool CallCoordinator::ProposeAbandonment(const Job& job, PendingInquiry& inquiry) {
  // A member answers, or the epoch ends.
  const MachineSet ranks = job.GetCallRanks(job.next_index) & proposal_.GetState().members;
  const auto has_answered = [&](MachineId rank) { return inquiry.answers.contains(rank); };
  if (!std::ranges::all_of(ranks.ToVector(), has_answered)) return false;
  const bool is_healthy =
      (job.is_running || !job.failure) && !(ranks & job.GetRanks(RankStatus::kActive)).IsEmpty();
  if (is_healthy && !inquiry.has_found_no_call) {
    inquiry.repeat_time = now_ + kSubmissionGracePeriod;
    ScheduleJob(job.id, inquiry.repeat_time);
    return false;
  }
  return ProposeFailure(job, 0, {FailureCode::kAbandoned, "no live machine has this step"}, false);
}

bool CallCoordinator::ProposeEarlyRejection(const Job& job) {
  for (const auto& [index, call] : GetReports(job).calls) {
    if (!call.failure || !call.follows_open_dispatch || job.FindRejection(index) != nullptr)
      continue;
    proposal_.AddEntry(CallRejected{{job.id, index}, *call.failure});
    return true;
  }
  return false;
}

bool CallCoordinator::ProposeFailure(const Job& job, std::uint16_t layer, Failure failure,
                                     bool is_consequence) {
  if (failure.code != FailureCode::kMismatch && failure.code != FailureCode::kOutdatedIteration) {
    if (is_consequence)
      failure.minimum_label = GetReports(job).calls[job.next_index].unnoticed_label;
    // With the code that it gets below, only a mismatch has a label.
    if (job.NeedsStepFailed()) failure.minimum_label = 0;
  }
  // It replaces the job's latest failure, which a late caller may not have seen.
  if (job.NeedsStepFailed() && failure.code != FailureCode::kJoin) {
    failure.code = job.failure.value().failure.code;
  }
  return AddFailure(job, layer, std::move(failure), is_consequence);
}

bool CallCoordinator::AddFailure(const Job& job, std::uint16_t layer, Failure failure,
                                 bool is_consequence) {
  const Registry& state = proposal_.GetState();
  Outcome outcome{
      state.decided_step_count, {job.id, job.next_index}, state.epoch, layer, std::move(failure)};
  const PendingCall& call = GetReports(job).calls[job.next_index];
  outcome.timing.total = ConvertToMicroseconds(now_ - std::min(call.first_submission_time, now_));
  if (call.inquiry) {
    for (const auto& [machine, answer] : call.inquiry->answers)
      outcome.totals.token_count += answer.token_count;
  }
  proposal_.AddEntry(CallDecided{std::move(outcome), is_consequence});
  return true;
}

Time CallCoordinator::FindUnrecordedSubmission(const CallId& call) const {
  const auto committing =
      std::ranges::find(committing_calls_, call, &std::pair<CallId, Time>::first);
  if (committing != committing_calls_.end()) return committing->second;
  const auto reports = reports_.find(call.job);
  if (reports == reports_.end() || !reports->second.calls.contains(call.index)) return kNever;
  const PendingCall& pending = reports->second.calls.at(call.index);
  return pending.finished
             ? pending.finish_time - std::chrono::microseconds(pending.finished->timing.total)
             : kNever;
}

void CallCoordinator::DescribeSlowCall(JobStatus& status) const {
  if (const Time submission_time = FindUnrecordedSubmission({status.job, status.next_index});
      submission_time <= now_ - kSlowCallInterval) {
    status.pending_seconds = ConvertToSeconds(now_ - submission_time);
    status.awaited = DescribeMissingDomain().value_or(
        "it is finished, and waits for etcd to record its outcome");
    return;
  }
  const auto reports = reports_.find(status.job);
  if (reports == reports_.end()) return;
  const auto call = reports->second.calls.find(status.next_index);
  if (call == reports->second.calls.end() || call->second.awaited.empty()) return;
  status.pending_seconds = ConvertToSeconds(now_ - call->second.first_submission_time);
  status.awaited = call->second.awaited;
  status.late_workers = call->second.late_workers;
}

void CallCoordinator::ScheduleJob(JobId job, Time time) {
  Time& deadline = deadlines_.try_emplace(job, time).first->second;
  deadline = std::min(deadline, time);
}

Time CallCoordinator::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [job, time] : deadlines_) deadline = std::min(deadline, time);
  return deadline;
}

}  // namespace hulmesh
