#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/workload/step_tokens.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// A sequence of steps. Immutable and thread-safe.
class Workload {
 public:
  virtual ~Workload() = default;

  // The result depends only on `step` and the workload's arguments. Its layer is
  // `step % layer_count`.
  [[nodiscard]] virtual StepTokens GenerateStep(std::uint64_t step) const = 0;
};

// Selects a named workload.
struct WorkloadSpec {
  std::string name = "reference";
  // Tokens a machine, or their maximum if the workload varies the count. Empty for its default.
  std::optional<int> token_count;
  std::uint64_t seed = 1;
  int shift_period = 5;  // The steps after which `shifting` has new hot experts.
};

// The settings that a named workload has unless the user gives others.
struct WorkloadDefaults {
  std::array<int, 3> shape{8, 8, 8};
  int layer_count = 1;
  int token_count = 293;
};

[[nodiscard]] std::vector<std::string> GetWorkloadNames();
// Throws InvalidArgument for an unknown name, as the functions below do.
[[nodiscard]] WorkloadDefaults GetWorkloadDefaults(const WorkloadSpec& spec);

// Returns the workload's own placement. Does not read `config.placement`.
[[nodiscard]] PlacementRows MakeWorkloadPlacement(const WorkloadSpec& spec,
                                                  const ClusterConfig& config);

// Keeps no reference to its arguments.
[[nodiscard]] std::unique_ptr<Workload> MakeWorkload(const WorkloadSpec& spec,
                                                     const ClusterConfig& config);

// Returns the workload's default configuration, with FP8 dispatch and its own placement, on `shape`
// or else on its default torus.
[[nodiscard]] ClusterConfig MakeWorkloadConfig(const WorkloadSpec& spec,
                                               std::optional<std::array<int, 3>> shape = {});

}  // namespace hulmesh
