#pragma once

#include <functional>
#include <memory>

#include "protocol/client_messages.h"
#include "simulator/simulated_cluster.h"

namespace hulmesh {

// A simulated client's connection to one node, which reconnects until it is closed. It must exist
// for as long as the scheduler runs.
class NodeConnection {
 public:
  // Also receives the Welcome of each new connection.
  using MessageHandler = std::function<void(const ClientMessageView&)>;

  NodeConnection(SimulatedCluster& cluster, MachineId machine, std::uint64_t group,
                 bool serves_experts, MessageHandler handle_message);
  NodeConnection(const NodeConnection&) = delete;
  NodeConnection& operator=(const NodeConnection&) = delete;

  [[nodiscard]] MachineId GetMachine() const { return machine_; }
  [[nodiscard]] bool IsReady() const { return ready_time_ != kNever; }
  // Returns the time of the current connection's Welcome, or kNever.
  [[nodiscard]] Time GetReadyTime() const { return ready_time_; }
  // Does nothing unless the connection is ready.
  void SendBytes(Bytes messages);
  template <typename Message>
  void SendMessage(const Message& message) {
    SendBytes(EncodeClientMessage(message));
  }
  // Drops the connection and opens a new one later.
  void Reconnect();
  void Close();

 private:
  void Connect();
  void DropSocket();
  void HandleBytes(ByteView bytes);

  SimulatedCluster& cluster_;
  const MachineId machine_;
  const Hello hello_;
  MessageHandler handle_message_;
  std::shared_ptr<ClientSocket> socket_;
  OrderedChannel closed_channel_;  // A local socket's close is visible before the next connection.
  Time ready_time_ = kNever;
  bool is_closed_ = false;
};

}  // namespace hulmesh
