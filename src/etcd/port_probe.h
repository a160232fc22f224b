#pragma once

#include <span>

#include "io/tcp_socket.h"

namespace hulmesh {

// Returns whether one of `addresses` accepts a connection within 1 s. The kernel also accepts one
// for a process that is paused, or that has no quorum and therefore answers no request.
[[nodiscard]] bool IsAnyPortOpen(std::span<const TcpAddress> addresses);

}  // namespace hulmesh
