#pragma once

#include <span>
#include <vector>

#include "tools/workload/step_metrics.h"

namespace hulmesh {

// Returns the metrics of each of `steps`, whose traffic was measured as one interval, and turns
// `traffic` into that of the mean step. With several steps, each has its own switch loads and the
// ratios and mean bytes of the interval, as if its steps were one. They cannot be treated so if
// their placements differ, and then the ratios are NaN.
// They are also undefined unless `has_all_counters`: the busiest link may be one without counters.
[[nodiscard]] std::vector<StepMetrics> ComputeIntervalMetrics(
    const ClusterConfig& config, const Placement& placement, const NetworkView& view,
    std::span<const StepTokens* const> steps, bool has_all_counters, LinkTraffic& traffic);

// Returns the metrics of a host that knows only its own links.
[[nodiscard]] StepMetrics MakeUndefinedMetrics();

}  // namespace hulmesh
