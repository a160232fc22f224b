#pragma once

#include <ostream>
#include <string>
#include <vector>

#include "workload/plan_runner.h"
#include "workload/run_report.h"

namespace hulmesh {

struct WorkloadRunResult {
  RunReport report;
  // Wrong results, and failures, losses and refusals that no fault explains.
  std::vector<std::string> errors;
};

// Runs `scenario` through the production nodes in virtual time, with one client for all ranks, and
// checks every token. `scenario` must outlive the result. `trace` may be nullptr. Throws Error if a
// node stops or a step gets no outcome.
[[nodiscard]] WorkloadRunResult SimulateWorkload(const Scenario& scenario,
                                                 const StepObserver& on_step, std::ostream* trace);

}  // namespace hulmesh
