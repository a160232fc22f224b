#include "client/node_session.h"

#include <poll.h>

#include "io/unix_socket.h"
#include "protocol/wire_sizes.h"

namespace hulmesh::internal {
namespace {

// How long a node has to itself before others are tried too, and how soon a stop takes effect.
constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxCandidateCount = 64;

void WaitForEvents(std::span<pollfd> descriptors, TimePoint deadline) {
  const auto timeout = std::min(GetRemainingTime(deadline), kPollInterval);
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
  std::vector<Candidate> candidates;
  std::string fatal_error;
  do {
    // Each round doubles the candidates; at the limit, it replaces the older half.
    if (candidates.size() >= kMaxCandidateCount && !machines.empty()) {
      candidates.erase(candidates.begin(), candidates.begin() + kMaxCandidateCount / 2);
    }
    const std::size_t target_count = std::max<std::size_t>(2 * candidates.size(), 1);
    for (; !machines.empty() && candidates.size() < target_count; machines = machines.subspan(1)) {
      FileDescriptor socket = ConnectToUnixSocket(state_directory.GetClientSocketPath(machines[0]));
      if (!socket.IsOpen()) continue;
      Candidate& candidate = candidates.emplace_back();
      candidate.machine = machines[0];
      MessageStream& stream = candidate.stream.emplace(std::move(socket));
      stream.Enqueue(hello);
      stream.Flush();
    }
    Require<Unavailable>(!candidates.empty(), "no node of state_dir={} accepts connections{}",
                         state_directory.GetRoot().string(), fatal_error);
    if (ReceiveWelcome(candidates, fatal_error)) return;
  } while (!limits_.IsExpired());
  throw Unavailable(fmt::format("no node of state_dir={} was serving within the timeout{}",
                                state_directory.GetRoot().string(), fatal_error));
}

bool NodeSession::ReceiveWelcome(std::vector<Candidate>& candidates, std::string& fatal_error) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    descriptors.push_back({.fd = candidate.stream.value().GetDescriptor(), .events = POLLIN});
  }
  WaitForEvents(descriptors, limits_.deadline);
  for (Candidate& candidate : candidates) {
    try {
      ByteView input = candidate.stream.value().Receive(buffer_);
      const auto message = TakeClientMessage(input);
      if (!message) continue;
      ThrowIfFatalError(*message);
      welcome_ = Decode<Welcome>(message->body);
      candidate_ = std::move(candidate);
      return true;
    } catch (const ClientRejected&) {
      throw;
    } catch (const Error& error) {
      fatal_error = fmt::format(" (machine {}: {})", candidate.machine, error.what());
      candidate.stream.reset();
    }
  }
  std::erase_if(candidates, [](const Candidate& candidate) { return !candidate.stream; });
  return false;
}

bool NodeSession::SendRequest(const Bytes& request, Timeout idle_timeout,
                              const ReplyHandler& handler) {
  MessageStream& stream = candidate_.stream.value();
  stream.Enqueue(request);
  TimePoint idle_deadline = MakeDeadline(idle_timeout);
  do {
    stream.Flush();
    pollfd descriptor{.fd = stream.GetDescriptor(), .events = POLLIN};
    if (stream.HasOutput()) descriptor.events |= POLLOUT;
    WaitForEvents({&descriptor, 1}, limits_.deadline);
    ByteView input;
    try {
      input = stream.Receive(buffer_);
    } catch (const IoError&) {
      return false;
    }
    if (!input.empty()) idle_deadline = MakeDeadline(idle_timeout);
    while (const auto message = TakeClientMessage(input)) {
      ThrowIfFatalError(*message);
      if (handler(*message)) return true;
    }
  } while (!limits_.IsExpired() && Clock::now() < idle_deadline);
  return false;
}

}  // namespace hulmesh::internal
