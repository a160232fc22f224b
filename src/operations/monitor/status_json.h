#pragma once

#include <nlohmann/json.hpp>

#include "operations/monitor/snapshot.h"

namespace hulmesh {

// Returns the document of `hulmesh status --json`; docs/reference.md lists its fields. The text,
// the metrics and the dashboard are all made from it. With `includes_details`, it also has `links`
// and `expert_counts`.
[[nodiscard]] nlohmann::json ConvertSnapshotToJson(const Snapshot& snapshot, bool includes_details);

}  // namespace hulmesh
