// Message handling of ControlPlane. The adoption of epochs and outcomes is in decisions.cc.
#include "control/control_plane.h"

namespace hulmesh {
namespace {

// The least time between two floods. A starting cluster has thousands of changes to batch.
constexpr Duration kFloodInterval = std::chrono::milliseconds(2);
constexpr Duration kStartFloodInterval = std::chrono::milliseconds(30);

}  // namespace

ControlPlane::ControlPlane(ClusterState& state, Transport& transport, LinkMonitor& monitor,
                           ControlHost& host, const Time& now)
    : state_(state),
      transport_(transport),
      monitor_(monitor),
      host_(host),
      now_(now),
      aggregator_(state),
      leadership_(state, *this, now) {}

void ControlPlane::HandleLinkUp(Port port) {
  neighbors_[port] = {};
  state_.link_states.HandleLinkUp(port);
  AnnounceEpoch(port);
}

void ControlPlane::HandleMessage(std::optional<Port> port, MachineId sender, ByteView message) {
  Reader reader(message);
  const auto type = reader.Take<ControlMessageType>();
  const ByteView body = reader.GetRemainingBytes();
  RootService* service = leadership_.GetService();
  switch (type) {
    case Report::kType:
      HandleReport(Decode<Report>(body));
      break;
    case GuidanceMessage::kType: {
      const auto guidance = Decode<GuidanceMessage>(body);
      if (state_.history.Find(guidance.key) != nullptr) break;
      SendToChildren(message);
      if (guidance.needs_telemetry) steps_with_telemetry_.insert(guidance.key);
      host_.HandleGuidance(guidance);
      break;
    }
    case DispatchBarrier::kType:
      SendToChildren(message);
      host_.HandleBarrier(Decode<DispatchBarrier>(body).key);
      break;
    case PlacementPreparation::kType:
      SendToChildren(message);
      host_.HandlePlacementPreparation(Decode<PlacementPreparation>(body));
      break;
    case Progress::kType:
      if (service != nullptr) service->HandleProgress(Decode<Progress>(body).report, now_);
      break;
    case RootRequest::kType:
      if (service != nullptr) service->HandleRequest(sender, Decode<RootRequest>(body), now_);
      break;
    case RootReply::kType:
      HandleRootReply(Decode<RootReply>(body));
      break;
    default:
      if (!port)
        throw CorruptData(fmt::format("unicast message has type={}", static_cast<int>(type)));
      HandleNeighborMessage(*port, type, body);
  }
}

void ControlPlane::HandleNeighborMessage(Port port, ControlMessageType type, ByteView body) {
  if (type == LinkStates::kType) {
    for (const LinkState& state : Decode<LinkStates>(body).states) {
      if (state_.link_states.MergeState(port, state)) HandleLinkStatesChanged();
    }
  } else if (type == EpochAnnouncement::kType) {
    const auto announcement = Decode<EpochAnnouncement>(body);
    Neighbor& neighbor = neighbors_[port];
    if (announcement.record.epoch > neighbor.epoch) {
      neighbor.epoch = announcement.record.epoch;
      neighbor.placement_version = announcement.record.placement_version;
    }
    AdoptEpoch(announcement);
  } else if (type == OutcomeSubscription::kType) {
    neighbors_[port].next_step = Decode<OutcomeSubscription>(body).next_step;
    SendOutcomes(port);
  } else {
    Require<CorruptData>(type == OutcomeAnnouncement::kType, "control message has type={}",
                         static_cast<int>(type));
    AdoptOutcome(Decode<OutcomeAnnouncement>(body));
  }
}

void ControlPlane::HandleReport(const Report& report) {
  Require<CorruptData>(report.id.kind <= ReportKind::kPlacement, "report has an unknown kind");
  if (report.id.kind < ReportKind::kTelemetry && state_.history.Find(report.id.key) != nullptr)
    return;
  const std::optional<Report> merged = aggregator_.AddReport(report, now_);
  if (!merged) return;
  if (state_.parent_port) {
    transport_.SendToNeighbor(*state_.parent_port, EncodeControlMessage(*merged), false);
  } else if (RootService* service = leadership_.GetService()) {
    service->HandleReport(*merged, now_);
  }
}

void ControlPlane::SendMemberReport(const ReportId& id, Bytes items, std::string error) {
  SendReport({.id = id,
              .world = state_.view.members,
              .ranks = MachineSet(std::span(&state_.machine, 1)),
              .timeout_nanoseconds = kPlacementTimeout.count(),
              .error = std::move(error),
              .items = std::move(items)});
}

void ControlPlane::SendControl(MachineId destination, ByteView message) {
  transport_.SendUnicast(Channel::kControl, destination, message);
}

void ControlPlane::SendToChildren(ByteView message) {
  for (const Port port : state_.child_ports) transport_.SendToNeighbor(port, message, false);
}

void ControlPlane::ForwardToRoot(ConnectionId client, Bytes client_message) {
  const std::uint64_t request_id = next_request_id_++;
  SendForwardedRequest(request_id,
                       forwarded_requests_[request_id] = {client, std::move(client_message)});
}

void ControlPlane::SendForwardedRequest(std::uint64_t request_id, const ForwardedRequest& request) {
  SendControl(state_.record.root,
              EncodeControlMessage(RootRequest{request_id, request.client_message}));
}

void ControlPlane::HandleRootReply(const RootReply& reply) {
  const auto request = forwarded_requests_.extract(reply.request_id);
  if (!request.empty()) host_.SendToClient(request.mapped().client, reply.client_message);
}

void ControlPlane::HandleClientClosed(ConnectionId client) {
  std::erase_if(forwarded_requests_,
                [&](const auto& entry) { return entry.second.client == client; });
}

void ControlPlane::HandleLinkStatesChanged() {
  leadership_.HandleLinkStatesChanged(now_);
  flood_time_ =
      last_flood_time_ + (state_.record.epoch == 0 ? kStartFloodInterval : kFloodInterval);
}

void ControlPlane::FloodLinkStates() {
  flood_time_ = kNever;
  last_flood_time_ = now_;
  for (Port port = 0; port < kPortCount; ++port) {
    if (monitor_.GetSession(port) == 0) continue;
    const Endpoint neighbor = state_.config.topology.GetEndpoint(MakeLinkId(state_.machine, port));
    monitor_.SetInboundCapacity(
        port, state_.link_states.GetState(neighbor.machine).capacities[neighbor.port]);
    const LinkStates updates = state_.link_states.TakeUpdates(port);
    if (updates.states.empty()) continue;
    transport_.SendToNeighbor(port, EncodeControlMessage(updates), true);
  }
}

void ControlPlane::UpdateView() {
  if (!state_.is_member) return;
  NetworkView view = state_.link_states.MakeView(state_.record);
  if (view.link_capacities == state_.view.link_capacities) return;
  if (leadership_.GetService() != nullptr) {
    for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
      const float capacity = view.link_capacities[link];
      if ((capacity == 1) == (state_.view.link_capacities[link] == 1)) continue;
      Log(capacity == 1 ? LogLevel::kInfo : LogLevel::kWarning,
          fmt::format("link {} of machine {} runs at {:.0f}% of its rate",
                      FormatDirection(GetPort(link)), GetSender(link), 100 * capacity));
    }
  }
  state_.view = std::move(view);
  transport_.SetView(state_.view);
  leadership_.HandleViewChanged();
  host_.HandleViewChanged();
}

void ControlPlane::Poll(std::uint32_t under_replicated_count) {
  leadership_.Poll(now_);
  LinkState local{.has_resigned = leadership_.HasResigned(),
                  .under_replicated_count = under_replicated_count};
  for (Port port = 0; port < kPortCount; ++port) {
    local.sessions[port] = monitor_.GetSession(port);
    local.capacities[port] = monitor_.GetCapacity(port);
  }
  if (state_.link_states.SetLocalState(local)) HandleLinkStatesChanged();
  if (now_ >= flood_time_) {
    FloodLinkStates();
    UpdateView();
  }
  for (const Progress& progress : aggregator_.TakeOverdueProgress(now_))
    SendProgress(progress.report);
}

Time ControlPlane::GetNextDeadline() const {
  return std::min({flood_time_, leadership_.GetNextDeadline(), aggregator_.GetNextDeadline()});
}

}  // namespace hulmesh
