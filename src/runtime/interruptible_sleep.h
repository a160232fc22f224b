#pragma once

#include "io/file_descriptor.h"
#include "io/tcp_socket.h"

namespace hulmesh {

// Lets a neighbor on the same host end the event loop's batching delay, so that control messages do
// not wait at each hop. The signal is an empty datagram. Measurements: journal/event-loop.md.
class InterruptibleSleep {
 public:
  // `address` is that of the node. Throws IoError.
  explicit InterruptibleSleep(const TcpAddress& address);

  void SleepFor(Duration duration) const;
  // Ends the present or the next sleep of the node with `address`, if it runs on this host.
  void InterruptNode(const TcpAddress& address) const;

 private:
  FileDescriptor socket_;
};

}  // namespace hulmesh
