#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace hulmesh {

struct GroupSetup {
  MachineSet world;
  std::vector<std::vector<MachineId>> client_ranks;  // Per client process.
  bool is_two_call = false;
};

// The cluster and the traffic of one randomized run.
struct RandomSetup {
  ClusterConfig config;
  SimulationTiming timing;
  // With a single fault and correct clients, no step may fail for the survivors and no other
  // machine may be evicted. Otherwise faults overlap, and progress is required once they end.
  bool has_single_fault = false;
  // The clients are correct and their timeouts exceed all faults, so no step may fail.
  bool has_unbounded_timeouts = false;
  std::vector<GroupSetup> groups;
  std::uint32_t call_count = 0;  // Per group.
  std::uint32_t max_token_count = 0;
  Duration max_think_time{};  // Between two calls of a client.
  Duration max_expert_time{};
  double client_fault_probability = 0;
  double receipt_probability = 1;

  [[nodiscard]] std::string Describe() const;
};

// Draws a torus of at most 27 machines unless `shape` is given.
[[nodiscard]] RandomSetup DrawSetup(Scheduler& scheduler, std::uint64_t seed,
                                    std::optional<std::array<int, 3>> shape);
[[nodiscard]] PlacementRows DrawPlacement(Scheduler& scheduler, const ClusterConfig& config);

}  // namespace hulmesh
