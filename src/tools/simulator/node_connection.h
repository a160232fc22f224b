#pragma once

#include <functional>
#include <memory>

#include "protocol/client_messages.h"
#include "tools/simulator/simulated_cluster.h"

namespace hulmesh {

// A connection to one node that submits no step, which reconnects until it is closed. It must exist
// for as long as the scheduler runs.
class NodeConnection {
 public:
  // Also receives the Welcome of each new connection.
  using MessageHandler = std::function<void(const ClientMessageView&)>;

  NodeConnection(SimulatedCluster& cluster, MachineId machine, MessageHandler handle_message);
  NodeConnection(const NodeConnection&) = delete;
  NodeConnection& operator=(const NodeConnection&) = delete;

  [[nodiscard]] MachineId GetMachine() const { return machine_; }
  // Requires that the Welcome has arrived.
  void SendBytes(Bytes messages);
  void Close();

 private:
  void Connect();
  void Reconnect();
  void DropSocket();
  void HandleBytes(ByteView bytes);

  SimulatedCluster& cluster_;
  const MachineId machine_;
  MessageHandler handle_message_;
  std::shared_ptr<SimulatedSocket> socket_;
  bool is_closed_ = false;
};

}  // namespace hulmesh
