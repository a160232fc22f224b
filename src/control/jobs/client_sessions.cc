#include "control/jobs/client_sessions.h"

#include "hulmesh/types.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A client's attachment can be recorded after its connection has closed, but not this much later.
constexpr Duration kDepartureRetention = std::chrono::minutes(1);

bool HasPeers(const Job& job, ClientId client) {
  return std::ranges::any_of(job.ranks, [&](const JobRank& rank) { return rank.client != client; });
}

}  // namespace

ClientSessions::ClientSessions(const ClusterState& state, const CallTracker& calls,
                               Exchange& exchange, ClientChannel& clients, JobOutbox& outbox,
                               const Time& now)
    : state_(state),
      calls_(calls),
      exchange_(exchange),
      clients_(clients),
      outbox_(outbox),
      now_(now) {}

void ClientSessions::HandleHello(ConnectionId connection, const Hello& hello) {
  Require<CorruptData>(hello.group == kNoGroup || hello.client.id != 0, "hello has no client id");
  const bool has_client_experts = state_.config.expert_mode == ExpertMode::kClient;
  Require(!hello.client.serves_experts || has_client_experts,
          "an expert function needs a cluster with --expert-mode client");
  Require(hello.has_client_experts.value_or(has_client_experts) == has_client_experts,
          "the cluster has restarted with --expert-mode {}, and this client has connected under "
          "the other mode",
          has_client_experts ? "client" : "builtin");
  if (hello.group != kNoGroup) {
    RefuseConflicts(hello);
    const std::size_t client_count = std::ranges::count_if(
        sessions_, [](const auto& entry) { return entry.second.hello.group != kNoGroup; });
    Require<Unavailable>(client_count < kMaxClientCount, "the node has its maximum of {} clients",
                         kMaxClientCount);
  }
  sessions_[connection] = {hello, now_};
  is_changed_ = true;
}

void ClientSessions::CloseSession(ConnectionId connection) {
  clients_.CloseClient(connection);
  HandleClosed(connection);
  closed_connections_.push_back(connection);
}

void ClientSessions::RefuseConflicts(const Hello& hello) {
  std::vector<std::pair<ConnectionId, bool>> conflicts;  // With whether it is replaced.
  for (const auto& [connection, other] : sessions_) {
    const ClientDescription& owner = other.hello.client;
    if (other.hello.group == kNoGroup || other.is_leaving) continue;
    if (owner.id == hello.client.id) {
      conflicts.emplace_back(connection, false);
      continue;
    }
    const ClientDescription& worker = state_.registry.workers.GetWorker(state_.machine).client;
    const std::string& model_id = (worker.id == owner.id ? worker : owner).model_id;
    Require(!hello.client.serves_experts || !owner.serves_experts,
            "the experts of rank={} are already served by {}{}", state_.machine, owner.process,
            model_id.empty() ? "" : fmt::format(" with model_id='{}'", model_id));
    if (other.hello.group != hello.group) continue;
    Require(other.is_silent && other.rank_state && other.rank_state->status == RankStatus::kLost,
            "another client, {}, already drives rank={} in this world and group", owner.process,
            state_.machine);
    conflicts.emplace_back(connection, true);
  }
  for (const auto& [connection, is_replaced] : conflicts) {
    if (is_replaced) {
      clients_.SendMessage(connection,
                           FatalError{fmt::format("this client was replaced: rank={} belongs to {}",
                                                  state_.machine, hello.client.process),
                                      true});
    }
    CloseSession(connection);
  }
}

void ClientSessions::RecordActivity(ConnectionId connection) {
  const auto session = sessions_.find(connection);
  if (session == sessions_.end()) return;
  session->second.activity_time = now_;
  if (!std::exchange(session->second.is_silent, false)) return;
  is_changed_ = true;
  // Tokens can arrive before the next Poll.
  if (connection == worker_) exchange_.SetWorkerPaused(false);
}

CallTracker::Caller ClientSessions::GetCaller(ConnectionId connection) const {
  const Session& session = sessions_.at(connection);
  Require<CorruptData>(session.is_welcomed, "message precedes the welcome");
  return {connection, session.hello.client.id, session.rank_state ? session.rank_state->job : 0};
}

void ClientSessions::HandleAttach(ConnectionId connection, const Attach& attach) {
  Session& session = sessions_.at(connection);
  Require<CorruptData>(attach.group != kNoGroup && attach.group == session.hello.group &&
                           attach.client.id == session.hello.client.id,
                       "attach names another group or client than the hello");
  session.attach = attach;
  session.is_attach_sent = false;
  is_changed_ = true;
}

void ClientSessions::HandleAttachResponse(const AttachResponse& response) {
  const auto session = sessions_.find(response.connection);
  if (session == sessions_.end()) return;
  std::optional<Attach>& attach = session->second.attach;
  if (!attach || attach->attach_number != response.reply.attach_number) return;
  attach.reset();
  clients_.SendMessage(response.connection, response.reply);
}

void ClientSessions::HandleMessage(ConnectionId connection, const ModelState& message) {
  WorkerHealth& health = sessions_.at(connection).health;
  health.has_model = message.has_model;
  if (connection == worker_) exchange_.SetWorkerHealth(health);
}

void ClientSessions::HandleMessage(ConnectionId connection, const ExpertState& message) {
  WorkerHealth& health = sessions_.at(connection).health;
  Require<CorruptData>(message.failing_experts.size() <= ExpertState::kMaxFailingExpertCount,
                       "an ExpertState has {} experts", message.failing_experts.size());
  for (const auto [layer, expert] : message.failing_experts) {
    Require<CorruptData>(
        layer < state_.config.layer_count && expert >= 0 && expert < state_.config.expert_count,
        "an ExpertState has the invalid layer={} or expert={}", layer, expert);
  }
  health = {health.has_model, message.is_failing, health.report_count + 1, message.failing_experts};
  if (connection == worker_) exchange_.SetWorkerHealth(health);
}

bool ClientSessions::HasClientWithoutModel() const {
  return std::ranges::any_of(sessions_,
                             [](const auto& entry) { return !entry.second.health.has_model; });
}

void ClientSessions::HandleLeave(ConnectionId connection) {
  Session& session = sessions_.at(connection);
  session.is_leaving = true;
  departure_times_[session.hello.client.id] = now_;
  is_changed_ = true;
}

void ClientSessions::HandleClosed(ConnectionId connection) {
  const auto session = sessions_.extract(connection);
  if (session.empty() || session.mapped().hello.group == kNoGroup) return;
  std::erase_if(departure_times_,
                [&](const auto& entry) { return now_ > entry.second + kDepartureRetention; });
  departure_times_[session.mapped().hello.client.id] = now_;
  is_changed_ = true;
}

void ClientSessions::HandleEpochEnd() {
  for (auto& [connection, session] : sessions_) session.is_attach_sent = false;
  sent_rank_detachments_.clear();
  sent_worker_detachment_.reset();
  is_changed_ = true;
}

void ClientSessions::HandleRegistryChanged() {
  is_changed_ = true;
  // The attachment of a resumed client through another node can overtake its next heartbeat.
  for (const auto& [connection, session] : sessions_) {
    if (session.is_silent && session.rank_state &&
        MakeRankState(session).value().attach_number != session.rank_state->attach_number) {
      RecordActivity(connection);
    }
  }
}

void ClientSessions::Poll(Duration scheduling_allowance) {
  deadline_ = kNever;
  DetectSilence(scheduling_allowance);
  if (!state_.IsServing()) return;
  if (awaits_reconnections_) {
    reconnect_deadline_ =
        std::min(reconnect_deadline_, now_ + kReconnectTimeout + scheduling_allowance);
    awaits_reconnections_ = now_ < reconnect_deadline_;
    is_changed_ |= !awaits_reconnections_;
    if (awaits_reconnections_) deadline_ = std::min(deadline_, reconnect_deadline_);
  }
  if (!std::exchange(is_changed_, false)) return;

  std::vector<ConnectionId> connections;  // Closing one removes it from `sessions_`.
  for (const auto& [connection, session] : sessions_) connections.push_back(connection);
  std::set<ClientId> pending_clients;
  DetachRanks(pending_clients);
  for (const ConnectionId connection : connections)
    UpdateSession(connection, sessions_.at(connection));
  UpdateWorker(pending_clients);
  for (const ConnectionId connection : connections) {
    const auto session = sessions_.find(connection);
    if (session != sessions_.end() && session->second.is_leaving &&
        !pending_clients.contains(session->second.hello.client.id)) {
      CloseSession(connection);
    }
  }
}

bool ClientSessions::SendsHeartbeats(const Hello& hello) const {
  const Job* job = state_.registry.jobs.FindCurrentJob(hello.group);
  return hello.client.serves_experts || (job != nullptr && HasPeers(*job, hello.client.id));
}

void ClientSessions::DetectSilence(Duration scheduling_allowance) {
  const Duration timeout = kSilenceTimeout + scheduling_allowance;
  for (auto& [connection, session] : sessions_) {
    if (session.is_silent || session.hello.group == kNoGroup) continue;
    Time silence_time = std::max(session.activity_time, session.runnable_time) + timeout;
    if (now_ >= silence_time && now_ < session.activity_time + kHangTimeout &&
        SendsHeartbeats(session.hello) && clients_.IsClientRunnable(connection)) {
      session.runnable_time = now_;
      silence_time = now_ + timeout;
    }
    if (now_ >= silence_time) {
      session.is_silent = is_changed_ = true;
    } else if (connection == worker_) {
      deadline_ = std::min(deadline_, silence_time);
    }
  }
}

void ClientSessions::UpdateSession(ConnectionId connection, Session& session) {
  if (session.is_leaving) return;
  if (!session.is_welcomed) {
    if (session.hello.cluster != 0 && session.hello.cluster != state_.cluster_id) {
      clients_.SendMessage(
          connection,
          FatalError{
              fmt::format("the state directory now holds another cluster: this client belongs to "
                          "cluster {:016x}, but the node to cluster {:016x}",
                          session.hello.cluster, state_.cluster_id),
              true});
      CloseSession(connection);
      return;
    }
    session.is_welcomed = true;
    Welcome welcome{state_.cluster_id, state_.registry.position};
    if (const Job* job = state_.registry.jobs.FindCurrentJob(session.hello.group))
      welcome.first_unused_call = {job->id, calls_.GetUsedEndIndex(job->id)};
    clients_.SendMessage(connection, welcome);
  }
  if (session.attach && !std::exchange(session.is_attach_sent, true)) {
    outbox_.to_root.emplace_back(AttachRequest{connection, *session.attach});
  }
  const std::optional<RankState> rank_state = MakeRankState(session);
  if (rank_state && std::exchange(session.rank_state, rank_state) != rank_state)
    clients_.SendMessage(connection, *rank_state);
  if (session.hello.group != kNoGroup && (!rank_state || rank_state->status == RankStatus::kLost))
    SendFirstOpenJob(connection, session);
}

void ClientSessions::SendFirstOpenJob(ConnectionId connection, Session& session) {
  const Job* job = state_.registry.jobs.FindCurrentJob(session.hello.group);
  const JobId first_job = job == nullptr ? state_.registry.jobs.GetNextJobId() : job->id;
  if (std::exchange(session.first_open_job, first_job) != first_job)
    clients_.SendMessage(connection, RankState{first_job});
}

std::optional<RankState> ClientSessions::MakeRankState(const Session& session) const {
  if (session.hello.group == kNoGroup) return std::nullopt;
  const Job* job = state_.registry.jobs.FindCurrentJob(session.hello.group);
  const JobRank* rank = job == nullptr ? nullptr : job->FindRank(state_.machine);
  if (rank == nullptr || rank->client != session.hello.client.id) {
    // The client will ask to return, and the root will tell it why it cannot.
    std::optional<RankState> lost_state = session.rank_state;
    if (lost_state) lost_state->status = RankStatus::kLost;
    return lost_state;
  }
  return RankState{job->id,
                   rank->attach_number,
                   rank->status,
                   rank->begin_index,
                   job->start ? std::optional(job->start->index) : std::nullopt,
                   job->FindClient(rank->client)->join_failure};
}

ConnectionId ClientSessions::FindConnection(ClientId client) const {
  for (const auto& [connection, session] : sessions_) {
    if (session.hello.client.id == client && session.hello.group != kNoGroup &&
        !session.is_leaving) {
      return connection;
    }
  }
  return 0;
}

bool ClientSessions::IsClientPaused(JobId job_id) const {
  const Job* job = state_.registry.jobs.FindJob(job_id);
  const JobRank* rank = job == nullptr ? nullptr : job->FindRank(state_.machine);
  const ConnectionId connection = rank == nullptr ? 0 : FindConnection(rank->client);
  return connection != 0 && sessions_.at(connection).is_silent &&
         SendsHeartbeats(sessions_.at(connection).hello);
}

bool ClientSessions::IsGone(ClientId client) const {
  return !awaits_reconnections_ || departure_times_.contains(client);
}

std::optional<RankDetachment> ClientSessions::FindDetachment(const Job& job) const {
  const JobRank* rank = job.FindRank(state_.machine);
  if (rank == nullptr || rank->client == 0) return std::nullopt;
  bool has_client_left = false;
  if (const ConnectionId connection = job.is_superseded ? 0 : FindConnection(rank->client)) {
    // A paused client is late for one timeout, and then lost. One without peers sends no
    // heartbeats.
    const bool is_paused =
        job.HasTimedOut() && sessions_.at(connection).is_silent && HasPeers(job, rank->client);
    // A client that joins, or is paused, does not attach a lost rank on its new connection.
    if (!is_paused && rank->status != RankStatus::kLost) return std::nullopt;
  } else if (IsGone(rank->client)) {
    // A client that this process has never seen may be paused.
    has_client_left = departure_times_.contains(rank->client);
  } else {
    return std::nullopt;
  }
  const CallIndex end_index = calls_.FindFirstIncompleteCall(job);
  // A restart of this node loses the calls that the rank had completed before it was lost.
  const bool has_lost_calls = rank->end_index > std::max(end_index, rank->begin_index);
  if (rank->status == RankStatus::kLost && !has_lost_calls &&
      (!has_client_left || job.FindClient(rank->client)->has_left)) {
    return std::nullopt;
  }
  return RankDetachment{
      job.id,         rank->client, rank->attach_number, end_index, calls_.GetUsedEndIndex(job.id),
      has_client_left};
}

void ClientSessions::DetachRanks(std::set<ClientId>& pending_clients) {
  const std::map<JobId, RankDetachment> sent = std::exchange(sent_rank_detachments_, {});
  for (const Job& job : state_.registry.jobs.GetJobs()) {
    const std::optional<RankDetachment> detachment = FindDetachment(job);
    if (!detachment) continue;
    pending_clients.insert(detachment->client);
    sent_rank_detachments_[job.id] = *detachment;
    const auto previous = sent.find(job.id);
    if (previous == sent.end() || previous->second != *detachment)
      outbox_.to_root.emplace_back(*detachment);
  }
}

void ClientSessions::UpdateWorker(std::set<ClientId>& pending_clients) {
  const WorkerRecord& record = state_.registry.workers.GetWorker(state_.machine);
  // The root may have recorded the detachment, although this node's log does not have it yet.
  const bool is_attached = record.is_attached && record.attach_count != detached_attach_count_;
  const ConnectionId worker = is_attached ? FindConnection(record.client.id) : 0;
  if (std::exchange(worker_, worker) != worker) exchange_.SetWorker(worker);
  if (worker != 0) {
    exchange_.SetWorkerPaused(sessions_.at(worker).is_silent);
    exchange_.SetWorkerHealth(sessions_.at(worker).health);
  } else if (record.is_attached && IsGone(record.client.id)) {
    pending_clients.insert(record.client.id);
    detached_attach_count_ = record.attach_count;
    const WorkerDetachment detachment{record.attach_count};
    if (std::exchange(sent_worker_detachment_, detachment) != detachment) {
      outbox_.to_root.emplace_back(detachment);
    }
  }
}

}  // namespace hulmesh
