#include "control/plane/request_forwarder.h"

namespace hulmesh {

void RequestForwarder::AddRequest(ConnectionId connection, Bytes client_message) {
  const std::uint64_t request_id = next_request_id_++;
  SendRequest(request_id, requests_[request_id] = {connection, std::move(client_message)});
}

void RequestForwarder::SendRequest(std::uint64_t request_id, const Request& request) {
  if (!state_.is_member) return;
  channel_.SendToMachine(state_.record.root,
                         EncodeControlMessage(RootRequest{request_id, request.client_message}));
}

void RequestForwarder::HandleReply(const RootReply& reply) {
  const auto request = requests_.extract(reply.request_id);
  if (!request.empty())
    environment_.SendToClient(request.mapped().connection, reply.client_message);
}

void RequestForwarder::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(requests_,
                [&](const auto& entry) { return entry.second.connection == connection; });
}

void RequestForwarder::HandleEpochBegin() {
  for (const auto& [request_id, request] : requests_) SendRequest(request_id, request);
}

}  // namespace hulmesh
