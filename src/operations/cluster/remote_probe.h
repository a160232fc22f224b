#pragma once

#include <optional>
#include <span>
#include <vector>

#include "io/state_directory.h"
#include "runtime/admin_messages.h"

namespace hulmesh {

// Sends `request` to `machines` of any host, through a serving node of this host and the torus.
// Returns one reply per machine of the cluster. It is empty for a machine that is not a member, or
// if no machine has replied for `timeout`. A request may be executed more than once. Throws
// Error if no node of this host serves.
[[nodiscard]] std::vector<std::optional<Bytes>> SendRemoteRequests(
    const StateDirectory& state_directory, AdminRequest request,
    std::span<const MachineId> machines, Duration timeout = std::chrono::seconds(10));

}  // namespace hulmesh
