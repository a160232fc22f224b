#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "io/tcp_socket.h"

namespace hulmesh {

// For a connection to another host, and for a reply that needs neither a disk nor a quorum.
inline constexpr std::chrono::milliseconds kConnectionTimeout{1000};

// For the verdict that a silent host is gone. A refused connection needs no wait.
inline constexpr std::chrono::milliseconds kAbsenceTimeout{5000};

// Returns up to `max_count` of `addresses` that accept a connection within `timeout`. A silent one
// is dialed several times a second, so a few lost packets do not hide it. The kernel also accepts a
// connection for a process that is paused, or that has no quorum and therefore answers no request.
[[nodiscard]] std::vector<TcpAddress> ListOpenPorts(
    std::span<const TcpAddress> addresses, std::chrono::milliseconds timeout = kConnectionTimeout,
    std::size_t max_count = SIZE_MAX);
[[nodiscard]] bool IsAnyPortOpen(std::span<const TcpAddress> addresses);

}  // namespace hulmesh
