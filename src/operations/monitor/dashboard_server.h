#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "io/state_directory.h"

namespace hulmesh {

// Returns the file with the bearer token of the dashboard and the metrics.
[[nodiscard]] std::filesystem::path GetDashboardTokenPath(const StateDirectory& state_directory);

struct DashboardOptions {
  std::string address = "127.0.0.1";  // Or a name of it.
  int port = 9465;                    // 0 selects a free one.
  // PEM files. Without them, the server has no TLS.
  std::string certificate_path;
  std::string key_path;
};

// Serves the dashboard page, /status.json and /metrics until the process ends. The data requires
// the token, which is created on the first use. Once listening, calls `on_listening` with the
// origin, such as "http://127.0.0.1:9465", and the token. Throws InvalidArgument if the directory
// holds no cluster or the TLS files are invalid, and IoError if the port is in use.
void ServeDashboard(
    const StateDirectory& state_directory, const DashboardOptions& options,
    const std::function<void(const std::string& origin, const std::string& token)>& on_listening);

}  // namespace hulmesh
