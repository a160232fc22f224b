#pragma once

#include <string>
#include <string_view>

#include "io/state_directory.h"

namespace hulmesh {

// Sends spdlog's default logger to stderr, with `source` in each line. The environment variable
// SPDLOG_LEVEL selects the level. No call of the logger waits for a write.
void StartLogging(const std::string& source);

// Appends an event of the launcher to the cluster's log.
void AppendToClusterLog(const StateDirectory& state_directory, std::string_view message);

}  // namespace hulmesh
