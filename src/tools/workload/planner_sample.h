#pragma once

#include <vector>

#include "tools/workload/step_tokens.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What the production planner of one source does when it is alone on a healthy network.
struct PlannerSample {
  MachineId source = kNoMachine;  // kNoMachine if there are no tokens.
  // One token of the source.
  std::vector<ExpertId> experts;  // Per slot.
  std::vector<MachineId> hosts;   // Per slot; kNoMachine for an unused one.
  std::vector<LinkId> links;      // Parents first.
  // Heap memory of the root's router, with one step open.
  std::size_t heap_bytes = 0;
};

// Plans the batch of the machine with the most tokens.
[[nodiscard]] PlannerSample SamplePlanner(const ClusterConfig& config, const StepTokens& tokens);

}  // namespace hulmesh
