#pragma once

#include <vector>

#include "tools/workload/step_tokens.h"
#include "topology/network_view.h"

namespace hulmesh {

// The input of the lower bounds on link load. Only the tokens of members count.
struct BoundProblem {
  const Topology& topology;
  const NetworkView& view;
  const StepTokens& tokens;
  std::vector<std::vector<MachineId>> live_hosts;  // Per expert.
  // The load ratio that one token causes on a link of capacity 1, in each phase.
  double dispatch_ratio_per_token = 0;
  double combine_ratio_per_token = 0;

  int backup_count = 0;  // Per token that is not padding.

  // False for an unused slot and for an expert without a live host.
  [[nodiscard]] bool IsServed(ExpertId expert) const {
    return expert != kNoExpert && !live_hosts[expert].empty();
  }
};

}  // namespace hulmesh
