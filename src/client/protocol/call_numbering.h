#pragma once

#include <set>

#include "client/protocol/client_call.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// Gives each call its index in the job, and the failures that its caller had noticed. The rules,
// and why ranks stay paired under them, are in journal/jobs-and-pairing.md.
class CallNumbering {
 public:
  // Records what the caller has noticed so far. Calls pass here, and then AssignId, in their order.
  void BeginCall(ClientCall& call) const;
  // False while the client has no job, joins, skips, or has not told its caller about its join.
  [[nodiscard]] bool CanAssignId() const { return mode_ == Mode::kNumbered && !is_join_unnoticed_; }
  void AssignId(ClientCall& call);
  void RecordErrorDelivery(const CallPointer& call);
  // True if `call` has ended with OutcomeUnknown, and the caller has not asked for its outcome.
  [[nodiscard]] bool IsUnresolved(const ClientCall& call) const;
  // The caller knows that `call` was cancelled or has timed out, but not whether its step fails.
  void RecordCancellation(const CallPointer& call);
  // Returns the latest such call if `failed_call` is that one or a later one, or else null.
  [[nodiscard]] CallPointer TakeCancelledCall(const CallId& failed_call);
  // A Synchronize has thrown OutcomeUnknown for `first`, while it waited for the calls up to
  // `last`.
  void RecordSynchronizeTimeout(const CallPointer& first, const CallPointer& last);
  // A wait for `call` has thrown OutcomeUnknown, and has left it in flight.
  void RecordWaitTimeout(const CallPointer& call);
  // The same for a query of the outcome of a retired call.
  void RecordUnansweredQuery(const CallId& call);
  // The same for the latest call, which is retired, even if its result counts as delivered.
  void RecordInterrupt();
  // The caller has got the early outputs or the acknowledgement of `call`.
  void RecordResultDelivery(const ClientCall& call, bool is_early);
  // The caller has learned of the outcomes up to that of the call `serial`, by waiting for them.
  void RecordWaitEnd(std::uint64_t serial);
  // The caller has asked for the outcome of `call`.
  void RecordOutcomeDelivery(const CallId& call);
  // While set, every call fails its step with kJoin.
  void SetNeedsJoin(bool needs_join) { needs_join_ = needs_join; }
  [[nodiscard]] bool NeedsJoin() const { return needs_join_; }

  // Returns whether the calls that have an id are now stale.
  [[nodiscard]] bool HandleAttachReply(const AttachReply& reply);
  void HandleRankState(const RankState& state);
  // Counts all failures as noticed. With `skips`, no call gets an id until the job starts again.
  void NoticeAllFailures(bool skips);
  void NoticeJoin() { is_join_unnoticed_ = false; }

  // Returns the failure with which every call ends until the caller has noticed it, or nullptr.
  [[nodiscard]] const JoinFailure* FindUnnoticedJoin() const {
    return is_join_unnoticed_ && join_failure_ ? &*join_failure_ : nullptr;
  }
  [[nodiscard]] bool IsJoining() const { return mode_ == Mode::kJoining; }
  // True if the client returns to its job, and has yet to report the failure of that join.
  [[nodiscard]] bool AwaitsJoinFailure() const {
    return IsJoining() && is_join_unnoticed_ && !is_newcomer_;
  }
  [[nodiscard]] bool IsSkipping() const { return mode_ == Mode::kSkipping; }
  [[nodiscard]] JobId GetJob() const { return job_; }
  [[nodiscard]] JobId GetAttachJob() const { return is_newcomer_ ? 0 : job_; }
  [[nodiscard]] CallIndex GetNextIndex() const { return next_index_; }

 private:
  enum class Mode : std::uint8_t { kWithoutJob, kNumbered, kJoining, kSkipping };

  // Continues at `index`, and counts all earlier calls as noticed.
  void ContinueAt(CallIndex index);

  Mode mode_ = Mode::kWithoutJob;
  JobId job_ = 0;
  bool is_newcomer_ = true;  // It has never been active in `job_`.
  CallIndex next_index_ = 0;
  CallIndex noticed_end_index_ = 0;
  std::shared_ptr<const ClientCall> error_call_;
  std::shared_ptr<const ClientCall> failed_call_;
  std::shared_ptr<const ClientCall> unknown_call_;  // The latest unresolved OutcomeUnknown.
  // The latest rejection. Its step commits if the client's ranks are lost before the root has it.
  std::shared_ptr<const ClientCall> rejected_call_;
  // The arguments of RecordSynchronizeTimeout, until the caller knows more.
  std::shared_ptr<const ClientCall> first_awaited_call_;
  std::shared_ptr<const ClientCall> last_awaited_call_;
  // The same for RecordWaitTimeout. A Synchronize leaves it, since one also precedes a restart.
  std::shared_ptr<const ClientCall> timed_out_call_;
  CallId queried_id_;              // The highest argument of RecordUnansweredQuery.
  CallId interrupted_id_;          // Set by RecordInterrupt, until that call is resolved.
  CallId delivered_id_;            // Of the latest call whose outcome the caller has got.
  std::set<CallId> resolved_ids_;  // The highest arguments of RecordOutcomeDelivery.
  CallPointer cancelled_call_;
  bool needs_join_ = false;
  bool has_lost_job_ = false;  // Its job has ended, and it is not yet active in the next one.

  bool is_join_unnoticed_ = false;
  std::optional<JoinFailure> join_failure_;  // Of the latest join, once it is known.
};

}  // namespace hulmesh
