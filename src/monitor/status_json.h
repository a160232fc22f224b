#pragma once

#include <nlohmann/json.hpp>

#include "monitor/snapshot.h"

namespace hulmesh {

// Returns the document of `hulmesh status --json`; docs/monitoring.md lists its fields. With
// `include_all_links`, it also has `links`, which the dashboard draws.
[[nodiscard]] nlohmann::json ConvertSnapshotToJson(const Snapshot& snapshot,
                                                   bool include_all_links);

}  // namespace hulmesh
