#pragma once

#include <vector>

#include "topology/network_view.h"

namespace hulmesh {

// A path to the neighbor behind `degraded_port` that avoids all degraded links.
struct Detour {
  Port degraded_port = 0;
  float degraded_capacity = 1;
  std::vector<Port> path;
  // True if routes load the link beyond its capacity, for the sake of its faster reverse, or if its
  // capacity is negligible beside that of its detours. In both cases, even a short queue of
  // dispatch and combine records can take longer than the other links need for the whole step.
  bool takes_all_tokens = false;
};

// Returns the detours around the degraded links of `machine`: at most one through each of its
// healthy ports, and none that is more than 2 hops longer than the shortest.
[[nodiscard]] std::vector<Detour> FindDetours(const Topology& topology, const NetworkView& view,
                                              MachineId machine);

}  // namespace hulmesh
