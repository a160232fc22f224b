#pragma once

#include <deque>
#include <map>

#include "client/protocol/client_session.h"
#include "tools/simulator/simulated_experts.h"
#include "tools/simulator/simulated_requester.h"

namespace hulmesh {

// One client process: the production ClientSession, with simulated sockets, rows and experts. It
// must exist for as long as the scheduler runs.
class SimulatedClient final : private SessionHost {
 public:
  // Sets `local_machines` and `window` of `options`. The references must outlive the client.
  SimulatedClient(SimulatedCluster& cluster, SimulatedRequester& requester, SessionOptions options,
                  ExpertOptions expert_options);

  [[nodiscard]] const SessionOptions& GetOptions() const { return options_; }
  [[nodiscard]] const std::string& GetName() const { return options_.client.process; }
  // Returns the index of `rank` among the client's ranks.
  [[nodiscard]] std::optional<std::size_t> FindRankIndex(MachineId rank) const;
  [[nodiscard]] SimulatedExperts& GetExperts(std::size_t rank_index) {
    return experts_[rank_index];
  }
  [[nodiscard]] const ClientSession& GetSession() const { return session_; }
  // The session is polled afterwards.
  [[nodiscard]] ClientSession& EditSession();

  // `call` has its description and its inputs.
  void StartCall(const SimulatedCallPointer& call);
  // Runs the experts for a dispatched two-call step.
  void CombineCall(SimulatedCall& call);
  void DiscardCall(SimulatedCall& call);
  // Changes the model id and the weights once the calls so far are retired.
  void SetModel(std::string model_id, ModelVariant variant);
  // Runs `action` after `delay`, once the process is not paused.
  void StartTimer(Duration delay, Scheduler::Action action);

  // Faults.
  void SetPaused(bool is_paused);
  void Kill();
  void Leave();  // The process ends when its connections have closed.
  void BreakConnection(std::size_t rank_index);

  [[nodiscard]] bool IsPaused() const { return is_paused_; }
  [[nodiscard]] bool HasBrokenConnection() const { return has_broken_connection_; }
  // True from SetModel until the cluster has recorded the id.
  [[nodiscard]] bool IsChangingModel() const {
    return has_requested_model_ || next_model_ ||
           (HasChangedModel() && !session_.IsModelIdRecorded());
  }
  [[nodiscard]] bool HasChangedModel() const { return model_change_time_ != Time::min(); }
  [[nodiscard]] bool IsLeaving() const { return is_leaving_; }
  [[nodiscard]] bool IsAlive() const { return end_time_ == kNever; }
  [[nodiscard]] Time GetEndTime() const { return end_time_; }
  // Returns the time since which the process has run with one connection to the rank, or kNever.
  [[nodiscard]] Time GetConnectedTime(std::size_t rank_index) const;
  // Returns the time since which its worker on the rank has been able to serve, or kNever.
  [[nodiscard]] Time GetServingTime(std::size_t rank_index) const;

  // Returns whether a caller that waits without a call `index` in flight, to skip to it or behind
  // its discarded dispatch, has given the nodes a timeout that is half over.
  [[nodiscard]] bool HasLateWait(CallIndex index, bool is_job_running) const;

  // The handlers run in the client's process, outside the session.
  std::function<void()> on_poll;
  std::function<void(const SimulatedCallPointer&)> on_call_changed;
  std::function<void(const SimulatedCall&)> on_result_row;

 private:
  struct Connection {
    std::shared_ptr<SimulatedSocket> socket;
    OrderedChannel closed_channel;  // A local socket's close is visible before the next connection.
    Time open_time = kNever;
    bool has_sent = false;
    std::map<CallIndex, SimulatedCallPointer> calls;
    std::vector<Bytes> expert_requests;  // Those that wait for their ExpertBatchEnd.
    std::deque<Bytes> unsent_messages;   // An empty one stands for a delay between rows.
  };

  struct Wait {
    CallIndex index = 0;
    bool is_skip = false;  // It then holds for later indexes too.
    Time late_time{};
  };

  void RecordWait(ByteView message);
  bool OpenConnection(std::size_t connection, MachineId machine) override;
  void CloseConnection(std::size_t connection) override;
  void SendMessage(std::size_t connection, Bytes message) override;
  void SendHeartbeat(std::size_t connection) override;
  void SendSubmit(const CallPointer& call, std::size_t rank_index, Submit submit) override;
  void FetchResults(const CallPointer& call, std::size_t rank_index) override;
  void HandleCallChanged(const CallPointer& call) override;
  void HandleCallRetired(const CallPointer& call) override;

  void AddInput(Scheduler::Action input);
  // Like StartTimer, but only if the connection's present socket is still open then.
  void StartConnectionTimer(std::size_t connection, Duration delay, Scheduler::Action action);
  void WakeAt(Time time);
  void SendDueMessages(std::size_t connection);
  void RunRound();
  void FinishModelChange();
  void HandleMessage(std::size_t connection, const ClientMessageView& message);
  void HandleResultRow(std::size_t rank_index, const ResultRow& row);
  void RunExpertBatch(std::size_t rank_index);
  void HandleExpertRequest(std::size_t rank_index, ByteView body);
  void HandleFetchReply(const SimulatedCallPointer& call, std::size_t rank_index,
                        const FetchReply& reply, const ReceivedRows& rows);
  void RefuseHeldRequests(SimulatedCall& call);

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  SimulatedRequester& requester_;
  SessionOptions options_;
  ExpertOptions expert_options_;
  std::optional<std::pair<std::string, ModelVariant>> next_model_;
  bool has_requested_model_ = false;  // The process has not run since.
  Time model_change_time_ = Time::min();
  std::vector<Connection> connections_;
  std::deque<SimulatedExperts> experts_;
  std::vector<Scheduler::Action> inputs_;
  std::vector<SimulatedCallPointer> changed_calls_;
  std::vector<Wait> waits_;
  bool needs_poll_ = false;
  bool is_paused_ = false;
  bool is_leaving_ = false;
  bool has_broken_connection_ = false;
  Time resumption_time_{};
  Time end_time_ = kNever;
  Time wake_time_ = kNever;
  ClientSession session_;
};

}  // namespace hulmesh
