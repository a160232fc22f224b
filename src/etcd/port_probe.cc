#include "etcd/port_probe.h"

#include <poll.h>

#include <vector>

#include "io/clock.h"
#include "io/poll_set.h"

namespace hulmesh {

bool IsAnyPortOpen(std::span<const TcpAddress> addresses) {
  RaiseDescriptorLimit(static_cast<int>(addresses.size()));
  std::vector<FileDescriptor> sockets;
  std::vector<pollfd> entries;
  for (const TcpAddress& address : addresses) {
    entries.push_back({sockets.emplace_back(ConnectToTcpSocket(address)).Get(), POLLOUT});
  }
  const Time deadline = ReadClock() + std::chrono::seconds(1);
  while (!entries.empty() && PollDescriptors(entries, deadline)) {
    for (const pollfd& entry : entries) {
      if (entry.revents == POLLOUT) return true;  // A failure adds POLLERR or POLLHUP.
    }
    std::erase_if(entries, [](const pollfd& entry) { return entry.revents != 0; });
  }
  return false;
}

}  // namespace hulmesh
