#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "control/commit/history_reader.h"

// A cluster's steps and events, as JSON lists and as text.
namespace hulmesh {

// Both read etcd, and throw Unavailable if a request has no answer within `timeout`. The process
// must ignore SIGPIPE.
[[nodiscard]] nlohmann::json ReadStepHistory(const std::filesystem::path& state_directory,
                                             const HistoryFilter& filter, Duration timeout);
[[nodiscard]] nlohmann::json ReadEventHistory(const std::filesystem::path& state_directory,
                                              const HistoryFilter& filter, Duration timeout);

// Both take the list of the function above, and return a line for each element.
[[nodiscard]] std::string FormatStepHistory(const nlohmann::json& steps);
[[nodiscard]] std::string FormatEventHistory(const nlohmann::json& events);

}  // namespace hulmesh
