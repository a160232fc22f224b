#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "dataplane/expert/retained_request.h"
#include "dataplane/expert/worker_monitor.h"
#include "dataplane/relay/shard_context.h"

namespace hulmesh {

// Runs this machine's experts for one-call steps: the built-in ones, or those of the worker. It
// answers each slot exactly once, and with a term only if the worker holds the expert and is one
// that the token's job has accepted. A request that is open at the end of an epoch is retained
// until its step is decided, and also answers the later attempts of its token.
class ExpertHost {
 public:
  explicit ExpertHost(ShardContext& context)
      : context_(context), first_request_id_(context.GetRequestIdBase() + 1) {}

  // These two have the contracts of the commands.
  void EndEpoch();
  void RetainSources(const MachineSet& sources);
  void HandleSnapshotChanged(const WorkerSnapshot& previous_worker);
  // Throws CorruptData.
  void HandleReply(ConnectionId connection, const ExpertReply& reply);
  void HandleExpertCallsEnded(ConnectionId connection);
  // These four return fields of the ShardStatus.
  [[nodiscard]] std::uint64_t GetDrainedWithdrawalCount() const {
    return drained_withdrawal_count_;
  }
  [[nodiscard]] ConnectionId GetBusyWorker() const {
    return busy_reply_count_ > 0 || monitor_.IsBlocked() ? latest_connection_ : 0;
  }
  [[nodiscard]] bool IsWorkerAbandoned() const {
    return busy_reply_count_ > 0 || (monitor_.IsBlocked() && monitor_.HasAbandonedRequests());
  }
  [[nodiscard]] bool IsWorkerUnresponsive() const {
    return GetWorker().connection != 0 && monitor_.IsUnresponsive();
  }

  void RunExperts(const ExpertWork& work);
  // Returns which slots of a two-call step `client`, this machine's worker, has the experts for.
  [[nodiscard]] Delivery SelectConfirmedSlots(ClientId client, const ExpertWork& work);
  // A step with open requests has timed out.
  void HandleTimeout() { has_timeout_ = true; }
  [[nodiscard]] bool HasOpenRequests(const Relay& relay) const;
  // Forgets the requests of a relay that is about to be destroyed, and stops their work.
  void CancelRequests(const Relay& relay);
  // The same for the retained requests of a call whose relays are destroyed.
  void CancelRetainedRequests(const CallId& call);
  void Poll();
  // Updates RowsComputed::wait_time. It must follow each change of the oldest open request.
  void RecordWaitTime();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct RetainedEntry {
    StepTag tag;
    std::uint64_t request_id = 0;
    RetainedRequest request;
  };
  // By call, source and token index. A rank gets another client only at a start of its job, so
  // these and the tag identify the token's row and slots.
  using RetainedEntries =
      std::multimap<std::tuple<CallId, MachineId, std::uint32_t>, RetainedEntry>;
  // An open one has either `relay` or `retained_entry`.
  struct Request {
    Relay* relay = nullptr;
    std::uint32_t handle = 0;
    SlotMask slots = 0;  // 0 once it is answered or cancelled.
    MachineId source = 0;
    std::uint32_t token_index = 0;
    JobId job = 0;
    RetainedEntries::iterator retained_entry;
  };

  // Of built-in experts with ClusterConfig::expert_row_time.
  struct DelayedTerms {
    Time ready_time{};
    std::uint64_t request_id = 0;
    Bytes terms;
  };

  [[nodiscard]] const WorkerSnapshot& GetWorker() const { return context_.snapshot->worker; }
  void SendToWorker(ByteView messages, ByteView row = {}) {
    context_.environment.SendToClient(GetWorker().connection, messages, row);
  }
  // Answers all slots of `work` as unavailable and returns true, unless the worker may serve them.
  [[nodiscard]] bool RejectUnavailableWork(const ExpertWork& work);
  // Returns the slots of `work` that retained requests answer.
  [[nodiscard]] SlotMask AttachToRetainedRequests(const ExpertWork& work);
  [[nodiscard]] bool HasRequestSpace(JobId job);
  void SendRequest(const ExpertWork& work);
  void RunBuiltinExperts(const ExpertWork& work);
  void OpenRequest(const ExpertWork& work);
  // Returns the request as it was.
  Request CloseRequest(Request& request);
  void AnswerRequest(Request& request, const ExpertReply& reply);
  // Returns the next entry.
  RetainedEntries::iterator CancelRetainedRequest(RetainedEntries::iterator entry);
  void ReleaseDelayedTerms();
  void StopCancelledWork();
  // Returns nullptr unless the request is open.
  [[nodiscard]] Request* FindRequest(std::uint64_t request_id);
  // Returns why the worker may serve no slot of the step, if so.
  [[nodiscard]] std::optional<UnavailableReason> FindUnavailableReason(const StepTag& tag) const;
  [[nodiscard]] SlotMask FindUnconfirmedSlots(const ExpertWork& work) const;
  // Returns the answer for an expert that the worker has not confirmed.
  [[nodiscard]] UnavailableReason SelectUnconfirmedReason(const StepTag& tag);
  void FailOpenRequests();
  void DiscardClosedRequests();

  ShardContext& context_;
  ConnectionId latest_connection_ = 0;  // Of a worker, which the log may have detached since.
  int awaited_reply_count_ = 0;         // Of the type ExpertCallsEnded, from that connection.
  int busy_reply_count_ = 0;            // The first of those, up to the latest one for a timeout.
  WorkerMonitor monitor_;
  // The requests below this id may need an expert that the snapshot has withdrawn.
  std::uint64_t withdrawal_request_id_ = 0;
  std::uint64_t drained_withdrawal_count_ = 0;
  bool has_timeout_ = false;  // Since the previous Poll.
  // Per job that has missed a worker here: it awaits the load of one that attaches before this
  // time.
  std::map<JobId, Time> attach_deadlines_;
  // Request ids are consecutive. A closed request stays until all earlier ones are closed.
  std::deque<Request> requests_;
  std::uint64_t first_request_id_;
  std::size_t open_slot_count_ = 0;
  std::map<JobId, std::size_t> job_slot_counts_;  // Of those slots. No count is 0.
  BufferLimit request_limit_{context_.memory, context_.now, context_.sharing_count};
  RetainedEntries retained_entries_;
  RangeSet cancelled_ids_;         // Since the previous Poll.
  bool has_new_requests_ = false;  // The same.
  Time wait_start_time_ = kNever;
  std::deque<DelayedTerms> delayed_terms_;
};

}  // namespace hulmesh
