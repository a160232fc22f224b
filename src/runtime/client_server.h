#pragma once

#include <filesystem>
#include <map>

#include "io/buffered_socket.h"
#include "node/node.h"

namespace hulmesh {

// The client socket of one machine and its connections.
class ClientServer {
 public:
  static constexpr std::size_t kMaxClientCount = 256;

  explicit ClientServer(const std::filesystem::path& socket_path);

  void AddTo(PollSet& poll_set) const;
  // Reads once from each client. Returns whether one probably has more to send; a delay of the next
  // round would then limit its throughput.
  [[nodiscard]] bool Receive(const PollSet& poll_set, Node& node);
  // Writes once to each client that has output.
  void Flush(const PollSet& poll_set);

  // As in NodeEnvironment.
  void SendToClient(ConnectionId client, ByteView bytes);
  void CloseClient(ConnectionId client);

 private:
  struct Client {
    BufferedSocket socket;
    bool is_closing = false;
    bool is_blocked = false;  // The latest write left output behind.
  };

  void AcceptClients();

  FileDescriptor listener_;
  std::map<ConnectionId, Client> clients_;
  ConnectionId last_client_id_ = 0;
};

}  // namespace hulmesh
