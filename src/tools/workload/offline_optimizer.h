#pragma once

#include "tools/workload/ideal_switch.h"
#include "tools/workload/step_tokens.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

namespace hulmesh {

// Everything about a step that routing cannot change.
struct RoutingProblem {
  std::vector<ExpertId> placement_row;  // Of the step's layer.
  NetworkView view;
  StepTokens tokens;  // Without refused ones.
  SwitchLoads switch_loads;
};

// Returns a load ratio that is achievable for `problem` on the cluster of `config`: that of routes
// from an optimizer which knows all tokens, reroutes each several times and sends no control bytes.
// The optimum is no higher. Takes about 40 us of CPU time a token on 512 machines. Deterministic.
[[nodiscard]] double ComputeAchievableRatio(ClusterConfig config, const RoutingProblem& problem);

}  // namespace hulmesh
