#include "workload/torus_bound.h"

#include <array>

namespace hulmesh {

TorusBound ComputeTorusBound(const ClusterConfig& /*config*/, const Placement& /*placement*/,
                             const NetworkView& /*view*/, const StepTokens& /*tokens*/,
                             const SwitchLoads& /*switch_loads*/) {
  // The links of a machine together have the capacity of its switch port.
  return {.ratio = 1, .limit = BoundLimit::kPort};
}

std::string_view FormatBoundLimit(BoundLimit limit) {
  constexpr std::array<std::string_view, 3> kNames{"port", "cut", "volume"};
  return kNames[static_cast<std::size_t>(limit)];
}

}  // namespace hulmesh
