#pragma once

#include "protocol/client_messages.h"

namespace hulmesh {

// The client connections of a node. Both methods ignore a closed one, and neither calls back.
class ClientChannel {
 public:
  virtual ~ClientChannel() = default;

  // Appends encoded client messages to the connection's output.
  virtual void SendToClient(ConnectionId connection, ByteView messages) = 0;
  // Closes the connection after its output is written, without reporting that to the node.
  virtual void CloseClient(ConnectionId connection) = 0;

  template <typename Message>
  void SendMessage(ConnectionId connection, const Message& message) {
    SendToClient(connection, EncodeClientMessage(message));
  }
};

}  // namespace hulmesh
