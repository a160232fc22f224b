#pragma once

#include "routing/step_accounting.h"
#include "workload/run_report.h"

namespace hulmesh {

// Returns the argument `partial_sum_bytes` of StepAccounting.
[[nodiscard]] std::vector<double> EstimateSumSizes(const ClusterConfig& config);

// Runs `scenario` through the production planners and weight controller and counts bytes, with no
// processes. A fault applies to the whole of its step, and the routing knows of it. `scenario` must
// outlive the result.
[[nodiscard]] RunReport RunPlan(const Scenario& scenario, const StepObserver& on_step);

}  // namespace hulmesh
