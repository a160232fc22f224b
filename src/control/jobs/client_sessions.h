#pragma once

#include <map>
#include <optional>

#include "control/exchange/exchange.h"
#include "control/jobs/call_tracker.h"
#include "control/jobs/client_channel.h"
#include "control/jobs/job_messages.h"
#include "control/plane/cluster_state.h"

namespace hulmesh {

// Keeps this node's client connections and the log in agreement: it tells each client what the log
// says about its rank, and tells the root about recorded clients that are gone or paused.
class ClientSessions {
 public:
  // The references must outlive the sessions. `now` is the node's clock.
  ClientSessions(const ClusterState& state, const CallTracker& calls, Exchange& exchange,
                 ClientChannel& clients, JobOutbox& outbox, const Time& now);

  [[nodiscard]] bool IsOpen(ConnectionId connection) const {
    return sessions_.contains(connection);
  }
  [[nodiscard]] bool IsLeaving(ConnectionId connection) const {
    return sessions_.at(connection).is_leaving;
  }
  // Throws InvalidArgument if the client is refused for good, Unavailable at the limit on clients,
  // and CorruptData for a malformed hello.
  void HandleHello(ConnectionId connection, const Hello& hello);
  // Notes that the client is not paused. Ignored for a connection that is not open.
  void RecordActivity(ConnectionId connection);
  // Throws CorruptData unless the connection was welcomed.
  [[nodiscard]] CallTracker::Caller GetCaller(ConnectionId connection) const;
  void HandleAttach(ConnectionId connection, const Attach& attach);
  void HandleAttachResponse(const AttachResponse& response);
  void HandleMessage(ConnectionId connection, const ModelState& message);
  void HandleMessage(ConnectionId connection, const ExpertState& message);
  void HandleLeave(ConnectionId connection);
  void HandleClosed(ConnectionId connection);
  // Returns and clears the connections that HandleHello and Poll have closed.
  [[nodiscard]] std::vector<ConnectionId> TakeClosedConnections() {
    return std::exchange(closed_connections_, {});
  }

  void HandleEpochEnd();
  void HandleRegistryChanged();
  // `scheduling_allowance` extends the time after which a silent client counts as paused.
  void Poll(Duration scheduling_allowance);
  [[nodiscard]] Time GetNextDeadline() const { return is_changed_ ? now_ : deadline_; }
  // Returns whether the client of this rank in `job` is connected and silent.
  [[nodiscard]] bool IsClientPaused(JobId job) const;
  [[nodiscard]] bool HasClientWithoutModel() const;

 private:
  struct Session {
    Hello hello;
    Time activity_time{};
    Time runnable_time{};  // When it last was overdue, but runnable.
    bool is_welcomed = false;
    bool is_silent = false;
    bool is_leaving = false;
    WorkerHealth health;
    std::optional<Attach> attach;  // Until the root answers.
    bool is_attach_sent = false;
    std::optional<RankState> rank_state;  // The latest that was sent.
    JobId first_open_job = 1;  // The latest that was sent in a RankState without an attachment.
  };

  void CloseSession(ConnectionId connection);
  void RefuseConflicts(const Hello& hello);
  // Returns the connection of a client that may own a rank or experts, or 0.
  [[nodiscard]] ConnectionId FindConnection(ClientId client) const;
  [[nodiscard]] bool SendsHeartbeats(const Hello& hello) const;
  void DetectSilence(Duration scheduling_allowance);
  void UpdateSession(ConnectionId connection, Session& session);
  void SendFirstOpenJob(ConnectionId connection, Session& session);
  [[nodiscard]] std::optional<RankState> MakeRankState(const Session& session) const;
  [[nodiscard]] std::optional<RankDetachment> FindDetachment(const Job& job) const;
  // Both return the clients whose loss the log does not have yet.
  void DetachRanks(std::set<ClientId>& pending_clients);
  void UpdateWorker(std::set<ClientId>& pending_clients);
  // True if a client without a connection is not about to reconnect.
  [[nodiscard]] bool IsGone(ClientId client) const;

  const ClusterState& state_;
  const CallTracker& calls_;
  Exchange& exchange_;
  ClientChannel& clients_;
  JobOutbox& outbox_;
  const Time& now_;
  std::map<ConnectionId, Session> sessions_;
  std::map<ClientId, Time> departure_times_;  // Of recent clients of this process.
  std::map<JobId, RankDetachment> sent_rank_detachments_;
  std::optional<WorkerDetachment> sent_worker_detachment_;
  std::vector<ConnectionId> closed_connections_;
  std::uint32_t detached_attach_count_ = 0;  // Of the latest WorkerDetachment in any epoch.
  ConnectionId worker_ = 0;
  Time reconnect_deadline_ = kNever;  // Set when this process first serves.
  bool awaits_reconnections_ = true;
  bool is_changed_ = true;
  Time deadline_ = kNever;
};

}  // namespace hulmesh
