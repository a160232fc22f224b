#pragma once

#include <string>

#include "monitor/snapshot.h"

namespace hulmesh {

// Returns the metrics of the whole cluster in Prometheus's text format 0.0.4. A snapshot without a
// status gives `hulmesh_up 0` and only the metrics that need no root.
[[nodiscard]] std::string FormatPrometheusMetrics(const Snapshot& snapshot);

}  // namespace hulmesh
