#include "net/link/direct_server.h"

#include <algorithm>

namespace hulmesh {

void DirectServer::AddConnection(BufferedSocket socket, Time now) {
  if (requests_.size() >= kMaxRequestCount) return;
  requests_[++request_id_].stream.emplace(std::move(socket), now);
}

void DirectServer::SendResponse(std::uint64_t request_id, ByteView message, Time now) {
  Request& request = requests_.at(request_id);
  request.stage = Stage::kResponding;
  if (request.stream) request.stream->SendMessage(message, now);
}

void DirectServer::AddTo(PollSet& poll_set) const {
  for (const auto& [id, request] : requests_) {
    if (request.stream) request.stream->AddTo(poll_set);
  }
}

Time DirectServer::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [id, request] : requests_) {
    if (request.stream) deadline = std::min(deadline, request.stream->GetDeadline());
  }
  return deadline;
}

void DirectServer::HandleEvents(const PollSet& poll_set, Time now,
                                const RequestHandler& handle_request) {
  for (auto& [id, request] : requests_) {
    if (!request.stream) continue;
    DirectStream& stream = *request.stream;
    if (const std::optional<Bytes> message = stream.HandleEvents(poll_set, now)) {
      request.stage = Stage::kHandling;
      handle_request(id, *message);
    }
    if (stream.HasEnded() || now >= stream.GetDeadline() ||
        (request.stage == Stage::kResponding && !stream.HasOutput())) {
      request.stream.reset();
    }
  }
  std::erase_if(requests_, [](const auto& entry) {
    return !entry.second.stream && entry.second.stage != Stage::kHandling;
  });
}

}  // namespace hulmesh
