#pragma once

#include <memory>

#include "client_protocol/client_call.h"
#include "protocol/client_messages.h"

namespace hulmesh {

struct SessionOptions {
  ClientDescription client;
  std::uint64_t group = 0;       // Random if `ranks` is the whole `world`.
  std::vector<MachineId> ranks;  // Ascending, and not empty.
  MachineSet world;
  std::vector<MachineId> local_machines;  // Those that the host can connect to; ascending.
  int window = 1;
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

// The protocol state of one client, without threads, sockets or a clock: it connects and attaches
// the ranks, numbers the calls, and takes each one to its acknowledgement or its exception. The
// host handles ResultRow, ExpertRequest and LoadExperts itself. Not thread-safe.
//
// The inputs only record; call Poll after each batch of them, and at the time that it returns.
class ClientSession {
 public:
  // `host` must outlive the session. The first Poll connects.
  ClientSession(SessionOptions options, SessionHost& host);
  ~ClientSession();

  [[nodiscard]] Time Poll(Time now);
  // Throws CorruptData; the host then closes the connection.
  void HandleMessage(std::size_t connection, const ClientMessageView& message, Time now);
  // `error` is empty if the node has closed it.
  void HandleConnectionClosed(std::size_t connection, const std::string& error, Time now);
  // `has_tokens` is false if the rank has only padding, or no tokens.
  void HandleRowsComplete(ClientCall& call, std::size_t rank_index, std::uint64_t digest,
                          bool has_tokens);
  // Rows were still arriving or leaving at `time`, so the nodes are not paused.
  void RecordActivity(Time time);
  // `digest` is that of the rows which the host now has.
  void HandleFetchReply(ClientCall& call, std::size_t rank_index, const FetchReply& reply,
                        std::uint64_t digest);
  void HandleFetchError(const CallPointer& call, std::exception_ptr error);

  // Queues a call whose `description` is set.
  void AddCall(const CallPointer& call, Time now);
  // Completes `call` with OutcomeUnknown. `cause` is a predicate, such as "was cancelled".
  void CancelCall(const CallPointer& call, const std::string& cause);
  // For a dispatched two-call step, after the host has sent its ExpertReplies.
  void CombineCall(ClientCall& call, Duration timeout, Time now);
  // The host refuses the ExpertRequests of `call`, and nobody waits for its results.
  void DiscardCall(ClientCall& call);
  // Must be called whenever `call->error` reaches the caller, and only then.
  void RecordErrorDelivery(const CallPointer& call);

  // Returns the oldest call that is not retired, or nullptr.
  [[nodiscard]] CallPointer GetOldestCall() const;
  // Synchronization: once no call that the caller has made is left and CanSynchronize holds, this
  // counts their failures as delivered, and skips to the job's next start if the latest call has
  // failed. Returns the StepFailed that the caller must get unless it gets another call's, or null.
  [[nodiscard]] bool CanSynchronize() const;
  [[nodiscard]] std::exception_ptr Synchronize();

  // Cancels all calls and sends Leave. The session no longer connects.
  void Leave();
  [[nodiscard]] bool HasOpenConnection() const;

  // True once the first Attach is answered and the nodes that answer have confirmed it.
  [[nodiscard]] bool IsConnected() const;
  // Returns ClientRejected, or Unavailable if no node accepted the first connections; or null.
  [[nodiscard]] std::exception_ptr GetFatalError() const;
  [[nodiscard]] ClusterId GetClusterId() const;  // 0 before the first Welcome.
  // Says which ranks are not connected and why, for error messages.
  [[nodiscard]] std::string DescribeConnections() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hulmesh
