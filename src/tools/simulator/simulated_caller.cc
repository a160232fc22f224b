#include "tools/simulator/simulated_caller.h"

#include <algorithm>
#include <utility>

#include "hulmesh/types.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinThinkTime = 2ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr double kUnresolvedRestartProbability = 0.3;
constexpr double kWaitTimeoutProbability = 0.2;  // Instead of a cancellation.

}  // namespace

SimulatedCaller::SimulatedCaller(Scheduler& scheduler, SimulatedClient& client,
                                 const CallerOptions& options, const double& fault_probability,
                                 CallFactory make_call)
    : scheduler_(scheduler),
      client_(client),
      options_(options),
      fault_probability_(fault_probability),
      make_call_(std::move(make_call)) {}

void SimulatedCaller::Advance() {
  while (client_.GetSession().IsConnected() && !is_sleeping_ && TakeStep()) {
  }
}

void SimulatedCaller::Wake(Duration delay) {
  if (!is_sleeping_) return;
  client_.StartTimer(delay,
                     [this, count = sleep_count_] { is_sleeping_ &= count != sleep_count_; });
}

bool SimulatedCaller::TakeStep() {
  if (unresolved_call_) return ResolveOutcome();
  if (is_synchronizing_) return Synchronize();
  if (!handles_.empty()) return AdvanceHandles();
  return WaitForOpenCalls();
}

bool SimulatedCaller::ResolveOutcome() {
  // A call that has ended without an index is certain to fail.
  if (unresolved_call_->id && !unresolved_call_->outcome && !unresolved_call_->is_retired)
    return false;
  has_expired_outcome_ = !unresolved_call_->outcome &&
                         std::ranges::any_of(unresolved_call_->rank_data, &RankData::is_sent);
  if (has_expired_outcome_) return false;
  const std::optional<Outcome> outcome = std::exchange(unresolved_call_, nullptr)->outcome;
  if (outcome) client_.EditSession().RecordOutcomeDelivery(*outcome);
  if (options_.kind == CallerKind::kContinue) return true;
  if (!outcome || !outcome->IsCommitted()) RestartPass(options_.kind == CallerKind::kSynchronize);
  return true;
}

bool SimulatedCaller::Synchronize() {
  if (!synchronized_serial_) {
    synchronized_serial_ =
        client_.EditSession().BeginSynchronize(max_timeout_, scheduler_.GetTime());
  }
  if (!client_.GetSession().CanSynchronize(*synchronized_serial_)) return false;
  scheduler_.Trace("{} has synchronized", client_.GetName());
  if (client_.EditSession().Synchronize(*synchronized_serial_).error) ++error_count_;
  synchronized_serial_.reset();
  is_synchronizing_ = false;
  return true;
}

bool SimulatedCaller::AdvanceHandles() {
  const SimulatedCallPointer newest = handles_.back();
  if (!newest->is_dispatched) return false;
  if (newest->error) {
    handles_.pop_back();
    HandleError(newest);
    return true;
  }
  if (options_.overlaps_dispatches && position_ % options_.overlap_count != 0) {
    MakeCall();
    return true;
  }
  if (options_.combines_in_reverse) std::ranges::reverse(handles_);
  for (const SimulatedCallPointer& call : std::exchange(handles_, {})) {
    // A caller that restarts without synchronizing must wait for the outputs of each call.
    if (options_.kind != CallerKind::kRestart && scheduler_.DrawBool(fault_probability_)) {
      scheduler_.Trace("FAULT {} discards position={}", client_.GetName(), call->position);
      client_.DiscardCall(*call);
      continue;
    }
    if (!call->error) client_.CombineCall(*call);
    open_calls_.push_back(call);
  }
  return true;
}

bool SimulatedCaller::WaitForOpenCalls() {
  if (!open_calls_.empty()) {
    const SimulatedCallPointer oldest = open_calls_.front();
    const SimulatedCallPointer newest = open_calls_.back();
    if (options_.wait == CallerWait::kOutputs) {
      if (!newest->has_outputs) return false;
      if (newest->error) {
        open_calls_.pop_back();
        HandleError(newest);
        return true;
      }
    }
    if (options_.wait == CallerWait::kAcknowledgement || position_ % options_.pass_length == 0 ||
        open_calls_.size() >= options_.max_open_call_count) {
      if (!oldest->is_complete) return AwaitAcknowledgements();
      open_calls_.pop_front();
      if (oldest->error) HandleError(oldest);
      return true;
    }
  }
  const std::optional<Duration> think_time =
      std::exchange(has_slept_, true) ? std::nullopt : DrawThinkTime();
  if (!think_time) {
    MakeCall();
    return true;
  }
  is_sleeping_ = true;
  ++sleep_count_;
  Wake(*think_time);
  return false;
}

std::optional<Duration> SimulatedCaller::DrawThinkTime() {
  // A caller that restarts may need a call for each one that its peers have submitted ahead.
  if (std::exchange(has_failed_, false)) return scheduler_.DrawLogUniform(10us, kMaxRetryDelay);
  if (position_ % options_.pass_length == 0) {
    return kMinThinkTime + scheduler_.DrawDuration(options_.max_think_time);
  }
  // A slow caller has open calls whose failure it has yet to see.
  if (scheduler_.DrawBool(2 * fault_probability_)) return scheduler_.DrawLogUniform(5ms, 300ms);
  return std::nullopt;
}

bool SimulatedCaller::AwaitAcknowledgements() {
  if (!std::exchange(awaits_acknowledgements_, true)) client_.EditSession().AwaitAcknowledgements();
  return false;
}

void SimulatedCaller::MakeCall() {
  awaits_acknowledgements_ = false;
  has_slept_ = false;
  // As in ClientCore::SubmitStep: the job resumes only once these are decided.
  for (; !handles_.empty() && handles_.front()->serial < failed_serial_; handles_.pop_front())
    client_.DiscardCall(*handles_.front());
  const SimulatedCallPointer call = make_call_(position_);
  call->position = position_++;
  max_timeout_ = std::max(max_timeout_, call->description.timeout);
  call->previous_error_count = error_count_;
  call->follows_unresolved_outcome = unresolved_error_count_.has_value();
  call->description.is_two_call = options_.is_two_call;
  scheduler_.Trace("{} makes the call at position={} {}", client_.GetName(), call->position,
                   call->description.rejection);
  client_.StartCall(call);
  if (!call->description.rejection.empty()) {
    ++error_count_;
    failed_serial_ = std::max(failed_serial_, call->serial);
    if (options_.kind != CallerKind::kContinue) {
      RestartPass(options_.kind == CallerKind::kSynchronize);
    }
    return;
  }
  (options_.is_two_call ? handles_ : open_calls_).push_back(call);
  if (!scheduler_.DrawBool(fault_probability_ / 2)) return;
  client_.StartTimer(scheduler_.DrawLogUniform(10us, 20ms), [this, call] {
    if (call->is_complete || unresolved_call_ || fault_probability_ == 0) return;
    if (std::ranges::count(open_calls_, call) > 0 && scheduler_.DrawBool(kWaitTimeoutProbability))
      return HandleWaitTimeout(call);
    // Such a caller goes on, and gets the exception when it waits for the call.
    const bool is_silent = options_.kind == CallerKind::kSynchronize &&
                           std::ranges::count(open_calls_, call) > 0 && scheduler_.DrawBool(0.5);
    if (!is_silent && std::erase(open_calls_, call) + std::erase(handles_, call) == 0) return;
    scheduler_.Trace("FAULT {} cancels position={}", client_.GetName(), call->position);
    call->is_cancelled = true;
    client_.EditSession().CancelCall(call, "was cancelled");
    if (!is_silent) return HandleError(call);
    unresolved_error_count_ = ++error_count_;
  });
}

void SimulatedCaller::HandleWaitTimeout(const SimulatedCallPointer& call) {
  scheduler_.Trace("FAULT {} stops waiting for position={}", client_.GetName(), call->position);
  client_.EditSession().RecordWaitTimeout(call);
  unresolved_error_count_ = ++error_count_;
  if (options_.kind == CallerKind::kContinue) return;
  RestartPass(options_.kind == CallerKind::kSynchronize && CanSynchronizeAlone());
}

bool SimulatedCaller::CanSynchronizeAlone() const {
  return !options_.overlaps_dispatches || max_timeout_ <= 1h;
}

void SimulatedCaller::HandleError(const SimulatedCallPointer& call) {
  scheduler_.Trace("{} gets the exception of position={}", client_.GetName(), call->position);
  client_.EditSession().RecordErrorDelivery(call);
  ++error_count_;
  failed_serial_ = std::max(failed_serial_, call->serial);
  const std::optional<StepFailed> failure = call->FindError<StepFailed>();
  if (failure && call->previous_error_count >= unresolved_error_count_)
    unresolved_error_count_.reset();
  // To go on without the outcome is a fault of the caller, which fails a step.
  const bool is_unknown = call->FindError<OutcomeUnknown>().has_value();
  const bool has_faults = fault_probability_ > 0;
  if (options_.kind == CallerKind::kContinue && (!is_unknown || has_faults)) {
    if (is_unknown) unresolved_error_count_ = error_count_;
    if (failure && failure->GetKind() == FailureKind::kJoin) RestartPass(/*synchronizes=*/true);
  } else if (failure) {
    RestartPass(options_.kind == CallerKind::kSynchronize);
  } else if (is_unknown) {
    // The outcome follows those of the earlier calls, which an open handle would block.
    for (const SimulatedCallPointer& handle : std::exchange(handles_, {})) {
      client_.DiscardCall(*handle);
    }
    unresolved_call_ = call;
    if (options_.kind == CallerKind::kSynchronize && !CanSynchronizeAlone()) return;
    if (!has_faults || !scheduler_.DrawBool(kUnresolvedRestartProbability)) return;
    scheduler_.Trace("FAULT {} restarts without the outcome", client_.GetName());
    unresolved_call_ = nullptr;
    unresolved_error_count_ = error_count_;
    RestartPass(options_.kind == CallerKind::kSynchronize);
  }
}

void SimulatedCaller::RestartPass(bool synchronizes) {
  for (const SimulatedCallPointer& call : std::exchange(handles_, {})) client_.DiscardCall(*call);
  open_calls_.clear();
  position_ = 0;
  has_failed_ = true;
  is_synchronizing_ = synchronizes;
}

}  // namespace hulmesh
