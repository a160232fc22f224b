#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "dataplane/exchange/call_state.h"
#include "dataplane/exchange/exchange_context.h"
#include "dataplane/exchange/expert_batcher.h"
#include "dataplane/exchange/expert_loader.h"
#include "dataplane/exchange/kept_request.h"

namespace hulmesh {

// Runs this machine's experts for one-call steps: the built-in ones, or those of the worker. It
// answers each slot exactly once, and with a term only if the worker holds the expert and is one
// that the token's job has accepted. A request that is open at the end of an epoch is kept until
// its step is decided, and answers its token in the later epochs.
class ExpertHost {
 public:
  explicit ExpertHost(ExchangeContext& context) : context_(context) {}

  // These have the contracts of the Exchange methods.
  void EndEpoch();
  void BeginEpoch(const MachineSet& sources);
  void SetWorker(ConnectionId connection);
  void SetWorkerPaused(bool is_paused);
  void HandleConnectionClosed(ConnectionId connection);
  void HandleRegistryChanged();
  void HandleReply(ConnectionId connection, const ExpertReply& reply);
  void HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply);
  void HandleExpertCallsEnded(ConnectionId connection);
  [[nodiscard]] bool IsWorkerAvailable() const;
  [[nodiscard]] bool IsWorkerBusy() const;
  [[nodiscard]] ExpertLoadState GetLoadState() const;

  void RunExperts(const ExpertWork& work);
  // Returns which slots of a two-call step `client`, this machine's worker, has the experts for.
  [[nodiscard]] Delivery SelectConfirmedSlots(ClientId client, const ExpertWork& work);
  // A step with open requests has timed out. Precedes their CancelRequests.
  void HandleTimeout() { has_timeout_ = true; }
  [[nodiscard]] bool HasOpenRequests(const Relay& relay) const;
  // Forgets the requests of a relay that is about to be destroyed, and stops their work.
  void CancelRequests(const Relay& relay);
  // The same for the kept requests of a call whose relays are destroyed.
  void CancelKeptRequests(const CallId& call);
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Worker {
    ConnectionId connection = 0;
    ClientId client = 0;
    std::uint64_t model_hash = 0;
    LogPosition change_position = 0;
    ExpertLoader loader;
    // The requests below this id may need an expert that the next LoadExperts omits.
    std::uint64_t drop_request_id = 0;
    Time attach_time{};
    int awaited_reply_count = 0;  // Of the type ExpertCallsEnded.
  };
  struct KeptEntry {
    StepTag tag;
    std::uint64_t request_id = 0;
    KeptRequest request;
  };
  // By call, source and token index. A rank gets another client only at a start of its job, so
  // these and the tag identify the token's row and slots.
  using KeptEntries = std::multimap<std::tuple<CallId, MachineId, std::uint32_t>, KeptEntry>;
  // An open one has either `relay` or `kept_entry`.
  struct Request {
    Relay* relay = nullptr;
    std::uint32_t handle = 0;
    SlotMask slots = 0;  // 0 once it is answered or cancelled.
    MachineId source = 0;
    std::uint32_t token_index = 0;
    KeptEntries::iterator kept_entry;
  };

  // Of built-in experts with ClusterConfig::expert_row_time.
  struct DelayedTerms {
    Time ready_time{};
    std::uint64_t request_id = 0;
    Bytes terms;
  };

  [[nodiscard]] bool IsPaused() const { return pause_time_ != kNever; }
  void DetachWorker();
  // Returns the attached or detached worker of `connection`, or nullptr.
  [[nodiscard]] Worker* FindWorker(ConnectionId connection);
  // Answers all slots of `work` as unavailable and returns true, unless the worker may serve them.
  [[nodiscard]] bool RejectUnavailableWork(const ExpertWork& work);
  // Returns the slots of `work` that kept requests answer.
  [[nodiscard]] SlotMask AttachToKeptRequests(const ExpertWork& work);
  void SendRequest(const ExpertWork& work);
  void RunBuiltinExperts(const ExpertWork& work);
  void OpenRequest(const ExpertWork& work);
  void AnswerRequest(Request& request, const ExpertReply& reply);
  // Returns the next entry.
  KeptEntries::iterator CancelKeptRequest(KeptEntries::iterator entry);
  void ReleaseDelayedTerms();
  void StopCancelledWork();
  // Returns nullptr unless the request is open.
  [[nodiscard]] Request* FindRequest(std::uint64_t request_id);
  // True if the prepared placement leaves an expert of this machine without its other serving
  // hosts.
  [[nodiscard]] bool IsLastPreparedHost() const;
  // True if Poll would send a LoadExperts.
  [[nodiscard]] bool HasPendingLoad() const;
  // Returns why the worker may serve no slot of the step, if so.
  [[nodiscard]] std::optional<UnavailableReason> FindUnavailableReason(const StepTag& tag) const;
  [[nodiscard]] static SlotMask FindUnconfirmedSlots(const Worker& worker, const ExpertWork& work);
  // Returns the answer for an expert that `worker` has not confirmed.
  [[nodiscard]] UnavailableReason SelectUnconfirmedReason(const Worker& worker, const StepTag& tag);
  void FailOpenRequests();
  void DiscardClosedRequests();

  ExchangeContext& context_;
  std::optional<Worker> worker_;
  // One that the log has detached, for as long as its connection lasts. Its load may still run.
  std::optional<Worker> detached_worker_;
  Time pause_time_ = kNever;  // Since when the worker counts as paused.
  bool has_timeout_ = false;  // Since the previous Poll.
  // Per job that has missed a worker here: it awaits the load of one that attaches before this
  // time.
  std::map<JobId, Time> attach_deadlines_;
  bool has_had_worker_ = false;
  // Request ids are consecutive. A closed request stays until all earlier ones are closed.
  std::deque<Request> requests_;
  std::uint64_t first_request_id_ = 1;
  KeptEntries kept_entries_;
  RangeSet cancelled_ids_;  // Since the previous Poll.
  ExpertBatcher batcher_;
  std::deque<DelayedTerms> delayed_terms_;
};

}  // namespace hulmesh
