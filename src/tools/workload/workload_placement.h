#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "tools/workload/random.h"

// Rows of a placement that ignore the topology.
namespace hulmesh {

// Puts expert e on machine e % machine_count.
[[nodiscard]] std::vector<ExpertId> MakeSequentialRow(int expert_count, int machine_count);

// Puts `replica_counts[e]` replicas of expert e on distinct random machines, with as few slots on
// a machine as possible. A count above `machine_count` is reduced to it.
[[nodiscard]] std::vector<ExpertId> DrawRandomRow(std::span<const int> replica_counts,
                                                  int machine_count, Random& random);

// Divides `slot_count` slots among the experts so that the largest load per replica is minimal.
// Each expert gets between `min_replica_count` and `max_replica_count` replicas.
[[nodiscard]] std::vector<int> AllocateReplicas(std::span<const double> loads, int slot_count,
                                                int max_replica_count, int min_replica_count = 1);

}  // namespace hulmesh
