#include "client/protocol/call_decider.h"

#include "hulmesh/types.h"

namespace hulmesh {

void CallDecider::HandleCallEnded(ClientCall& call, std::size_t rank_index, CallEnded message) {
  if (call.is_decided_ || call.ranks[rank_index].state != CallRank::State::kSent) return;
  call.SetRankState(rank_index, CallRank::State::kOrphaned);
  if (!message.failure) {
    call.ranks[rank_index].is_verified = true;
    call.ranks[rank_index].seal_digest = message.digest;
    call.totals_.token_count += message.totals.token_count;
    call.totals_.refused_token_count += message.totals.refused_token_count;
    call.totals_.RaiseTo(message.totals);
  } else if (message.failure->code != FailureCode::kAbandoned && !call.own_failure_) {
    call.own_failure_ = std::move(message.failure);
    call.min_start_position_ = message.min_start_position;
  }
}

bool CallDecider::IsUnnoticed(const ClientCall& call) const {
  if (!failed_outcome_ || failed_outcome_->call.job != call.id.value().job) return false;
  // No other exception tells the caller that its weights have changed.
  const bool is_owner_change = failed_outcome_->failure.value().code == FailureCode::kOwnerChange;
  return (is_owner_change ? call.failed_end_index_ : call.error_end_index_) <=
         failed_outcome_->call.index;
}

std::vector<CallPointer> CallDecider::DecideCalls(const std::deque<CallPointer>& calls, Time now) {
  std::vector<CallPointer> running_calls;
  for (const CallPointer& call : calls) {
    if (call->is_decided_) continue;
    if (!call->id) break;
    Outcome outcome{.step = kNoStep, .call = *call->id, .layer = call->description.layer};
    if (IsUnnoticed(*call)) {
      outcome.failure = failed_outcome_.value().failure;
    } else if (call->own_failure_) {
      outcome.failure = call->own_failure_;
      min_start_position_ = std::max(min_start_position_, call->min_start_position_);
      failed_outcome_ = outcome;
    } else if (call->counts_.unsent + call->counts_.sent > 0) {
      break;
    } else if (std::ranges::none_of(call->ranks, &CallRank::is_verified)) {
      outcome.failure = {FailureCode::kAbandoned, "no live machine has this step"};
      failed_outcome_ = outcome;
    } else {
      MachineSet ranks;
      for (std::size_t index = 0; index < call->ranks.size(); ++index) {
        if (!call->ranks[index].is_verified) continue;
        // A node ends a call after its last row. The host may report that it has them only later.
        if (!call->ranks[index].digest) return running_calls;
        ranks.Insert(options_.ranks[index]);
        if (!call->is_discarded && call->ranks[index].digest != call->ranks[index].seal_digest) {
          outcome.failure = {
              FailureCode::kAbandoned,
              fmt::format("the rows of rank={} differ from those that its node has sent",
                          options_.ranks[index])};
        }
      }
      if (outcome.failure) {
        failed_outcome_ = outcome;
      } else {
        outcome.ranks = MachineRanges(ranks);
      }
    }
    call->is_decided_ = true;
    call->failure_ = outcome.failure;
    call->outcome = std::move(outcome);
    call->first_notice_time = call->last_notice_time = now;
    if (call->counts_.sent > 0) running_calls.push_back(call);
  }
  return running_calls;
}

}  // namespace hulmesh
