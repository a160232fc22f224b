#pragma once

#include "routing/step_accounting.h"

namespace hulmesh {

// Moves the bytes that a degraded link cannot send during the step to its detours, as the transport
// of Policy::kAdaptive does. The step lasts as long as the busiest healthy link needs.
void ModelDetours(const ClusterConfig& config, const NetworkView& view, PlannedTraffic& traffic);

}  // namespace hulmesh
