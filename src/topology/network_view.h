#pragma once

#include <algorithm>
#include <vector>

#include "base/machine_set.h"
#include "base/shared_vector.h"
#include "topology/topology.h"

namespace hulmesh {

// Routes that are planned for a link with at least this capacity fit it, and need no detours.
inline constexpr float kMinUndetouredCapacity = 0.4F;
// Control traffic avoids a link below this capacity.
inline constexpr float kMaxSlowCapacity = 0.25F;

// Returns the capacity of a link together with its detours. It exceeds `capacity` if only this
// direction is very slow: a tree edge needs both, and the other one should not be idle.
[[nodiscard]] inline float ComputeDetouredCapacity(float capacity, float reverse_capacity) {
  return capacity >= kMinUndetouredCapacity ? capacity : std::max(capacity, reverse_capacity / 2);
}

// The usable part of a topology. The members are connected through links of nonzero capacity.
struct NetworkView {
  MachineSet members;
  // Per LinkId: the measured fraction of the nominal rate, in (0, 1]. It is 0 in both directions
  // for a link that is down, unconnected or attached to a machine that is not a member.
  SharedVector<float> link_capacities;
  MachineSet drained;  // They are about to stop, so routes should not pass through them.
  // Ascending. Their receivers have not answered a probe in time, so routes should avoid both.
  std::vector<LinkId> unresponsive_links;

  bool operator==(const NetworkView&) const = default;
};

[[nodiscard]] inline NetworkView MakeHealthyView(const Topology& topology) {
  std::vector<float> capacities(topology.GetLinkIdCount());
  for (LinkId link = 0; link < capacities.size(); ++link)
    capacities[link] = topology.HasLink(link) ? 1 : 0;
  return {MachineSet::MakeFull(topology.GetMachineCount()), std::move(capacities)};
}

}  // namespace hulmesh
