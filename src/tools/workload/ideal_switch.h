#pragma once

#include <vector>

#include "tools/workload/step_tokens.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

namespace hulmesh {

// The load of the busiest port of the ideal switch: its bytes over its capacity, where a healthy
// link has capacity 1. Dividing by the link rate gives seconds.
struct SwitchLoads {
  double dispatch = 0;
  double combine = 0;
  double overlapped = 0;  // With both phases added up on each port.
};

// The ideal switch is non-blocking and gives each member one port with the summed capacity of its
// links. It carries each token once to each distinct remote machine, and one BF16 row back from
// each. The copies of replicated experts are split so as to minimize each of the three loads.
//
// Ignores the tokens of machines that are not members and the slots whose expert has no live host.
// The caller clears refused tokens first.
[[nodiscard]] SwitchLoads ComputeSwitchLoads(const ClusterConfig& config,
                                             const Placement& placement, const NetworkView& view,
                                             const StepTokens& tokens);

}  // namespace hulmesh
