#include "client/protocol/call_numbering.h"

#include "hulmesh/types.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

bool IsUpTo(const ClientCall* call, const CallId& last) {
  return call != nullptr && call->id && call->id <= last;
}

void KeepLatest(std::shared_ptr<const ClientCall>& latest,
                const std::shared_ptr<const ClientCall>& call) {
  if (call && (!latest || latest->serial < call->serial)) latest = call;
}

}  // namespace

void CallNumbering::BeginCall(ClientCall& call) const {
  call.error_call_ = error_call_;
  call.failed_call_ = failed_call_;
  call.unresolved_call_ = unknown_call_;
  KeepLatest(call.unresolved_call_, last_awaited_call_);
  KeepLatest(call.unresolved_call_, timed_out_call_);
  KeepLatest(call.unresolved_call_, rejected_call_);
  if (queried_id_ > delivered_id_) call.queried_id_ = queried_id_;
  call.queried_id_ = std::max(call.queried_id_, interrupted_id_);
}

void CallNumbering::AssignId(ClientCall& call) {
  const auto take_end_index = [&](std::shared_ptr<const ClientCall>& reference) -> CallIndex {
    const auto other = std::exchange(reference, nullptr);
    return other && other->id && other->id->job == job_ ? other->id->index + 1 : 0;
  };
  call.error_end_index_ = std::max(noticed_end_index_, take_end_index(call.error_call_));
  call.failed_end_index_ = std::max(noticed_end_index_, take_end_index(call.failed_call_));
  call.unresolved_end_index_ =
      std::max(take_end_index(call.unresolved_call_),
               call.queried_id_.job == job_ ? call.queried_id_.index + 1 : 0);
  call.id = {job_, next_index_++};
}

void CallNumbering::RecordErrorDelivery(const CallPointer& call) {
  if (!call->id && call->failed_step_) {
    // The exception of an earlier join says nothing about the present one.
    if (join_failure_ && call->failed_step_ == join_failure_->step) NoticeJoin();
    return;
  }
  KeepLatest(error_call_, call);
  if (!call->description.rejection.empty()) KeepLatest(rejected_call_, call);
  if (IsUnresolved(*call)) KeepLatest(unknown_call_, call);
  if (timed_out_call_ == call) timed_out_call_.reset();
  if (!call->failed_step_) return;
  // A RejectionNotice precedes the outcomes of earlier calls, and does not tell their failures.
  const FailureCode code = call->failed_code_;
  if (call->failed_step_ != kNoStep || code == FailureCode::kJoin ||
      code == FailureCode::kOwnerChange) {
    KeepLatest(failed_call_, call);
  }
}

bool CallNumbering::IsUnresolved(const ClientCall& call) const {
  return call.is_outcome_unknown_ && !(call.id && resolved_ids_.contains(*call.id));
}

void CallNumbering::RecordCancellation(const CallPointer& call) {
  KeepLatest(unknown_call_, call);
  if (!cancelled_call_ || cancelled_call_->serial < call->serial) cancelled_call_ = call;
}

CallPointer CallNumbering::TakeCancelledCall(const CallId& failed_call) {
  return IsUpTo(cancelled_call_.get(), failed_call) ? std::exchange(cancelled_call_, nullptr)
                                                    : nullptr;
}

void CallNumbering::RecordSynchronizeTimeout(const CallPointer& first, const CallPointer& last) {
  first_awaited_call_ = first;
  last_awaited_call_ = last;
}

void CallNumbering::RecordWaitTimeout(const CallPointer& call) {
  KeepLatest(timed_out_call_, call);
}

void CallNumbering::RecordUnansweredQuery(const CallId& call) {
  if (call.job == job_ && call.index < next_index_) queried_id_ = std::max(queried_id_, call);
}

void CallNumbering::RecordInterrupt() {
  if (next_index_ > 0) interrupted_id_ = {job_, next_index_ - 1};
}

void CallNumbering::RecordResultDelivery(const ClientCall& call, bool is_early) {
  const CallId id = call.id.value_or(CallId{});
  // Early outputs tell no outcome, so they resolve only the queries that preceded them.
  if (!is_early) delivered_id_ = std::max(delivered_id_, id);
  if (queried_id_ <= id) queried_id_ = {};
  if (interrupted_id_ <= id) interrupted_id_ = {};
  if (timed_out_call_ && timed_out_call_->serial <= call.serial) timed_out_call_.reset();
  if (call.is_complete) RecordWaitEnd(call.serial);
}

void CallNumbering::RecordWaitEnd(std::uint64_t serial) {
  if (last_awaited_call_ && last_awaited_call_->serial <= serial)
    RecordSynchronizeTimeout(nullptr, nullptr);
}

void CallNumbering::RecordOutcomeDelivery(const CallId& call) {
  delivered_id_ = std::max(delivered_id_, call);
  if (interrupted_id_ <= call) interrupted_id_ = {};
  resolved_ids_.insert(call);
  if (resolved_ids_.size() > kMaxOpenCallCount) resolved_ids_.erase(resolved_ids_.begin());
  if (IsUpTo(unknown_call_.get(), call)) unknown_call_.reset();
  if (IsUpTo(timed_out_call_.get(), call)) timed_out_call_.reset();
  if (IsUpTo(first_awaited_call_.get(), call)) RecordSynchronizeTimeout(nullptr, nullptr);
}

bool CallNumbering::HandleAttachReply(const AttachReply& reply) {
  if (reply.status == AttachStatus::kJobEnded) {
    mode_ = Mode::kWithoutJob;
    is_newcomer_ = has_lost_job_ = true;
    is_join_unnoticed_ = false;
    join_failure_.reset();
    next_index_ = 0;
    return true;
  }
  if (reply.status == AttachStatus::kJoining) {
    if (mode_ != Mode::kJoining) {
      is_join_unnoticed_ = true;
      needs_join_ = false;
      join_failure_.reset();
    }
    mode_ = Mode::kJoining;
    job_ = reply.job;
    return true;
  }
  if (mode_ == Mode::kWithoutJob) {
    job_ = reply.job;
    ContinueAt(0);
  }
  return false;
}

void CallNumbering::HandleRankState(const RankState& state) {
  const bool is_active = state.status == RankStatus::kActive;
  if (mode_ == Mode::kSkipping && is_active && state.start_index >= next_index_) {
    ContinueAt(state.start_index.value());
  }
  if (mode_ != Mode::kJoining) return;
  if (state.join_failure && (!join_failure_ || state.join_failure->step > join_failure_->step)) {
    join_failure_ = state.join_failure;
    is_join_unnoticed_ = true;
  }
  if (!is_active) return;
  if (!join_failure_ && is_newcomer_ && state.begin_index == 0) {
    is_join_unnoticed_ = false;  // A new job has taken the client over, and nobody has to restart.
  } else if (!join_failure_) {
    // The rank was away between the join's failure and the start.
    join_failure_ = {kNoStep, "this client has joined its group again"};
  }
  job_ = state.job;
  ContinueAt(state.begin_index);
}

void CallNumbering::NoticeAllFailures(bool skips) {
  if (mode_ != Mode::kNumbered) return;
  noticed_end_index_ = next_index_;
  if (skips) mode_ = Mode::kSkipping;
}

void CallNumbering::ContinueAt(CallIndex index) {
  mode_ = Mode::kNumbered;
  is_newcomer_ = false;
  // The caller is in the middle of its calls, and those of a new job's peers begin.
  needs_join_ |= std::exchange(has_lost_job_, false) && !join_failure_;
  next_index_ = noticed_end_index_ = index;
}

}  // namespace hulmesh
