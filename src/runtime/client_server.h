#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "net/link/listener.h"
#include "protocol/limits.h"
#include "runtime/client_socket.h"

namespace hulmesh {

// A client that leaves more than `max_unread_bytes` and reads nothing for `max_stall_time` is
// disconnected. A client that reads never is, however large its results are.
struct ClientOutputLimit {
  std::size_t max_unread_bytes = 256 << 20;
  Duration max_stall_time = std::chrono::seconds(10);
};

// The client socket of one machine and its connections. A connection ends with the process that
// opened it, even if a forked child still holds its descriptor. Only WriteToSharedMemory,
// FlushSharedMemory and ReleaseOutputPages may be called on other threads than the node's.
class ClientServer {
 public:
  // A request such as a fetch or the status uses a connection of its own.
  static constexpr std::size_t kMaxConnectionCount = kMaxClientCount + 64;

  // As in Node.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual std::size_t HandleClientBytes(ConnectionId client, ByteView bytes) = 0;
    virtual void HandleClientClosed(ConnectionId client) = 0;
  };

  explicit ClientServer(const std::filesystem::path& socket_path, ClientOutputLimit limit = {});

  // A client is disconnected if its rings would leave less memory.
  void SetMemoryFloor(std::uint64_t byte_count) { floor_bytes_ = byte_count; }
  void AddTo(PollSet& poll_set) const;
  // Returns whether the shared memory of a client has input, which is no event of the poll set.
  [[nodiscard]] bool HasInput() const;
  // Makes the next input of each client such an event, and returns true unless HasInput would.
  [[nodiscard]] bool PrepareToWait();
  // These two are as in SharedStream.
  void SetPollingHint(PollingLayout hint);
  [[nodiscard]] bool IsAnyComputing() const;
  // Reads once from each client. Returns whether one probably has more to send; a delay of the next
  // round would then limit its throughput.
  [[nodiscard]] bool Receive(const PollSet& poll_set, Handler& handler);
  // Writes once to each client that has output.
  void Flush(const PollSet& poll_set);

  // As SendToClient, and in one order with its calls. Returns false, and sends nothing, if `client`
  // has no shared memory. Requires that the Handler has had bytes of `client`.
  [[nodiscard]] bool WriteToSharedMemory(ConnectionId client, ByteView bytes, ByteView row = {});
  // As Flush, after WriteToSharedMemory has returned true for `client`.
  void FlushSharedMemory(ConnectionId client);
  // As in SharedStream. The pages count against the node's control group.
  void ReleaseOutputPages();

  // As in NodeEnvironment.
  void SendToClient(ConnectionId client, ByteView bytes, ByteView row = {});
  [[nodiscard]] std::size_t GetUnreadBytes(ConnectionId client) const;
  [[nodiscard]] std::size_t GetBufferedBytes(ConnectionId client);
  [[nodiscard]] std::shared_ptr<const void> RetainClientBytes(ConnectionId client) {
    return clients_.at(client).socket.RetainInput();
  }
  [[nodiscard]] bool IsClientRunnable(ConnectionId client) const;
  [[nodiscard]] bool IsClientOwner(ConnectionId client) const;
  void CloseClient(ConnectionId client);

 private:
  struct Client {
    ClientSocket socket;
    FileDescriptor process;  // A pidfd. Closed if the process has exited or cannot be watched.
    bool is_closing = false;
    bool has_output = false;    // Until then, the node's thread may still accept its shared memory.
    int writer_count = 0;       // The threads that use `socket` while they have released the lock.
    Time stall_start = kNever;  // When the latest write left output behind.
  };

  void AcceptClients(const PollSet& poll_set);
  static void RecordOutputProgress(Client& client);
  void EnforceOutputLimit(Client& client) const;

  Listener listener_;
  ClientOutputLimit output_limit_;
  // Guards the clients' output, and all changes of `clients_` and of `is_closing`. Only the node's
  // thread makes those changes, so it reads without the lock.
  mutable AdaptiveMutex output_mutex_;
  std::map<ConnectionId, Client> clients_;
  ConnectionId last_client_id_ = 0;
  PollingLayout polling_hint_;
  std::uint64_t floor_bytes_ = 0;
};

}  // namespace hulmesh
