#include "control/request_forwarder.h"

#include "control/status_builder.h"

namespace hulmesh {
namespace {

bool IsStatusRequest(ByteView client_message) {
  const std::optional<ClientMessageView> message = TakeClientMessage(client_message);
  return message && message->type == StatusRequest::kType;
}

}  // namespace

void RequestForwarder::AddRequest(ConnectionId connection, Bytes client_message) {
  const std::uint64_t request_id = next_request_id_++;
  SendRequest(request_id, requests_[request_id] = {connection, std::move(client_message)});
}

void RequestForwarder::SendRequest(std::uint64_t request_id, Request& request) {
  const MachineId destination =
      IsStatusRequest(request.client_message) && !FindSuspectedMembers(state_).IsEmpty()
          ? state_.machine
          : state_.record.root;
  if (!state_.is_member || destination == request.destination) return;
  request.destination = destination;
  channel_.SendToMachine(destination,
                         EncodeControlMessage(RootRequest{request_id, request.client_message}));
}

void RequestForwarder::HandleReply(const RootReply& reply) {
  const auto request = requests_.extract(reply.request_id);
  if (!request.empty()) host_.SendToClient(request.mapped().connection, reply.client_message);
}

void RequestForwarder::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(requests_,
                [&](const auto& entry) { return entry.second.connection == connection; });
}

void RequestForwarder::HandleEpochBegin() {
  for (auto& [request_id, request] : requests_) {
    request.destination = kNoMachine;
    SendRequest(request_id, request);
  }
}

void RequestForwarder::HandleLinkStatesChanged() {
  for (auto& [request_id, request] : requests_) SendRequest(request_id, request);
}

}  // namespace hulmesh
