#include "client/protocol/unreported_errors.h"

#include "protocol/limits.h"

namespace hulmesh {

UnreportedErrors::Severity UnreportedErrors::GetSeverity(FailureCode code) {
  if (code == FailureCode::kJoin) return kJoin;
  return code == FailureCode::kOwnerChange ? kOwnerChange : kOrdinary;
}

void UnreportedErrors::BeginCall(ClientCall& call) {
  call.delivery_count_ = delivery_count_;
  last_serial_ = call.serial;
}

void UnreportedErrors::AddError(const CallPointer& call) {
  if (calls_.size() >= kMaxOpenCallCount) {
    std::erase_if(calls_, [&](const auto& entry) { return IsReported(*entry.second); });
  }
  // At the limit, the first errors stay, and the latest one.
  if (calls_.size() >= kMaxOpenCallCount) calls_.erase(std::prev(calls_.end()));
  calls_.emplace(call->serial, call);
}

void UnreportedErrors::RecordCommit(const ClientCall& call) {
  committed_serial_ = std::max(committed_serial_, call.serial);
  if (call.serial > informed_serial_) resumed_serial_ = informed_serial_;
}

void UnreportedErrors::RecordCancellation(const ClientCall& call) {
  ++delivery_count_;
  calls_.erase(call.serial);
}

void UnreportedErrors::RecordFailedOutcome(const CallId& first_call) {
  std::erase_if(calls_, [&](const auto& entry) { return IsReported(*entry.second); });
  first_informed_call_ =
      resumed_serial_ == informed_serial_ ? first_call : std::min(first_informed_call_, first_call);
  informed_serial_ = last_serial_;
}

void UnreportedErrors::RecordDelivery(const ClientCall& call) {
  RecordCancellation(call);
  if (!call.description.rejection.empty()) rejected_serial_ = call.serial;
  if (call.failed_step_) {
    RecordFailureDelivery(call.delivery_count_, call.failed_code_);
  } else if (call.is_stale_) {
    // One RankLost stands for all calls that the client has missed.
    std::erase_if(calls_, [](const auto& entry) {
      return entry.second->is_stale_ && !entry.second->failure_;
    });
  }
}

void UnreportedErrors::RecordAllDelivered(FailureCode code) {
  calls_.clear();
  RecordFailureDelivery(delivery_count_++, code);
}

void UnreportedErrors::RecordFailureDelivery(std::uint64_t delivery_count, FailureCode code) {
  informed_serial_ = last_serial_;
  first_informed_call_ = {};
  for (int severity = kOrdinary; severity <= GetSeverity(code); ++severity) {
    reported_end_counts_[severity] = std::max(reported_end_counts_[severity], delivery_count + 1);
  }
  std::erase_if(calls_, [&](const auto& entry) { return IsReported(*entry.second); });
}

bool UnreportedErrors::IsFailureReported(const ClientCall& call) const {
  return call.delivery_count_ < reported_end_counts_[GetSeverity(call.failure_.value().code)] ||
         (HasResumed(call, informed_serial_) && call.id.value_or(CallId{}) >= first_informed_call_);
}

bool UnreportedErrors::IsReported(const ClientCall& call) const {
  if (call.failure_) return IsFailureReported(call);
  return call.is_stale_ && call.delivery_count_ < reported_end_counts_[kJoin];
}

CallPointer UnreportedErrors::FindCall(bool is_closing) const {
  CallPointer first_failed;
  CallPointer first_other;
  for (const auto& [serial, call] : calls_) {
    // A caller may restart after its own rejection, which says nothing about the earlier step.
    const bool is_ignored = is_closing ? call->description.is_two_call && !call->is_combined
                                       : call->failure_ && HasResumed(*call, rejected_serial_);
    if (is_ignored || IsReported(*call)) continue;
    if (!call->failure_) {
      if (!first_other) first_other = call;
    } else if (!first_failed || GetSeverity(call->failure_->code) >
                                    GetSeverity(first_failed->failure_.value().code)) {
      first_failed = call;
    }
  }
  return first_failed ? first_failed : first_other;
}

}  // namespace hulmesh
