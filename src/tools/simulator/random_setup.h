#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/simulator/simulated_caller.h"

namespace hulmesh {

// With these, short runs reach snapshots, the archive and the truncation of the log.
inline constexpr LogLimits kSmallLogLimits{.fragment_bytes = 200,
                                           .tail_bytes = 500,
                                           .snapshot_interval_bytes = 500,
                                           .snapshot_part_bytes = 400,
                                           .archive_chunk_length = 4,
                                           .recent_outcome_count = 4,
                                           .retention_interval_steps = 8};

struct GroupSetup {
  MachineSet world;
  bool is_durable = true;  // Otherwise each of its processes is a job of its own.
  bool has_high_priority = false;
};

// One client or worker, which a new process replaces when it has ended.
struct ProcessSetup {
  std::vector<MachineId> ranks;
  std::optional<std::size_t> group;  // Empty for a dedicated worker.
  bool serves_experts = false;
  CallerOptions caller;
};

// The part of the protocol whose rare paths a run makes likely.
enum class Focus : std::uint8_t { kNone, kJobs, kWorkers, kStorage };

// The cluster and the traffic of one randomized run.
struct RandomSetup {
  ClusterConfig config;
  SimulationOptions options;
  Focus focus = Focus::kNone;
  // With a single fault and correct callers, a step may fail only as the manual says for that
  // fault, and no other machine may be evicted. Otherwise faults overlap, and progress is required
  // once they end.
  bool has_single_fault = false;
  // The timeouts exceed all faults, so that no timeout can hide a lost message.
  bool has_unbounded_timeouts = false;
  std::vector<GroupSetup> groups;
  std::vector<ProcessSetup> processes;
  bool has_model_ids = true;
  bool are_experts_deterministic = true;
  std::size_t fault_count = 1;
  double client_fault_share = 0;  // Of the faults.
  int expert_slot_count = 0;      // Of each worker; see ClientDescription.
  int placement_count = 0;        // Requests for a change.
  Duration fault_time{};          // Within which the faults start.
  std::uint32_t call_count = 0;   // That a caller makes in this time, roughly.
  std::uint32_t max_token_count = 0;
  Duration call_timeout{};
  Duration max_expert_time{};
  Duration max_load_time{};
  double caller_fault_probability = 0;  // Per call.

  [[nodiscard]] std::string Describe() const;
  // Returns the most memory that one node must admit for the callers' open calls.
  [[nodiscard]] std::uint64_t ComputeStepMemoryBytes() const;
};

// Draws a torus of at most 27 machines unless `shape` is given.
[[nodiscard]] RandomSetup DrawSetup(Scheduler& scheduler, std::optional<std::array<int, 3>> shape);
[[nodiscard]] PlacementRows DrawPlacement(Scheduler& scheduler, const ClusterConfig& config);

}  // namespace hulmesh
