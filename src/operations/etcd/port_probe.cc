#include "operations/etcd/port_probe.h"

#include <poll.h>

#include <vector>

#include "io/clock.h"
#include "io/poll_set.h"

namespace hulmesh {

bool IsAnyPortOpen(std::span<const TcpAddress> addresses) {
  return !ListOpenPorts(addresses, /*max_count=*/1).empty();
}

std::vector<TcpAddress> ListOpenPorts(std::span<const TcpAddress> addresses,
                                      std::size_t max_count) {
  RaiseDescriptorLimit(static_cast<int>(addresses.size()));
  std::vector<FileDescriptor> sockets;
  std::vector<pollfd> entries;
  for (const TcpAddress& address : addresses) {
    entries.push_back({sockets.emplace_back(ConnectToTcpSocket(address)).Get(), POLLOUT});
  }
  const Time deadline = ReadClock() + kConnectionTimeout;
  std::vector<TcpAddress> open_addresses;
  std::size_t pending_count = entries.size();
  while (pending_count > 0 && PollDescriptors(entries, deadline)) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (entries[index].revents == 0) continue;
      // A failure adds POLLERR or POLLHUP.
      if (entries[index].revents == POLLOUT) open_addresses.push_back(addresses[index]);
      if (open_addresses.size() == max_count) return open_addresses;
      entries[index].fd = -1;  // poll ignores it.
      --pending_count;
    }
  }
  return open_addresses;
}

}  // namespace hulmesh
