#pragma once

#include <optional>
#include <string>
#include <vector>

#include "topology/placement.h"

namespace hulmesh {

struct PlacementMapping {
  // The number of MoE layers. Models have their dense layers first, so the last rows are kept. By
  // default, only rows without routing (all 0 or all -1) are dropped.
  std::optional<int> layer_count;
  // The number of ranks that the placement was made for; the slots of a rank stay on one machine.
  // By default each slot is mapped by itself, which uses the links of as many machines as possible.
  std::optional<int> rank_count;
};

struct MappedPlacement {
  PlacementRows rows;
  int expert_count = 0;            // The largest id plus 1.
  std::vector<std::string> notes;  // One line for each change.
};

// Returns `rows`, which come from ParseForeignPlacement, as a valid placement for `topology` in
// which each expert keeps its slots. Rows that already fit are unchanged. Throws InvalidArgument.
[[nodiscard]] MappedPlacement MapPlacement(PlacementRows rows, const Topology& topology,
                                           const PlacementMapping& mapping);

}  // namespace hulmesh
