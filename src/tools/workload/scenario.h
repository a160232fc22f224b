#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tools/workload/fault_schedule.h"
#include "tools/workload/workload.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Everything that defines a run of `bench`, `plan` or `simulate`.
struct Scenario {
  ClusterConfig config;
  // The name is "trace" if `trace_path` is set. The seed also selects token values and weights.
  WorkloadSpec spec;
  std::string trace_path;
  std::string counts_digest;  // Of the values of --counts, or empty.
  std::shared_ptr<const Workload> workload;
  std::uint64_t step_count = 0;
  std::vector<ScheduledFault> faults;  // Ordered by step and moment.
  // The offline optimizer runs on this many steps: the first ones above the promised load ratio.
  std::uint64_t optimized_step_count = 0;
  bool optimizes_all_steps = false;
  // Only `bench` supports these two, on one host and without faults.
  int job_count = 1;             // Each job has consecutive ranks, and all submit a step together.
  MachineSet other_model_hosts;  // Their workers have another model, which gets no tokens.
  std::string usage;             // Continues the description of a random scenario.

  [[nodiscard]] std::vector<ScheduledFault> GetFaultsOfStep(std::uint64_t step) const {
    std::vector<ScheduledFault> step_faults;
    for (const ScheduledFault& fault : faults) {
      if (fault.step == step) step_faults.push_back(fault);
    }
    return step_faults;
  }
};

}  // namespace hulmesh
