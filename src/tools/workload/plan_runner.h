#pragma once

#include "routing/step_accounting.h"
#include "tools/workload/run_report.h"

namespace hulmesh {

// Runs `scenario` through the production routers and counts bytes, with no
// processes. A fault applies to the whole of its step, and the routing knows of it. `scenario` must
// outlive the result.
[[nodiscard]] RunReport RunPlan(const Scenario& scenario, const StepObserver& on_step);

}  // namespace hulmesh
