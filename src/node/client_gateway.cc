#include "node/client_gateway.h"

#include "control/plane/expert_hosts.h"
#include "hulmesh/types.h"
#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

constexpr int kMaxDemandRequestCount = 64;

}  // namespace

ClientGateway::ClientGateway(const ClusterState& state, ClientChannel& clients,
                             ControlPlane& control, JobService& jobs, Exchange& exchange,
                             NodeShards& shards, ResultStore& store,
                             DemandRecorder& demand_recorder, DemandCollector& demand_collector,
                             MemoryAdmission& memory, PlacementAdmission& placement_admission)
    : state_(state),
      clients_(clients),
      control_(control),
      jobs_(jobs),
      exchange_(exchange),
      shards_(shards),
      store_(store),
      demand_recorder_(demand_recorder),
      demand_collector_(demand_collector),
      placement_admission_(placement_admission),
      reader_(state.config, memory) {}

std::size_t ClientGateway::HandleBytes(ConnectionId connection, ByteView bytes) {
  ClientSessions& sessions = jobs_.GetSessions();
  sessions.RecordActivity(connection);
  ByteView remaining = bytes;
  try {
    while (const auto message = reader_.TakeMessage(connection, remaining)) {
      has_control_input_ |= message->view.type != ExpertReply::kType;
      if (message->refusal) {
        HandleRefusedMessage(connection, message->view, *message->refusal);
      } else if (sessions.IsOpen(connection)) {
        HandleMessage(connection, message->view);
      } else {
        HandleHello(connection, message->view);
      }
    }
    return bytes.size() - remaining.size();
  } catch (const CorruptData& error) {
    RefuseConnection(connection, {error.what(), false});
  } catch (const InvalidArgument& error) {
    RefuseConnection(connection, {error.what(), true});
  } catch (const Unavailable& error) {
    RefuseConnection(connection, {error.what(), false});
  }
  return bytes.size();
}

void ClientGateway::RefuseConnection(ConnectionId connection, const FatalError& error) {
  clients_.SendMessage(connection, error);
  clients_.CloseClient(connection);
  HandleClosed(connection);
}

void ClientGateway::HandleHello(ConnectionId connection, const ClientMessageView& message) {
  Require<CorruptData>(message.type == Hello::kType, "the first message must be a hello");
  const auto version = Reader(message.body).Take<std::uint32_t>();
  Require(version == kProtocolVersion, "client has protocol version={}, but the node has {}",
          version, kProtocolVersion);
  jobs_.GetSessions().HandleHello(connection, Decode<Hello>(message.body));
  ReleaseClosedConnections();
}

template <typename Message>
void ClientGateway::ForwardToRoot(ConnectionId connection, ByteView body) {
  control_.ForwardToRoot(connection, EncodeClientMessage(Decode<Message>(body)));
}

void ClientGateway::RequireOwner(ConnectionId connection) const {
  Require(clients_.IsClientOwner(connection),
          "only the owner of the state directory may configure, drain or undrain the cluster");
}

void ClientGateway::HandleMessage(ConnectionId connection, const ClientMessageView& message) {
  ClientSessions& sessions = jobs_.GetSessions();
  if (message.type == Heartbeat::kType || sessions.IsLeaving(connection)) return;
  if (message.type == Leave::kType) {
    exchange_.HandleConnectionClosed(connection);
    return sessions.HandleLeave(connection);
  }
  if (message.type == ModelState::kType)
    return sessions.HandleMessage(connection, Decode<ModelState>(message.body));
  const CallTracker::Caller caller = sessions.GetCaller(connection);
  CallTracker& calls = jobs_.GetCalls();
  NonDurableCalls& non_durable_calls = jobs_.GetNonDurableCalls();
  const ByteView body = message.body;
  switch (message.type) {
    case Attach::kType:
      return sessions.HandleAttach(connection, Decode<Attach>(body));
    case Submit::kType:
      return HandleSubmit(caller, Decode<Submit>(body));
    case TokenRows::kType:
      non_durable_calls.HandleMessage(caller, Decode<TokenRows>(body));
      return calls.HandleMessage(caller, Decode<TokenRows>(body));
    case Combine::kType:
      return jobs_.HandleCombine(caller, Decode<Combine>(body));
    case Cancel::kType:
      non_durable_calls.HandleMessage(caller, Decode<Cancel>(body));
      return calls.HandleMessage(caller, Decode<Cancel>(body));
    case CallsRetired::kType:
      return non_durable_calls.HandleMessage(caller, Decode<CallsRetired>(body));
    case AwaitOutcomes::kType:
      return calls.HandleMessage(caller, Decode<AwaitOutcomes>(body));
    case Skip::kType:
      return calls.HandleMessage(caller, Decode<Skip>(body));
    case OutcomeQuery::kType:
      return jobs_.HandleOutcomeQuery(connection, Decode<OutcomeQuery>(body));
    case ExpertReply::kType:
      return shards_.HandleExpertReply(connection, body);
    case ExpertsLoaded::kType:
      return exchange_.HandleExpertsLoaded(connection, Decode<ExpertsLoaded>(body));
    case ExpertState::kType:
      return sessions.HandleMessage(connection, Decode<ExpertState>(body));
    case ExpertCallsEnded::kType:
      return shards_.HandleExpertCallsEnded(connection);
    case ResultsReceived::kType:
      return store_.MarkReceived(Decode<ResultsReceived>(body).step);
    case FetchRequest::kType:
      return store_.HandleFetch(connection, Decode<FetchRequest>(body));
    case ReleaseRequest::kType:
      return store_.HandleRelease(connection, Decode<ReleaseRequest>(body));
    case ListResultsRequest::kType:
      return store_.HandleList(connection, Decode<ListResultsRequest>(body));
    case DemandRequest::kType:
      return HandleDemandRequest(connection, Decode<DemandRequest>(body));
    case StatusRequest::kType:
      return control_.RequestStatus(connection, Decode<StatusRequest>(body));
    case ApplyPlacementRequest::kType: {
      auto request = Decode<ApplyPlacementRequest>(body);
      if (request.is_for_drain) RequireOwner(connection);
      request.refusal.clear();
      return placement_admission_.AddRequest(connection, std::move(request));
    }
    case DrainRequest::kType:
      RequireOwner(connection);
      return ForwardToRoot<DrainRequest>(connection, body);
    case StoppableRequest::kType:
      RequireOwner(connection);
      return ForwardToRoot<StoppableRequest>(connection, body);
    case SettingsRequest::kType:
      RequireOwner(connection);
      return ForwardToRoot<SettingsRequest>(connection, body);
    case PlacementRequest::kType: {
      const auto [request_id, is_before_drain] = Decode<PlacementRequest>(body);
      if (const std::optional<Failure> failure = placement_admission_.AdmitCopy())
        throw Unavailable(failure->message);
      const PlacementTable& table = state_.registry.placements;
      PlacementRows rows =
          is_before_drain ? table.GetRowsBeforeDrain() : table.GetCurrent().placement->GetRows();
      ReplicaSet unloadable_replicas;
      if (is_before_drain) {
        unloadable_replicas = state_.registry.static_experts.ListUnloadableReplicas(
            table, state_.registry.workers, state_.config.layer_count);
      }
      return clients_.SendMessage(
          connection, PlacementReply{request_id,
                                     std::move(rows),
                                     {table.GetCurrent().version, state_.record.drained},
                                     ListSlotLimits(state_),
                                     ListModelGroups(state_),
                                     state_.registry.workers.GetAssignedMachines(),
                                     state_.GetAbsentMachines(),
                                     state_.registry.setting_overrides,
                                     std::move(unloadable_replicas)});
    }
    default:
      throw CorruptData(fmt::format("client message has type={}", static_cast<int>(message.type)));
  }
}

void ClientGateway::HandleRefusedMessage(ConnectionId connection, const ClientMessageView& head,
                                         const Failure& failure) {
  ClientSessions& sessions = jobs_.GetSessions();
  if (!sessions.IsOpen(connection)) throw Unavailable(failure.message);
  if (sessions.IsLeaving(connection)) return;
  if (head.type == ApplyPlacementRequest::kType) {
    ApplyPlacementRequest request{.refusal = failure.message};
    Reader reader(head.body);
    reader.Read(request.request_id);
    reader.Read(request.timeout_milliseconds);
    return placement_admission_.AddRequest(connection, std::move(request));
  }
  if (head.type != Submit::kType) throw Unavailable(failure.message);
  // The rejection, the expert ids and the weights become empty.
  constexpr std::size_t kCountBytes = 3 * sizeof(std::uint32_t);
  Bytes fields = Encode(Submit{});
  CopyBytes(Reader(head.body).TakeBytes(fields.size() - kCountBytes), fields.data());
  auto submit = Decode<Submit>(fields);
  submit.rejection = failure.message;
  submit.rejection_code = failure.code;
  HandleSubmit(sessions.GetCaller(connection), std::move(submit));
}

void ClientGateway::HandleSubmit(const CallTracker::Caller& caller, Submit submit) {
  Require<CorruptData>(caller.job != 0, "submission precedes the rank's state");
  if (submit.open_call_count > 0) {
    demand_recorder_.AddTokens(submit.layer, submit.expert_ids);
    return jobs_.GetNonDurableCalls().HandleMessage(caller, std::move(submit));
  }
  jobs_.HandleOutcomeQuery(caller.connection, {{caller.job, submit.index}});
  const CallId call{caller.job, submit.index};
  demand_recorder_.AddCall(call, submit.expert_ids);
  jobs_.GetCalls().HandleMessage(caller, std::move(submit));
  // No admission covers the copy of a failed call's expert ids.
  if (exchange_.GetSourceState(call).failure) demand_recorder_.DropCall(call);
}

void ClientGateway::HandleDemandRequest(ConnectionId connection, const DemandRequest& request) {
  Require<CorruptData>(demand_request_count_ < kMaxDemandRequestCount,
                       "the maximum of {} requests for statistics is open", kMaxDemandRequestCount);
  demand_collector_.CollectDemand(
      request.layer, true, [this, connection, request](DemandStatistics statistics) {
        --demand_request_count_;
        clients_.SendMessage(connection, DemandReply{request.request_id, std::move(statistics)});
      });
  ++demand_request_count_;
}

void ClientGateway::HandleClosed(ConnectionId connection) {
  has_control_input_ = true;
  reader_.HandleClosed(connection);
  jobs_.HandleConnectionClosed(connection);
  exchange_.HandleConnectionClosed(connection);
  control_.HandleConnectionClosed(connection);
  placement_admission_.HandleConnectionClosed(connection);
  store_.HandleConnectionClosed(connection);
}

void ClientGateway::ReleaseClosedConnections() {
  for (const ConnectionId connection : jobs_.GetSessions().TakeClosedConnections())
    HandleClosed(connection);
}

}  // namespace hulmesh
