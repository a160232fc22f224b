#pragma once

#include "base/types.h"

namespace hulmesh {

// What the exchange needs from its node. No method calls back into the exchange.
class ExchangeHost {
 public:
  virtual ~ExchangeHost() = default;

  // Sends encoded client messages. Ignored if `connection` is 0 or closed.
  virtual void SendToClient(ConnectionId connection, ByteView messages) = 0;
  // Returns the bytes that this process can still allocate and use. It may read files, so it is
  // called only once per several megabytes of growth.
  [[nodiscard]] virtual std::uint64_t GetAvailableMemory() = 0;
};

}  // namespace hulmesh
