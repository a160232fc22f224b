#include "node/client_gateway.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxForwardedBytes = 2 << 20;
constexpr std::size_t kMaxErrorLength = 1024;
// Larger than any window, so the client already has the outcome of a call this far behind.
constexpr std::uint32_t kMaxCallLag = 32;

std::vector<std::vector<ExpertId>> GetHostedExperts(const PlacementRows& rows, MachineId machine,
                                                    int machine_count) {
  std::vector<std::vector<ExpertId>> hosted_experts;
  for (const std::vector<ExpertId>& row : rows) {
    const std::size_t slot_count = row.size() / machine_count;
    const auto slots = std::span(row).subspan(machine * slot_count, slot_count);
    std::erase(hosted_experts.emplace_back(slots.begin(), slots.end()), kNoExpert);
  }
  return hosted_experts;
}

}  // namespace

ClientGateway::ClientGateway(const ClusterState& state, NodeEnvironment& environment,
                             ControlPlane& control, Exchange& exchange, ResultStore& store)
    : state_(state),
      environment_(environment),
      control_(control),
      exchange_(exchange),
      store_(store) {}

std::size_t ClientGateway::HandleBytes(ConnectionId client, ByteView bytes) {
  ByteView remaining = bytes;
  try {
    while (const std::optional<ClientMessageView> message = TakeClientMessage(remaining)) {
      const auto found = connections_.find(client);
      if (found == connections_.end()) {
        HandleHello(client, *message);
        continue;
      }
      Require<CorruptData>(found->second.is_welcomed, "message precedes the welcome");
      HandleMessage(client, found->second.hello.group, *message);
    }
  } catch (const CorruptData& error) {
    environment_.SendToClient(client, EncodeClientMessage(FatalError{error.what()}));
    environment_.CloseClient(client);
    HandleClosed(client);
    return bytes.size();
  }
  return bytes.size() - remaining.size();
}

void ClientGateway::HandleHello(ConnectionId client, const ClientMessageView& message) {
  Require<CorruptData>(message.type == Hello::kType, "the first message must be a hello");
  const auto version = Reader(message.body).Take<std::uint32_t>();
  Require<CorruptData>(version == kProtocolVersion,
                       "client has protocol version={}, but the node has {}", version,
                       kProtocolVersion);
  const auto hello = Decode<Hello>(message.body);
  Require<CorruptData>(!hello.serves_experts || state_.config.expert_mode == ExpertMode::kClient,
                       "an expert function needs a cluster with --expert-mode client");
  // Two jobs in one group would use the same sequence numbers and get each other's results.
  for (const auto& [other_client, other] : connections_) {
    Require<CorruptData>(hello.group == kNoGroup || hello.group != other.hello.group,
                         "another client already drives rank={} in this world and group",
                         state_.machine);
  }
  connections_[client] = {hello};
}

template <typename Message>
void ClientGateway::ForwardToRoot(ConnectionId client, ByteView body) {
  Require<CorruptData>(body.size() <= kMaxForwardedBytes, "request has {} bytes; the limit is {}",
                       body.size(), kMaxForwardedBytes);
  control_.ForwardToRoot(client, EncodeClientMessage(Decode<Message>(body)));
}

void ClientGateway::HandleMessage(ConnectionId client, std::uint64_t group,
                                  const ClientMessageView& message) {
  const ByteView body = message.body;
  switch (message.type) {
    case Submit::kType:
      return HandleSubmit(client, group, Decode<Submit>(body));
    case TokenRows::kType:
      return exchange_.HandleTokenRows(client, group, Decode<TokenRows>(body));
    case ExpertReply::kType:
      return exchange_.GetWorkerBridge().HandleReply(client, Decode<ExpertReply>(body));
    case ResultsReceived::kType:
      return HandleReceipt(Decode<ResultsReceived>(body).step);
    case FetchRequest::kType:
      return store_.HandleFetch(client, Decode<FetchRequest>(body));
    case ReleaseRequest::kType:
      return store_.HandleRelease(client, Decode<ReleaseRequest>(body));
    case OutcomeQuery::kType:
      if (const Outcome* outcome = state_.history.Find(Decode<OutcomeQuery>(body).key)) {
        return environment_.SendToClient(client, EncodeClientMessage(OutcomeNotice{*outcome}));
      }
      return ForwardToRoot<OutcomeQuery>(client, body);
    case StatusRequest::kType:
      return ForwardToRoot<StatusRequest>(client, body);
    case ApplyPlacementRequest::kType:
      return ForwardToRoot<ApplyPlacementRequest>(client, body);
    case PlacementRequest::kType:
      return environment_.SendToClient(
          client, EncodeClientMessage(PlacementReply{Decode<PlacementRequest>(body).request_id,
                                                     state_.placement->GetRows()}));
    case PlacementPrepared::kType: {
      const auto prepared = Decode<PlacementPrepared>(body);
      if (preparation_ && preparation_->worker == client &&
          preparation_->request_id == prepared.request_id) {
        ReportPreparation(preparation_->proposal, prepared.error.substr(0, kMaxErrorLength));
      }
      return;
    }
    default:
      throw CorruptData(fmt::format("client message has type={}", static_cast<int>(message.type)));
  }
}

void ClientGateway::HandleSubmit(ConnectionId client, std::uint64_t group, Submit submit) {
  const CallId key{group, submit.sequence};
  if (const Outcome* outcome = state_.history.Find(key)) {
    environment_.SendToClient(client, EncodeClientMessage(OutcomeNotice{*outcome}));
  } else if (state_.history.IsExpired(key)) {
    environment_.SendToClient(client, EncodeClientMessage(OutcomeExpired{key}));
  } else {
    // While this machine is evicted, its client gets the outcomes through other nodes and moves on.
    for (const CallId& earlier : exchange_.GetSubmittedSteps()) {
      if (earlier.group != group || std::uint64_t{earlier.sequence} + kMaxCallLag > key.sequence)
        continue;
      exchange_.CloseStep(earlier);
      store_.AbandonResults(earlier);
    }
    exchange_.HandleSubmit(client, group, std::move(submit));
  }
}

// A client of several ranks may get the outcome from another node before this one has it.
void ClientGateway::HandleReceipt(StepId step) {
  if (step < state_.history.GetDecidedStepCount()) {
    store_.MarkReceived(step);
  } else if (early_receipts_.size() < OutcomeHistory::kLength) {
    early_receipts_.insert(step);
  }
}

void ClientGateway::HandleClosed(ConnectionId client) {
  connections_.erase(client);
  exchange_.HandleClientClosed(client);
  control_.HandleClientClosed(client);
  if (preparation_ && preparation_->worker == client) {
    ReportPreparation(preparation_->proposal,
                      fmt::format("the worker of rank={} disconnected", state_.machine));
  }
}

void ClientGateway::Poll() {
  while (!early_receipts_.empty() &&
         *early_receipts_.begin() < state_.history.GetDecidedStepCount()) {
    store_.MarkReceived(early_receipts_.extract(early_receipts_.begin()).value());
  }
  if (deferred_preparation_ && !exchange_.HasStepBoundToPlacement()) {
    HandlePlacementPreparation(PlacementPreparation(std::move(*deferred_preparation_)));
  }
  if (!state_.IsServing()) return;
  for (auto& [client, connection] : connections_) {
    if (!connection.is_welcomed) SendWelcome(client, connection);
  }
}

void ClientGateway::SendWelcome(ConnectionId client, Connection& connection) {
  connection.is_welcomed = true;
  const std::uint64_t group = connection.hello.group;
  Welcome welcome{state_.history.GetNextSequence(group), state_.history.GetDecidedStepCount()};
  for (const CallId& key : exchange_.GetSubmittedSteps()) {
    if (key.group == group)
      welcome.next_sequence = std::max(welcome.next_sequence, key.sequence + 1);
  }
  environment_.SendToClient(client, EncodeClientMessage(welcome));
  if (connection.hello.serves_experts) exchange_.GetWorkerBridge().SetWorker(client);
}

void ClientGateway::HandlePlacementPreparation(const PlacementPreparation& preparation) {
  // The root of a new epoch does not know such a step until all of its ranks have reported again.
  if (exchange_.HasStepBoundToPlacement()) {
    deferred_preparation_ = preparation;
    return;
  }
  deferred_preparation_.reset();
  const ConnectionId worker = exchange_.GetWorkerBridge().GetWorker();
  if (worker == 0) {
    ReportPreparation(preparation.proposal, {});
    return;
  }
  preparation_ = {worker, ++preparation_count_, preparation.proposal};
  environment_.SendToClient(
      worker, EncodeClientMessage(PreparePlacement{
                  preparation_count_, GetHostedExperts(preparation.rows, state_.machine,
                                                       state_.config.GetMachineCount())}));
}

void ClientGateway::ReportPreparation(std::uint32_t proposal, std::string error) {
  preparation_.reset();
  control_.SendMemberReport({{0, proposal}, ReportKind::kPlacement}, {}, std::move(error));
}

}  // namespace hulmesh
