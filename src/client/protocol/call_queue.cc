#include "client/protocol/call_queue.h"

#include "base/text.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;

constexpr int kTimeoutMarginDivisor = 5;
constexpr Duration kMaxTimeoutMargin = std::chrono::seconds(2);
// Receipts wait this long for the next Submit, to share its write and the wake-up of the node.
constexpr milliseconds kReceiptDelay{5};

std::string DescribeCall(const ClientCall& call) {
  return call.id ? fmt::format("call {}", call.id->index) : "the call";
}

}  // namespace

Duration GetRootTimeout(Duration timeout) {
  return timeout - std::min(timeout / kTimeoutMarginDivisor, kMaxTimeoutMargin);
}

FailureKind ConvertFailureCode(FailureCode code) {
  static_assert(static_cast<int>(FailureKind::kRejected) ==
                static_cast<int>(FailureCode::kRejected));
  static_assert(static_cast<int>(FailureKind::kAbandoned) ==
                static_cast<int>(FailureCode::kAbandoned));
  return code == FailureCode::kOutdatedIteration ? FailureKind::kMismatch
                                                 : static_cast<FailureKind>(code);
}

StepFailed MakeStepFailed(const Failure& failure, StepId step) {
  const bool has_iteration = failure.code == FailureCode::kOutdatedIteration;
  return {step == kNoStep ? fmt::format("the step fails: {}", failure.message)
                          : fmt::format("step {} failed: {}", step, failure.message),
          step, ConvertFailureCode(failure.code), has_iteration ? 0 : failure.minimum_label,
          has_iteration ? failure.minimum_label : 0};
}

ResultExpired MakeExpiredError(const CallId& call) {
  return ResultExpired(fmt::format("the cluster's history has no outcome of call {} of job {}",
                                   call.index, call.job));
}

ResultUnreachable MakeMissedOutcomeError(std::string_view subject) {
  return ResultUnreachable(fmt::format(
      "{} may have an outcome that `hulmesh recover` has missed. If the other etcd members have "
      "their data, run `hulmesh up` on their hosts, and ask again; otherwise it is lost",
      subject));
}

ResultUnreachable MakeMissedOutcomeError(const CallId& call) {
  return MakeMissedOutcomeError(fmt::format("call {} of job {}", call.index, call.job));
}

void CallQueue::AddCall(const CallPointer& call, Time now) {
  call->serial = ++serial_;
  errors_.BeginCall(*call);
  call->ranks.resize(options_.ranks.size());
  for (const CallRank& rank : call->ranks) call->CountRank(rank, 1);
  StartTimeout(*call, call->description.timeout, now);
  calls_.push_back(call);
  if (call->description.rejection.empty()) return;
  call->is_withdrawn_ = true;
  call->cancellation_ = TruncateText(call->description.rejection, kMaxTextBytes);
  CompleteCall(call, std::make_exception_ptr(InvalidArgument(call->description.rejection)));
}

void CallQueue::StartTimeout(ClientCall& call, Duration timeout, Time now) {
  call.wait_start_ = now;
  call.deadline_ = now + timeout;
  call.cluster_deadline_ = now + GetRootTimeout(timeout);
}

std::uint32_t CallQueue::GetClusterTimeout(const ClientCall& call, Time now) {
  return std::clamp<std::int64_t>(
      std::chrono::ceil<milliseconds>(call.cluster_deadline_ - now).count(), 1, UINT32_MAX);
}

const CallPointer* CallQueue::FindCall(const CallId& id) const {
  // Ids ascend, and the calls without one come last.
  const auto found = std::ranges::partition_point(
      calls_, [&](const CallPointer& call) { return call->id && *call->id < id; });
  return found != calls_.end() && (*found)->id == id ? &*found : nullptr;
}

Time CallQueue::Poll(Time activity_time, Time now) {
  if (!options_.is_durable) {
    for (const CallPointer& call : decider_.DecideCalls(calls_, now)) SendCancel(*call);
  }
  Time next_time = kNever;
  bool is_oldest = true;  // Among the calls that are not complete.
  bool follows_open_dispatch = false;
  bool awaits_combine = false;  // Of an earlier call.
  for (const CallPointer& call : calls_) {
    if (!call->is_complete) {
      if (call->is_decided_ && (is_oldest || !call->outcome)) {
        next_time = std::min(next_time, ResolveCall(call, activity_time, now));
      } else if (call->failure_ && !call->is_decided_ && follows_open_dispatch) {
        FailCall(call, *call->failure_, kNoStep);  // Its number would need the caller's Combine.
      }
    }
    if (!call->is_complete) AdvanceCall(call, awaits_combine);
    if (now >= call->deadline_) {
      CancelCall(call, "timed out");
      if (!options_.is_durable) next_time = now;  // It is decided in the next Poll.
    }
    if (call->is_complete) continue;
    next_time = std::min(next_time, call->deadline_);
    is_oldest = false;
    follows_open_dispatch |= call->description.is_two_call && !call->is_decided_;
    awaits_combine |= call->AwaitsCombine(options_.HasPeers());
  }
  std::erase_if(calls_, [&](const CallPointer& call) {
    if (!call->is_complete || !call->is_decided_) return false;
    RetireCall(call, now);
    return true;
  });
  if (now >= receipt_time_) SendReceipts();
  return std::min(next_time, receipt_time_);
}

void CallQueue::AdvanceCall(const CallPointer& call, bool awaits_combine) {
  if (call->failure_ || call->is_stale_ || call->has_outputs) return;
  const ClientCall::RankCounts& counts = call->counts_;
  const bool is_two_call = call->description.is_two_call;
  if (is_two_call && !call->is_dispatched) {
    if (counts.undispatched > 0 || (counts.dispatched == 0 && !HasRankAfter(*call))) return;
    call->is_dispatched = true;
    call->deadline_ = kNever;
    host_.HandleCallChanged(call);
  }
  // Only the outcome says whether an orphaned rank has rows.
  const int awaited_rank_count =
      counts.without_rows - (awaits_combine ? counts.orphaned_without_rows : 0);
  if (awaited_rank_count > 0 || !call->is_running_ || (is_two_call && !call->is_combined)) return;
  call->is_dispatched = call->has_outputs = true;
  host_.HandleCallChanged(call);
}

bool CallQueue::HasRankAfter(const ClientCall& call) const {
  for (std::size_t index = 0; index < call.ranks.size(); ++index) {
    if (ranks_.GetAvailability(index) == RankAttachments::Availability::kActive &&
        ranks_.FindState(index)->begin_index > call.id.value().index) {
      return true;
    }
  }
  return false;
}

Time CallQueue::ResolveCall(const CallPointer& call, Time activity_time, Time now) {
  const auto is_included = [&](MachineId rank) { return call->outcome->ranks.Contains(rank); };
  const bool is_committed = call->outcome && call->outcome->IsCommitted();
  const bool has_result = is_committed && std::ranges::any_of(options_.ranks, is_included);
  if (!call->outcome && call->is_sent_ && call->is_outcome_missed_) {
    CompleteCall(call, std::make_exception_ptr(MakeMissedOutcomeError(call->id.value())));
  } else if (!has_result &&
             (call->is_stale_ || (!call->outcome && (!call->is_sent_ || call->is_abandoned_)))) {
    CompleteCall(call, std::make_exception_ptr(RankLost(fmt::format(
                           "ranks {} have no result for {}: their job went on without this client",
                           MachineSet(options_.ranks).ToString(), DescribeCall(*call)))));
  } else if (!call->outcome) {
    CompleteCall(call, std::make_exception_ptr(MakeExpiredError(call->id.value())));
  } else if (!is_committed) {
    FailCall(call, call->outcome->failure.value(), call->outcome->step);
  } else if (!options_.is_durable) {
    CompleteCall(call, nullptr);
  } else {
    return VerifyRanks(call, activity_time, now);
  }
  return kNever;
}

Time CallQueue::VerifyRanks(const CallPointer& call, Time activity_time, Time now) {
  const Outcome& outcome = call->outcome.value();
  const Time grace_end = std::max(call->wait_start_, activity_time) + kNodeTimeout;
  Time next_time = kNever;
  bool is_verified = true;
  for (std::size_t index = 0; index < call->ranks.size(); ++index) {
    CallRank& rank = call->ranks[index];
    const MachineId machine = options_.ranks[index];
    if (rank.is_verified || !outcome.ranks.Contains(machine)) continue;
    if (rank.state == CallRank::State::kUnsent || rank.state == CallRank::State::kExcluded) {
      ranks_.Reject(
          fmt::format("this client was replaced: step {} has tokens that another client "
                      "submitted for rank {}",
                      outcome.step, machine));
      return now;
    }
    rank.is_verified = call->is_discarded || (outcome.Includes(machine, rank.seal_epoch) &&
                                              rank.digest == rank.seal_digest);
    is_verified &= rank.is_verified;
    if (rank.is_verified || rank.is_fetching) continue;
    if (rank.state == CallRank::State::kSent && now < grace_end) {
      next_time = grace_end;
    } else {
      rank.is_fetching = true;
      host_.FetchResults(call, index);
    }
  }
  if (is_verified) CompleteCall(call, nullptr);
  return next_time;
}

void CallQueue::RetireCall(const CallPointer& call, Time now) {
  // A cancelled call can retire before earlier ones that still fetch their rows.
  if (call->outcome && !call->is_stale_ && call->serial > retired_serial_) {
    retired_serial_ = call->serial;
    latest_failed_call_ = call->outcome->failure ? call : nullptr;
    if (!latest_failed_call_) errors_.RecordCommit(*call);
  }
  if (!options_.is_durable) {
    if (call->outcome) {  // These calls are decided, and so retired, in order.
      first_open_call_ = {call->outcome->call.job, call->outcome->call.index + 1};
      if (!call->error) unsent_outcomes_.Add(call->totals_);
      ++(call->error ? unsent_outcomes_.failed_step_count : unsent_outcomes_.step_count);
      receipt_time_ = std::min(receipt_time_, now + kReceiptDelay);
    }
  } else if (!call->error) {
    call->has_withheld_receipts_ = call->needs_delivery_ && !call->is_result_delivered_;
    if (!call->has_withheld_receipts_) QueueReceipts(*call, now + kReceiptDelay);
  }
  call->error_call_.reset();
  call->failed_call_.reset();
  call->unresolved_call_.reset();
  host_.HandleCallRetired(call);
}

void CallQueue::QueueReceipts(const ClientCall& call, Time send_time) {
  receipts_.resize(call.ranks.size());
  for (std::size_t index = 0; index < call.ranks.size(); ++index) {
    if (!call.ranks[index].is_verified) continue;
    AppendClientMessage(ResultsReceived{call.outcome.value().step}, receipts_[index]);
  }
  receipt_time_ = std::min(receipt_time_, send_time);
}

void CallQueue::WithholdReceipts() {
  for (const CallPointer& call : calls_) call->needs_delivery_ = true;
}

bool CallQueue::RecordResultDelivery(ClientCall& call) {
  call.is_result_delivered_ = true;
  if (!std::exchange(call.has_withheld_receipts_, false)) return false;
  QueueReceipts(call, Time{});
  return true;
}

void CallQueue::SendReceipts() {
  if (std::exchange(receipt_time_, kNever) == kNever) return;
  const std::optional<CallId> first_open_call = std::exchange(first_open_call_, std::nullopt);
  if (const auto rank_index = first_open_call ? ranks_.FindServingRank() : std::nullopt) {
    host_.SendMessage(*rank_index,
                      EncodeClientMessage(CallsRetired{first_open_call.value(),
                                                       std::exchange(unsent_outcomes_, {})}));
  }
  for (std::size_t index = 0; index < receipts_.size(); ++index) {
    Bytes messages = std::exchange(receipts_[index], {});
    if (!messages.empty() && ranks_.IsWelcomed(index))
      host_.SendMessage(index, std::move(messages));
  }
}

StepTicket CallQueue::MakeTicket(const CallId& call) const {
  return {call.job, call.index, options_.client.id, ranks_.GetClusterId()};
}

void CallQueue::CancelCall(const CallPointer& call, const std::string& cause, bool fails_step) {
  if (call->is_complete) return;
  const std::string message =
      fmt::format("{} {} while waiting for {}", DescribeCall(*call), cause, DescribeWait(*call));
  call->cancellation_ =
      fmt::format("the call of ranks {} {}", MachineSet(options_.ranks).ToString(), cause);
  if (options_.is_durable) {
    call->is_outcome_unknown_ = true;
    CompleteCall(call, std::make_exception_ptr(
                           OutcomeUnknown(message, MakeTicket(call->id.value_or(CallId{})))));
  } else {
    // Only this client could have completed the call, so its outcome is known.
    call->own_failure_ = {FailureCode::kTimeout, message};
    if (call->is_withdrawn_) {
      call->own_failure_ = {FailureCode::kRejected,
                            fmt::format("{} {}, which also fails the later calls in flight",
                                        DescribeCall(*call), cause)};
    }
    call->min_start_position_ = 0;
    FailCall(call, *call->own_failure_, kNoStep);
  }
  if (fails_step && !call->is_decided_) SendCancel(*call);
}

void CallQueue::SendCancel(const ClientCall& call) {
  for (std::size_t index = 0; index < call.ranks.size(); ++index) {
    if (call.ranks[index].state != CallRank::State::kSent) continue;
    host_.SendMessage(index,
                      EncodeClientMessage(Cancel{call.id.value().index, call.cancellation_}));
  }
}

void CallQueue::FailCall(const CallPointer& call, const Failure& failure, StepId step) {
  if (call->is_complete) return;
  call->failure_ = failure;
  call->failed_step_ = step;
  call->failed_code_ = failure.code;
  call->cancellation_ = failure.message;
  CompleteCall(call, std::make_exception_ptr(MakeStepFailed(failure, step)));
}

void CallQueue::CompleteCall(const CallPointer& call, std::exception_ptr error) {
  if (call->is_complete) return;
  call->error = std::move(error);
  call->is_dispatched = call->has_outputs = call->is_complete = true;
  call->deadline_ = kNever;
  if (call->error && !call->is_discarded) errors_.AddError(call);
  host_.HandleCallChanged(call);
}

std::string CallQueue::DescribeWait(const ClientCall& call) const {
  if (call.outcome) return fmt::format("the results of step {}", call.outcome->step);
  if (!call.id)
    return fmt::format("its job to start with this client and the other ranks' calls ({})",
                       ranks_.Describe());
  if (!call.is_admitted_) return fmt::format("earlier steps (window={})", options_.window);
  return fmt::format("{} ({})", options_.is_durable ? "a recorded outcome" : "its machines",
                     ranks_.Describe());
}

}  // namespace hulmesh
