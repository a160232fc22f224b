#include "client/library/node_session.h"

#include <poll.h>

#include "client/protocol/session_host.h"
#include "io/unix_socket.h"
#include "protocol/wire_sizes.h"

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMaxCandidateCount = 64;

// Its limit is how long a node has to itself before others are tried, and delays a stop.
void WaitForEvents(std::span<pollfd> descriptors, TimePoint deadline) {
  const auto timeout = std::min(GetRemainingTime(deadline), kConnectInterval);
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
}

void ThrowIfFatalError(const ClientMessageView& message) {
  if (message.type != ClientMessageType::kFatalError) return;
  const auto error = Decode<FatalError>(message.body);
  Require<ClientRejected>(!error.is_permanent, "{}", error.reason);
  throw Error(error.reason);
}

}  // namespace

NodeSession::NodeSession(const StateDirectory& state_directory, std::span<const MachineId> machines,
                         ClusterId cluster, RequestLimits limits)
    : limits_(std::move(limits)) {
  const Bytes hello =
      EncodeClientMessage(Hello{.protocol_version = kProtocolVersion, .cluster = cluster});
  Candidates candidates;
  std::string fatal_error;
  const std::span<const MachineId> all_machines = machines;
  do {
    // A node that has its maximum of connections accepts another when a request has ended.
    if (machines.empty() && candidates.empty() && !fatal_error.empty()) {
      WaitForEvents({}, limits_.deadline);
      machines = all_machines;
    }
    // Each round doubles the candidates; at the limit, it replaces the older half.
    if (candidates.size() >= kMaxCandidateCount && !machines.empty()) {
      candidates.erase(candidates.begin(), candidates.begin() + kMaxCandidateCount / 2);
    }
    const std::size_t target_count = std::max<std::size_t>(2 * candidates.size(), 1);
    for (; !machines.empty() && candidates.size() < target_count; machines = machines.subspan(1)) {
      FileDescriptor socket = ConnectToUnixSocket(state_directory.GetClientSocketPath(machines[0]));
      if (!socket.IsOpen()) continue;
      candidates.push_back(std::make_unique<Candidate>(machines[0], std::move(socket)));
      candidates.back()->socket.Send(hello);
    }
    Require<Unavailable>(!candidates.empty(), "no node of state_dir={} accepts connections{}",
                         state_directory.GetRoot().string(), fatal_error);
    if (ReceiveWelcome(candidates, fatal_error)) return;
  } while (!limits_.IsExpired());
  throw Unavailable(fmt::format("no node of state_dir={} was serving within the timeout{}",
                                state_directory.GetRoot().string(), fatal_error));
}

bool NodeSession::Candidate::Receive(const ReplyHandler& handler, bool& is_finished) {
  return socket.Receive([&](ByteView bytes) {
    ByteView remaining = bytes;
    while (const auto message = TakeClientMessage(remaining)) {
      if (is_finished) continue;
      ThrowIfFatalError(*message);
      is_finished = handler(*message);
    }
    return bytes.size() - remaining.size();
  }) > 0;
}

bool NodeSession::ReceiveWelcome(Candidates& candidates, std::string& fatal_error) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(candidates.size());
  for (const auto& candidate : candidates) {
    descriptors.push_back({.fd = candidate->socket.GetDescriptor().Get(), .events = POLLIN});
  }
  WaitForEvents(descriptors, limits_.deadline);
  const ReplyHandler handle_welcome = [&](const ClientMessageView& message) {
    welcome_ = Decode<Welcome>(message.body);
    return true;
  };
  for (auto& candidate : candidates) {
    try {
      bool is_welcomed = false;
      candidate->Receive(handle_welcome, is_welcomed);
      Require<IoError>(!candidate->socket.HasEnded(), "the node closed the connection");
      if (!is_welcomed) continue;
      candidate_ = std::move(candidate);
      return true;
    } catch (const ClientRejected&) {
      throw;
    } catch (const Error& error) {
      fatal_error = fmt::format(" (machine {}: {})", candidate->machine, error.what());
      candidate.reset();
    }
  }
  std::erase(candidates, nullptr);
  return false;
}

bool NodeSession::SendRequest(const Bytes& request, Timeout idle_timeout,
                              const ReplyHandler& handler) {
  BufferedSocket& socket = candidate_->socket;
  socket.Queue(request);
  TimePoint idle_deadline = MakeDeadline(idle_timeout);
  bool is_finished = false;
  do {
    socket.Flush();
    pollfd descriptor{.fd = socket.GetDescriptor().Get(), .events = POLLIN};
    if (socket.HasOutput()) descriptor.events |= POLLOUT;
    WaitForEvents({&descriptor, 1}, limits_.deadline);
    if (candidate_->Receive(handler, is_finished)) idle_deadline = MakeDeadline(idle_timeout);
  } while (!is_finished && !socket.HasEnded() && !limits_.IsExpired() &&
           Clock::now() < idle_deadline);
  return is_finished;
}

}  // namespace hulmesh::internal
