#pragma once

#include <vector>

#include "control/registry/placement_table.h"

namespace hulmesh {

// Returns the entries that stage `rows`, which must have one length: their differences from
// `current` if that is a stored placement of the same shape, and otherwise all of them. Each has
// about `max_bytes` at most.
[[nodiscard]] std::vector<PlacementStaged> StagePlacement(const VersionedPlacement& current,
                                                          const PlacementRows& rows,
                                                          std::size_t max_bytes);

}  // namespace hulmesh
