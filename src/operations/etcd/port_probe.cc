#include "operations/etcd/port_probe.h"

#include <poll.h>

#include <algorithm>
#include <vector>

#include "io/clock.h"
#include "io/poll_set.h"

namespace hulmesh {
namespace {

// The kernel repeats a lost SYN only after 1 s. A dial stays open for kConnectionTimeout.
constexpr std::size_t kMaxDialsPerAddress = 5;
constexpr std::size_t kMaxSocketCount = 2048;  // Unless there are more addresses.

}  // namespace

bool IsAnyPortOpen(std::span<const TcpAddress> addresses) {
  return !ListOpenPorts(addresses, kConnectionTimeout, /*max_count=*/1).empty();
}

std::vector<TcpAddress> ListOpenPorts(std::span<const TcpAddress> addresses,
                                      std::chrono::milliseconds timeout, std::size_t max_count) {
  const std::size_t address_count = addresses.size();
  const std::size_t dial_count = std::clamp<std::size_t>(
      kMaxSocketCount / std::max<std::size_t>(address_count, 1), 1, kMaxDialsPerAddress);
  RaiseDescriptorLimit(static_cast<int>(dial_count * address_count));
  std::vector<FileDescriptor> sockets(dial_count * address_count);
  std::vector<pollfd> entries(sockets.size(), {-1, POLLOUT});  // poll ignores the descriptor -1.
  std::vector<bool> has_answered(address_count);
  std::vector<TcpAddress> open_addresses;
  const Time deadline = ReadClock() + timeout;
  for (std::size_t round = 0; round == 0 || ReadClock() < deadline; ++round) {
    for (std::size_t index = 0; index < address_count; ++index) {
      if (has_answered[index]) continue;
      const std::size_t slot = round % dial_count * address_count + index;
      sockets[slot] = ConnectToTcpSocket(addresses[index]);
      entries[slot].fd = sockets[slot].Get();
    }
    const Time round_end =
        std::min<Time>(deadline, ReadClock() + kConnectionTimeout / static_cast<int>(dial_count));
    while (std::ranges::count(has_answered, false) > 0 && PollDescriptors(entries, round_end)) {
      for (std::size_t slot = 0; slot < entries.size(); ++slot) {
        if (entries[slot].revents == 0) continue;
        entries[slot].fd = -1;
        if (has_answered[slot % address_count]) continue;
        has_answered[slot % address_count] = true;
        // A failure adds POLLERR or POLLHUP.
        if (entries[slot].revents == POLLOUT)
          open_addresses.push_back(addresses[slot % address_count]);
        if (open_addresses.size() == max_count) return open_addresses;
      }
    }
    if (std::ranges::count(has_answered, false) == 0) break;
  }
  return open_addresses;
}

}  // namespace hulmesh
