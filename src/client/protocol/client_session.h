#pragma once

#include <map>

#include "client/protocol/call_numbering.h"
#include "client/protocol/call_queue.h"
#include "client/protocol/rank_attachments.h"
#include "client/protocol/spare_connection.h"

namespace hulmesh {

// The protocol state of one client, without threads, sockets or a clock: it connects and attaches
// the ranks, numbers the calls, and takes each one to its acknowledgement or its exception. The
// host handles ResultRow, ExpertRequest and LoadExperts itself. Not thread-safe.
//
// The inputs only record; call Poll after each batch of them, and at the time that it returns.
class ClientSession {
 public:
  // `host` must outlive the session. The first Poll connects.
  ClientSession(SessionOptions options, SessionHost& host);

  [[nodiscard]] Time Poll(Time now);
  // Throws CorruptData; the host then closes the connection.
  void HandleMessage(std::size_t connection, const ClientMessageView& message, Time now);
  // `error` is empty if the node has closed it.
  void HandleConnectionClosed(std::size_t connection, const std::string& error, Time now);
  // `has_tokens` is false if the rank has only padding, or no tokens.
  void HandleRowsComplete(ClientCall& call, std::size_t rank_index, std::uint64_t digest,
                          bool has_tokens);
  // Rows were still arriving or leaving at `time`, so the nodes are not paused.
  void RecordActivity(Time time) { activity_time_ = std::max(activity_time_, time); }
  // `digest` is that of the rows which the host now has.
  void HandleFetchReply(ClientCall& call, std::size_t rank_index, const FetchReply& reply,
                        std::uint64_t digest);
  void HandleFetchError(const CallPointer& call, std::exception_ptr error);

  // Queues a call whose `description` is set.
  void AddCall(const CallPointer& call, Time now);
  // Completes `call` with OutcomeUnknown. Without peers, that counts as delivered. `cause` is a
  // predicate, such as "was cancelled".
  void CancelCall(const CallPointer& call, const std::string& cause);
  // For a dispatched two-call step, after the host has sent its ExpertReplies.
  void CombineCall(ClientCall& call, Duration timeout, Time now);
  // The host refuses the ExpertRequests of `call`, and nobody waits for its results.
  void DiscardCall(ClientCall& call);
  // The caller is about to wait for acknowledgements, so none of the calls so far may be delayed.
  void AwaitAcknowledgements();
  // Must be called whenever `call->error` reaches the caller, and only then.
  // Without `is_thrown`, the caller knows only that it has cancelled or interrupted the call.
  void RecordErrorDelivery(const CallPointer& call, bool is_thrown = true);
  // Must be called whenever the caller gets an outcome by asking for it.
  void RecordOutcomeDelivery(const Outcome& outcome);

  // A wait for `call` has thrown OutcomeUnknown, and has left it in flight.
  void RecordWaitTimeout(const CallPointer& call) {
    calls_.WithholdReceipts();
    numbering_.RecordWaitTimeout(call);
  }
  // The caller has got an unrelated exception in place of the result of its latest call.
  void RecordInterrupt();
  // The caller has asked for the outcome of `ticket`, and has got an exception instead.
  void RecordUnansweredQuery(const StepTicket& ticket);
  // The caller has got the early outputs or the acknowledgement of `call`.
  void RecordResultDelivery(ClientCall& call, bool is_early) {
    has_input_ |= calls_.RecordResultDelivery(call);
    numbering_.RecordResultDelivery(call, is_early);
  }

  // A call that still waits for its index gets a ticket that only this session knows.
  [[nodiscard]] StepTicket MakeTicket(const ClientCall& call);
  // Returns the call of a ticket of this client, or nullptr if it is retired or another client's.
  [[nodiscard]] CallPointer FindCall(const StepTicket& ticket) const;
  // Returns the id that the call of a ticket of this client has by now. Its job is 0 if it has
  // none, or had ended before it got one.
  [[nodiscard]] CallId GetCallId(const StepTicket& ticket) const;
  // Returns whether the session is yet to send `call`, whose absence on the nodes then says
  // nothing.
  [[nodiscard]] bool IsQueued(const ClientCall& call) const;

  // The calls that are not retired, oldest first.
  [[nodiscard]] const std::deque<CallPointer>& GetCalls() const { return calls_.GetCalls(); }
  struct SynchronizeResult {
    std::exception_ptr error;      // Which the caller must get, or null.
    bool has_failed_step = false;  // `error` is a StepFailed, which stands for all errors so far.
  };
  // Starts a Synchronize that waits for `timeout`, and returns the serial of its last call.
  [[nodiscard]] std::uint64_t BeginSynchronize(Duration timeout, Time now);
  // An interrupt has ended the Synchronize that began at `start_time`.
  void CancelSynchronize(Time start_time);
  // True once the calls up to `last_serial` are retired, or all calls have timed out before the job
  // started.
  [[nodiscard]] bool CanSynchronize(std::uint64_t last_serial) const;
  // Returns the exception of a Synchronize whose timeout has expired first.
  [[nodiscard]] OutcomeUnknown HandleSynchronizeTimeout(std::uint64_t last_serial);
  // Requires CanSynchronize. Skips to the job's next start if the latest call has failed.
  [[nodiscard]] SynchronizeResult Synchronize(std::uint64_t last_serial);
  // Returns the error that Close must throw, or null.
  [[nodiscard]] std::exception_ptr FindUnreportedFailure() const;
  // Returns whether the caller and its peers have resumed from a failure since the call `serial`.
  [[nodiscard]] bool HasResumedWithPeers(std::uint64_t serial) const {
    return has_peers_ && serial <= errors_.GetResumedSerial();
  }

  // Sends no later call until EndModelChange, except behind an open dispatch, whose Combine may
  // wait for that call. Throws InvalidArgument during another change.
  void BeginModelChange();
  // True once the calls that precede the change are retired.
  [[nodiscard]] bool CanChangeModel() const;
  // Another id than the present one requires CanChangeModel. The later calls run with `model_id`.
  void EndModelChange(std::string model_id);
  // Follows each update of the weights. A client whose update has thrown has no model.
  void SetHasModel(bool has_model) { ranks_.SetModelState({has_model}); }
  [[nodiscard]] const std::string& GetModelId() const { return options_.client.model_id; }
  // Whether the root has recorded the present model id, and whether the client's nodes know that.
  [[nodiscard]] bool IsModelIdRecorded() const { return ranks_.IsDescriptionRecorded(); }
  [[nodiscard]] bool AreAllRanksConfirmed() const { return ranks_.AreAllConfirmed(); }

  // Cancels all calls and sends Leave. The session no longer connects.
  void Leave();
  [[nodiscard]] bool HasOpenConnection() const { return ranks_.HasOpenConnection(); }

  // True once the first Attach is answered and the nodes that answer have confirmed it.
  [[nodiscard]] bool IsConnected() const { return ranks_.IsConnected(); }
  [[nodiscard]] bool AreAllRanksConnected() const { return ranks_.AreAllWelcomed(); }
  // Returns ClientRejected, or Unavailable if no node accepted the first connections; or null.
  [[nodiscard]] std::exception_ptr GetFatalError() const { return ranks_.GetFatalError(); }
  // Returns 0 before the first Welcome.
  [[nodiscard]] ClusterId GetClusterId() const { return ranks_.GetClusterId(); }
  // Says which ranks are not connected and why, for error messages.
  [[nodiscard]] std::string DescribeConnections() const { return ranks_.Describe(); }

 private:
  void HandleAttachReply(const AttachReply& reply);
  void HandleOutcome(std::size_t connection, const Outcome& outcome, Time now);
  void HandleStatus(const StatusReply& reply);
  void ReleaseLostRanks();
  void FailAllCalls();
  void FollowRankStates();
  void NumberCalls(Time now);
  void SendSkips(Time now);
  [[nodiscard]] bool HasOnlyExpiredCalls() const;
  // Returns the oldest undecided call if it is a discarded dispatch without a timeout, or nullptr.
  [[nodiscard]] ClientCall* FindBlockingDispatch() const;
  void SendCombine(const ClientCall& call, Time now);
  void SendToCallRanks(const ClientCall& call, const Combine& combine);
  // Between the two times, lets the root fail `dispatch` if a peer is paused. Returns the time of
  // the next check.
  [[nodiscard]] Time CheckPausedPeers(const ClientCall& dispatch, Time start_time, Time end_time,
                                      Time now);
  // Lets the root fail such a dispatch when a later call is about to time out behind it.
  [[nodiscard]] Time ExpireBlockingDispatch(Time now);
  // Returns the error of `call`; if its step has failed, as a StepFailed.
  [[nodiscard]] static std::exception_ptr GetFinalError(const ClientCall& call);
  void SendCalls(Time now);
  void SendCall(const CallPointer& call, bool is_pipelined, Time now);
  // Asks other nodes about the calls whose own nodes are gone or silent.
  [[nodiscard]] Time QueryOutcomes(Time now);
  [[nodiscard]] Time QueryMembers(std::size_t connection, Duration interval, Time now);
  [[nodiscard]] Time CheckPartialDispatches(Time now);

  SessionOptions options_;
  SessionHost& host_;
  const bool has_peers_;
  RankAttachments ranks_;
  SpareConnection spare_;
  CallNumbering numbering_;
  UnreportedErrors errors_;
  CallQueue calls_;

  bool has_input_ = true;  // Something has changed since the previous Poll.
  bool has_left_ = false;
  std::uint64_t awaited_serial_ = 0;
  bool has_delayed_call_ = false;
  std::optional<std::uint64_t> model_change_serial_;  // Of the last call with the present model id.
  std::map<std::uint64_t, CallId> ticket_ids_;        // By serial, for tickets without an index.
  // What the nodes have been told while the client skips.
  struct SentSkip {
    bool has_call = false;
    std::uint64_t timed_serial = 0;
  };
  std::optional<SentSkip> sent_skip_;
  // The latest Synchronize, which waits for the calls up to `last_serial`.
  struct SynchronizeWait {
    std::uint64_t last_serial = 0;
    Time first_start_time{};  // Among the waits for the same calls.
    Time start_time{};
    Duration timeout{};
  };
  SynchronizeWait synchronize_wait_;
  Time next_poll_time_{};
  Time activity_time_{};  // Of the latest input on a rank's connection.
  Time status_request_time_{};
  Time next_pause_check_time_{};
};

}  // namespace hulmesh
