#pragma once

#include <deque>

#include "client/protocol/call_decider.h"
#include "client/protocol/rank_attachments.h"
#include "client/protocol/unreported_errors.h"
#include "hulmesh/types.h"

namespace hulmesh {

// The root's timeout is shorter than the caller's, so that a definite error that names the cause
// arrives before the client gives up.
[[nodiscard]] Duration GetRootTimeout(Duration timeout);
[[nodiscard]] FailureKind ConvertFailureCode(FailureCode code);
[[nodiscard]] StepFailed MakeStepFailed(const Failure& failure, StepId step);
[[nodiscard]] ResultExpired MakeExpiredError(const CallId& call);
// `subject` names a call or a step whose outcome a recovery of the log may have missed.
[[nodiscard]] ResultUnreachable MakeMissedOutcomeError(std::string_view subject);
[[nodiscard]] ResultUnreachable MakeMissedOutcomeError(const CallId& call);

// Holds the calls of a client in their order, and takes each one from what its nodes have sent to
// its outputs, and then to its acknowledgement or its exception.
class CallQueue {
 public:
  // The references must outlive the object.
  CallQueue(const SessionOptions& options, SessionHost& host, RankAttachments& ranks,
            UnreportedErrors& errors)
      : options_(options), host_(host), ranks_(ranks), errors_(errors) {}

  void AddCall(const CallPointer& call, Time now);
  // Sets the deadlines of `call` to `timeout` after `now`.
  static void StartTimeout(ClientCall& call, Duration timeout, Time now);
  [[nodiscard]] static std::uint32_t GetClusterTimeout(const ClientCall& call, Time now);
  // Advances and retires calls, and returns the time of the next call. `activity_time` is that of
  // the latest input from the ranks' nodes.
  [[nodiscard]] Time Poll(Time activity_time, Time now);
  // Sends the receipts of acknowledged steps, which otherwise wait a moment to share a write.
  void SendReceipts();
  // The caller has stopped waiting, and may resolve the open calls by `get_outcome` and `fetch`. So
  // their results stay unclaimed until RecordResultDelivery.
  void WithholdReceipts();
  // Returns whether the next Poll has receipts to send for that.
  [[nodiscard]] bool RecordResultDelivery(ClientCall& call);
  [[nodiscard]] StepTicket MakeTicket(const CallId& call) const;

  // Without `fails_step`, the nodes that have the call are not told.
  void CancelCall(const CallPointer& call, const std::string& cause, bool fails_step = true);
  void FailCall(const CallPointer& call, const Failure& failure, StepId step);
  // Does nothing if `call` is complete. A null `error` acknowledges it.
  void CompleteCall(const CallPointer& call, std::exception_ptr error);

  [[nodiscard]] LogPosition GetMinStartPosition() const { return decider_.GetMinStartPosition(); }
  // Returns the latest retired call if it has failed, or else null.
  [[nodiscard]] CallPointer TakeLatestFailedCall() {
    return std::exchange(latest_failed_call_, nullptr);
  }

  [[nodiscard]] const std::deque<CallPointer>& GetCalls() const { return calls_; }
  // Returns nullptr if no call that is not retired has `id`.
  [[nodiscard]] const CallPointer* FindCall(const CallId& id) const;

 private:
  // With `awaits_combine`, its outcome depends on the caller, who may first wait for its outputs.
  void AdvanceCall(const CallPointer& call, bool awaits_combine);
  // Returns whether a rank has returned for the calls after `call`. A dispatch that all ranks have
  // lost then ends without rows: its outcome needs the peers' combine, and they may first wait for
  // this client in their next dispatch.
  [[nodiscard]] bool HasRankAfter(const ClientCall& call) const;
  // For the oldest call that is not complete, once it is decided. Returns when to call again.
  [[nodiscard]] Time ResolveCall(const CallPointer& call, Time activity_time, Time now);
  [[nodiscard]] Time VerifyRanks(const CallPointer& call, Time activity_time, Time now);
  void SendCancel(const ClientCall& call);
  void RetireCall(const CallPointer& call, Time now);
  void QueueReceipts(const ClientCall& call, Time send_time);
  [[nodiscard]] std::string DescribeWait(const ClientCall& call) const;

  const SessionOptions& options_;
  SessionHost& host_;
  RankAttachments& ranks_;
  UnreportedErrors& errors_;
  CallDecider decider_{options_};  // Only for a non-durable job.
  std::deque<CallPointer> calls_;
  std::uint64_t serial_ = 0;
  std::uint64_t retired_serial_ = 0;  // The highest one with an outcome.
  CallPointer latest_failed_call_;
  std::vector<Bytes> receipts_;            // Per rank.
  std::optional<CallId> first_open_call_;  // The receipt of a non-durable job.
  NonDurableTotals unsent_outcomes_;
  Time receipt_time_ = kNever;
};

}  // namespace hulmesh
