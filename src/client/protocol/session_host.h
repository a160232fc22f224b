#pragma once

#include "client/protocol/client_call.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// After this long without an answer, a node may be paused. The client then asks another one, or
// goes on without it.
inline constexpr std::chrono::milliseconds kNodeTimeout{1000};
// Between two attempts to reach a node.
inline constexpr std::chrono::milliseconds kConnectInterval{50};

struct SessionOptions {
  ClientDescription client;
  std::uint64_t group = 0;       // Random if `ranks` is the whole `world`.
  std::vector<MachineId> ranks;  // Ascending, and not empty.
  MachineSet world;
  std::vector<MachineId> local_machines;  // Those that the host can connect to; ascending.
  int window = 1;
  std::optional<bool> has_client_experts;  // As in Hello.
  bool is_durable = true;                  // False excludes peers and two-call steps.
  bool has_high_priority = false;

  // Returns whether other clients take part in the steps.
  [[nodiscard]] bool HasPeers() const { return world.GetCount() > std::ssize(ranks); }
};

// The sockets and the rows of a ClientSession. Connection i < ranks.size() is that of rank i.
// Connection ranks.size() is the spare one, to any node, for outcomes while the others are silent.
// No function may call the session.
class SessionHost {
 public:
  virtual ~SessionHost() = default;
  // Returns false if the node does not accept connections.
  virtual bool OpenConnection(std::size_t connection, MachineId machine) = 0;
  // The host then delivers nothing more of that connection, not even HandleConnectionClosed.
  virtual void CloseConnection(std::size_t connection) = 0;
  virtual void SendMessage(std::size_t connection, Bytes message) = 0;
  // Sends a Heartbeat, unless anything was sent on `connection` since just before the previous
  // call.
  virtual void SendHeartbeat(std::size_t connection) = 0;
  // Sends `submit`, in order with SendMessage. Unless it has a rejection, adds the rank's tokens,
  // then sends their TokenRows, stores the ResultRows, and calls HandleRowsComplete when it has
  // them all, also if there are none.
  virtual void SendSubmit(const CallPointer& call, std::size_t rank_index, Submit submit) = 0;
  // Fetches the rank's results of `call->outcome->step` through any node, adds the rows that it
  // lacks, and calls HandleFetchReply for FetchStatus::kOk, or else HandleFetchError.
  virtual void FetchResults(const CallPointer& call, std::size_t rank_index) = 0;
  // `call` got its id, or one of `is_dispatched`, `has_outputs` and `is_complete` has become true.
  // With an error, the host sends no more of its TokenRows.
  virtual void HandleCallChanged(const CallPointer& call) = 0;
  // The session has forgotten `call`: it is complete, and decided or never sent.
  virtual void HandleCallRetired(const CallPointer& call) = 0;
};

}  // namespace hulmesh
