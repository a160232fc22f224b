#include "tools/simulator/simulated_client.h"

#include <algorithm>
#include <utility>

#include "hulmesh/types.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr Duration kMinRoundInterval = std::chrono::microseconds(5);

SessionOptions CompleteOptions(SessionOptions options, const ClusterConfig& config) {
  options.local_machines = MachineSet::MakeFull(config.GetMachineCount()).ToVector();
  options.window = config.GetWindow();
  return options;
}

}  // namespace

SimulatedClient::SimulatedClient(SimulatedCluster& cluster, SimulatedRequester& requester,
                                 SessionOptions options, ExpertOptions expert_options)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      requester_(requester),
      options_(CompleteOptions(std::move(options), cluster.GetConfig())),
      expert_options_(std::move(expert_options)),
      connections_(options_.ranks.size() + 1),
      session_(options_, *this) {
  for (std::size_t index = 0; index < options_.ranks.size(); ++index) {
    experts_.emplace_back(scheduler_, cluster.GetConfig(), expert_options_, options_.client,
                          options_.ranks[index],
                          std::bind_front(&SimulatedClient::StartConnectionTimer, this, index),
                          std::bind_front(&SimulatedClient::SendMessage, this, index));
  }
  WakeAt(scheduler_.GetTime());
}

std::optional<std::size_t> SimulatedClient::FindRankIndex(MachineId rank) const {
  const auto found = std::ranges::lower_bound(options_.ranks, rank);
  if (found == options_.ranks.end() || *found != rank) return std::nullopt;
  return found - options_.ranks.begin();
}

ClientSession& SimulatedClient::EditSession() {
  needs_poll_ = true;
  WakeAt(scheduler_.GetTime());
  return session_;
}

void SimulatedClient::StartCall(const SimulatedCallPointer& call) {
  const ClusterConfig& config = cluster_.GetConfig();
  call->client = this;
  call->start_time = scheduler_.GetTime();
  for (RankData& data : call->rank_data) {
    data.output.Resize(config, data.input.token_count);
    data.expected_row_count = data.input.CountRows(config.top_k);
    call->description.byte_count += data.input.rows.size();
  }
  EditSession().AddCall(call, scheduler_.GetTime());
}

void SimulatedClient::CombineCall(SimulatedCall& call) {
  for (std::size_t index = 0; index < call.rank_data.size(); ++index) {
    for (const Bytes& body : std::exchange(call.rank_data[index].held_requests, {})) {
      experts_[index].Combine(body, call.description.layer, call.position);
    }
  }
  EditSession().CombineCall(call, call.description.timeout, scheduler_.GetTime());
}

void SimulatedClient::DiscardCall(SimulatedCall& call) {
  RefuseHeldRequests(call);
  EditSession().DiscardCall(call);
}

void SimulatedClient::SetModel(std::string model_id, ModelVariant variant) {
  has_requested_model_ = true;
  AddInput([this, model = std::pair(std::move(model_id), variant)] {
    has_requested_model_ = false;
    if (!std::exchange(next_model_, model)) session_.BeginModelChange();
  });
}

void SimulatedClient::FinishModelChange() {
  if (!next_model_ || !session_.CanChangeModel()) return;
  std::tie(options_.client.model_id, expert_options_.variant) =
      std::exchange(next_model_, std::nullopt).value();
  model_change_time_ = scheduler_.GetTime();
  scheduler_.Trace("{} changes to model_id={}", GetName(), options_.client.model_id);
  EditSession().EndModelChange(options_.client.model_id);
}

void SimulatedClient::StartTimer(Duration delay, Scheduler::Action action) {
  scheduler_.ScheduleAfter(
      delay, [this, action = std::move(action)]() mutable { AddInput(std::move(action)); });
}

void SimulatedClient::SetPaused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused || is_paused) return;
  resumption_time_ = scheduler_.GetTime();
  for (SimulatedExperts& experts : experts_) experts.HandleResumption();
  WakeAt(scheduler_.GetTime());
}

void SimulatedClient::Kill() {
  if (!IsAlive()) return;
  scheduler_.Trace("{} ends", GetName());
  end_time_ = scheduler_.GetTime();
  for (std::size_t index = 0; index < connections_.size(); ++index) CloseConnection(index);
}

void SimulatedClient::Leave() {
  on_poll = nullptr;
  is_leaving_ = true;
  AddInput([this] { session_.Leave(); });
}

void SimulatedClient::BreakConnection(std::size_t rank_index) {
  has_broken_connection_ = true;
  StartConnectionTimer(rank_index, {}, [this, rank_index] {
    CloseConnection(rank_index);
    session_.HandleConnectionClosed(rank_index, "the connection broke", scheduler_.GetTime());
  });
}

Time SimulatedClient::GetConnectedTime(std::size_t rank_index) const {
  const Connection& connection = connections_[rank_index];
  if (is_paused_ || is_leaving_ || !connection.socket || connection.socket->is_closed_by_node) {
    return kNever;
  }
  return std::max(connection.open_time, resumption_time_);
}

Time SimulatedClient::GetServingTime(std::size_t rank_index) const {
  return std::max(
      {GetConnectedTime(rank_index), experts_[rank_index].GetAvailableTime(), model_change_time_});
}

void SimulatedClient::RecordWait(ByteView message) {
  const ClientMessageView view = TakeClientMessage(message).value();
  const auto add_wait = [&](CallIndex index, bool is_skip, std::uint32_t milliseconds) {
    if (milliseconds == 0) return;
    waits_.push_back(
        {index, is_skip, scheduler_.GetTime() + std::chrono::milliseconds(milliseconds / 2)});
  };
  if (view.type == Skip::kType) {
    const auto skip = Decode<Skip>(view.body);
    add_wait(skip.next_index, true, skip.timeout_milliseconds);
  } else if (view.type == Combine::kType) {
    const auto combine = Decode<Combine>(view.body);
    add_wait(combine.index, false, combine.timeout_milliseconds);
  }
}

bool SimulatedClient::HasLateWait(CallIndex index, bool is_job_running) const {
  return std::ranges::any_of(waits_, [&](const Wait& wait) {
    return scheduler_.GetTime() >= wait.late_time &&
           (wait.is_skip
                ? wait.index == kJoinerSkipIndex || (!is_job_running && wait.index <= index)
                : wait.index == index);
  });
}

bool SimulatedClient::OpenConnection(std::size_t connection, MachineId machine) {
  const std::shared_ptr<SimulatedSocket> socket = cluster_.ConnectClient(machine);
  if (!socket) return false;
  connections_[connection].socket = socket;
  connections_[connection].open_time = scheduler_.GetTime();
  socket->client_name = GetName();
  socket->to_node = connections_[connection].closed_channel;
  const auto is_open = [this, connection, id = socket->id] {
    return connections_[connection].socket && connections_[connection].socket->id == id;
  };
  socket->on_bytes = [=, this](ByteView bytes) {
    AddInput([=, this, messages = Bytes(bytes.begin(), bytes.end())] {
      for (ByteView rest = messages; !rest.empty() && is_open();) {
        const std::optional<ClientMessageView> message = TakeClientMessage(rest);
        Require<Error>(message.has_value(), "machine {} sends a partial message", machine);
        HandleMessage(connection, *message);
      }
    });
  };
  socket->on_close = [=, this] {
    AddInput([=, this] {
      if (!is_open()) return;
      CloseConnection(connection);
      session_.HandleConnectionClosed(connection, "", scheduler_.GetTime());
    });
  };
  return true;
}

void SimulatedClient::CloseConnection(std::size_t connection) {
  Connection& state = connections_[connection];
  if (!state.socket) return;
  cluster_.CloseSocket(*state.socket);
  if (connection < experts_.size()) {
    experts_[connection].HandleConnectionClosed();
    for (auto& [index, call] : state.calls) call->rank_data[connection].held_requests.clear();
  }
  state = {.closed_channel = state.socket->to_node};
}

void SimulatedClient::SendMessage(std::size_t connection, Bytes message) {
  Connection& state = connections_[connection];
  if (!state.socket) return;
  state.has_sent = true;
  RecordWait(message);
  state.unsent_messages.push_back(std::move(message));
  SendDueMessages(connection);
}

void SimulatedClient::SendDueMessages(std::size_t connection) {
  Connection& state = connections_[connection];
  for (auto& messages = state.unsent_messages; !messages.empty() && !messages.front().empty();
       messages.pop_front())
    cluster_.SendToNode(*state.socket, std::move(messages.front()));
}

void SimulatedClient::SendHeartbeat(std::size_t connection) {
  if (!connections_[connection].has_sent) SendMessage(connection, EncodeClientMessage(Heartbeat{}));
  connections_[connection].has_sent = false;
}

void SimulatedClient::SendSubmit(const CallPointer& client_call, std::size_t rank_index,
                                 Submit submit) {
  const auto call = std::static_pointer_cast<SimulatedCall>(client_call);
  RankData& data = call->rank_data[rank_index];
  Require<Error>(!std::exchange(data.is_sent, true), "P2: {} sends index={} twice to rank={}",
                 GetName(), submit.index, options_.ranks[rank_index]);
  call->needs_join |= submit.needs_join;
  call->error_end_index = submit.error_end_index;
  call->model_id = options_.client.model_id;
  call->model_change_time = model_change_time_;
  // The client no longer waits for its job to start.
  std::erase_if(waits_, [](const Wait& wait) { return wait.is_skip; });
  cluster_.ReachPoint(ProtocolPoint::kSubmitted, options_.ranks[rank_index]);
  if (!submit.rejection.empty()) return SendMessage(rank_index, EncodeClientMessage(submit));
  connections_[rank_index].calls[submit.index] = call;
  submit.token_count = data.input.token_count;
  submit.expert_ids = data.input.expert_ids;
  submit.weights = data.input.weights;
  SendMessage(rank_index, EncodeClientMessage(submit));
  const std::size_t row_bytes = cluster_.GetConfig().GetDispatchRowBytes();
  const SimulationOptions& simulation = cluster_.GetOptions();
  const std::size_t message_bytes =
      std::max(simulation.rows_message_bytes / row_bytes, 1UL) * row_bytes;
  Bytes routed_rows;
  for (const std::size_t token :
       ListRoutedTokens<ExpertId>(data.input.expert_ids, cluster_.GetConfig().top_k)) {
    const ByteView row = ByteView(data.input.rows).subspan(token * row_bytes, row_bytes);
    routed_rows.insert(routed_rows.end(), row.begin(), row.end());
  }
  for (ByteView rows = routed_rows; !rows.empty();) {
    const std::size_t size = std::min(rows.size(), message_bytes);
    SendMessage(rank_index, EncodeClientMessage(TokenRows{submit.index, rows.first(size)}));
    rows = rows.subspan(size);
    if (rows.empty() || simulation.max_rows_delay == Duration{} || !connections_[rank_index].socket)
      continue;
    connections_[rank_index].unsent_messages.emplace_back();
    StartConnectionTimer(rank_index, scheduler_.DrawDuration(simulation.max_rows_delay),
                         [this, rank_index] {
                           connections_[rank_index].unsent_messages.pop_front();
                           SendDueMessages(rank_index);
                         });
  }
  if (data.expected_row_count > 0) return;
  AddInput([this, call, rank_index] {
    session_.HandleRowsComplete(*call, rank_index, 0, /*has_tokens=*/false);
  });
}

void SimulatedClient::FetchResults(const CallPointer& client_call, std::size_t rank_index) {
  const auto call = std::static_pointer_cast<SimulatedCall>(client_call);
  requester_.Fetch(
      call->outcome.value().step, options_.ranks[rank_index], [=, this](const FetchRecord& fetch) {
        AddInput([=, this] { HandleFetchReply(call, rank_index, fetch.reply, fetch.rows); });
      });
}

void SimulatedClient::HandleCallChanged(const CallPointer& call) {
  changed_calls_.push_back(std::static_pointer_cast<SimulatedCall>(call));
}

void SimulatedClient::HandleCallRetired(const CallPointer& client_call) {
  const auto call = std::static_pointer_cast<SimulatedCall>(client_call);
  call->is_retired = true;
  if (!call->id) return;
  for (Connection& connection : connections_) {
    const auto found = connection.calls.find(call->id->index);
    if (found != connection.calls.end() && found->second == call) connection.calls.erase(found);
  }
}

void SimulatedClient::AddInput(Scheduler::Action input) {
  if (!IsAlive()) return;
  inputs_.push_back(std::move(input));
  WakeAt(scheduler_.GetTime());
}

void SimulatedClient::StartConnectionTimer(std::size_t connection, Duration delay,
                                           Scheduler::Action action) {
  if (!connections_[connection].socket) return;
  StartTimer(delay, [=, this, id = connections_[connection].socket->id] {
    if (connections_[connection].socket && connections_[connection].socket->id == id) action();
  });
}

void SimulatedClient::WakeAt(Time time) {
  if (time >= wake_time_ || is_paused_ || !IsAlive()) return;
  wake_time_ = time;
  scheduler_.ScheduleAt(time + cluster_.DrawSchedulingDelay(), [this, time] {
    if (wake_time_ == time) RunRound();
  });
}

void SimulatedClient::RunRound() {
  wake_time_ = kNever;
  if (is_paused_ || !IsAlive()) return;
  const Time now = scheduler_.GetTime();
  wake_time_ = Time::min();  // The round itself handles what its handlers add.
  Time deadline = kNever;
  do {
    for (const Scheduler::Action& input : std::exchange(inputs_, {})) input();
    needs_poll_ = false;
    deadline = session_.Poll(now);
    for (const SimulatedCallPointer& call : std::exchange(changed_calls_, {})) {
      if (call->error) RefuseHeldRequests(*call);
      if (on_call_changed) on_call_changed(call);
    }
    FinishModelChange();
    if (on_poll) on_poll();
  } while (IsAlive() && (needs_poll_ || !inputs_.empty()));
  wake_time_ = kNever;
  if (is_leaving_ && !session_.HasOpenConnection()) Kill();
  if (deadline != kNever) WakeAt(std::max(deadline, now + kMinRoundInterval));
}

void SimulatedClient::HandleMessage(std::size_t connection, const ClientMessageView& message) {
  if (message.type == ResultRow::kType) {
    HandleResultRow(connection, Decode<ResultRow>(message.body));
  } else if (message.type == ExpertRequest::kType) {
    HandleExpertRequest(connection, message.body);
  } else if (message.type == ExpertBatchEnd::kType) {
    RunExpertBatch(connection);
  } else if (message.type == RequestsCancelled::kType) {
    // This worker replies to the requests nonetheless, as one with a mixed batch does.
    if (!Decode<RequestsCancelled>(message.body).needs_reply) return;
    StartConnectionTimer(connection, expert_options_.max_run_time, [this, connection] {
      SendMessage(connection, EncodeClientMessage(ExpertCallsEnded{}));
    });
  } else if (message.type == LoadExperts::kType) {
    RunExpertBatch(connection);
    experts_.at(connection).HandleLoad(Decode<LoadExperts>(message.body));
  } else {
    if (message.type == FatalError::kType) {
      const auto error = Decode<FatalError>(message.body);
      Require<Error>(error.is_permanent, "availability: a node closes the connection of {}: {}",
                     GetName(), error.reason);
    }
    session_.HandleMessage(connection, message, scheduler_.GetTime());
  }
}

void SimulatedClient::HandleResultRow(std::size_t rank_index, const ResultRow& row) {
  const auto found = connections_[rank_index].calls.find(row.index);
  if (found == connections_[rank_index].calls.end()) return;
  SimulatedCall& call = *found->second;
  RankData& data = call.rank_data[rank_index];
  session_.RecordActivity(scheduler_.GetTime());
  if (!data.output.AddResult(row.result)) return;
  cluster_.ReachPoint(ProtocolPoint::kResultReturned, options_.ranks[rank_index]);
  if (on_result_row) on_result_row(call);
  if (data.output.GetRowCount() == data.expected_row_count) {
    session_.HandleRowsComplete(call, rank_index, data.output.GetDigest(), /*has_tokens=*/true);
  }
}

void SimulatedClient::RunExpertBatch(std::size_t rank_index) {
  for (const Bytes& body : std::exchange(connections_[rank_index].expert_requests, {})) {
    experts_.at(rank_index).HandleRequest(body);
  }
}

void SimulatedClient::HandleExpertRequest(std::size_t rank_index, ByteView body) {
  const auto request = Decode<ExpertRequest>(body);
  SimulatedExperts& experts = experts_.at(rank_index);
  cluster_.ReachPoint(ProtocolPoint::kExpertRequested, options_.ranks[rank_index]);
  if (!request.is_two_call) {
    Require<Error>(options_.client.serves_experts, "P1: {} is no worker, but gets a token",
                   GetName());
    connections_[rank_index].expert_requests.emplace_back(body.begin(), body.end());
    return;
  }
  const auto found = connections_[rank_index].calls.find(request.call.index);
  SimulatedCall* call = found == connections_[rank_index].calls.end() ? nullptr : &*found->second;
  if (call == nullptr || call->error || call->is_discarded ||
      call->ranks[rank_index].is_dispatched) {
    return experts.RefuseRequest(request);
  }
  Require<Error>(call->id == request.call, "P2: {} gets a token of job={} in another job",
                 GetName(), request.call.job);
  call->rank_data[rank_index].held_requests.emplace_back(body.begin(), body.end());
}

void SimulatedClient::HandleFetchReply(const SimulatedCallPointer& call, std::size_t rank_index,
                                       const FetchReply& reply, const ReceivedRows& rows) {
  if (reply.status != FetchStatus::kOk) {
    return session_.HandleFetchError(call, std::make_exception_ptr(ResultLost("no copy")));
  }
  ReceivedRows& output = call->rank_data[rank_index].output;
  if (reply.client == options_.client.id) output.AddResults(rows);
  session_.HandleFetchReply(*call, rank_index, reply, output.GetDigest());
}

void SimulatedClient::RefuseHeldRequests(SimulatedCall& call) {
  for (std::size_t index = 0; index < call.rank_data.size(); ++index) {
    for (const Bytes& body : std::exchange(call.rank_data[index].held_requests, {})) {
      experts_[index].RefuseRequest(Decode<ExpertRequest>(body));
    }
  }
}

}  // namespace hulmesh
