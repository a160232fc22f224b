#include "net/link/direct_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"

namespace hulmesh {

void DirectClient::SendRequest(std::uint64_t request_id, MachineId destination, ByteView message,
                               Time now) {
  requests_.push_back({request_id, destination, Bytes(message.begin(), message.end()),
                       now + DirectStream::kIdleTimeout});
}

void DirectClient::AddTo(PollSet& poll_set) const {
  for (const Request& request : requests_) {
    if (request.attempt) request.attempt->socket.AddTo(poll_set);
    if (request.stream) request.stream->AddTo(poll_set);
  }
}

Time DirectClient::GetNextDeadline() const {
  Time deadline = kNever;
  for (const Request& request : requests_) {
    deadline =
        std::min(deadline, request.stream ? request.stream->GetDeadline() : request.wake_time);
  }
  return deadline;
}

void DirectClient::HandleEvents(const PollSet& poll_set, Time now,
                                const ResponseHandler& handle_response) {
  for (auto request = requests_.begin(); request != requests_.end();) {
    std::optional<Bytes> response;
    try {
      response = AdvanceRequest(*request, poll_set, now);
    } catch (const Error& error) {
      spdlog::debug("a direct request to machine {} has failed: {}", request->destination,
                    error.what());
      response.emplace();
    }
    if (response) handle_response(request->id, *response);
    request = response ? requests_.erase(request) : std::next(request);
  }
}

std::optional<Bytes> DirectClient::AdvanceRequest(Request& request, const PollSet& poll_set,
                                                  Time now) const {
  if (request.attempt) {
    AdvanceHandshake(request, poll_set, now);
  } else if (request.stream) {
    if (std::optional<Bytes> response = request.stream->HandleEvents(poll_set, now))
      return response;
    Require<IoError>(now < request.stream->GetDeadline(), "the response has timed out");
    if (request.stream->HasEnded()) ScheduleRedial(request, now);
  } else if (now >= request.wake_time) {
    Dial(request, now);
  }
  return std::nullopt;
}

void DirectClient::Dial(Request& request, Time now) const {
  const TcpAddress address = deployment_.GetNodeAddress(config_, request.destination);
  BufferedSocket socket(IsLocalMachine(config_, deployment_, request.destination)
                            ? ConnectToLocalNode(address, config_)
                            : ConnectToTcpSocket(address));
  Require<IoError>(socket.IsOpen(), "no node listens at {}", address.ToString());
  auto identity = std::make_unique<ClusterIdentity>(ClusterIdentity{load_keys_()});
  LinkHandshake handshake =
      LinkHandshake::MakeDirectDialer(*identity, config_.topology, request.destination);
  socket.Send(handshake.TakeOutput());
  request.attempt = {std::move(socket), std::move(identity), handshake};
  request.wake_time = now + kHandshakeTimeout;
}

void DirectClient::AdvanceHandshake(Request& request, const PollSet& poll_set, Time now) {
  BufferedSocket& socket = request.attempt.value().socket;
  LinkHandshake& handshake = request.attempt->handshake;
  if (poll_set.IsReadable(socket.GetDescriptor())) {
    socket.Receive([&](ByteView bytes) { return handshake.HandleBytes(bytes); });
  }
  socket.Queue(handshake.TakeOutput());
  socket.Flush();
  if (handshake.IsComplete()) {
    request.stream.emplace(std::move(socket), now).SendMessage(request.message, now);
    request.attempt.reset();
  } else if (socket.HasEnded()) {
    Require<IoError>(socket.GetWrittenBytes() > 0, "the connection was refused");
    ScheduleRedial(request, now);
  } else {
    Require<IoError>(now < request.wake_time, "the handshake has timed out");
  }
}

// A live node closes the connections that exceed its limits.
void DirectClient::ScheduleRedial(Request& request, Time now) {
  Require<IoError>(now < request.last_dial_time, "the peer has closed each connection");
  request.attempt.reset();
  request.stream.reset();
  request.wake_time = now + kMaxRetryDelay;
}

}  // namespace hulmesh
