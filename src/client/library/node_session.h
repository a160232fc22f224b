#pragma once

#include <functional>
#include <stop_token>

#include "client/library/deadline.h"
#include "client/library/fork_guard.h"
#include "io/buffered_socket.h"
#include "io/state_directory.h"
#include "protocol/client_messages.h"

namespace hulmesh::internal {

struct RequestLimits {
  TimePoint deadline;
  std::stop_token stop;
  std::function<void()> check_interrupt;  // Optional; may throw.

  [[nodiscard]] bool IsExpired() const {
    if (check_interrupt) check_interrupt();
    return stop.stop_requested() || Clock::now() >= deadline;
  }
};

// A blocking connection for requests that any node can answer. Not thread-safe.
class NodeSession {
 public:
  // Returns true for the last message of a reply.
  using ReplyHandler = std::function<bool(const ClientMessageView& message)>;

  // Connects to the first node that sends a Welcome. It tries `machines` in order, without waiting
  // long for any one. Throws Unavailable when none is running or `limits` expire, and
  // ClientRejected if a node belongs to another cluster than a nonzero `cluster`.
  NodeSession(const StateDirectory& state_directory, std::span<const MachineId> machines,
              ClusterId cluster, RequestLimits limits);

  [[nodiscard]] MachineId GetMachine() const { return candidate_->machine; }
  [[nodiscard]] const Welcome& GetWelcome() const { return welcome_; }
  // Sends `request` and passes the answers to `handler`. Returns false if the connection closes,
  // nothing arrives for `idle_timeout`, or the limits expire.
  [[nodiscard]] bool SendRequest(const Bytes& request, Timeout idle_timeout,
                                 const ReplyHandler& handler);

 private:
  struct Candidate {
    Candidate(MachineId machine, FileDescriptor descriptor)
        : machine(machine), socket(std::move(descriptor)) {}
    // Returns whether anything has arrived. Stops calling `handler` once that returns true.
    bool Receive(const ReplyHandler& handler, bool& is_finished);

    MachineId machine;
    BufferedSocket socket;
    ForkGuard fork_guard{socket.GetDescriptor().Get()};
  };
  using Candidates = std::vector<std::unique_ptr<Candidate>>;

  // Returns whether one of `candidates` was welcomed. Removes those that have closed.
  bool ReceiveWelcome(Candidates& candidates, std::string& fatal_error);

  RequestLimits limits_;
  std::unique_ptr<Candidate> candidate_;
  Welcome welcome_;
};

}  // namespace hulmesh::internal
