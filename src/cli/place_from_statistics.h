#pragma once

#include <filesystem>

#include "operations/monitor/snapshot.h"
#include "topology/host_group.h"

namespace hulmesh {

struct StatisticsPlacementOptions {
  int slot_count = 0;
  int max_move_count = 0;  // In each layer.
  std::uint64_t seed = 1;
  Timeout timeout{};
  MachineSet available_hosts;
  std::vector<int> slot_limits;  // As in HostConstraints. Empty if there are none.
  std::vector<HostGroup> host_groups;
};

// Returns the placement of a serving cluster, improved for its recent tokens, and prints each
// layer's moves and predicted step times. Throws InvalidArgument if the cluster has seen no tokens.
[[nodiscard]] PlacementRows PlaceFromStatistics(const std::filesystem::path& state_directory,
                                                const Snapshot& snapshot,
                                                const StatisticsPlacementOptions& options);

}  // namespace hulmesh
