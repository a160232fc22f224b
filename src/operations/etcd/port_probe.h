#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "io/tcp_socket.h"

namespace hulmesh {

// For a connection to another host, and for a reply that needs neither a disk nor a quorum.
inline constexpr std::chrono::milliseconds kConnectionTimeout{1000};

// Returns whether one of `addresses` accepts a connection in that time. The kernel also accepts one
// for a process that is paused, or that has no quorum and therefore answers no request.
[[nodiscard]] bool IsAnyPortOpen(std::span<const TcpAddress> addresses);
// Returns up to `max_count` such addresses.
[[nodiscard]] std::vector<TcpAddress> ListOpenPorts(std::span<const TcpAddress> addresses,
                                                    std::size_t max_count = SIZE_MAX);

}  // namespace hulmesh
