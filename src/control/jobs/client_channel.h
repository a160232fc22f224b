#pragma once

#include "protocol/client_messages.h"

namespace hulmesh {

// The client connections of a node. All methods ignore a closed one, and none calls back.
class ClientChannel {
 public:
  virtual ~ClientChannel() = default;

  // Appends encoded client messages to the connection's output.
  virtual void SendToClient(ConnectionId connection, ByteView messages) = 0;
  // Closes the connection after its output is written, without reporting that to the node.
  virtual void CloseClient(ConnectionId connection) = 0;
  // Returns whether the client has a runnable thread, or has sent input that the node has not read.
  // False if that is unknown.
  [[nodiscard]] virtual bool IsClientRunnable(ConnectionId /*connection*/) const { return false; }
  [[nodiscard]] virtual bool IsClientOwner(ConnectionId /*connection*/) const { return true; }

  template <typename Message>
  void SendMessage(ConnectionId connection, const Message& message) {
    SendToClient(connection, EncodeClientMessage(message));
  }
};

}  // namespace hulmesh
