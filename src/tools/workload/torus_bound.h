#pragma once

#include <string_view>

#include "tools/workload/ideal_switch.h"
#include "tools/workload/step_tokens.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

namespace hulmesh {

enum class BoundLimit : std::uint8_t { kPort, kCut, kVolume };

// A lower bound on the load ratio of any routing, and the argument that gives it.
struct TorusBound {
  double ratio = 0;  // Below 1 if multicast or relay sums can relieve the switch's busiest port.
  BoundLimit limit = BoundLimit::kPort;
  double volume_ratio = 0;  // The bound from total volume alone.
  // If set, `ratio` is a lower confidence limit from a sample of the tokens.
  bool is_sampled = false;
};

// Assumes that a token takes at least a dispatched row on each link, and its result and each backup
// a BF16 row.
// `switch_loads` is the result of ComputeSwitchLoads for the other arguments, and is not zero.
[[nodiscard]] TorusBound ComputeTorusBound(const ClusterConfig& config, const Placement& placement,
                                           const NetworkView& view, const StepTokens& tokens,
                                           const SwitchLoads& switch_loads);

// Returns "port", "cut" or "volume".
[[nodiscard]] std::string_view FormatBoundLimit(BoundLimit limit);

}  // namespace hulmesh
