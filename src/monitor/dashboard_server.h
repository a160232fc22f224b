#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "io/state_directory.h"

namespace hulmesh {

// Returns the file with the bearer token of the dashboard and the metrics.
[[nodiscard]] std::filesystem::path GetDashboardTokenPath(const StateDirectory& state_directory);

// Serves the dashboard page, /status.json and /metrics on 127.0.0.1 until the process ends. Every
// local user can connect to that address, so the data requires the token, which is created on the
// first use. `port` 0 selects a free port. Once listening, calls `on_listening` with the origin,
// such as "http://127.0.0.1:9465", and the token. Throws InvalidArgument if the directory holds no
// cluster, and IoError if the port is in use.
void ServeDashboard(
    const StateDirectory& state_directory, int port,
    const std::function<void(const std::string& origin, const std::string& token)>& on_listening);

}  // namespace hulmesh
