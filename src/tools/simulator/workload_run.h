#pragma once

#include <ostream>

#include "tools/simulator/simulated_cluster.h"
#include "tools/workload/run_report.h"

namespace hulmesh {

// Runs `scenario` through the production nodes in virtual time, with one client for all ranks, and
// checks every token. `scenario` must outlive the result. `trace` may be nullptr. Throws Error if a
// node stops or a step gets no outcome.
[[nodiscard]] RunReport SimulateWorkload(const Scenario& scenario, const SimulationOptions& options,
                                         const StepObserver& on_step, std::ostream* trace);

}  // namespace hulmesh
