#pragma once

#include <vector>

#include "base/machine_set.h"
#include "tools/workload/random.h"
#include "topology/topology.h"

namespace hulmesh {

// Divides the machines into `count` slabs across a random dimension, from a random offset. A
// topology without coordinates is divided into ranges of indexes. Only the first is never empty.
[[nodiscard]] std::vector<MachineSet> DrawRegions(const Topology& topology, int count,
                                                  Random& random);

}  // namespace hulmesh
